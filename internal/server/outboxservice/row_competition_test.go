package outboxservice

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/replica/outbox"
)

// commitInReverse executes the batches in transit, the last one first, for blockCount blocks.
func (c *cluster) commitInReverse(blockCount int) {
	for range blockCount {
		c.commitBlock(nil)
		batches := c.collectBatches()
		slices.Reverse(batches)
		c.commitBlock(batches)
	}
}

// commitBulk executes operations of one member in a single batch, which may exceed the limits of a block.
func (c *cluster) commitBulk(operations []protocol.Operation) {
	batch := c.chain.SignBatch(operations[0])
	for _, operation := range operations[1:] {
		operation.ExpiresAtMs = batch.Operations[0].ExpiresAtMs
		batch.Operations = append(batch.Operations, operation)
	}
	c.commitBlock([]*protocol.Batch{batch})
}

// reserveTransfers makes member 1 require acceptance, and opens count reservations of member 0.
func (c *cluster) reserveTransfers(count uint64) {
	c.chain.Network.Timing.DuplicateWindowMs = 3_600_000 // It bounds the timeout.
	policy := protocol.AccountPolicy{Incoming: protocol.IncomingRequireAcceptance, TimeoutSeconds: 600}
	c.commitBulk([]protocol.Operation{{Kind: protocol.KindAccountPolicy, Member: 1, Creditor: 1, ID: protocol.OperationID{1}, CreditAccount: []byte("usd"), Payload: policy.AppendTo(nil)}})
	c.commitBulk(newTransfers(1000, int(count), 0))
}

func TestLastRowsAreRejectedAtTheLimitOfOpenReservations(t *testing.T) {
	runInCluster(t, func(t *testing.T, c *cluster, own *fixture) {
		const freeCount, rowCount = 7, 15
		c.reserveTransfers(ledger.MaxReservationsPerPair - freeCount)
		own.config.Network.GetCurrentEpoch().Parameters.MaxBlockOperations = 10
		var rows []protocol.Operation
		for number := range rowCount {
			rows = append(rows, own.newRow(number+1, "usd", "", 1))
		}
		results := own.submitOperations(rows...)
		c.commitInReverse(5)
		expected := slices.Concat(slices.Repeat([]any{outbox.StatusReserved}, freeCount), slices.Repeat([]any{outbox.StatusRejected}, rowCount-freeCount))
		requireResults(t, own.waitForResults(results), expected...)
	})
}

func TestLateDecisionFailsAloneOnAnOverloadedNode(t *testing.T) {
	runInCluster(t, func(t *testing.T, c *cluster, _ *fixture) {
		c.reserveTransfers(4)
		var decisions []protocol.Operation
		for reservation := range c.ledger.head.Records.IterateReservations(1, 0) {
			decision := protocol.Link{Original: reservation.Original}.BuildOperation(protocol.KindAcceptance)
			decision.ID, decision.ExpiresAtMs = protocol.OperationID{2, byte(len(decisions))}, c.getLedgerTimeMs()+60_000
			decisions = append(decisions, decision)
		}
		c.commitBulk(decisions[:1])
		late, creditor := decisions[0], c.nodes[1]
		late.ID = protocol.OperationID{3}
		// One request is admitted whole, and then exceeds the peak rate.
		var load []protocol.Operation
		for number := range uint64(45_000) {
			load = append(load, protocoltest.NewTransfer(number, 1, 2, 1, 0))
		}
		creditor.submitOperations(load...)
		requireResults(t, creditor.submitOperations(late, decisions[1]), outbox.ErrOverloaded, outbox.StatusPending)
		results := make([]outbox.Result, 2)
		creditor.SubmitConcurrently(t.Context(), []protocol.Operation{late, decisions[2]}, outbox.SubmitOptions{}, func(index int, result outbox.Result) { results[index] = result }, func() {})
		requireResults(t, results, outbox.ErrOverloaded, outbox.StatusPending)
		requireResults(t, creditor.submitSigned(late), outbox.ErrOverloaded)
		requireResults(t, creditor.submitSigned(late, decisions[3]), outbox.StatusPending, outbox.StatusPending)
	})
}

func newReturns(firstNumber uint64, count int) []protocol.Operation {
	returns := newTransfers(firstNumber, count, 0)
	for index := range returns {
		returns[index].Kind = protocol.KindReturn
	}
	return returns
}

// A return costs 20 of the 2,000,000 entries, and the node keeps 300,000.
func TestPendingReturnsCountTowardTheEntryQuota(t *testing.T) {
	runInCluster(t, func(t *testing.T, c *cluster, own *fixture) {
		c.commitBulk(newReturns(1000, 84_990))
		results := own.submitOperations(newReturns(1, 20)...)
		requireResults(t, []outbox.Result{results[0], results[19]}, outbox.StatusPending, outbox.ErrOverloaded)
	})
}

func TestOperationThatFindsTheEntryBucketEmptyIsResent(t *testing.T) {
	runInCluster(t, func(t *testing.T, c *cluster, own *fixture) {
		c.commitBlock(nil)
		returns := newReturns(1, 200)
		for index := range returns {
			returns[index].ExpiresAtMs = c.getLedgerTimeMs() + 600_000
		}
		results := own.submitOperations(returns[:100]...)
		c.nodes[1].submitSigned(returns[100:]...)
		c.commitBulk(newReturns(1000, 100_000))
		c.commitBlock(c.collectBatches())
		require.NotEmpty(t, c.inTransit)
		for range 70 {
			c.inTransit = nil
			c.commitBlock(c.collectBatches())
		}
		own.requireEmpty()
		c.nodes[1].requireEmpty()
		requireResults(t, own.waitForResults(results), slices.Repeat([]any{outbox.StatusRejected}, len(results))...)
	})
}

// A credit can arrive before the rows execute, so the order also matters on an account that covers none of them.
func TestRowsThatFitOneBatchAreNotSplitOnAnAccountThatTheyShare(t *testing.T) {
	for _, sharedBalance := range []uint64{0, 1000} {
		runInCluster(t, func(t *testing.T, c *cluster, own *fixture) {
			own.balances = map[string]uint64{"shared": sharedBalance, "low": 5}
			own.submitOperations(own.newRow(1, "shared", "", 10), own.newRow(2, "shared", "low", 10), own.newRow(3, "low", "", 10))
			c.commitBlock(nil)
			batches := c.collectBatches()
			require.Len(t, batches, 1)
			require.Len(t, batches[0].Operations, 3)
		})
	}
}

func TestRowsOfAnEmptyAccountKeepTheirOrderIfACreditArrives(t *testing.T) {
	runInCluster(t, func(t *testing.T, c *cluster, own *fixture) {
		const fundedCount, rowCount = 7, 15
		account, _ := c.chain.State.GetAccount(0, []byte("usd"))
		c.commitBulk([]protocol.Operation{newTransfer(100, account.Balance, 0)})
		own.config.Network.GetCurrentEpoch().Parameters.MaxBlockOperations = 10
		own.balances = map[string]uint64{"usd": 0}
		var rows []protocol.Operation
		for number := range rowCount {
			rows = append(rows, own.newRow(number+1, "usd", "", 1))
		}
		results := own.submitOperations(rows...)
		c.commitBulk([]protocol.Operation{protocoltest.NewTransfer(100, 1, 0, fundedCount, 0)})
		c.commitInReverse(5)
		expected := slices.Concat(slices.Repeat([]any{outbox.StatusFinal}, fundedCount), slices.Repeat([]any{outbox.StatusRejected}, rowCount-fundedCount))
		requireResults(t, own.waitForResults(results), expected...)
	})
}

func TestOutdatedBalanceCoversNoRows(t *testing.T) {
	for name, restarts := range map[string]bool{"restart": true, "request while behind": false} {
		t.Run(name, func(t *testing.T) {
			runInCluster(t, func(t *testing.T, c *cluster, own *fixture) {
				const fundedCount, rowCount = 7, 15
				c.commitBlock(nil)
				own.config.Network.GetCurrentEpoch().Parameters.MaxBlockOperations = 10
				var rows []protocol.Operation
				for number := range rowCount {
					rows = append(rows, own.newRow(number+1, "usd", "", 1))
				}
				if restarts {
					own.submitOperations(rows...)
					own.restoreImage(own.captureImage())
				} else {
					own.isSyncing.Store(true)
					own.submitOperations(rows...)
				}
				account, _ := c.chain.State.GetAccount(0, []byte("usd"))
				c.commitBulk([]protocol.Operation{newTransfer(100, account.Balance-fundedCount, 0)})
				c.dropBatches()
				c.commitInReverse(3)
				own.balances = map[string]uint64{"usd": 0}
				c.catchUpNodes()
				c.commitInReverse(5)
				expected := slices.Concat(slices.Repeat([]any{outbox.StatusFinal}, fundedCount), slices.Repeat([]any{outbox.StatusRejected}, rowCount-fundedCount))
				requireResults(t, own.submitOperations(rows...), expected...)
			})
		})
	}
}
