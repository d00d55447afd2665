package ledger_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/core/governance"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

func TestLateOperationConsumesItsIDWithinHalfTheWindow(t *testing.T) {
	chain := newFiveMemberChain(t)
	timing, signer := chain.Network.Timing, protocoltest.GetSigner(1, "payment")
	paid, unpaid, lost := chain.SignBatch(newTransfer(1, 1, 2, 5)), chain.SignBatch(newTransfer(2, 1, 2, 5)), chain.SignBatch(newTransfer(3, 1, 2, 5))
	unknownHash := chain.SignBatchWith(signer, protocol.Reference{Block: protocol.Hash{1}}, newTransfer(4, 1, 2, 5))
	futureSlot := chain.SignBatchWith(signer, protocol.Reference{Slot: 1 << 40}, newExpiredTransfer(5))
	assertOutcomes(t, chain.CommitBlock(1, paid, unknownHash), protocol.OutcomeApplied, protocol.OutcomeUnknownReference)

	diff := chain.CommitBlock(timing.CountSlots(timing.DuplicateWindowMs/2)-1, paid, unpaid, unpaid, unknownHash, futureSlot)
	assertOutcomes(t, diff, protocol.OutcomeDuplicate, protocol.OutcomeExpiredEntry, protocol.OutcomeDuplicate,
		protocol.OutcomeExpiredEntry, protocol.OutcomeUnknownReference)
	require.Empty(t, diff.Accounts)
	assertOutcomes(t, chain.CommitBlock(1, lost, chain.SignBatch(newTransfer(2, 1, 2, 5))), protocol.OutcomeExpired, protocol.OutcomeDuplicate)
}

func TestOnlyARegisteredKeyConsumesAChosenID(t *testing.T) {
	chain := newFiveMemberChain(t)
	requireNoEntry := func(purposes ...string) {
		t.Helper()
		expired := newExpiredTransfer(9)
		revocation := protocol.Operation{Kind: protocol.KindTokenRevocation, Member: 1, ID: expired.ID}
		lateRevocation := editOperation(revocation, func(operation *protocol.Operation) { operation.ExpiresAtMs = 1 })
		for _, purpose := range purposes {
			for _, operation := range []protocol.Operation{
				expired, newMarker(expired), revocation, lateRevocation, *expired.BuildCancellation(0), *expired.BuildCancellation(1),
			} {
				batch := chain.SignBatchWith(protocoltest.GetSigner(1, purpose), getHeadReference(chain), operation)
				assertOutcomes(t, chain.CommitBlock(1, batch), protocol.OutcomeUnauthorized)
			}
		}
		assertOutcomes(t, chain.CommitBlock(1, signProvenMarkers(t, chain, chain.SignBatch(expired), 0)), protocol.OutcomeUnauthorized)
	}
	requireNoEntry("identity", "consensus")
	commitEpochChange(t, chain, governance.Action{Type: governance.ActionRevokePaymentKey}.BuildOperation(1, newID(50), 0))
	requireNoEntry("identity", "payment")
}

func TestSuspendedMemberWritesOnlyExpiriesCancellationsAndFences(t *testing.T) {
	chain := newFiveMemberChain(t)
	commitAll := func(firstNumber uint64, expected ...protocol.Outcome) {
		t.Helper()
		expired, cancelled := protocoltest.NewTransfer(firstNumber, 4, 2, 5, 1), newTransfer(firstNumber+1, 4, 2, 5)
		assertOutcomes(t, chain.CommitOperations(cancelled, expired, *cancelled.BuildCancellation(0), newFence(firstNumber+2, 4, "token", 0)), expected...)
	}
	commitEpochChange(t, chain, newVotes(10, governance.Change{Suspend: []string{"member-004"}})...)
	commitAll(20, protocol.OutcomeUnauthorized, protocol.OutcomeExpiredEntry, protocol.OutcomeCancelled, protocol.OutcomeApplied)
	commitEpochChange(t, chain, newVotes(11, governance.Change{Remove: []string{"member-004"}})...)
	commitAll(30, protocol.OutcomeUnauthorized, protocol.OutcomeUnauthorized, protocol.OutcomeUnauthorized, protocol.OutcomeUnauthorized)
}

func TestLateRevocationsTakeEffect(t *testing.T) {
	chain := newFiveMemberChain(t)
	fence := editOperation(newFence(1, 1, "token", 0), func(fence *protocol.Operation) { fence.ExpiresAtMs = 1 })
	revocation, cancelled := protocol.BuildTokenRevocation(&chain.Network.Configuration, 1, newID(2), 1), newTransfer(3, 1, 2, 5)
	fenced := addCredential(newTransfer(4, 1, 2, 5), protocol.ExtensionCredential, "token", 0)
	assertOutcomes(t, chain.CommitOperations(fence, revocation, *cancelled.BuildCancellation(1), fenced),
		protocol.OutcomeApplied, protocol.OutcomeApplied, protocol.OutcomeCancelled, protocol.OutcomeFenced)
}

func TestIDDatedBeyondTheLifetimeGetsNoPosition(t *testing.T) {
	chain := newFiveMemberChain(t)
	maxTimeMs := chain.Network.GetSlotTimeMs(0) + chain.Network.Timing.MaxLifetimeMs
	timely, early, earlyExpired := newTransfer(1, 1, 2, 5), newTransfer(2, 1, 2, 5), newExpiredTransfer(3)
	timely.ID, early.ID, earlyExpired.ID = protocol.SetIDTime(timely.ID, maxTimeMs), protocol.SetIDTime(early.ID, maxTimeMs+1), protocol.SetIDTime(earlyExpired.ID, maxTimeMs+1)
	assertOutcomes(t, chain.CommitOperations(timely, early, earlyExpired), protocol.OutcomeApplied, protocol.OutcomeLifetimeExceeded, protocol.OutcomeLifetimeExceeded)
	assertOutcomes(t, newVersion3Chain(t).CommitOperations(early), protocol.OutcomeApplied)
}
