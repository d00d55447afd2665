package consensus_test

import (
	"testing"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/core/catchup"
	"github.com/lindqvist-cooperative/ledger/internal/core/finality"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// Members 1 to 3 each cite two blocks of member 0, which has equivocated. Every citing block is within the
// quota by itself.
func TestOwnBlockCitesOnlyWhatPeersCanImport(t *testing.T) {
	const maxCitedBytes = 1 << 20
	for name, testCase := range map[string]struct {
		getSlot       func(number int) protocol.Slot
		sizeBytes     uint32
		expectedCount int
	}{
		"equivocations":          {func(int) protocol.Slot { return 100 }, 100, 4},
		"large equivocations":    {func(int) protocol.Slot { return 100 }, maxCitedBytes / 2, 2},
		"backfill":               {func(number int) protocol.Slot { return protocol.Slot(1 + number) }, 100, 4},
		"first blocks of a slot": {func(number int) protocol.Slot { return protocol.Slot(101 + number) }, 100, 6},
	} {
		t.Run(name, func(t *testing.T) {
			c := newScriptedCore(t)
			c.now = c.now.Add(20 * time.Second)
			genesis := protocol.Anchor{Block: c.network.GenesisHash}
			header := protocol.Header{Slot: 100, Anchor: genesis, Parents: []protocol.Hash{genesis.Block}}
			c.deliverMessages(&catchup.BlockResponse{Block: c.signVariant(header, 100)}, &catchup.BlockResponse{Block: c.signVariant(header, 101)})
			var imported []*protocol.Block
			for number := range 6 {
				header.Slot = testCase.getSlot(number)
				block := c.signVariant(header, number)
				block.BodySizeBytes = testCase.sizeBytes
				imported = append(imported, block)
			}
			for index := range 3 {
				first, second := imported[2*index], imported[2*index+1]
				citing := c.signBlock(protocol.Header{Producer: protocol.MemberIndex(1 + index), Slot: 115, Anchor: genesis, Parents: []protocol.Hash{first.Hash, second.Hash}})
				c.deliverMessages(&catchup.BlockResponse{Block: citing}, &catchup.HeaderResponse{Headers: []*protocol.Header{first.Header, second.Header}})
				c.now = c.now.Add(50 * time.Millisecond) // Backfill is accepted only after its request.
				c.deliverMessages()
				c.deliverMessages(&catchup.BlockResponse{Block: first}, &catchup.BlockResponse{Block: second})
				if !c.hasBlock(citing) {
					t.Fatalf("the block of member %d was not accepted", citing.Producer)
				}
			}
			own, actualCount := c.waitForOwnBlock(), 0
			for _, block := range imported {
				if c.hasInPast(own, block) {
					actualCount++
				}
			}
			if actualCount != testCase.expectedCount {
				t.Errorf("the own block cites %d of the imported blocks, expected %d", actualCount, testCase.expectedCount)
			}
		})
	}
}

// Two blocks with 100 equivocations each exceed one peer's budget, unless the first has become final.
func TestFinalizationRefundsThePeerThatCitedEquivocations(t *testing.T) {
	const variantCount = 100
	c := newScriptedCore(t)
	genesis := protocol.Anchor{Block: c.network.GenesisHash}
	base := genesis.Block
	for round := range protocol.Slot(2) {
		header := protocol.Header{Producer: 2, Slot: 2*round + 2, Anchor: genesis}
		var variants []protocol.Message
		blocks := map[protocol.Hash]*protocol.Block{}
		for number := range variantCount {
			variant := c.signVariant(protocol.Header{Slot: 2*round + 1, Anchor: genesis, Parents: []protocol.Hash{base}}, number)
			blocks[variant.Hash] = variant
			header.Parents, variants = append(header.Parents, variant.Hash), append(variants, &catchup.BlockResponse{Block: variant})
		}
		citing := c.signBlock(header)
		c.deliverMessages(&catchup.BlockResponse{Block: citing})
		c.deliverMessages(variants...)
		if !c.hasBlock(citing) {
			t.Fatalf("the block of round %d was not accepted", round)
		}
		accepted := c.GetDAG().GetBlock(citing.Hash)
		_, err := c.reference.Executor.Execute(base, []*protocol.Block{blocks[accepted.SelectedParent.Hash]})
		c.requireNoError(err)
		var merged []*protocol.Block
		for _, block := range accepted.GetMergeset() {
			merged = append(merged, blocks[block.Hash])
		}
		diff, err := c.reference.Executor.Execute(accepted.SelectedParent.Hash, append(merged, citing))
		c.requireNoError(err)
		c.now, base = c.now.Add(c.network.GetSlotDuration()), citing.Hash
		c.deliverMessages(finality.NewCertificateMessage(newCertificate(protocol.VoteFinalize, protocol.View{Number: uint64(1 + round)}, diff.Checkpoint)))
	}
}
