package promisecheck

import (
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"
)

func TestOnlyAStallAtTheDeadlineExcusesALateTimeout(t *testing.T) {
	const deadlineMs, stallEndMs = 5000, 23_000
	for _, test := range []struct {
		stallStartMs, version4Position int64
		expected                       int
	}{{deadlineMs, 0, 0}, {deadlineMs + deadlineErrorMs, 0, 1}, {deadlineMs, 3, 1}} {
		ledger := make([]entry, 3)
		for index, executedAtMs := range []int64{0, stallEndMs, stallEndMs + 200} {
			ledger[index].state = newCorrectRecord().responses[paidResponse].state
			ledger[index].position, ledger[index].executedAtMs = int64(index), executedAtMs
		}
		transfer, timeout := &ledger[0], &ledger[2]
		timeout.content = transfer.buildLinked(kindTimeout, uuid.New())
		c := newChecker(newCorrectRecord())
		c.ledger, c.version4Position = ledger, test.version4Position
		c.decisions[transfer.id], c.policies[transfer.id] = timeout, details{timeoutSeconds: deadlineMs / 1000}
		verdict := c.runCheck(promise{check: func(c *checker) {
			c.checkDeadline(transfer, []interval{{time.UnixMilli(test.stallStartMs), time.UnixMilli(stallEndMs)}})
		}})
		require.Equal(t, test.expected, verdict.ViolationCount, "%+v", test)
	}
}
