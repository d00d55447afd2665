package consensus_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/core/catchup"
	"github.com/lindqvist-cooperative/ledger/internal/core/consensus"
	"github.com/lindqvist-cooperative/ledger/internal/core/finality"
	"github.com/lindqvist-cooperative/ledger/internal/core/governance"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

// deliverSibling delivers a block in slot 2 that conflicts with that of deliverFirstBlock.
func (c *scriptedCore) deliverSibling() protocol.Checkpoint {
	genesis := protocol.Anchor{Block: c.network.GenesisHash}
	block := c.signBlock(protocol.Header{Producer: 1, Slot: 2, Anchor: genesis, Parents: []protocol.Hash{genesis.Block}})
	diff, err := c.reference.Executor.Execute(genesis.Block, []*protocol.Block{block})
	c.requireNoError(err)
	c.deliverMessages(&catchup.BlockResponse{Block: block})
	return diff.Checkpoint
}

func TestConflictingFinalizationStopsTheNode(t *testing.T) {
	for _, hasSameSlot := range []bool{true, false} {
		c := newScriptedCore(t)
		_, final := c.deliverFirstBlock()
		conflicting := c.deliverSibling()
		if hasSameSlot {
			conflicting.Slot = final.Slot
		}
		c.deliverMessages(finality.NewCertificateMessage(newCertificate(protocol.VoteFinalize, protocol.View{Number: 2}, final)))
		err := c.tryDeliver(finality.NewCertificateMessage(newCertificate(protocol.VoteFinalize, protocol.View{Number: 1}, conflicting)))
		if !errors.Is(err, consensus.ErrSafetyViolation) || len(c.commits) != 1 {
			t.Errorf("same slot %t: %d commits and the error %v, expected 1 and a safety violation", hasSameSlot, len(c.commits), err)
		}
	}
}

func TestNominationMustExtendItsAnchor(t *testing.T) {
	c := newScriptedCore(t)
	block, first := c.deliverFirstBlock()
	sibling := c.deliverSibling()
	for anchor, expected := range map[protocol.Anchor]finality.Verdict{
		block.Anchor: finality.VerdictAccepted,
		{View: protocol.View{Number: 1}, Block: first.Block, Slot: first.Slot}: finality.VerdictRejected,
	} {
		_, actual := c.GetVotingChain().EvaluateNomination(c.now, anchor, sibling.Block, 1, time.Time{})
		if actual != expected {
			t.Errorf("anchor of view %s: verdict %d, expected %d", anchor.View, actual, expected)
		}
	}
}

func TestNominationOfAFutureSlotIsPending(t *testing.T) {
	c := newScriptedCore(t)
	future := c.deliverSibling()
	_, actual := c.GetVotingChain().EvaluateNomination(c.network.GetSlotTime(future.Slot-1), protocol.Anchor{Block: c.network.GenesisHash}, future.Block, 1, time.Time{})
	require.Equal(t, finality.VerdictPending, actual)
}

func TestBlockExtendsItsParentAndNotItsSibling(t *testing.T) {
	c := newScriptedCore(t)
	first, _ := c.deliverFirstBlock()
	sibling := c.deliverSibling()
	require.True(t, c.GetVotingChain().Extends(sibling.Block, c.network.GenesisHash))
	require.False(t, c.GetVotingChain().Extends(sibling.Block, first.Hash))
}

// evaluateDescendant delivers a chain of blockCount blocks above parent, and evaluates a nomination of the last.
func (c *scriptedCore) evaluateDescendant(parent *protocol.Block, blockCount int) finality.Verdict {
	for range blockCount {
		c.now = c.now.Add(c.network.GetSlotDuration())
		parent = c.signBlock(protocol.Header{Slot: parent.Slot + 1, Anchor: parent.Anchor, Parents: []protocol.Hash{parent.Hash}})
		c.deliverMessages(&catchup.BlockResponse{Block: parent})
	}
	_, verdict := c.GetVotingChain().EvaluateNomination(c.now, parent.Anchor, parent.Hash, 1, time.Time{})
	return verdict
}

func TestNominationStaysWithinTheEpochAndTheStepLimit(t *testing.T) {
	transfer := protocoltest.NewTransfer(1, 1, 2, 5, 0)
	for name, testCase := range map[string]struct {
		firstOperation  protocol.Operation
		descendantCount int
		expected        finality.Verdict
	}{
		"at the step limit":      {transfer, 511, finality.VerdictAccepted},
		"beyond the step limit":  {transfer, 512, finality.VerdictRejected},
		"beyond the epoch's end": {governance.Action{Type: governance.ActionRevokePaymentKey}.BuildOperation(1, transfer.ID, 0), 1, finality.VerdictRejected},
	} {
		c := newScriptedCore(t)
		first, _ := c.deliverFirstBlock(testCase.firstOperation)
		require.Equal(t, testCase.expected, c.evaluateDescendant(first, testCase.descendantCount), name)
	}
}
