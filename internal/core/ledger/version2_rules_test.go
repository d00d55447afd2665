package ledger_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/core/governance"
	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/core/ledger/chaintest"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

func TestRejectedExchangeHasNoRetry(t *testing.T) {
	chain := chaintest.NewChain(t, protocoltest.NewVersion2Fixture(4, 4, 4))
	assertOutcomes(t, chain.CommitOperations(newExchange(1, openingBalance+1, func(*protocol.CounterLeg) {})), protocol.OutcomeInsufficientFunds)
	retry := newExchange(1, 1, func(*protocol.CounterLeg) {})
	retry.SetPredecessor(protocol.NewPredecessor(0))
	assertOutcomes(t, chain.CommitOperations(retry), protocol.OutcomeDuplicate)
}

func TestMarkerOfVersion1BindsAfterTheActivation(t *testing.T) {
	chain, expired := newChain(t), newTransfer(1, 4, 1, 5)
	activation := chain.CommitOperations(append(newVotes(2, governance.Change{ProtocolVersion: protocol.Version2}), *expired.BuildExpiryMarker(0, false))...)
	if !activation.Configuration.IsVersion2() {
		t.Fatalf("the protocol version is %d, expected 2", activation.Configuration.ProtocolVersion)
	}
	for number := range uint64(2) {
		assertOutcomes(t, chain.CommitOperations(expired, newTransfer(10+number, 4, 1, 5)), protocol.OutcomeDuplicate, protocol.OutcomeApplied)
	}
}

func TestPolicyTimeoutIsBounded(t *testing.T) {
	chain := newAcceptingChain(t)
	maxSeconds := chain.Network.Timing.GetMaxReservationSeconds()
	diff := chain.CommitOperations(protocoltest.NewPolicy(1, 2, requireAcceptance(maxSeconds+1)), protocoltest.NewPolicy(2, 2, requireAcceptance(maxSeconds)))
	assertOutcomes(t, diff, protocol.OutcomeInvalidOperation, protocol.OutcomeApplied)
}

func TestStateHashCoversRecordsOfEarlierBlocks(t *testing.T) {
	computeStateHash := func(timeoutSeconds int64) protocol.Hash {
		chain := chaintest.NewChain(t, protocoltest.NewVersion2Fixture(4, 4, 4))
		chain.CommitOperations(protocoltest.NewPolicy(1, 2, requireAcceptance(timeoutSeconds)))
		return chain.CommitOperations(newTransfer(1, 0, 1, 5)).Checkpoint.StateHash
	}
	if computeStateHash(1) == computeStateHash(2) {
		t.Error("two different policies give one state hash in the next block, expected two")
	}
}

func TestStateHashCoversAPauseOfTheReservationClock(t *testing.T) {
	chain := newAcceptingChain(t)
	reserved := chain.CommitOperations(newTransfer(1, 1, 2, 5))
	require.Equal(t, reserved.Checkpoint.StateHash, chain.CommitBlock(1).Checkpoint.StateHash)
	chain.CommitBlock(100)
	reserved = chain.CommitOperations(newTransfer(2, 1, 2, 5))
	require.NotEqual(t, reserved.Checkpoint.StateHash, chain.CommitBlock(1).Checkpoint.StateHash)
}

func TestFirstCheckpointOfAnEpochHasItsRoster(t *testing.T) {
	chain := newAcceptingChain(t)
	require.True(t, chain.CommitOperations(newVotes(1, governance.Change{Admit: []protocol.Member{protocoltest.NewMember(5)}})...).Checkpoint.EndsEpoch())
	first := chain.CommitBlock(1)
	require.Equal(t, first.Configuration.ComputeRosterHash(first.Configuration), first.Checkpoint.RosterHash)
}

func TestMarkersRejectionsAndReservationsAtTheEndOfTheWindow(t *testing.T) {
	chain := newAcceptingChain(t)
	chain.CommitBlock(100) // Finality stalls, so no reservation times out.
	reserved, expired, unfunded := newTransfer(1, 1, 2, 5), newTransfer(2, 1, 3, 5), newTransfer(3, 1, 3, openingBalance+1)
	first := chain.CommitOperations(unfunded, reserved, *expired.BuildExpiryMarker(0, true))
	windowSlots := chain.Network.Timing.CountSlots(chain.Network.Timing.DuplicateWindowMs)
	for remainingSlots := windowSlots - 1; remainingSlots > 0; { // The window advances only with entries.
		stepSlots := min(remainingSlots, windowSlots/30)
		chain.CommitBlock(stepSlots, chain.SignBatch(newTransfer(uint64(remainingSlots), 0, 3, 1)))
		remainingSlots -= stepSlots
	}
	last := chain.CommitOperations(newTransfer(0, 0, 3, 1), expired) // Member 0 has no marker.
	assertOutcomes(t, last, protocol.OutcomeApplied, protocol.OutcomeDuplicate)
	require.True(t, last.Records.IsRetriable(first.FirstPosition))
	assertOutcomes(t, chain.CommitOperations(expired, reserved), protocol.OutcomeApplied, protocol.OutcomeDuplicate)
}

func TestReservationOfASuspendedDebtorEndsWithoutLoss(t *testing.T) {
	chain := newAcceptingChain(t)
	reserved := slices.Collect(chain.CommitOperations(newTransfer(1, 4, 2, 5), newTransfer(2, 4, 2, 7)).GetEntries())[0]
	require.False(t, chain.CommitOperations(newVotes(1, governance.Change{Suspend: []string{"member-004"}})...).Configuration.IsActive(4))
	acceptance := protocoltest.NewLinked(2, protocol.KindAcceptance, protocol.NewOriginal(reserved.Operation, reserved.Position), nil)
	assertOutcomes(t, chain.CommitOperations(acceptance), protocol.OutcomeApplied)
	require.Len(t, chain.CommitBlock(10).Timeouts, 1)
	assertBalance(t, chain, 2, "usd", openingBalance+5)
	assertBalance(t, chain, 4, "usd", openingBalance-5)
}

func TestPartialReturnsAccumulateAndUseTheEntryQuota(t *testing.T) {
	chain := chaintest.NewChain(t, protocoltest.NewVersion2Fixture(4, 4, 4))
	paid := slices.Collect(chain.CommitOperations(newTransfer(1, 0, 1, 10)).GetEntries())[0]
	var returns []protocol.Operation
	for number, amount := range []uint64{4, 4, 3, 2} {
		proof := &protocol.EntryProof{Operation: *paid.Operation, LeafSlot: paid.Slot, LedgerSize: 1}
		returns = append(returns, protocoltest.NewLinked(uint64(number), protocol.KindReturn, protocol.NewOriginal(paid.Operation, 0), proof))
		returns[number].Amount = amount
	}
	diff := chain.CommitOperations(returns...)
	assertOutcomes(t, diff, protocol.OutcomeApplied, protocol.OutcomeApplied, protocol.OutcomeReturnExceedsOriginal, protocol.OutcomeApplied)
	timeMs := chain.Network.GetSlotTimeMs(diff.Checkpoint.Slot)
	require.Equal(t, diff.GetEntryAllowance(2, timeMs)-4*20, diff.GetEntryAllowance(1, timeMs))
}

func TestStateHashCoversBalancesOfEarlierBlocks(t *testing.T) {
	chain := chaintest.NewChain(t, protocoltest.NewVersion2Fixture(4, 4, 4))
	computeStateHash := func(state ledger.FinalState) protocol.Hash {
		executor, head := ledger.NewExecutor(chain.Network, state, chain.State.GetHead()), chain.State.GetHead().Checkpoint
		for _, operation := range []protocol.Operation{newTransfer(1, 1, 2, 5), newOpening(2, 1, "new", usd)} {
			diff, err := executor.Execute(head.Block, []*protocol.Block{chain.BuildBlock(head.Block, head.Slot+1, chain.SignBatch(operation))})
			require.NoError(t, err)
			head = diff.Checkpoint
		}
		return head.StateHash
	}
	require.NotEqual(t, computeStateHash(chain.State), computeStateHash(doubledBalances{chain.State}))
}

// claimedTimeout is the state of a replay whose export has a timeout of key in every block.
type claimedTimeout struct {
	ledger.FinalState
	key protocol.OperationKey
}

func (s claimedTimeout) ListTimeouts(protocol.Slot) []protocol.OperationKey {
	return []protocol.OperationKey{s.key}
}

func TestReplayTakesATimeoutOnlyAfterItsDeadline(t *testing.T) {
	chain, transfer := newAcceptingChain(t), newTransfer(1, 1, 2, 5)
	head := chain.CommitOperations(transfer).Checkpoint
	executor := ledger.NewExecutor(chain.Network, claimedTimeout{chain.State, transfer.GetKey()}, chain.State.GetHead())
	deadline := head.Slot + chain.Network.Timing.CountSlots(1000)
	for slot, expectedCount := range map[protocol.Slot]int{deadline: 0, deadline + 1: 1} {
		diff, err := executor.Execute(head.Block, []*protocol.Block{chain.BuildBlock(head.Block, slot)})
		require.NoError(t, err)
		require.Len(t, diff.Timeouts, expectedCount)
	}
}
