package outboxservice

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/replica/outbox"
)

// isLate reports whether batch was signed after the expiry of operation.
func (f *fixture) isLate(operation *protocol.Operation, batch *protocol.Batch) bool {
	return operation.ExpiresAtMs >= f.getExpiryMs(0) && operation.ExpiresAtMs < f.getExpiryMs(batch.Reference.Slot)
}

// receiveExpiry returns the next sent batch of expired operations, or the next markers that can still execute. It omits the
// attempts of those markers, which a router that has not seen the last commit can put in the same batch.
func (f *fixture) receiveExpiry() *protocol.Batch {
	for deadline := time.Now().Add(testTimeout); ; requireBeforeDeadline(f.t, deadline) {
		batch := receiveValue(f.t, f.sent)
		if f.isLate(&batch.Operations[0], batch) {
			return batch
		}
		markers := slices.DeleteFunc(slices.Clone(batch.Operations), func(operation protocol.Operation) bool {
			return operation.Kind != protocol.KindExpiryMarker || operation.ExpiresAtMs < f.getExpiryMs(f.GetHead().Checkpoint.Slot)
		})
		if len(markers) > 0 {
			return f.signBatch(markers...)
		}
	}
}

func (f *fixture) signMarker(expired protocol.Operation) *protocol.Batch {
	return f.signBatch(protocol.Operation{Kind: protocol.KindExpiryMarker, Member: expired.Member, ID: expired.GetKey().ToggleExpiryMarker().ID})
}

// requireNoExpiry reads what the router sends for 10 slots.
func (f *fixture) requireNoExpiry() {
	f.t.Helper()
	for time.Sleep(10 * f.config.Network.GetSlotDuration()); len(f.sent) > 0; {
		if batch := <-f.sent; f.isLate(&batch.Operations[0], batch) {
			f.t.Fatal("expected no expired operation")
		}
	}
}

func TestExpiredIDGetsNoDefaultExpiryAfterLostDisk(t *testing.T) {
	f := newFixture(t)
	results := f.submitOperations(newTransfer(1, 5, f.getExpiryMs(10)))
	f.commitBatches(11)
	requireResults(t, f.submitOperations(newTransfer(1, 5, 0)), outbox.StatusPending)
	f.commitBatches(1, f.receiveExpiry())
	requireResults(t, f.waitForResults(results), outbox.StatusExpired)

	requireError(t, nil, f.stopService())
	f.config.FS = vfs.NewMem()
	f.startService()
	requireResults(t, f.submitOperations(newTransfer(1, 5, 0), newTransfer(1, 5, f.getExpiryMs(10)), newTransfer(2, 5, 0), newTransfer(1, 5, f.getExpiryMs(20))),
		outbox.StatusExpired, outbox.StatusExpired, outbox.StatusPending, outbox.StatusExpired)
}

func TestExpiryIsRequestedAgainAfterARestartAndAfterATimeout(t *testing.T) {
	f := newFixture(t)
	f.submitOperations(newTransfer(1, 5, f.getExpiryMs(10)))
	f.commitBatches(11)
	f.receiveExpiry()
	f.restartAfterPowerLoss()
	f.commitBatches(1)
	f.receiveExpiry()
	results := f.submitOperations(newTransfer(1, 5, 0))
	requireResults(t, results, outbox.StatusPending)
	f.commitBatches(f.config.Network.Timing.CountSlots(f.GetHead().Configuration.Parameters.DefaultLifetimeMs) + 1)
	f.storeDiff(f.buildDiff(1, f.receiveExpiry())) // The service misses this commit.
	f.commitBatches(1)
	requireResults(t, f.waitForResults(results), outbox.StatusExpired)
}

func TestExpiryWaitsForRecentCheckpoint(t *testing.T) {
	f := newFixture(t, func(config *Config) {
		config.Network.StartTime = config.Network.StartTime.Add(-time.Hour)
		config.Network = protocol.NewNetwork(config.Network.Genesis)
	})
	results := f.submitOperations(newTransfer(1, 5, f.getExpiryMs(10)))
	f.commitBatches(11)
	f.requireNoExpiry()
	f.commitBatches(f.config.Network.GetSlotAt(time.Now()) - 11)
	f.commitBatches(1, f.receiveExpiry())
	requireResults(t, f.waitForResults(results), outbox.StatusExpired)
}

// A client that fails over signs its transfer again, with a later expiry. The bank refunds on the first node's report.
func TestExpiryAtANodeWithoutPaymentKeyCancelsAnAttemptThatWasSignedAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t)
		c.setDuplicateWindow(time.Hour)
		own, other := c.nodes[0], c.nodes[1]
		own.config.PaymentSigner = nil
		own.config.IdentitySigner = protocol.CombineSigners(protocoltest.GetSigner(0, "retired identity"), own.config.IdentitySigner)
		own.restoreImage(own.captureImage())
		c.commitBlock(nil)
		c.catchUpNodes()
		signedAgain := newTransfer(1, 5, c.getLedgerTimeMs()+7*clusterBlockMs)
		results := own.submitSigned(newTransfer(1, 5, c.getLedgerTimeMs()+clusterBlockMs))
		otherResults := other.submitSigned(newTransfer(2, 5, c.getLedgerTimeMs()+clusterBlockMs))
		for range 3 {
			c.commitBlock(nil)
		}
		for range 3 {
			c.commitBlock(c.collectBatches())
		}
		requireResults(t, own.waitForResults(results), outbox.StatusExpired)
		requireResults(t, own.submitSigned(signedAgain), outbox.StatusExpired)
		requireResults(t, other.waitForResults(otherResults), outbox.StatusExpired)
		diff := c.commitBlock([]*protocol.Batch{own.signBatch(signedAgain)})
		if actual := diff.Outcomes[0]; actual != protocol.OutcomeDuplicate {
			t.Errorf("expected the outcome %v, actual %v", protocol.OutcomeDuplicate, actual)
		}
	})
}
