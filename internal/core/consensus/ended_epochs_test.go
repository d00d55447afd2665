package consensus_test

import (
	"testing"

	"github.com/lindqvist-cooperative/ledger/internal/core/catchup"
	"github.com/lindqvist-cooperative/ledger/internal/core/consensus"
	"github.com/lindqvist-cooperative/ledger/internal/core/finality"
	"github.com/lindqvist-cooperative/ledger/internal/core/governance"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

// forgedView is a view of epoch 0 that the signers never reached.
var forgedView = protocol.View{Number: 1000}

func (c *scriptedCore) buildRotation(signer protocol.MemberIndex) protocol.Operation {
	key := protocoltest.GetSigner(signer, "rotated consensus")
	update := &governance.Update{ConsensusKey: key.GetPublicKey()}
	update.AddProofs(c.network.GenesisHash, c.network.Configuration.GetMemberName(signer), key)
	return governance.Action{Type: governance.ActionUpdate, Update: update}.BuildOperation(signer, protocol.OperationID{1}, 0)
}

// rotateKeys ends epoch 0 with a block in which signers replace their consensus keys. It returns that block
// and the first anchor of epoch 1.
func (c *scriptedCore) rotateKeys(signers ...protocol.MemberIndex) (*protocol.Block, protocol.Anchor) {
	c.t.Helper()
	var updates []protocol.Operation
	for _, signer := range signers {
		updates = append(updates, c.buildRotation(signer))
	}
	block, checkpoint := c.deliverFirstBlock(updates...)
	c.deliverMessages(certificateCarriers["history response"](newCertificate(protocol.VoteFinalize, protocol.View{Number: 1}, checkpoint), block.Header))
	c.deliverMessages(&catchup.BlockResponse{Block: block}) // A node that is far behind has dropped the first copy.
	if actual := c.GetEpochNumber(); actual != 1 {
		c.t.Fatalf("the epoch is %d, expected 1", actual)
	}
	return block, protocol.Anchor{View: protocol.View{Epoch: 1}, Block: block.Hash, Slot: block.Slot}
}

// runWithEveryCarrier runs a subtest for each kind of certificate in each message, after all signers have rotated.
func runWithEveryCarrier(t *testing.T, run func(c *scriptedCore, end *protocol.Block, anchor protocol.Anchor, sendForgery func(*protocol.Header, protocol.Slot))) {
	for _, kind := range []protocol.VoteKind{protocol.VoteNotarize, protocol.VoteFinalize} {
		for name, wrapCertificate := range certificateCarriers {
			t.Run(kind.String()+"/"+name, func(t *testing.T) {
				c := newScriptedCore(t)
				end, anchor := c.rotateKeys(0, 1, 2, 3)
				run(c, end, anchor, func(header *protocol.Header, slot protocol.Slot) {
					c.deliverMessages(wrapCertificate(newCertificate(kind, forgedView, protocol.Checkpoint{Block: header.Hash, Slot: slot}), header))
				})
			})
		}
	}
}

func TestCertificateOfAnEndedEpochReplacesNoSignatureCheck(t *testing.T) {
	runWithEveryCarrier(t, func(c *scriptedCore, end *protocol.Block, anchor protocol.Anchor, sendForgery func(*protocol.Header, protocol.Slot)) {
		block := c.signBlock(protocol.Header{Slot: 10, Anchor: anchor, Parents: []protocol.Hash{end.Hash}})
		sendForgery(block.Header, block.Slot)
		c.deliverMessages(&catchup.CertifiedBlockResponse{Block: block})
		if c.hasBlock(block) {
			c.t.Error("the DAG has a block whose signatures were not checked")
		}
	})
}

func TestCertificateOfAnEndedEpochStopsNeitherNodeNorProduction(t *testing.T) {
	runWithEveryCarrier(t, func(c *scriptedCore, end *protocol.Block, anchor protocol.Anchor, sendForgery func(*protocol.Header, protocol.Slot)) {
		sendForgery(end.Header, end.Slot)
		sendForgery(end.Header, end.Slot+5)
		withheld := c.signBlock(protocol.Header{Slot: 100_000, Anchor: anchor, Parents: []protocol.Hash{end.Hash}})
		sendForgery(withheld.Header, withheld.Slot)
		c.waitForOwnBlock()
	})
}

func TestEndOfAnEpochRevokesItsPendingCertificates(t *testing.T) {
	for name, slot := range map[string]protocol.Slot{"near": 10, "far": 100_000} {
		t.Run(name, func(t *testing.T) {
			c := newScriptedCore(t)
			genesis := protocol.Anchor{Block: c.network.GenesisHash}
			block := c.signBlock(protocol.Header{Slot: slot, Anchor: genesis, Parents: []protocol.Hash{genesis.Block}})
			c.deliverMessages(finality.NewCertificateMessage(newCertificate(protocol.VoteFinalize, forgedView, protocol.Checkpoint{Block: block.Hash, Slot: slot})))
			c.rotateKeys(0, 1, 2, 3)
			c.deliverMessages(&catchup.CertifiedBlockResponse{Block: block})
			if c.hasBlock(block) {
				t.Error("the DAG has a block whose signatures were not checked")
			}
			c.waitForOwnBlock()
		})
	}
}

// A block that was in transit at the epoch's end must enter the DAG, or its honest descendants could not.
// Its anchor is superseded, so peers need no certificate for it, even if retired keys signed that.
func TestLateAnchorOfAnEndedEpochIsAcceptedAndCited(t *testing.T) {
	c := newScriptedCore(t)
	end, _ := c.rotateKeys(1, 2)
	certificate := newCertificate(protocol.VoteNotarize, protocol.View{Number: 2}, protocol.Checkpoint{Block: end.Hash, Slot: end.Slot})
	block := c.signBlock(protocol.Header{Slot: 10, Anchor: certificate.GetAnchor(), Parents: []protocol.Hash{end.Hash}})
	c.deliverMessages(&catchup.BlockResponse{Block: block})
	if !c.hasBlock(block) {
		t.Fatal("the block was not accepted")
	}
	if !c.hasInPast(c.waitForOwnBlock(), block) {
		t.Error("the own block does not cite the late block")
	}
}

func TestRetiredKeyCannotExcludeItsMember(t *testing.T) {
	const member, slot = 1, 10
	c := newScriptedCore(t)
	end, anchor := c.rotateKeys(member)
	citing := protocol.Header{Producer: 2, Slot: slot + 1, Anchor: anchor}
	var forged []protocol.Message
	for number := range 2 {
		block := c.signVariant(protocol.Header{Producer: member, Slot: slot, Anchor: end.Anchor, Parents: []protocol.Hash{end.Hash}}, number)
		citing.Parents, forged = append(citing.Parents, block.Hash), append(forged, &catchup.BlockResponse{Block: block})
		c.deliverMessages(forged[number])
		if c.hasBlock(block) {
			t.Fatal("a block under a retired key was accepted although nothing cites it")
		}
	}
	c.deliverMessages(&catchup.BlockResponse{Block: c.signBlock(citing)})
	c.deliverMessages(forged...)
	genuine := c.signBlock(protocol.Header{Producer: member, Slot: slot, Anchor: anchor, Parents: []protocol.Hash{end.Hash}})
	c.deliverMessages(&catchup.BlockResponse{Block: genuine})
	if evidence := c.GetStatus(c.now).Equivocations; len(evidence) > 0 || !c.hasBlock(genuine) {
		t.Errorf("%d equivocations, and the member's block is accepted: %t; expected none and true", len(evidence), c.hasBlock(genuine))
	}
}

func TestRetiredKeysCannotRaiseTheNotarizedSlotDuringTheLastCommit(t *testing.T) {
	c := newScriptedCore(t)
	end, checkpoint := c.deliverFirstBlock(c.buildRotation(1))
	for _, certificate := range []*protocol.Certificate{
		newCertificate(protocol.VoteFinalize, protocol.View{Number: 1}, checkpoint),
		newCertificate(protocol.VoteNotarize, forgedView, protocol.Checkpoint{Block: protocol.Hash{1}, Slot: 100_000}),
	} {
		c.ApplyEvent(c.now, consensus.MessageEvent{From: 1, Message: protocol.AssumeVerified(finality.NewCertificateMessage(certificate))})
		_, err := c.Advance(c.now) // The commit stays incomplete.
		c.requireNoError(err)
	}
	if actual := c.GetStatus(c.now).Voting.NotarizedSlot; actual != end.Slot {
		t.Errorf("the notarized slot is %d, expected %d", actual, end.Slot)
	}
}
