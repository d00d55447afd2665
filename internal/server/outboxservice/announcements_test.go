package outboxservice

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/replica/outbox"
)

// connectSecondary adds a second node of member 0 to which the first announces. Its messages take delay, or are lost while isCutOff is set.
func (c *cluster) connectSecondary(delay time.Duration, isCutOff *atomic.Bool) *fixture {
	c.addNode(0)
	nodes := []*fixture{c.nodes[0], c.nodes[len(c.nodes)-1]}
	opened := make(chan struct{})
	for index, node := range nodes {
		require.NoError(c.t, node.stopService())
		sendBatches := node.config.Send
		node.config.ListOtherNodes = func() []protocol.MemberIndex { return []protocol.MemberIndex{protocol.MemberIndex(1 - index)} }
		node.config.Send = func(envelope protocol.Envelope) {
			if message := envelope.Message; message.GetType().GetRange() != protocol.FirstOutboxMessageType {
				sendBatches(envelope)
			} else if !isCutOff.Load() {
				time.AfterFunc(delay, func() {
					<-opened
					if err := nodes[1-index].HandleFrame(protocol.MemberIndex(index), message.GetType(), message.AppendTo(nil)); err != nil {
						c.t.Error(err)
					}
				})
			}
		}
		node.openService()
	}
	close(opened)
	c.commitBlock(nil)
	return nodes[1]
}

// commitRejection returns the retry of a transfer that lacked funds.
func (c *cluster) commitRejection(number uint64) protocol.Operation {
	retry := newTransfer(number, 5, 0)
	retry.SetPredecessor(protocol.NewPredecessor(c.commitBlock([]*protocol.Batch{c.chain.SignBatch(newTransfer(number, 1<<40, 0))}).FirstPosition))
	return retry
}

func TestNoNodeOfAMemberReportsAnOutcomeThatAnAcknowledgedAttemptFollows(t *testing.T) {
	runInCluster(t, func(t *testing.T, c *cluster, primary *fixture) {
		secondary := c.connectSecondary(50*time.Millisecond, new(atomic.Bool))
		expired := newTransfer(1, 5, c.getLedgerTimeMs()+1)
		primary.submitOperations(expired)
		c.commitUntilExpired(secondary, expired)
		retry, signed := c.commitRejection(2), c.commitRejection(3)
		retry.ExpiresAtMs, signed.ExpiresAtMs = c.getLedgerTimeMs()+60_000, c.getLedgerTimeMs()+60_000
		requireResults(t, secondary.lookUpOperation(retry), outbox.StatusRejected)
		requireResults(t, append(primary.submitOperations(newTransfer(1, 5, retry.ExpiresAtMs), retry), primary.submitSigned(signed)...), outbox.StatusPending, outbox.StatusPending, outbox.StatusPending)
		firstAttempts := []protocol.Operation{expired, newTransfer(2, 1<<40, 0), newTransfer(3, 1<<40, 0)}
		for _, first := range firstAttempts {
			requireResults(t, append(secondary.lookUpOperation(first), secondary.submitOperations(first)...), outbox.ErrUndetermined, outbox.ErrUndetermined)
		}
		requireResults(t, secondary.submitOperations(retry), outbox.StatusPending)
		c.commitAllBatches(3)
		for _, first := range firstAttempts {
			requireResults(t, secondary.lookUpOperation(first), outbox.StatusFinal)
		}
	})
}

func TestAnnouncementEndsWithItsAttempt(t *testing.T) {
	runInCluster(t, func(t *testing.T, c *cluster, primary *fixture) {
		secondary := c.connectSecondary(time.Millisecond, new(atomic.Bool))
		rejected, lost := c.commitRejection(1), c.commitRejection(2)
		rejected.Amount = 1 << 40
		primary.submitOperations(rejected)
		c.commitAllBatches(2)
		requireResults(t, secondary.lookUpOperation(rejected), outbox.StatusRejected)
		primary.submitOperations(lost)
		primary.isSyncing.Store(true)
		requireResults(t, secondary.lookUpOperation(lost), outbox.ErrUndetermined)
		for range clusterLifetimeMs/clusterBlockMs + 1 {
			c.commitBlock(nil)
		}
		requireResults(t, secondary.lookUpOperation(lost), outbox.StatusRejected)
	})
}

func TestRetryIsAcknowledgedOnlyOnceACutOffNodeCannotReportTheEarlierOutcome(t *testing.T) {
	submitFunctions := map[string]func(*fixture, protocol.Operation) outbox.Result{
		"ordered": func(node *fixture, retry protocol.Operation) outbox.Result { return node.submitOperations(retry)[0] },
		"signed":  func(node *fixture, retry protocol.Operation) outbox.Result { return node.submitSigned(retry)[0] },
		"concurrent": func(node *fixture, retry protocol.Operation) (result outbox.Result) {
			node.SubmitConcurrently(context.Background(), []protocol.Operation{retry}, outbox.SubmitOptions{}, func(_ int, reported outbox.Result) { result = reported }, func() {})
			return result
		},
	}
	for name, submit := range submitFunctions {
		t.Run(name, func(t *testing.T) {
			runInCluster(t, func(t *testing.T, c *cluster, primary *fixture) {
				var isCutOff atomic.Bool
				secondary, retry := c.connectSecondary(time.Millisecond, &isCutOff), c.commitRejection(1)
				retry.ExpiresAtMs = c.getLedgerTimeMs() + 60_000
				isCutOff.Store(true)
				startTime, results := time.Now(), make(chan outbox.Result, 1)
				go func() { results <- submit(primary, retry) }()
				for deadline := time.Now().Add(testTimeout); len(results) == 0; requireBeforeDeadline(t, deadline) {
					c.commitBlock(c.collectBatches(), secondary)
					synctest.Wait()
				}
				requireResults(t, append(secondary.lookUpOperation(retry), secondary.submitOperations(newTransfer(1, 1<<40, 0))...), outbox.ErrUndetermined, outbox.ErrUndetermined)
				requireResults(t, []outbox.Result{<-results}, outbox.StatusFinal)
				require.Less(t, time.Since(startTime), 10*time.Second)
			})
		})
	}
}

func TestUnreachableNodeBlocksNoReportAndDelaysNoFirstAttempt(t *testing.T) {
	runInCluster(t, func(t *testing.T, c *cluster, primary *fixture) {
		const delay = 100 * time.Millisecond
		var isCutOff atomic.Bool
		isCutOff.Store(true)
		c.connectSecondary(delay, &isCutOff)
		retry, startTime := c.commitRejection(1), time.Now()
		requireResults(t, append(primary.lookUpOperation(retry), primary.submitOperations(newTransfer(2, 5, 0))...), outbox.StatusRejected, outbox.StatusPending)
		require.Less(t, time.Since(startTime), delay)
		isCutOff.Store(false)
		for range 3 {
			c.commitBlock(nil)
		}
		startTime = time.Now()
		requireResults(t, primary.submitOperations(retry), outbox.StatusPending)
		require.InDelta(t, 2*delay, time.Since(startTime), float64(delay/2))
	})
}

func TestNodeInContactReportsAnUnpaidOutcomeAtAnyCurrentCheckpoint(t *testing.T) {
	runInCluster(t, func(t *testing.T, c *cluster, _ *fixture) {
		secondary := c.connectSecondary(time.Millisecond, new(atomic.Bool))
		for startTime := time.Now(); time.Since(startTime) < minContactDuration; {
			c.commitBlock(nil)
		}
		retry := c.commitRejection(1)
		time.Sleep(acknowledgmentDelay)
		requireResults(t, secondary.lookUpOperation(retry), outbox.StatusRejected)
	})
}

func TestNodeThatWasCutOffLearnsOfAPendingRetry(t *testing.T) {
	runInCluster(t, func(t *testing.T, c *cluster, primary *fixture) {
		var isCutOff atomic.Bool
		secondary, retry := c.connectSecondary(time.Millisecond, &isCutOff), c.commitRejection(1)
		retry.ExpiresAtMs = c.getLedgerTimeMs() + 60_000
		isCutOff.Store(true)
		requireResults(t, primary.submitOperations(retry), outbox.ErrInterrupted)
		isCutOff.Store(false)
		time.Sleep(2 * announcementInterval)
		requireResults(t, secondary.lookUpOperation(retry), outbox.ErrAnnounced)
	})
}

func TestRepeatWaitsForTheTentativeRetryOfAnotherNode(t *testing.T) {
	runInCluster(t, func(t *testing.T, c *cluster, own *fixture) {
		retry, first := c.commitRejection(1), newTransfer(1, 5, 0)
		batch, head := c.chain.SignBatch(retry), c.ledger.head.Checkpoint
		diff, err := c.chain.Executor.Execute(head.Block, []*protocol.Block{c.chain.BuildBlock(head.Block, head.Slot+1, batch)})
		require.NoError(t, err)
		own.runStep(func() {
			own.machine.AddAnnouncements([]outbox.Announcement{{ID: retry.ID, Predecessor: retry.GetPredecessor(), ExpiresAtMs: batch.Operations[0].ExpiresAtMs}})
		})
		own.HandleTentativeChain([]*ledger.Diff{diff})
		startTime := time.Now()
		requireResults(t, own.Submit(t.Context(), []protocol.Operation{first}, outbox.SubmitOptions{WaitTimeout: time.Second}), outbox.StatusTentative)
		require.Equal(t, time.Second, time.Since(startTime))

		options, results := outbox.SubmitOptions{WaitTimeout: time.Minute}, make(chan outbox.Result, 2)
		go func() { results <- own.Submit(t.Context(), []protocol.Operation{first}, options)[0] }()
		go own.SubmitConcurrently(t.Context(), []protocol.Operation{first}, options, func(_ int, result outbox.Result) { results <- result }, func() {})
		synctest.Wait()
		c.commitBlock([]*protocol.Batch{batch})
		requireResults(t, []outbox.Result{receiveValue(t, results), receiveValue(t, results)}, outbox.StatusFinal, outbox.StatusFinal)
	})
}
