package outboxservice

import (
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
