package outboxservice

import (
	"cmp"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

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
	f.commitBatches(1, f.receiveExpiry())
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
	f.commitBatches(1, f.receiveExpiry())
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
		c.setDuplicateWindow(time.Hour)
		transfer := newTransfer(1, 5, c.getLedgerTimeMs()+1)
		c.nodes[1].submitSigned(transfer)
		c.commitBlock(nil)
		requireResults(t, c.nodes[1].lookUpOperation(transfer), outbox.StatusPending)
		for len(c.nodes[1].sent) > 0 { // The first resend is lost.
			<-c.nodes[1].sent
		}
		for range 10_000 / clusterBlockMs {
			c.commitBlock(c.collectBatches())
		}
		requireResults(t, c.nodes[1].lookUpOperation(transfer), outbox.StatusExpired)
		requireResults(t, c.nodes[0].submitOperations(newTransfer(1, 5, 0)), outbox.StatusExpired)
	})
}

func (f *fixture) countHalfWindowSlots() protocol.Slot {
	return f.config.Network.Timing.CountSlots(f.config.Network.Timing.DuplicateWindowMs / 2)
}

func (f *fixture) signAtHead(signer protocol.Signer, operations ...protocol.Operation) *protocol.Batch {
	genesisHash := f.config.Network.GenesisHash
	batch, err := protocol.SignBatch(genesisHash, signer, protocol.Reference{Slot: f.GetHead().Checkpoint.Slot, Block: genesisHash}, operations)
	requireError(f.t, nil, err)
	return batch
}

func TestBatchThatCanGetNoEntryNeedsANewSignature(t *testing.T) {
	for _, self := range []protocol.MemberIndex{0, 1} {
		for _, isRotated := range []bool{false, true} {
			t.Run(fmt.Sprintf("node_%d/rotated_%t", self, isRotated), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) { checkBatchNeedsANewSignature(t, self, isRotated) })
			})
		}
	}
}

func checkBatchNeedsANewSignature(t *testing.T, self protocol.MemberIndex, isRotated bool) {
	f := newFixture(t, func(config *Config) { config.Self, config.PaymentSigner = self, nil })
	transfer, signer := newTransfer(1, 5, f.getExpiryMs(10)), protocoltest.GetSigner(0, "payment")
	results := f.submitSigned(transfer)
	if isRotated {
		signer = protocoltest.GetSigner(0, "rotated payment")
		f.commitPaymentKey(signer.GetPublicKey())
	} else {
		f.commitBatches(f.countHalfWindowSlots())
	}
	requireResults(t, append(f.waitForResults(results), f.submitSigned(transfer)...), outbox.ErrOutdatedSignature, outbox.ErrOutdatedSignature)
	f.restartAfterPowerLoss()
	requireResults(t, f.lookUpOperation(transfer), outbox.ErrOutdatedSignature)
	f.requireEmpty()

	signedAgain := f.signAtHead(signer, transfer)
	requireResults(t, f.SubmitBatch(t.Context(), signedAgain, outbox.SubmitOptions{}), outbox.StatusPending)
	f.restartAfterPowerLoss()
	requireResults(t, f.lookUpOperation(transfer), outbox.StatusPending)
	f.commitBatches(1, signedAgain)
	requireResults(t, f.lookUpOperation(transfer), outbox.StatusExpired)
}

// A replay of such a batch would give the paid ID an expired entry, once its payment has left the duplicate window.
func TestBatchWithAnIDFromTheOlderHalfOfTheWindowIsRefused(t *testing.T) {
	f := newFixture(t)
	f.commitBatches(1, f.signBatch(newTransfer(1, 5, f.getExpiryMs(10))))
	submitBesidePaid := func(number uint64, paidExpiryMs int64) []outbox.Result {
		added := newTransfer(number, 5, f.getExpiryMs(f.GetHead().Checkpoint.Slot+10))
		batch := f.signAtHead(f.config.PaymentSigner, newTransfer(1, 5, cmp.Or(paidExpiryMs, added.ExpiresAtMs)), added)
		return f.SubmitBatch(t.Context(), batch, outbox.SubmitOptions{})
	}
	f.commitBatches(f.countHalfWindowSlots())
	requireResults(t, submitBesidePaid(2, 0), outbox.StatusFinal, outbox.StatusPending)
	f.commitBatches(1)
	requireResults(t, submitBesidePaid(3, 0), outbox.StatusFinal, outbox.ErrBatchRefused)
	requireResults(t, submitBesidePaid(3, f.getExpiryMs(10)), outbox.StatusFinal, outbox.ErrBatchRefused)
}

func TestHistoryGapRefusesPaymentsWithUndatedIDs(t *testing.T) {
	f := newFixture(t)
	f.hasGap.Store(true)
	explicit := newTransfer(2, 5, f.getExpiryMs(50))
	requireResults(t, append(f.submitOperations(newTransfer(1, 5, 0), explicit), f.submitSigned(explicit)...), outbox.ErrHistoryGap, outbox.ErrHistoryGap, outbox.ErrHistoryGap)
	requireResults(t, f.submitGovernance(3), outbox.StatusPending)
	revocation := protocol.Operation{Kind: protocol.KindTokenRevocation, Member: explicit.Member, Creditor: explicit.Member, ID: protocol.OperationID{4}}
	requireResults(t, f.submitOperations(revocation), outbox.StatusPending)
	f.hasGap.Store(false)
	requireResults(t, f.submitOperations(explicit), outbox.StatusPending)
}
