package outboxservice

import (
	"errors"
	"testing"
	"testing/synctest"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/replica/outbox"
)

func TestRepeatWithAnotherPayloadIsAConflict(t *testing.T) {
	f, original := newFixture(t), newTransfer(1, 5, 0)
	original.Kind, original.Payload = protocol.KindGovernance, []byte(`{"type":"revoke_payment_key"}`)
	original.ExpiresAtMs = f.getExpiryMs(99)
	requireResults(t, f.submitWithKey("administration", original), outbox.StatusPending)
	original.Payload = []byte(`{"type":"update","update":{"address":"bank.example:1"}}`)
	requireResults(t, f.submitWithKey("administration", original), outbox.ErrConflict)
}

func TestBatchNeedsAuthorization(t *testing.T) {
	f, denial := newFixture(t), errors.New("denied")
	options := outbox.SubmitOptions{Authorize: func(...int) error { return denial }}
	requireResults(t, f.SubmitBatch(t.Context(), f.signBatch(newTransfer(1, 5, f.getExpiryMs(99))), options), denial)
	f.requireEmpty()
}

// The missing history may hold the payment.
func TestAttemptGetsNoMarkerDuringAHistoryGap(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		results := f.submitOperations(newTransfer(1, 5, f.getExpiryMs(1)))
		f.hasGap.Store(true)
		f.commitBatches(2)
		f.requireNoMarker()
		f.hasGap.Store(false)
		f.commitBatches(1)
		f.commitBatches(1, f.receiveMarker())
		requireResults(t, f.waitForResults(results), outbox.StatusExpired)
	})
}

func TestReplacedKeyCannotAttachAnUnexpiredAttempt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newRotatedFixture(t)
		actual := f.countAdopted(f.signBatch(newTransfer(1, 5, f.getExpiryMs(1)), newTransfer(2, 5, f.getExpiryMs(100))))
		if actual != 1 {
			t.Fatalf("the node adopted %d attempts, expected 1", actual)
		}
	})
}
