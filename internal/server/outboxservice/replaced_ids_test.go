package outboxservice

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/replica/outbox"
)

func TestAttemptThatReplacesARejectedIDIsNotUnknownAtAnotherNode(t *testing.T) {
	options := outbox.SubmitOptions{ReplacesRejected: true}
	t.Run("in contact", func(t *testing.T) {
		runInCluster(t, func(t *testing.T, c *cluster, primary *fixture) {
			secondary, retry := c.connectSecondary(50*time.Millisecond, new(atomic.Bool)), newTransfer(2, 5, 0)
			c.commitRejection(1)
			requireResults(t, primary.Submit(t.Context(), []protocol.Operation{retry}, options), outbox.StatusPending)
			requireResults(t, secondary.lookUpOperation(retry), outbox.ErrUndetermined)
			c.commitAllBatches(2)
			requireResults(t, secondary.lookUpOperation(retry), outbox.StatusFinal)
		})
	})
	t.Run("cut off", func(t *testing.T) {
		runInCluster(t, func(t *testing.T, c *cluster, primary *fixture) {
			var isCutOff atomic.Bool
			secondary := c.connectSecondary(time.Millisecond, &isCutOff)
			c.commitRejection(1)
			isCutOff.Store(true)
			deferring := outbox.SubmitOptions{ReplacesRejected: true, DefersAcknowledgment: true}
			requireResults(t, primary.Submit(t.Context(), []protocol.Operation{newTransfer(2, 5, 0)}, deferring), outbox.StatusPending)
			cutOffTime, results := time.Now(), make(chan []outbox.Result, 1)
			go func() { results <- primary.Submit(t.Context(), []protocol.Operation{newTransfer(2, 5, 0)}, options) }()
			for deadline := time.Now().Add(testTimeout); len(results) == 0; requireBeforeDeadline(t, deadline) {
				c.commitBlock(c.collectBatches(), secondary)
				synctest.Wait()
			}
			requireResults(t, <-results, outbox.StatusFinal)
			require.Greater(t, time.Since(cutOffTime), protocol.MaxFinalityLag, "the secondary's checkpoint is still current")
		})
	})
}
