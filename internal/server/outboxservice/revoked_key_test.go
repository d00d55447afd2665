package outboxservice

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/replica/outbox"
)

// commitPaymentKey starts an epoch in which key is the payment key of member 0, rotationSlot slots after the head.
func (f *fixture) commitPaymentKey(key protocol.PublicKey) {
	diff := f.buildDiff(rotationSlot)
	diff.Configuration = new(*diff.Configuration)
	diff.Configuration.Number++
	diff.Configuration.Members = slices.Clone(diff.Configuration.Members)
	diff.Configuration.Members[0].Keys.Payment = key
	f.config.Network.AddEpoch(diff.Configuration)
	f.HandleCommit([]*ledger.Diff{f.storeDiff(diff)})
	time.Sleep(rotationSlot * f.config.Network.GetSlotDuration())
}

func TestForwardedBatchOfARevokedKeyGetsItsMarkerAfterTheRotation(t *testing.T) {
	for name, isSyncing := range map[string]bool{"ready at the rotation": false, "syncing at the rotation": true} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				signer := protocoltest.GetSigner(0, "rotated payment")
				f := newFixture(t, func(config *Config) { config.PaymentSigner = protocol.CombineSigners(config.PaymentSigner, signer) })
				f.commitPaymentKey(protocol.PublicKey{})
				transfer := newTransfer(1, 5, f.getExpiryMs(rotationSlot-1))
				require.Equal(t, 1, f.countAdopted(f.signBatch(transfer)))
				f.commitBatches(1)
				f.requireNoMarker()
				requireResults(t, f.lookUpOperation(transfer), outbox.StatusPending)

				f.isSyncing.Store(isSyncing)
				f.commitPaymentKey(signer.GetPublicKey())
				f.isSyncing.Store(false)
				f.commitBatches(1)
				f.commitBatches(1, f.receiveMarker())
				requireResults(t, f.lookUpOperation(transfer), outbox.StatusExpired)
			})
		})
	}
}
