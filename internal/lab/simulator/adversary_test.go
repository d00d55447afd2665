package simulator

import (
	"errors"
	"io"
	"maps"
	"math"
	"testing"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
	"github.com/lindqvist-cooperative/ledger/internal/replica"
)

func TestGenericAdversaryIsSurvived(t *testing.T) {
	messageCounts := map[protocol.MessageType]uint64{}
	RunSeeds(t.Context(), 0, selectSeedCount(6, 200), NewAdversaryConfig, func(_ uint64, result Result, err error) {
		if err != nil {
			t.Error(err)
		}
		maps.Copy(messageCounts, result.AdversaryMessageCounts)
	})
	for number := 0; testtier.IsFull() && number <= math.MaxUint8; number++ {
		_, err := replica.EncodedFrame{Type: protocol.MessageType(number)}.DecodeMessage()
		if errors.Is(err, io.ErrUnexpectedEOF) && messageCounts[protocol.MessageType(number)] == 0 {
			t.Errorf("the adversary sent no message of type %d", number)
		}
	}
	t.Log(len(messageCounts), messageCounts)
}
