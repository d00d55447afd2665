package promisecheck

import (
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
)

const testDeadlineMs = 5000

// countDeadlineViolations checks a reservation with testDeadlineMs that is open until lastOpenMs.
// One entry follows its timeout, so a version4Position of 3 is an activation after the timeout.
// With 2, protocol version 3 executes the block at lastOpenMs, and version 4 the timeout.
func countDeadlineViolations(lastOpenMs, version4Position int64, stalls []interval, checkpoints []checkpointReport) int {
	ledger := make([]entry, 4)
	for index, executedAtMs := range []int64{0, lastOpenMs, lastOpenMs + 200, lastOpenMs + 400} {
		ledger[index].state = newCorrectRecord().responses[paidResponse].state
		ledger[index].position, ledger[index].executedAtMs = int64(index), executedAtMs
	}
	transfer, timeout := &ledger[0], &ledger[2]
	timeout.content = transfer.buildLinked(kindTimeout, uuid.New())
	c := newChecker(newCorrectRecord())
	c.ledger, c.version4Position, c.checkpoints = ledger, version4Position, checkpoints
	c.decisions[transfer.id], c.policies[transfer.id] = timeout, details{timeoutSeconds: testDeadlineMs / 1000}
	return c.runCheck(promise{check: func(c *checker) { c.checkDeadline(transfer, stalls) }}).ViolationCount
}

func TestOnlyAStallAtTheDeadlineExcusesALateTimeout(t *testing.T) {
	const stallEndMs = 23_000
	for _, test := range []struct {
		stallStartMs, version4Position int64
		expected                       int
	}{{testDeadlineMs, 0, 0}, {testDeadlineMs + deadlineErrorMs, 0, 1}, {testDeadlineMs, 3, 1}, {testDeadlineMs, 2, 1}, {testDeadlineMs, 1, 0}} {
		stalls := []interval{{time.UnixMilli(test.stallStartMs), time.UnixMilli(stallEndMs)}}
		require.Equal(t, test.expected, countDeadlineViolations(stallEndMs, test.version4Position, stalls, nil), "%+v", test)
	}
}

func TestTimeoutIsDueOnceACheckpointFollowsItsDeadline(t *testing.T) {
	reportedAt := time.UnixMilli(testDeadlineMs + 1000)
	checkpoints := []checkpointReport{{origin: &origin{receivedAt: reportedAt}, Checkpoint: client.Checkpoint{Time: time.UnixMilli(testDeadlineMs + 200)}}}
	dueAtMs := reportedAt.Add(clockError).UnixMilli() + deadlineErrorMs
	require.Zero(t, countDeadlineViolations(dueAtMs, 0, nil, checkpoints))
	require.Equal(t, 1, countDeadlineViolations(dueAtMs+1, 0, nil, checkpoints))
}
