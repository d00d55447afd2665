package consensus_test

import (
	"testing"

	"github.com/lindqvist-cooperative/ledger/internal/core/catchup"
	"github.com/lindqvist-cooperative/ledger/internal/core/finality"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

// An anchor below the highest notarization needs no certificate, so it can name another block at the position
// of the producer's own anchor. A child of such a block is invalid.
func TestProducerDoesNotExtendFalseAnchorAtItsOwnPosition(t *testing.T) {
	c := newScriptedCoreFromFixture(t, protocoltest.NewFixture(5, 5, 4))
	first, checkpoint := c.deliverFirstBlock()
	notarization := newCertificate(protocol.VoteNotarize, protocol.View{Number: 1}, checkpoint)
	unheldNotarization := newCertificate(protocol.VoteNotarize, protocol.View{Number: 4}, protocol.Checkpoint{Block: protocol.Hash{4}, Slot: 4})
	c.deliverMessages(finality.NewCertificateMessage(notarization, unheldNotarization))

	second := c.signBlock(protocol.Header{Slot: 2, Producer: 1, Anchor: first.Anchor, Parents: []protocol.Hash{first.Hash}})
	falseAnchor := protocol.Anchor{View: notarization.View, Block: second.Hash, Slot: second.Slot}
	byzantine := c.signBlock(protocol.Header{Slot: 3, Producer: 2, Anchor: falseAnchor, Parents: []protocol.Hash{second.Hash}})
	c.deliverMessages(&catchup.BlockResponse{Block: second}, &catchup.BlockResponse{Block: byzantine})
	if !c.hasBlock(byzantine) {
		t.Fatal("the block with the false anchor was not accepted")
	}
	if own := c.waitForOwnBlock(); c.hasInPast(own, byzantine) || !c.hasInPast(own, second) {
		t.Fatalf("the own block has parents %v, expected only %s", own.Parents, second.Hash)
	}
}

// The reservation clock stops while the chain's anchors are old, so a false anchor must not look more recent.
func TestAnchorAfterEveryNotarizedSlotNeedsItsCertificate(t *testing.T) {
	c := newScriptedCoreFromFixture(t, protocoltest.NewFixture(5, 5, 4))
	first, checkpoint := c.deliverFirstBlock()
	c.deliverMessages(finality.NewCertificateMessage(newCertificate(protocol.VoteNotarize, protocol.View{Number: 4}, checkpoint)))

	second := c.signBlock(protocol.Header{Slot: 2, Producer: 1, Anchor: first.Anchor, Parents: []protocol.Hash{first.Hash}})
	notarization := newCertificate(protocol.VoteNotarize, protocol.View{Number: 2}, protocol.Checkpoint{Block: second.Hash, Slot: second.Slot})
	third := c.signBlock(protocol.Header{Slot: 3, Producer: 2, Anchor: notarization.GetAnchor(), Parents: []protocol.Hash{second.Hash}})
	c.deliverMessages(&catchup.BlockResponse{Block: second}, &catchup.BlockResponse{Block: third})
	if c.hasBlock(third) {
		t.Fatal("a block with an anchor in slot 2 was accepted, although only slot 1 is notarized")
	}
	c.deliverMessages(&catchup.AnchorResponse{Certificate: notarization})
	if !c.hasBlock(third) {
		t.Fatal("the block was not accepted with its anchor's certificate")
	}
}
