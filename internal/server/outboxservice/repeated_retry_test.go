package outboxservice

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/replica/outbox"
)

// A record that is restored from the log equals one that was submitted without ReplacesRejected.
func TestRepeatAnnouncesAnAttemptThatWasNotKnownToReplaceARejectedID(t *testing.T) {
	runInCluster(t, func(t *testing.T, c *cluster, primary *fixture) {
		secondary, retry := c.connectSecondary(50*time.Millisecond, new(atomic.Bool)), newTransfer(2, 5, 0)
		requireResults(t, primary.submitOperations(retry), outbox.StatusPending)
		requireResults(t, primary.Submit(t.Context(), []protocol.Operation{retry}, outbox.SubmitOptions{ReplacesRejected: true}), outbox.StatusPending)
		requireResults(t, secondary.lookUpOperation(retry), outbox.ErrAnnounced)
	})
}

func TestRepeatAnnouncesARetryToANodeThatHasJustReconnected(t *testing.T) {
	submitFunctions := map[string]func(*fixture, ...protocol.Operation) []outbox.Result{"node-signed": (*fixture).submitOperations, "client-signed": (*fixture).submitSigned}
	for name, submit := range submitFunctions {
		t.Run(name, func(t *testing.T) {
			runInCluster(t, func(t *testing.T, c *cluster, primary *fixture) {
				var isCutOff atomic.Bool
				secondary, retry := c.connectSecondary(time.Millisecond, &isCutOff), c.commitRejection(1)
				retry.ExpiresAtMs = c.getLedgerTimeMs() + 60_000
				isCutOff.Store(true)
				requireResults(t, submit(primary, retry), outbox.ErrInterrupted)
				// The secondary's messages arrive before the primary's next periodic one leaves.
				time.Sleep(announcementInterval / 2)
				isCutOff.Store(false)
				for _, messageType := range []protocol.MessageType{TypeAnnouncements, TypeConfirmation} {
					requireError(t, nil, primary.HandleFrame(1, messageType, (&announcementMessage{sequence: repeatSequence}).AppendTo(nil)))
				}
				requireResults(t, submit(primary, retry), outbox.StatusPending)
				requireResults(t, secondary.lookUpOperation(retry), outbox.ErrAnnounced)
			})
		})
	}
}

func TestLogWithARepeatedRetryIsRestored(t *testing.T) {
	runInCluster(t, func(t *testing.T, _ *cluster, node *fixture) {
		retry := newTransfer(2, 5, 0)
		for range 2 {
			requireResults(t, node.Submit(t.Context(), []protocol.Operation{retry}, outbox.SubmitOptions{ReplacesRejected: true}), outbox.StatusPending)
		}
		node.restartAfterPowerLoss()
		requireResults(t, node.lookUpOperation(retry), outbox.StatusPending)
	})
}
