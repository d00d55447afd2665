package simulator

import (
	"maps"
	"slices"
	"testing"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
)

func TestGenericAdversaryIsSurvived(t *testing.T) {
	t.Parallel()
	messageCounts := map[protocol.MessageType]uint64{}
	RunSeeds(t.Context(), 0, testtier.SelectSeedCount(6, 200), NewAdversaryConfig, func(_ uint64, result Result, err error) {
		if err != nil {
			t.Error(err)
		}
		maps.Copy(messageCounts, result.AdversaryMessageCounts)
	})
	const version1TypeCount = 22
	if testtier.IsFull() && len(messageCounts) < version1TypeCount {
		t.Errorf("the adversary sent the message types %v, expected at least %d", slices.Sorted(maps.Keys(messageCounts)), version1TypeCount)
	}
}
