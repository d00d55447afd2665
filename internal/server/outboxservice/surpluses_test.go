package outboxservice

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/replica/outbox"
)

func TestDebitThroughAnotherNodeDoesNotOvertakeCoveredRows(t *testing.T) {
	for _, isPrimaryLost := range []bool{false, true} {
		runInCluster(t, func(t *testing.T, c *cluster, primary *fixture) {
			const rowCount, smallNumber, largeNumber = 100, 201, 202
			var isCutOff atomic.Bool
			secondary := c.connectSecondary(time.Millisecond, &isCutOff)
			primary.balances, secondary.balances = map[string]uint64{"usd": rowCount + 5}, map[string]uint64{"usd": rowCount + 5}
			expiresAtMs, rows := c.getLedgerTimeMs()+60_000, make([]protocol.Operation, rowCount)
			for index := range rows {
				rows[index] = newTransfer(uint64(index+1), 1, expiresAtMs)
			}
			primary.submitOperations(rows...)
			secondary.submitOperations(newTransfer(smallNumber, 5, expiresAtMs))
			large := newTransfer(largeNumber, 50, expiresAtMs)
			secondary.submitOperations(large)
			listSentNumbers := func() (numbers []byte) {
				for range 4 {
					c.commitBlock(nil)
				}
				for _, batch := range c.collectBatches() {
					for _, operation := range batch.Operations {
						numbers = append(numbers, operation.ID[15])
					}
				}
				return numbers
			}
			sent := listSentNumbers()
			require.Contains(t, sent, byte(smallNumber))
			require.NotContains(t, sent, byte(largeNumber))
			if isCutOff.Store(isPrimaryLost); isPrimaryLost {
				require.Contains(t, listSentNumbers(), byte(largeNumber))
				return
			}
			c.commitAllBatches(8)
			requireResults(t, secondary.lookUpOperation(large), outbox.StatusFinal)
		})
	}
}

// submitCompetingDebits puts covered rows in transit at primary, and returns a debit that secondary holds for them.
func (c *cluster) submitCompetingDebits(primary, secondary *fixture) protocol.Operation {
	primary.balances, secondary.balances = map[string]uint64{"usd": 100}, map[string]uint64{"usd": 100}
	expiresAtMs := c.getLedgerTimeMs() + 60_000
	primary.submitOperations(newTransfer(1, 30, expiresAtMs), newTransfer(2, 30, expiresAtMs))
	c.commitBlock(nil)
	debit := newTransfer(3, 50, expiresAtMs)
	requireResults(c.t, secondary.submitOperations(debit), outbox.StatusPending)
	c.commitBlock(nil)
	require.False(c.t, c.hasSentOperation(debit))
	return debit
}

func (c *cluster) hasSentOperation(expected protocol.Operation) bool {
	return slices.ContainsFunc(c.collectBatches(), func(batch *protocol.Batch) bool {
		return slices.ContainsFunc(batch.Operations, func(operation protocol.Operation) bool { return operation.ID == expected.ID })
	})
}

func TestNodeThatCannotPayHoldsNoDebitOfAnotherNode(t *testing.T) {
	faults := map[string]func(*fixture){
		"not ready":        func(node *fixture) { node.isSyncing.Store(true) },
		"failing delivery": func(node *fixture) { node.delivery.failingUntil.Store(new(time.Now().Add(deliveryFaultDuration))) },
		"history gap":      func(node *fixture) { node.hasGap.Store(true) },
	}
	for name, injectFault := range faults {
		t.Run(name, func(t *testing.T) {
			runInCluster(t, func(t *testing.T, c *cluster, primary *fixture) {
				debit := c.submitCompetingDebits(primary, c.connectSecondary(time.Millisecond, new(atomic.Bool)))
				injectFault(primary)
				c.commitEmptyBlocks(2*time.Second, primary)
				require.True(t, c.hasSentOperation(debit))
			})
		})
	}
}

func TestDebitDoesNotOvertakeCoveredRowsAfterAStallOfBothNodes(t *testing.T) {
	runInCluster(t, func(t *testing.T, c *cluster, primary *fixture) {
		secondary := c.connectSecondary(time.Millisecond, new(atomic.Bool))
		debit := c.submitCompetingDebits(primary, secondary)
		primary.isSyncing.Store(true)
		secondary.isSyncing.Store(true)
		c.commitEmptyBlocks(2 * time.Second)
		c.catchUpNodes()
		c.commitBlock(nil)
		require.False(t, c.hasSentOperation(debit))
	})
}
