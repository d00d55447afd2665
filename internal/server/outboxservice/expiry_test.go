package outboxservice

import (
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/replica/outbox"
)

func (f *fixture) lookUpOperation(operation protocol.Operation) []outbox.Result {
	state, _, err := f.GetState(operation.GetKey())
	return []outbox.Result{{State: state, Err: err}}
}

func TestSyncingNodeReportsNoExpiryBeforeVersion4(t *testing.T) {
	f := newFixture(t, selectVersion3)
	transfer := newTransfer(1, 5, f.getExpiryMs(10))
	f.submitOperations(transfer)
	f.commitBatches(11)
	f.isSyncing.Store(true)
	f.commitBatches(1, f.receiveMarker())
	requireResults(t, f.lookUpOperation(transfer), outbox.ErrNotCurrent)
	f.isSyncing.Store(false)
	f.commitBatches(1)
	requireResults(t, f.lookUpOperation(transfer), outbox.StatusExpired)
	f.restoreImage(f.captureImage())
	requireResults(t, append(f.lookUpOperation(transfer), f.submitOperations(transfer)...), outbox.ErrNotCurrent, outbox.ErrNotCurrent)
	f.commitBatches(1, f.signBatch(newTransfer(1, 5, f.getExpiryMs(50))))
	requireResults(t, f.lookUpOperation(transfer), outbox.StatusFinal)
}

func TestOwnNodeConfirmsTheExpiryOfAClientSignedAttempt(t *testing.T) {
	f := newFixture(t)
	f.commitBatches(11)
	results := f.submitSigned(newTransfer(1, 5, f.getExpiryMs(10)))
	f.commitBatches(1)
	f.commitBatches(1, f.receiveMarker())
	requireResults(t, f.waitForResults(results), outbox.StatusExpired)
	image := f.captureImage()
	image.fs = vfs.NewCrashableMem()
	f.restoreImage(image)
	requireResults(t, f.submitOperations(newTransfer(1, 5, 0)), outbox.StatusExpired)
	f.isSyncing.Store(false)
	f.commitBatches(1)
	requireResults(t, f.submitOperations(newTransfer(1, 5, 0)), outbox.StatusExpired)
}

func TestExpiryAtAnotherNodeBindsTheOwnNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t)
		transfer := newTransfer(1, 5, c.getLedgerTimeMs()+1)
		c.nodes[1].submitSigned(transfer)
		c.commitBlock(nil)
		requireResults(t, c.nodes[1].lookUpOperation(transfer), outbox.StatusPending)
		for len(c.nodes[1].sent) > 0 { // The first forwarded copy is lost.
			<-c.nodes[1].sent
		}
		for range 2 * outbox.ForwardIntervalMs / clusterBlockMs {
			c.commitBlock(c.collectBatches())
		}
		requireResults(t, c.nodes[1].lookUpOperation(transfer), outbox.StatusExpired)
		requireResults(t, c.nodes[0].submitOperations(newTransfer(1, 5, 0)), outbox.StatusExpired)
	})
}

func TestUnconfirmedExpiryLeavesTheOutbox(t *testing.T) {
	f := newFixture(t)
	transfer := protocoltest.NewTransfer(1, 2, 1, 5, f.getExpiryMs(10))
	results := f.submitSigned(transfer)
	for range outbox.MaxForwardCount + 1 {
		f.commitBatches(f.config.Network.Timing.CountSlots(outbox.ForwardIntervalMs) + 1)
	}
	requireResults(t, append(f.waitForResults(results), f.lookUpOperation(transfer)...), outbox.ErrUnconfirmedExpiry, outbox.ErrUnconfirmedExpiry)
	f.requireEmpty()
	f.commitBatches(1, f.signMarker(transfer))
	requireResults(t, f.lookUpOperation(transfer), outbox.StatusExpired)
}

func TestHistoryGapRefusesPaymentsByDefault(t *testing.T) {
	f := newFixture(t)
	f.hasGap.Store(true)
	explicit := newTransfer(2, 5, f.getExpiryMs(50))
	requireResults(t, append(f.submitOperations(newTransfer(1, 5, 0), explicit), f.submitSigned(explicit)...), outbox.ErrHistoryGap, outbox.ErrHistoryGap, outbox.ErrHistoryGap)
	requireResults(t, f.submitGovernance(3), outbox.StatusPending)
	revocation := protocol.Operation{Kind: protocol.KindTokenRevocation, Member: explicit.Member, Creditor: explicit.Member, ID: protocol.OperationID{4}}
	requireResults(t, f.submitOperations(revocation), outbox.StatusPending)
	f.hasGap.Store(false)
	requireResults(t, f.submitOperations(explicit), outbox.StatusPending)

	f = newFixture(t, func(config *Config) { config.AcceptsUnverifiableIDs = true })
	f.hasGap.Store(true)
	requireResults(t, f.submitOperations(newTransfer(1, 5, 0)), outbox.StatusPending)
}
