package outboxservice

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/replica/outbox"
)

// newRow returns a transfer to an own account, or to another member if creditAccount is empty.
func (f *fixture) newRow(number int, debitAccount, creditAccount string, amount uint64) protocol.Operation {
	row := newTransfer(uint64(number), amount, f.getExpiryMs(9999))
	row.DebitAccount = []byte(debitAccount)
	if creditAccount != "" {
		row.Creditor, row.CreditAccount = 0, []byte(creditAccount)
	}
	return row
}

// newOrderedRows returns count transfers of 1, and limits a batch to two rows in a sequence and to 16 otherwise.
func (f *fixture) newOrderedRows(count int) []protocol.Operation {
	synctest.Wait()
	f.config.Network.GetCurrentEpoch().Parameters.MaxBlockOperations = 32
	rows := make([]protocol.Operation, count)
	for index := range rows {
		rows[index] = newTransfer(uint64(index+1), 1, f.getExpiryMs(0)+f.config.Network.Timing.MaxLifetimeMs)
	}
	return rows
}

// takeBatches returns the batches that were sent since its last call.
func (c *cluster) takeBatches() []*protocol.Batch {
	batches := c.collectBatches()
	c.inTransit = nil
	return batches
}

// submitInRequests splits rows into requests of which each follows the previous one.
func (f *fixture) submitInRequests(rows []protocol.Operation, rowsPerRequest int) {
	var options outbox.SubmitOptions
	for request := range slices.Chunk(rows, rowsPerRequest) {
		for _, result := range f.Submit(f.t.Context(), request, options) {
			require.NoError(f.t, result.Err)
		}
		options.After = request[len(request)-1].ID
	}
}

func TestRowsHaveTheOutcomesOfTheirStatedOrder(t *testing.T) {
	for seed := range uint64(60) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				founding, random := protocoltest.NewFixture(4, 4, 4), rand.New(rand.NewPCG(seed, 0))
				switch seed % 3 {
				case 0:
					founding.Genesis.Configuration.ProtocolVersion = protocol.Version3
				case 1:
					founding.Genesis.Timing.MergeDepthMs = 5 * clusterBlockMs // Each snapshot point empties the buffer.
				}
				c := newClusterFrom(t, founding)
				node := c.nodes[0]
				rows := node.newOrderedRows(40)
				node.submitInRequests(rows, 1+random.IntN(len(rows)))
				var delayed []*protocol.Batch
				for step := 0; len(c.ledger.entries) < len(rows); step++ {
					require.Less(t, step, 1000, "only %d rows have executed", len(c.ledger.entries))
					switch random.IntN(30) {
					case 0:
						node.restartAfterPowerLoss()
					case 1:
						node.submitInRequests(rows, 1+random.IntN(len(rows)))
					case 2:
						delayed = nil
					case 3: // The ledger deletes the sequence.
						for endMs := c.getLedgerTimeMs() + 31_000; step < 10 && c.getLedgerTimeMs() < endMs; {
							c.commitBlock(nil)
						}
					}
					delayed = append(delayed, c.takeBatches()...)
					random.Shuffle(len(delayed), func(i, j int) { delayed[i], delayed[j] = delayed[j], delayed[i] })
					count := random.IntN(len(delayed) + 1)
					c.commitBlock(slices.Clone(delayed[:count]))
					delayed = delayed[count:]
				}
				for index := range rows {
					require.EqualValues(t, index, c.ledger.entries[rows[index].GetKey()].Position)
				}
				node.requireEmpty()
			})
		})
	}
}

func TestUnfundedRequestsNeedOneBlockAndLoseOnlyTheirLastRowsToAnotherDebit(t *testing.T) {
	runInCluster(t, func(t *testing.T, c *cluster, own *fixture) {
		const fundedCount, rowCount = 7, 40
		rows := own.newOrderedRows(rowCount)
		own.submitInRequests(rows, 10)
		c.commitBlock(nil)
		batches := c.takeBatches()
		slices.Reverse(batches)
		account, _ := c.chain.State.GetAccount(0, []byte("usd"))
		debit := c.chain.SignBatch(newTransfer(100, account.Balance-fundedCount, 0))
		c.commitBlock(slices.Insert(batches, len(batches)/2, debit))
		expected := slices.Concat(slices.Repeat([]any{outbox.StatusFinal}, fundedCount), slices.Repeat([]any{outbox.StatusRejected}, rowCount-fundedCount))
		requireResults(t, own.submitOperations(rows...), expected...)
		own.requireEmpty()
	})
}

func TestRequestCannotFollowAnUnknownID(t *testing.T) {
	runInCluster(t, func(t *testing.T, c *cluster, own *fixture) {
		rows := own.newOrderedRows(2)
		options := outbox.SubmitOptions{After: rows[0].ID}
		requireResults(t, own.Submit(t.Context(), rows[1:], options), outbox.ErrUnknownPrecedingID)
		c.commitBulk(rows[:1])
		requireResults(t, own.Submit(t.Context(), rows[1:], options), outbox.StatusPending)
	})
}

func TestRequestFollowsEarlierRowsWhoseLastRowEndsFirst(t *testing.T) {
	// Each case submits earlier, and then later with After set to the ID of last, which gets its entry before the other rows.
	for name, submitRequests := range map[string]func(c *cluster, own *fixture, last protocol.Operation, submitEarlier, submitLater func()){
		"cancelled": func(c *cluster, _ *fixture, last protocol.Operation, submitEarlier, submitLater func()) {
			submitEarlier()
			submitLater()
			c.commitBlock([]*protocol.Batch{c.chain.SignBatch(*protocol.NewCancellation(last.GetKey(), 0))})
		},
		"repeat of a final transfer": func(c *cluster, _ *fixture, last protocol.Operation, submitEarlier, submitLater func()) {
			c.commitBlock([]*protocol.Batch{c.chain.SignBatch(last)})
			submitEarlier()
			submitLater()
		},
		"repeat of a pending transfer": func(_ *cluster, own *fixture, last protocol.Operation, submitEarlier, submitLater func()) {
			own.submitOperations(last)
			submitEarlier()
			submitLater()
		},
	} {
		t.Run(name, func(t *testing.T) {
			runInCluster(t, func(t *testing.T, c *cluster, own *fixture) {
				rows := own.newOrderedRows(3)
				submitRequests(c, own, rows[1], func() { own.submitInRequests(rows[:2], 2) }, func() {
					requireResults(t, own.Submit(t.Context(), rows[2:], outbox.SubmitOptions{After: rows[1].ID}), outbox.StatusPending)
				})
				var delayed []*protocol.Batch
				for range 3 {
					batches := c.takeBatches()
					delayed = append(delayed, batches...)
					c.commitBlock(slices.DeleteFunc(batches, func(batch *protocol.Batch) bool { return batch.Operations[0].ID == rows[0].ID }))
				}
				c.commitBlock(delayed)
				c.commitAllBatches(3)
				require.Len(t, c.ledger.entries, len(rows))
				require.Less(t, c.ledger.entries[rows[0].GetKey()].Position, c.ledger.entries[rows[2].GetKey()].Position)
				own.requireEmpty()
			})
		})
	}
}

// The rows before such an ID can be pending at another node.
func TestRequestCannotFollowACancelledOrExpiredID(t *testing.T) {
	runInCluster(t, func(t *testing.T, c *cluster, own *fixture) {
		rows := own.newOrderedRows(3)
		requireRefusal := func(followed protocol.Operation) {
			t.Helper()
			requireResults(t, own.Submit(t.Context(), rows[2:], outbox.SubmitOptions{After: followed.ID}), outbox.ErrUnknownPrecedingID)
		}
		own.submitOperations(*protocol.NewCancellation(rows[0].GetKey(), 0))
		requireRefusal(rows[0])
		c.commitAllBatches(2)
		requireRefusal(rows[0])
		rows[1].ExpiresAtMs = c.getLedgerTimeMs()
		c.commitBlock([]*protocol.Batch{c.chain.SignBatch(rows[1])})
		require.Equal(t, protocol.OutcomeExpiredEntry, c.ledger.entries[rows[1].GetKey()].Outcome)
		requireRefusal(rows[1])
	})
}

func TestRowsThatAnotherNodeHasEndedCauseNoResendOfBufferedBatches(t *testing.T) {
	runInCluster(t, func(t *testing.T, c *cluster, own *fixture) {
		rows := own.newOrderedRows(40)
		own.submitInRequests(rows, len(rows))
		c.commitBlock(nil)
		batches := slices.DeleteFunc(c.takeBatches(), func(batch *protocol.Batch) bool { return batch.Operations[0].ID == rows[0].ID })
		slot := c.commitBlock(append(batches, c.chain.SignBatch(rows[:2]...))).Checkpoint.Slot
		c.commitBlock(nil)
		// The router has repeated the other batches before that commit.
		resent := slices.DeleteFunc(c.takeBatches(), func(batch *protocol.Batch) bool { return batch.Reference.Slot < slot })
		require.Equal(t, 1, len(resent))
		c.commitBlock(resent)
		require.Len(t, c.ledger.entries, len(rows))
		own.requireEmpty()
	})
}

func TestNodeWithoutAPaymentKeySendsSeveralTokenRevocations(t *testing.T) {
	for _, isRestarted := range []bool{false, true} {
		runInCluster(t, func(t *testing.T, c *cluster, own *fixture) {
			transfer := own.newOrderedRows(1)[0]
			own.submitOperations(transfer)
			own.config.PaymentSigner = nil
			own.restartAfterPowerLoss()
			var revocations []protocol.Operation
			for number := range byte(40) {
				revocations = append(revocations, protocol.BuildTokenRevocation(c.genesis.Configuration, 0, protocol.OperationID{number}, transfer.ExpiresAtMs))
			}
			own.submitInRequests(revocations, len(revocations))
			if isRestarted {
				own.restartAfterPowerLoss()
			}
			for range 4 {
				c.commitBlock(c.takeBatches())
			}
			requireResults(t, own.submitOperations(revocations...), slices.Repeat([]any{outbox.StatusFinal}, len(revocations))...)
		})
	}
}

func TestRequestThatRepeatsASingleTransferDoesNotWaitForIt(t *testing.T) {
	runInCluster(t, func(t *testing.T, c *cluster, own *fixture) {
		rows := own.newOrderedRows(9)
		own.submitOperations(rows[4])
		c.commitBlock(nil)
		single := c.takeBatches()
		own.submitOperations(rows...)
		c.commitBlock(nil)
		batches := slices.DeleteFunc(c.takeBatches(), func(batch *protocol.Batch) bool { return batch.Digest == single[0].Digest })
		slices.Reverse(batches)
		require.EqualValues(t, len(rows), c.commitBlock(batches).Checkpoint.LedgerSize)
		for index := range rows {
			require.EqualValues(t, index, c.ledger.entries[rows[index].GetKey()].Position)
		}
	})
}

func TestRequestsThatRepeatEachOthersRowsStopWaitingForThem(t *testing.T) {
	runInCluster(t, func(t *testing.T, c *cluster, own *fixture) {
		rows := own.newOrderedRows(12)
		own.submitOperations(rows[0], rows[1])
		own.submitOperations(rows[2], rows[1], rows[3]) // It waits for rows[1], and starts the sharing.
		for range 4 {
			c.commitBlock(c.takeBatches())
		}
		require.Contains(t, c.ledger.entries, rows[3].GetKey())

		own.submitOperations(rows[4], rows[5], rows[6])
		own.submitOperations(rows[7], rows[5], rows[8])
		own.submitOperations(rows[9], rows[8], rows[10], rows[4], rows[11])
		c.commitBlock(nil)
		batches := c.takeBatches()
		slices.Reverse(batches)
		require.EqualValues(t, len(rows), c.commitBlock(batches).Checkpoint.LedgerSize)
		for index := 4; index < len(rows); index++ {
			require.EqualValues(t, index, c.ledger.entries[rows[index].GetKey()].Position)
		}
	})
}
