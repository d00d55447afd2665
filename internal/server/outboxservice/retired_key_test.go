package outboxservice

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/core/submission"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/replica/outbox"
)

const rotationSlot = 11

func (f *fixture) GetEpochEndSlot(uint32) protocol.Slot { return rotationSlot }

// newRotatedFixture returns a node whose payment key has replaced that of signBatch at rotationSlot.
func newRotatedFixture(t *testing.T, pending ...protocol.Operation) *fixture {
	signer := protocoltest.GetSigner(0, "rotated payment")
	f := newFixture(t, func(config *Config) { config.PaymentSigner = signer })
	if len(pending) > 0 {
		requireError(t, nil, f.submitSigned(pending...)[0].Err)
	}
	f.commitPaymentKey(signer.GetPublicKey())
	return f
}

// countAdopted forwards batch to the node, and returns how many of its operations the node then knows.
func (f *fixture) countAdopted(batch *protocol.Batch) (count int) {
	f.HandleBatches(1, []*protocol.Batch{batch})
	f.commitBatches(1)
	for index := range batch.Operations {
		_, isFound, err := f.GetState(batch.Operations[index].GetKey())
		requireError(f.t, nil, err)
		if isFound {
			count++
		}
	}
	return count
}

// commitPaymentKey starts an epoch in which key is the payment key of member 0, rotationSlot slots after the head.
func (f *fixture) commitPaymentKey(key protocol.PublicKey) {
	diff := f.buildDiff(rotationSlot)
	diff.Configuration = new(*diff.Configuration)
	diff.Configuration.Number++
	diff.Configuration.Members = diff.Configuration.Members.Clone()
	diff.Configuration.Members[0].Keys.Payment = key
	f.config.Network.AddEpoch(diff.Configuration)
	f.HandleCommit([]*ledger.Diff{f.storeDiff(diff)})
	time.Sleep(rotationSlot * f.config.Network.GetSlotDuration())
}

func TestReplacedKeyConsumesNoID(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newRotatedFixture(t)
		invented := newTransfer(1, 7, f.getExpiryMs(rotationSlot-1))
		require.Zero(t, f.countAdopted(f.signBatch(invented)))
		requireResults(t, append(f.submitSigned(invented), f.submitOperations(newTransfer(1, 5, 0))...), outbox.ErrOutdatedSignature, outbox.StatusPending)
	})
}

func TestAttemptOfAReplacedKeyExpiresOnceTheNodeHasTheNewKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, signer := newFixture(t), protocoltest.GetSigner(0, "rotated payment")
		own, signed := newTransfer(1, 5, f.getExpiryMs(rotationSlot+1)), newTransfer(2, 5, f.getExpiryMs(rotationSlot+1))
		requireResults(t, append(f.submitOperations(own), f.submitSigned(signed)...), outbox.StatusPending, outbox.StatusPending)
		f.commitPaymentKey(signer.GetPublicKey())
		f.commitBatches(2)
		f.requireNoExpiry()
		requireResults(t, append(f.lookUpOperation(own), f.lookUpOperation(signed)...), outbox.StatusPending, outbox.StatusPending)

		f.config.PaymentSigner = signer
		f.restartAfterPowerLoss()
		batch := f.receiveExpiry()
		require.True(t, submission.HasAuthority(f.GetHead().Configuration, batch))
		f.commitBatches(1, batch)
		requireResults(t, append(f.lookUpOperation(own), f.lookUpOperation(signed)...), outbox.StatusExpired, outbox.StatusExpired)
	})
}

// A waiting request can thus get ErrOutdatedSignature as its only response, although its ID gets an entry.
func TestDebtorRecordsTheExpiryOfABatchThatItReceivedBeforeTheRevocation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		debtor, relay := newFixture(t), newFixture(t, func(config *Config) { config.Self, config.PaymentSigner = 1, nil })
		transfer, signer := newTransfer(1, 5, relay.getExpiryMs(1)), protocoltest.GetSigner(0, "rotated payment")
		results := relay.submitSigned(transfer)
		batch := receiveValue(t, relay.sent)
		time.Sleep(2 * relay.config.Network.GetSlotDuration())
		debtor.commitBatches(1)
		require.Equal(t, 1, debtor.countAdopted(batch))
		relay.commitBatches(2)
		for _, key := range []protocol.PublicKey{{}, signer.GetPublicKey()} {
			debtor.commitPaymentKey(key)
			relay.commitPaymentKey(key)
		}
		requireResults(t, relay.waitForResults(results), outbox.ErrOutdatedSignature)

		debtor.config.PaymentSigner = signer
		debtor.restartAfterPowerLoss()
		expiry := debtor.receiveExpiry()
		for expiry.Key != signer.GetPublicKey() {
			expiry = debtor.receiveExpiry()
		}
		relay.commitBatches(1, expiry)
		requireResults(t, relay.lookUpOperation(transfer), outbox.StatusExpired)
	})
}

func TestBatchUnderTheNewKeyReplacesAPendingOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		transfer := newTransfer(1, 5, time.Now().Add(time.Minute).UnixMilli())
		f := newRotatedFixture(t, transfer)
		signedAgain := f.signAtHead(f.config.PaymentSigner, transfer)
		requireResults(t, f.SubmitBatch(t.Context(), signedAgain, outbox.SubmitOptions{}), outbox.StatusPending)
		f.restartAfterPowerLoss()
		require.Equal(t, signedAgain.Digest, receiveValue(t, f.sent).Digest)
	})
}

func TestAttemptExpiresWhileThePaymentKeyIsRevokedInVersion3(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, selectVersion3)
		transfer, unexpired := newTransfer(1, 5, f.getExpiryMs(rotationSlot+1)), newTransfer(2, 5, f.getExpiryMs(9999))
		requireResults(t, f.submitOperations(transfer, unexpired), outbox.StatusPending, outbox.StatusPending)
		f.commitPaymentKey(protocol.PublicKey{})
		f.commitBatches(2)
		f.restartAfterPowerLoss() // The router gets the marker together with both transfers.
		batch := receiveValue(t, f.sent)
		require.True(t, submission.HasAuthority(f.GetHead().Configuration, batch))
		f.commitBatches(1, batch)
		requireResults(t, slices.Concat(f.lookUpOperation(transfer), f.lookUpOperation(unexpired)), outbox.StatusExpired, outbox.StatusPending)
	})
}
