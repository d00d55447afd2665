package ledger_test

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// Anyone can replay a batch at any time, and a client signs a dated ID again while that is from the newer half of the window.
func TestJumpsOfLedgerTimeGiveNoIDASecondEntry(t *testing.T) {
	outcomeCounts := map[protocol.Outcome]int{}
	for seed := range uint64(5) {
		chain, random := newFiveMemberChain(t), rand.New(rand.NewPCG(seed, 0))
		timing := chain.Network.Timing
		windowMs, lifetimeMs := timing.DuplicateWindowMs, timing.MaxLifetimeMs
		jumpsMs := []int64{timing.SlotMs, timing.SlotMs, lifetimeMs, 2 * lifetimeMs, windowMs/2 - lifetimeMs, windowMs / 2, windowMs, 400 * windowMs}
		var batches []*protocol.Batch
		var transfers []protocol.Operation
		entries := map[protocol.OperationID]protocol.Outcome{}
		for number := range uint64(70) {
			headTimeMs := chain.Network.GetSlotTimeMs(getHeadReference(chain).Slot)
			transfer := newTransfer(number+1, 1, 2, 1)
			transfer.ID = protocol.SetIDTime(transfer.ID, headTimeMs+lifetimeMs*random.Int64N(2))
			transfers = append(transfers, transfer)
			for _, transfer := range transfers {
				if timeMs, _ := protocol.GetIDTimeMs(transfer.ID); timeMs >= headTimeMs-windowMs/2+lifetimeMs {
					transfer.ExpiresAtMs = headTimeMs + lifetimeMs
					batches = append(batches, chain.SignBatch(transfer))
				}
			}
			diff := chain.CommitBlock(timing.CountSlots(jumpsMs[random.IntN(len(jumpsMs))]), batches...)
			for index, outcome := range diff.Outcomes {
				operation := &batches[index].Operations[0]
				if outcomeCounts[outcome]++; !outcome.HasPosition() {
					continue
				}
				require.NotContains(t, entries, operation.ID, "seed %d: the second entry has outcome %v", seed, outcome)
				entries[operation.ID] = outcome
				require.Equal(t, operation.ExpiresAtMs < chain.Network.GetSlotTimeMs(diff.Checkpoint.Slot), outcome == protocol.OutcomeExpiredEntry)
			}
		}
		require.Positive(t, chain.State.GetHead().GetWindowStart(timing), "no ID has left the window")
	}
	for _, outcome := range []protocol.Outcome{protocol.OutcomeApplied, protocol.OutcomeExpiredEntry, protocol.OutcomeExpired, protocol.OutcomeDuplicate} {
		require.Greater(t, outcomeCounts[outcome], 20, "the count of outcome %v", outcome)
	}
}
