package ledger_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/core/governance"
	"github.com/lindqvist-cooperative/ledger/internal/core/ledger/chaintest"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

// newGoldenRow returns a transfer from member 1 to member 3 with a fingerprint that was checked through checkedSlot.
func newGoldenRow(number uint64, origin byte, checkedSlot protocol.Slot) protocol.Operation {
	row := newTransfer(number, 1, 3, 7)
	row.SetFingerprint(protocol.Fingerprint{Digest: protocol.FingerprintDigest{1}, Origin: protocol.Origin{origin}, CheckedSlot: checkedSlot})
	return row
}

func (c *goldenChain) getHeadSlot() protocol.Slot { return c.State.GetHead().Checkpoint.Slot }

// recordState adds the summary and the keyed state, which snapshots hold.
func (c *goldenChain) recordState(name string) {
	head := c.State.GetHead()
	c.vectors.AddEncoding(name+"_summary", head)
	for frame := range head.Records.IterateFrames(1 << 20) {
		c.vectors.AddBytes(name+"_records", frame)
	}
}

func TestVersion4ExecutionMatchesGoldenVectors(t *testing.T) {
	const applied, reserved = protocol.OutcomeApplied, protocol.OutcomeReserved
	c := &goldenChain{Chain: chaintest.NewChain(t, protocoltest.NewVersion4Fixture(5, 4, 4)), t: t}
	transferPosition := c.commitOperation("transfer", newTransfer(1, 1, 2, 300), applied)
	c.commitOperation("rejection", newTransfer(2, 1, 3, openingBalance+1), protocol.OutcomeInsufficientFunds)
	c.commitOperation("expiry", newExpiredTransfer(3), protocol.OutcomeExpiredEntry)
	c.commitOperation("cancellation", *new(newTransfer(4, 1, 3, 1)).BuildCancellation(0), protocol.OutcomeCancelled)
	label := protocol.Extensions{}.ReplaceValue(protocol.ExtensionLabel, []byte("label"))
	c.commitOperation("note", protocol.Operation{Kind: protocol.KindNote, Member: 1, Creditor: 1, ID: newID(5), Extensions: label}, applied)

	checkedSlot := c.getHeadSlot()
	c.commitOperation("row", newGoldenRow(6, 'a', checkedSlot), applied)
	c.commitOperation("equal_row", newGoldenRow(7, 'b', checkedSlot), protocol.OutcomeDuplicatePayment)
	c.commitOperation("outdated_row", newGoldenRow(8, 'b', checkedSlot+100), protocol.OutcomeOutdatedFingerprint)
	returned := c.buildLinked(9, protocol.KindReturn, transferPosition)
	returned.SetFingerprint(protocol.Fingerprint{Digest: protocol.GetReturnDigest(0), CheckedSlot: c.getHeadSlot()})
	returned.SetReturnedTotal(0)
	c.commitOperation("return", returned, applied)

	c.commitOperation("fence", newFence(10, 1, "clerk", 1), applied)
	c.commitOperation("fenced_transfer", addCredential(newTransfer(11, 1, 3, 5), protocol.ExtensionCredential, "clerk", 1), protocol.OutcomeFenced)

	c.commitOperation("policy", protocoltest.NewPolicy(12, 2, requireAcceptance(600)), applied)
	c.commitOperation("reservation", newTransferWithSettleBy(c.Chain, 13, c.getHeadSlot()+20), reserved)
	c.commitOperation("late_settlement", newTransferWithSettleBy(c.Chain, 14, 0), protocol.OutcomeSettleByPassed)
	suspendedPosition := c.commitOperation("suspended_reservation", newTransfer(15, plainMember, 2, 5), reserved)

	batches, _ := signSequence(c.Chain, 0, 2, 1, 0)
	c.vectors.AddEncoding("sequence_batch", batches[1])
	c.recordDiff("buffered_batch", c.CommitBlock(1, batches[1]))
	c.recordState("pending")
	c.recordDiff("resumed_sequence", c.CommitBlock(1, batches[0]))
	timeoutDiff := c.CommitBlock(20)
	require.Len(t, timeoutDiff.Timeouts, 1)
	c.recordDiff("settle_by_timeout", timeoutDiff)

	staleBatch := c.SignBatch(newTransfer(16, plainMember, 0, 5))
	c.recordDiff("suspension", c.CommitOperations(newVotes(17, governance.Change{Suspend: []string{plainMemberName}})...))
	c.commitOperation("acceptance", c.buildLinked(18, protocol.KindAcceptance, suspendedPosition), protocol.OutcomeInactiveDebtor)
	c.recordDiff("reinstatement", c.CommitOperations(newVotes(19, governance.Change{Reinstate: []string{plainMemberName}})...))
	cutoffDiff := c.CommitBlock(1, staleBatch)
	assertOutcomes(t, cutoffDiff, protocol.OutcomeCutOff)
	c.recordDiff("cutoff", cutoffDiff)
	c.recordDiff("eviction", c.CommitBlock(2*c.Network.Timing.CountSlots(c.Network.Timing.MaxLifetimeMs)))
	c.commitOperation("last_transfer", newTransfer(20, 1, 3, 1), applied)
	c.recordState("last")
	c.vectors.RequireFile(t, "testdata/version4_vectors.txt")
}

func TestVersion4ActivationMatchesGoldenVectors(t *testing.T) {
	c := &goldenChain{Chain: chaintest.NewChain(t, protocoltest.NewVersion3Fixture(5, 4, 4)), t: t}
	c.commitOperation("version3_transfer", newTransfer(1, 1, 2, 5), protocol.OutcomeApplied)
	plainTransfer := newTransfer(2, 1, 3, 7)
	plainTransfer.SetVersion3Request(true, protocol.NewCredential("clerk", 0).AppendTo(nil))
	plainBatch, earlyRow, lateRow := c.SignBatch(plainTransfer), c.SignBatch(newTransfer(3, 1, 3, 7)), c.SignBatch(newTransfer(4, 1, 3, 7))
	change := governance.Change{ProtocolVersion: protocol.Version4}
	actions := newVotes(5, change)
	for member := range protocol.MemberIndex(4) {
		actions = append(actions, governance.Action{Type: governance.ActionReady, Change: &change}.BuildOperation(member, newID(100), 0))
	}
	c.recordDiff("activation", c.CommitOperations(actions...))
	c.recordDiff("version3_row", c.CommitBlock(1, earlyRow))
	c.commitOperation("version4_row", newGoldenRow(6, 'a', c.getHeadSlot()), protocol.OutcomeApplied)
	diff := c.CommitBlock(1, plainBatch, lateRow)
	assertOutcomes(t, diff, protocol.OutcomeApplied, protocol.OutcomeOutdatedFingerprint)
	c.recordDiff("version3_transfers_after_row", diff)
	c.recordState("last")
	c.vectors.RequireFile(t, "testdata/version4_activation_vectors.txt")
}
