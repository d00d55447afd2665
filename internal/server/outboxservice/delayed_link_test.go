package outboxservice

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/replica/outbox"
)

// commitEmptyBlocks advances the ledger for duration.
func (c *cluster) commitEmptyBlocks(duration time.Duration, lagging ...*fixture) {
	for startTime := time.Now(); time.Since(startTime) < duration; {
		c.commitBlock(nil, lagging...)
	}
}

// submitWhileCommitting advances the ledger without lagging until node has responded to operation.
func (c *cluster) submitWhileCommitting(node, lagging *fixture, operation protocol.Operation, options outbox.SubmitOptions) outbox.Result {
	results := make(chan outbox.Result, 1)
	go func() { results <- node.Submit(c.t.Context(), []protocol.Operation{operation}, options)[0] }()
	synctest.Wait()
	for deadline := time.Now().Add(testTimeout); len(results) == 0; requireBeforeDeadline(c.t, deadline) {
		c.commitBlock(c.collectBatches(), lagging)
		synctest.Wait()
	}
	return <-results
}

func TestNodeBehindADelayedLinkDoesNotReportTheOutcomeBeforeAnAcknowledgedRetry(t *testing.T) {
	for _, delay := range []time.Duration{900 * time.Millisecond, 4 * time.Second, 9 * time.Second} {
		for _, waitTimeout := range []time.Duration{0, time.Minute} {
			t.Run(fmt.Sprintf("delay %v, wait %v", delay, waitTimeout), func(t *testing.T) {
				runInCluster(t, func(t *testing.T, c *cluster, primary *fixture) {
					secondary := c.connectSecondary(delay, new(atomic.Bool))
					c.commitEmptyBlocks(minContactDuration + 3*delay)
					retry := c.commitRejection(1)
					retry.ExpiresAtMs = c.getLedgerTimeMs() + 60_000
					requireError(t, nil, c.submitWhileCommitting(primary, secondary, retry, outbox.SubmitOptions{WaitTimeout: waitTimeout}).Err)
					requireResults(t, secondary.lookUpOperation(retry), outbox.ErrUndetermined)
				})
			})
		}
	}
}

func TestRepeatOfAFinalRetryIsAnnounced(t *testing.T) {
	for _, isAnnouncementLost := range []bool{false, true} {
		for _, entryAge := range []time.Duration{0, acknowledgmentDelay + time.Second} {
			t.Run(fmt.Sprintf("lost %v, entry age %v", isAnnouncementLost, entryAge), func(t *testing.T) {
				runInCluster(t, func(t *testing.T, c *cluster, primary *fixture) {
					var isCutOff atomic.Bool
					secondary := c.connectSecondary(time.Millisecond, &isCutOff)
					c.commitEmptyBlocks(minContactDuration + time.Second)
					retry := c.commitRejection(1)
					retry.ExpiresAtMs = c.getLedgerTimeMs() + 60_000
					c.commitBlock([]*protocol.Batch{c.chain.SignBatch(retry)}, secondary)
					c.commitEmptyBlocks(entryAge, secondary)
					isCutOff.Store(isAnnouncementLost)
					time.AfterFunc(announcementInterval, func() { isCutOff.Store(false) })
					requireResults(t, primary.submitOperations(retry), outbox.StatusFinal)
					requireResults(t, secondary.lookUpOperation(retry), outbox.ErrUndetermined)
				})
			})
		}
	}
}

// measureConfirmationWait returns the duration of WaitForConfirmation for the state of operation, which must have expectedStatus.
func (f *fixture) measureConfirmationWait(t *testing.T, operation protocol.Operation, expectedStatus outbox.Status, timeout time.Duration) time.Duration {
	results := f.lookUpOperation(operation)
	requireResults(t, results, expectedStatus)
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	startTime := time.Now()
	f.WaitForConfirmation(ctx, results[0].State)
	return time.Since(startTime)
}

func TestWaitingLookupOfAFinalRetryIsAnnounced(t *testing.T) {
	for _, delay := range []time.Duration{time.Millisecond, 900 * time.Millisecond, 4 * time.Second, 9 * time.Second} {
		t.Run(fmt.Sprintf("delay %v", delay), func(t *testing.T) {
			runInCluster(t, func(t *testing.T, c *cluster, primary *fixture) {
				secondary := c.connectSecondary(delay, new(atomic.Bool))
				c.commitEmptyBlocks(minContactDuration + 3*delay)
				retry := c.commitRejection(1)
				retry.ExpiresAtMs = c.getLedgerTimeMs() + 60_000
				c.commitBlock([]*protocol.Batch{c.chain.SignBatch(retry)}, secondary)
				require.LessOrEqual(t, primary.measureConfirmationWait(t, retry, outbox.StatusFinal, time.Minute), acknowledgmentDelay)
				requireResults(t, secondary.lookUpOperation(retry), outbox.ErrUndetermined)
			})
		})
	}
}

func TestUnreachableNodeDelaysOnlyTheLookupOfARecentFinalRetryUntilItsTimeout(t *testing.T) {
	runInCluster(t, func(t *testing.T, c *cluster, primary *fixture) {
		const timeout = 2 * time.Second
		var isCutOff atomic.Bool
		secondary := c.connectSecondary(time.Millisecond, &isCutOff)
		firstAttempt, retry, pendingRetry := newTransfer(1, 5, 0), c.commitRejection(2), c.commitRejection(3)
		retry.ExpiresAtMs, pendingRetry.ExpiresAtMs = c.getLedgerTimeMs()+60_000, c.getLedgerTimeMs()+60_000
		isCutOff.Store(true)
		primary.Submit(t.Context(), []protocol.Operation{pendingRetry}, outbox.SubmitOptions{DefersAcknowledgment: true})
		c.commitBlock([]*protocol.Batch{c.chain.SignBatch(firstAttempt), c.chain.SignBatch(retry)}, secondary)
		require.Zero(t, primary.measureConfirmationWait(t, firstAttempt, outbox.StatusFinal, time.Minute))
		require.Zero(t, primary.measureConfirmationWait(t, pendingRetry, outbox.StatusPending, time.Minute))
		require.Zero(t, primary.measureConfirmationWait(t, retry, outbox.StatusFinal, 0))
		require.Equal(t, timeout, primary.measureConfirmationWait(t, retry, outbox.StatusFinal, timeout))
		c.commitEmptyBlocks(replacementDelay, secondary)
		require.Zero(t, primary.measureConfirmationWait(t, retry, outbox.StatusFinal, time.Minute))
	})
}

func TestLostAnnouncementMessageEndsContact(t *testing.T) {
	runInCluster(t, func(t *testing.T, c *cluster, _ *fixture) {
		var isCutOff atomic.Bool
		secondary := c.connectSecondary(time.Millisecond, &isCutOff)
		c.commitEmptyBlocks(minContactDuration + time.Second)
		retry := c.commitRejection(1)
		isCutOff.Store(true)
		time.Sleep(contactTimeout / 2)
		isCutOff.Store(false)
		time.Sleep(acknowledgmentDelay)
		requireResults(t, secondary.lookUpOperation(retry), errMissedAnnouncements)
	})
}

func TestRetryIsAnnouncedToANodeThatReconnectsWhileItsRequestWaits(t *testing.T) {
	runInCluster(t, func(t *testing.T, c *cluster, primary *fixture) {
		const waitTimeout = 3*time.Second + announcementInterval/2
		var isCutOff atomic.Bool
		secondary, retry := c.connectSecondary(time.Millisecond, &isCutOff), c.commitRejection(1)
		retry.ExpiresAtMs = c.getLedgerTimeMs() + 60_000
		isCutOff.Store(true)
		// No periodic repeat leaves between the reconnection and the end of the wait.
		time.AfterFunc(waitTimeout-time.Millisecond, func() {
			isCutOff.Store(false)
			for _, messageType := range []protocol.MessageType{TypeAnnouncements, TypeConfirmation} {
				if err := primary.HandleFrame(1, messageType, (&announcementMessage{sequence: repeatSequence}).AppendTo(nil)); err != nil {
					t.Error(err)
				}
			}
		})
		requireResults(t, primary.Submit(t.Context(), []protocol.Operation{retry}, outbox.SubmitOptions{WaitTimeout: waitTimeout}), outbox.StatusPending)
		requireResults(t, secondary.lookUpOperation(retry), outbox.ErrAnnounced)
	})
}
