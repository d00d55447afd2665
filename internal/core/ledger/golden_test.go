package ledger_test

import (
	"testing"

	"github.com/lindqvist-cooperative/ledger/internal/core/governance"
	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/core/ledger/chaintest"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/goldentest"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

// goldenChain records each block's operations, and its checkpoint with the log root, state hash and roster hash.
type goldenChain struct {
	*chaintest.Chain
	t       *testing.T
	vectors goldentest.Vectors
	entries []ledger.Entry
	leaves  []protocol.Hash
}

func (c *goldenChain) recordDiff(name string, diff *ledger.Diff) {
	c.vectors.AddEncoding(name+"_checkpoint", diff.Checkpoint)
	for entry := range diff.GetEntries() {
		c.entries = append(c.entries, entry)
		c.leaves = append(c.leaves, protocol.HashEntry(entry.Position, entry.Operation.Hash, entry.Outcome, entry.Slot))
	}
}

// commitOperation returns the position of operation.
func (c *goldenChain) commitOperation(name string, operation protocol.Operation, expected protocol.Outcome) int {
	c.t.Helper()
	diff := c.CommitOperations(operation)
	assertOutcomes(c.t, diff, expected)
	c.vectors.AddEncoding(name, &operation)
	c.recordDiff(name, diff)
	return len(c.entries) - 1
}

// buildLinked returns an operation of kind that refers to the entry at position.
func (c *goldenChain) buildLinked(number uint64, kind protocol.OperationKind, position int) protocol.Operation {
	entry := c.entries[position]
	original, err := entry.Operation.GetOriginal(entry.Position)
	if err != nil {
		c.t.Fatal(err)
	}
	if kind.IsDecision() {
		return protocoltest.NewLinked(number, kind, original, nil)
	}
	return protocoltest.NewLinked(number, kind, original, &protocol.EntryProof{
		Operation: *entry.Operation, Position: entry.Position, LeafSlot: entry.Slot,
		LedgerSize: uint64(len(c.leaves)), InclusionPath: computeAuditPath(c.leaves, position),
	})
}

func TestVersion2ExecutionMatchesGoldenVectors(t *testing.T) {
	const applied, reserved = protocol.OutcomeApplied, protocol.OutcomeReserved
	c := &goldenChain{Chain: chaintest.NewChain(t, protocoltest.NewVersion2Fixture(5, 4, 4)), t: t}
	transferPosition := c.commitOperation("transfer", newTransfer(1, 1, 2, 300), applied)
	c.commitOperation("opening", newOpening(2, 3, "second", usd), applied)
	c.commitOperation("issuance", newIssuance(3, 0, 5), applied)
	c.commitOperation("redemption", newRedemption(4, 7), applied)
	c.commitOperation("exchange", newExchange(5, 10, func(*protocol.CounterLeg) {}), applied)

	rejectionPosition := c.commitOperation("rejection", newTransfer(6, 1, 3, openingBalance+1), protocol.OutcomeInsufficientFunds)
	retry, expired := newTransfer(6, 1, 3, 1), newTransfer(7, 1, 3, 1)
	retry.SetPredecessor(protocol.NewPredecessor(uint64(rejectionPosition)))
	c.commitOperation("retry", retry, applied)
	c.commitOperation("expiry_marker", *expired.BuildExpiryMarker(0, true), applied)

	recallPosition := c.commitOperation("recall", c.buildLinked(8, protocol.KindRecall, transferPosition), applied)
	c.commitOperation("recall_refusal", c.buildLinked(9, protocol.KindRecallRefusal, recallPosition), applied)
	c.commitOperation("return", c.buildLinked(10, protocol.KindReturn, transferPosition), applied)

	c.commitOperation("policy", protocoltest.NewPolicy(11, 2, requireAcceptance(2)), applied)
	acceptedPosition := c.commitOperation("accepted_transfer", newTransfer(12, 1, 2, 20), reserved)
	refusedPosition := c.commitOperation("refused_transfer", newTransfer(13, 3, 2, 30), reserved)
	c.commitOperation("undecided_transfer", newTransfer(14, 4, 2, 40), reserved)
	c.commitOperation("acceptance", c.buildLinked(15, protocol.KindAcceptance, acceptedPosition), applied)
	c.commitOperation("refusal", c.buildLinked(16, protocol.KindRefusal, refusedPosition), applied)
	c.recordDiff("timeout", c.CommitBlock(10))
	timeout := c.entries[len(c.entries)-1].Operation
	if timeout.Kind != protocol.KindTimeout {
		t.Fatalf("the last entry is a %s, expected a timeout", timeout.Kind)
	}
	c.vectors.AddEncoding("timeout", timeout)
	c.commitOperation("paused_transfer", newTransfer(17, 4, 2, 50), reserved)
	c.recordDiff("paused_reservation_clock", c.CommitBlock(100))
	c.commitOperation("closure", protocoltest.NewPolicy(18, 3, protocol.AccountPolicy{Incoming: protocol.IncomingClosed}), applied)

	// The state hash depends on the order of the writes within a block.
	c.recordDiff("several_transfers", c.CommitOperations(newTransfer(19, 4, 0, 1), newTransfer(20, 1, 2, 2), newTransfer(21, 0, 3, 3), newTransfer(22, 0, 4, 4)))
	c.recordDiff("admission", c.CommitOperations(newVotes(23, governance.Change{Admit: []protocol.Member{protocoltest.NewMember(5)}})...))
	c.recordDiff("next_epoch", c.CommitBlock(1))
	c.recordDiff("time_jump", c.CommitBlock(2*c.Network.Timing.CountSlots(c.Network.Timing.DuplicateWindowMs)))
	c.vectors.AddEncoding("summary", c.State.GetHead())
	c.commitOperation("token_revocation", protocol.Operation{Kind: protocol.KindTokenRevocation, Member: 1, Creditor: 1, ID: newID(24)}, applied)
	c.vectors.RequireFile(t, "testdata/version2_vectors.txt")
}

func TestActivationMatchesGoldenVectors(t *testing.T) {
	chain := newChain(t)
	var vectors goldentest.Vectors
	vectors.AddEncoding("version1_transfer", chain.CommitOperations(newTransfer(1, 1, 2, 5)).Checkpoint)
	vectors.AddEncoding("activation", chain.CommitOperations(newVotes(2, governance.Change{ProtocolVersion: protocol.Version2})...).Checkpoint)
	vectors.AddEncoding("first_block", chain.CommitBlock(1).Checkpoint)
	vectors.AddEncoding("version2_transfer", chain.CommitOperations(newTransfer(3, 1, 2, 5)).Checkpoint)
	vectors.RequireFile(t, "testdata/activation_vectors.txt")
}
