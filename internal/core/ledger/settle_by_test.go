package ledger_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/core/ledger/chaintest"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

func commitReservation(chain *chaintest.Chain, transfer protocol.Operation) protocol.Original {
	entry := slices.Collect(chain.CommitOperations(transfer).GetEntries())[0]
	return protocol.NewOriginal(entry.Operation, entry.Position)
}

// newTransferWithSettleBy returns a transfer to member 2 whose settle_by is the last millisecond of slot.
func newTransferWithSettleBy(chain *chaintest.Chain, number uint64, slot protocol.Slot) protocol.Operation {
	transfer := newTransfer(number, 1, 2, 1)
	transfer.SetSettleByMs(chain.Network.GetSlotTimeMs(slot+1) - 1)
	return transfer
}

func TestNothingSettlesAfterSettleByEvenInAStall(t *testing.T) {
	const settleBySlot = 1000
	chain := newFiveMemberChain(t) // Its blocks are anchored at genesis, so finality is stalled.
	chain.CommitOperations(protocoltest.NewPolicy(0, 2, requireAcceptance(600)))
	transfers := make([]protocol.Operation, ledger.MaxTimeoutsPerBlock)
	for index := range transfers {
		transfers[index] = newTransferWithSettleBy(chain, uint64(10+index), settleBySlot)
	}
	chain.CommitBlock(1, signInBatches(chain, transfers)...)
	timely := commitReservation(chain, newTransferWithSettleBy(chain, 1, settleBySlot))
	late := commitReservation(chain, newTransferWithSettleBy(chain, 2, settleBySlot))
	head := chain.State.GetHead()
	reservation, _ := head.Records.FindReservation(late.GetKey())
	require.EqualValues(t, settleBySlot, head.Records.GetDeadlineSlot(reservation))

	diff := chain.CommitBlock(settleBySlot-head.Checkpoint.Slot, chain.SignBatch(protocoltest.NewLinked(1, protocol.KindAcceptance, timely, nil)))
	assertOutcomes(t, diff, protocol.OutcomeApplied)
	require.Empty(t, diff.Timeouts)
	diff = chain.CommitOperations(protocoltest.NewLinked(2, protocol.KindAcceptance, late, nil), newTransferWithSettleBy(chain, 3, settleBySlot))
	assertOutcomes(t, diff, protocol.OutcomeSettleByPassed, protocol.OutcomeSettleByPassed)
	require.Len(t, diff.Timeouts, ledger.MaxTimeoutsPerBlock)
	require.Len(t, chain.CommitBlock(1).Timeouts, 1)
	assertBalance(t, chain, 1, "usd", openingBalance-1)
}

func TestReservationPastBothDeadlinesTimesOutOnce(t *testing.T) {
	chain := newFiveMemberChain(t)
	chain.CommitOperations(protocoltest.NewPolicy(0, 2, requireAcceptance(1)))
	chain.CommitOperations(newTransferWithSettleBy(chain, 1, 10), newTransferWithSettleBy(chain, 2, 1000))
	chain.AnchorSlot = 20
	require.Len(t, chain.CommitBlock(20).Timeouts, 2)
	require.Empty(t, chain.CommitBlock(1000).Timeouts)
	assertBalance(t, chain, 1, "usd", openingBalance)
}

func TestShortTimeoutNeitherFiresInAStallNorIsUsedByIt(t *testing.T) {
	const timeoutSeconds, stallSeconds = 5, 20
	chain := newFiveMemberChain(t)
	second := chain.Network.Timing.CountSlots(1000)
	chain.CommitOperations(protocoltest.NewPolicy(0, 2, requireAcceptance(timeoutSeconds)))
	chain.AnchorSlot = chain.CommitOperations(newTransfer(1, 1, 2, 5)).Checkpoint.Slot
	for range stallSeconds {
		require.Empty(t, chain.CommitBlock(second).Timeouts)
	}
	const anchorAgeSeconds = 1
	for elapsedSeconds := 1; elapsedSeconds <= timeoutSeconds+anchorAgeSeconds+1; elapsedSeconds++ {
		chain.AnchorSlot = chain.State.GetHead().Checkpoint.Slot
		hasTimeout := len(chain.CommitBlock(second).Timeouts) > 0
		require.Equal(t, elapsedSeconds > timeoutSeconds+anchorAgeSeconds, hasTimeout, "%d s after the stall", elapsedSeconds)
	}
}

func TestTimeoutThatTheLastCheckpointPassedDoesNotWaitForTheEndOfAStall(t *testing.T) {
	const timeoutSeconds, outageSeconds = 5, 13
	chain := newFiveMemberChain(t)
	second := chain.Network.Timing.CountSlots(1000)
	chain.CommitOperations(protocoltest.NewPolicy(0, 2, requireAcceptance(timeoutSeconds)))
	chain.AnchorSlot = chain.CommitOperations(newTransfer(1, 1, 2, 5)).Checkpoint.Slot
	lastCheckpoint := chain.CommitBlock(timeoutSeconds*second + 1)
	require.Empty(t, lastCheckpoint.Timeouts)
	chain.AnchorSlot = lastCheckpoint.Checkpoint.Slot
	require.Len(t, chain.CommitBlock(outageSeconds*second).Timeouts, 1)
}
