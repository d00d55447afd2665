package ledger_test

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/core/governance"
	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/core/ledger/chaintest"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

// rowChain builds the rows of payment files.
type rowChain struct {
	*chaintest.Chain
	lastNumber uint64
}

func newRowChain(t testing.TB) *rowChain {
	return &rowChain{Chain: chaintest.NewChain(t, protocoltest.NewFixture(5, 4, 4)), lastNumber: 1000}
}

// newRow returns a transfer of member 1 that was checked at the head.
func (c *rowChain) newRow(digest, origin byte, edits ...func(*protocol.Fingerprint)) protocol.Operation {
	c.lastNumber++
	row := newTransfer(c.lastNumber, 1, 2, 1)
	fingerprint := protocol.Fingerprint{Digest: protocol.FingerprintDigest{digest}, Origin: protocol.Origin{origin}, CheckedSlot: c.State.GetHead().Checkpoint.Slot}
	for _, edit := range edits {
		edit(&fingerprint)
	}
	row.SetFingerprint(fingerprint)
	return row
}

func allowEqual(fingerprint *protocol.Fingerprint) { fingerprint.AllowsEqual = true }

func TestFingerprintOfAnotherOriginAfterTheCheckedSlotRejectsARow(t *testing.T) {
	chain := newRowChain(t)
	delayed, otherMember, unfunded := chain.newRow(1, 'b'), chain.newRow(1, 'b'), chain.newRow(2, 'a')
	otherMember.Member, unfunded.Amount = 3, 1<<62
	assertOutcomes(t, chain.CommitOperations(chain.newRow(1, 'a'), chain.newRow(1, 'a'), chain.newRow(1, 0), otherMember, unfunded, chain.newRow(2, 'b')),
		protocol.OutcomeApplied, protocol.OutcomeApplied, protocol.OutcomeDuplicatePayment, protocol.OutcomeApplied, protocol.OutcomeInsufficientFunds, protocol.OutcomeApplied)
	// The node is responsible for the payments up to the checked slot.
	assertOutcomes(t, chain.CommitOperations(delayed, chain.newRow(1, 'b')), protocol.OutcomeDuplicatePayment, protocol.OutcomeApplied)
}

func TestAllowedEqualPaymentIsRecordedAndHidesNoEarlierOrigin(t *testing.T) {
	chain := newRowChain(t)
	assertOutcomes(t, chain.CommitOperations(chain.newRow(1, 'a'), chain.newRow(1, 'b', allowEqual), chain.newRow(1, 'b'), chain.newRow(1, 'a')),
		protocol.OutcomeApplied, protocol.OutcomeApplied, protocol.OutcomeDuplicatePayment, protocol.OutcomeDuplicatePayment)
}

func TestReservationWritesItsFingerprint(t *testing.T) {
	chain := newRowChain(t)
	chain.CommitOperations(protocoltest.NewPolicy(0, 2, requireAcceptance(600)))
	assertOutcomes(t, chain.CommitOperations(chain.newRow(1, 'a'), chain.newRow(1, 'b')), protocol.OutcomeReserved, protocol.OutcomeDuplicatePayment)
}

func TestFingerprintNeedsTheNewestMemoKeyAndAPastSlot(t *testing.T) {
	chain := newRowChain(t)
	update := governance.Action{Type: governance.ActionUpdate, Update: &governance.Update{MemoKey: protocoltest.NewMember(9).Keys.Memo[0]}}
	commitEpochChange(t, chain.Chain, update.BuildOperation(1, newID(1), 0))
	useNewKey := func(fingerprint *protocol.Fingerprint) { fingerprint.KeyGeneration = 1 }
	useNextSlot := func(fingerprint *protocol.Fingerprint) { fingerprint.CheckedSlot++ }
	assertOutcomes(t, chain.CommitOperations(chain.newRow(1, 'a'), chain.newRow(2, 'a', useNewKey, useNextSlot), chain.newRow(3, 'a', useNewKey), chain.newRow(4, 'a', allowEqual)),
		protocol.OutcomeOutdatedFingerprint, protocol.OutcomeOutdatedFingerprint, protocol.OutcomeApplied, protocol.OutcomeApplied)
}

func TestRowThatWasCheckedBeforeAnEvictedFingerprintIsRejected(t *testing.T) {
	ledger.SetMaxFingerprintCount(t, 3)
	chain := newRowChain(t)
	beforeEvicted := chain.newRow(1, 'b')
	chain.CommitOperations(chain.newRow(1, 'a'), chain.newRow(2, 'a'))
	beforeRewritten, unrelated := chain.newRow(2, 'b'), chain.newRow(4, 'b')
	diff := chain.CommitOperations(chain.newRow(2, 'a'), chain.newRow(3, 'a'))
	require.EqualValues(t, 2, diff.Records.CountFingerprints())
	assertOutcomes(t, chain.CommitOperations(beforeEvicted, beforeRewritten, unrelated),
		protocol.OutcomeOutdatedFingerprint, protocol.OutcomeDuplicatePayment, protocol.OutcomeApplied)
}

func TestFingerprintsLastForTheMaximumLifetime(t *testing.T) {
	chain := newRowChain(t)
	withinLifetime, beyondLifetime := chain.newRow(1, 'b'), chain.newRow(1, 'b')
	chain.CommitOperations(chain.newRow(1, 'a'))
	chain.CommitBlock(chain.Network.Timing.CountSlots(chain.Network.Timing.MaxLifetimeMs) - 1)
	chain.CommitOperations(newTransfer(1, 0, 2, 1))
	diff := chain.CommitOperations(withinLifetime)
	assertOutcomes(t, diff, protocol.OutcomeDuplicatePayment)
	require.Zero(t, diff.Records.CountFingerprintRecords())
	assertOutcomes(t, chain.CommitOperations(beyondLifetime), protocol.OutcomeOutdatedFingerprint)
}

// BenchmarkFingerprints executes blocks of 2,000 transfers. It first fills the index, so that each block also evicts.
func BenchmarkFingerprints(b *testing.B) {
	const blockRowCount, batchRowCount = 2000, 500
	for _, retainedCount := range []uint64{0, 100_000, 2_000_000} {
		b.Run(fmt.Sprintf("retained=%d", retainedCount), func(b *testing.B) {
			ledger.SetMaxFingerprintCount(b, retainedCount)
			chain, random := newRowChain(b), rand.New(rand.NewPCG(1, 0))
			commitBlock := func() time.Duration {
				var batches []*protocol.Batch
				for member := range protocol.MemberIndex(blockRowCount / batchRowCount) {
					rows := make([]protocol.Operation, batchRowCount)
					for index := range rows {
						rows[index] = chain.newRow(0, 'a', func(fingerprint *protocol.Fingerprint) {
							binary.BigEndian.PutUint64(fingerprint.Digest[:], random.Uint64())
						})
						if rows[index].Member = member; retainedCount == 0 {
							rows[index].Extensions = nil
						}
					}
					batches = append(batches, chain.SignBatch(rows...))
				}
				head := chain.State.GetHead().Checkpoint
				block, startTime := chain.BuildBlock(head.Block, head.Slot+1, batches...), time.Now()
				diff, err := chain.Executor.Execute(head.Block, []*protocol.Block{block})
				duration := time.Since(startTime)
				require.NoError(b, err)
				require.Equal(b, protocol.OutcomeApplied, diff.Outcomes[0])
				chain.State.Commit(chain.Executor.Finalize(block.Hash))
				chain.Executor.MarkCommitted(diff.Height)
				return duration
			}
			for range retainedCount / blockRowCount {
				commitBlock()
			}
			var total time.Duration
			for b.Loop() {
				total += commitBlock()
			}
			b.ReportMetric(float64(total.Nanoseconds())/float64(b.N*blockRowCount), "ns/row")
			records, statistics := chain.State.GetHead().Records, runtime.MemStats{}
			chain = nil
			runtime.GC()
			runtime.ReadMemStats(&statistics)
			b.ReportMetric(float64(statistics.HeapAlloc>>20), "heap-MiB")
			runtime.KeepAlive(records)
		})
	}
}
