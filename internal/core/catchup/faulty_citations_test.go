package catchup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

func TestNothingIsFetchedForAProducerThatHasCitedAnInvalidBlock(t *testing.T) {
	f := newUnclaimedFixture()
	deliverBlock := func(parent protocol.Hash) (isAccepted bool) {
		f.blockCount++
		f.now = f.now.Add(f.Network.GetSlotDuration())
		header := &protocol.Header{Producer: 3, Slot: f.Network.GetSlotAt(f.now), Hash: newNumberedHash(f.blockCount), Parents: []protocol.Hash{parent}}
		f.deliverBlock(header)
		return f.Host.HasBlock(header.Hash)
	}
	invalid := newNumberedHash(999)
	require.False(t, deliverBlock(invalid))
	f.RecordInvalidBlock(f.now, newNumberedHash(998))
	require.True(t, deliverBlock(f.Network.GenesisHash), "after an invalid block that it does not cite")
	f.RecordInvalidBlock(f.now, invalid)
	require.False(t, deliverBlock(f.Network.GenesisHash))
	f.now = f.now.Add(faultyCitationPenalty)
	require.True(t, deliverBlock(f.Network.GenesisHash))
}

func TestOnlyCitationsBeyondTheQuotaOfEquivocationsAreFaulty(t *testing.T) {
	for variantCount, expected := range map[int]bool{4: false, 5: true} {
		f := newUnclaimedFixture()
		var parents []protocol.Hash
		for number := range variantCount {
			parents = append(parents, newNumberedHash(1+number))
		}
		f.deliverLiveBlock(parents...)
		for _, hash := range parents { // The first is no equivocation.
			f.deliverBlock(&protocol.Header{Producer: 1, Slot: liveSlot - 1, Hash: hash, BodySizeBytes: MaxCitedEquivocationBytes, Parents: []protocol.Hash{{9}}})
		}
		require.Equal(t, expected, f.hasFaultyCitation(f.now, 3), "%d variants", variantCount)
	}
}
