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
	c := newScriptedCoreFromFixture(t, protocoltest.NewVersion2Fixture(5, 5, 4))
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
