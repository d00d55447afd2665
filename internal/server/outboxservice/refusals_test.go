package outboxservice

import (
	"errors"
	"math"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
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
		f.requireNoExpiry()
		f.hasGap.Store(false)
		f.commitBatches(1)
		f.commitBatches(1, f.receiveExpiry())
		requireResults(t, f.waitForResults(results), outbox.StatusExpired)
	})
}

func TestForwardedBatchCannotAttachAnUnexpiredAttempt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		time.Sleep(time.Second)
		f.commitBatches(2)
		actual := f.countAdopted(f.signBatch(newTransfer(1, 5, f.getExpiryMs(1)), newTransfer(2, 5, f.getExpiryMs(100))))
		if actual != 1 {
			t.Fatalf("the node adopted %d attempts, expected 1", actual)
		}
	})
}

func TestPrunedMarkerStillRefusesAPlainRepeat(t *testing.T) {
	repeat := newTransfer(1, 5, 0)
	f := newFixture(t, func(config *Config) {
		config.Store.(*fixture).adjustResolution = func(resolution *ledger.IDResolution) {
			resolution.Missing, resolution.MissingMarker = ledger.ErrPruned, protocol.NewPredecessor(0)
		}
	})
	requireResults(t, f.submitOperations(repeat), outbox.ErrHistoryGap)
}

func (f *fixture) expireFirstTransfer() {
	results := f.submitOperations(newTransfer(1, 5, f.getExpiryMs(10)))
	f.commitBatches(11)
	f.commitBatches(1, f.receiveExpiry())
	requireResults(f.t, f.waitForResults(results), outbox.StatusExpired)
}

func TestRejectionOfALaterAttemptReplacesAStoredExpiry(t *testing.T) {
	f := newFixture(t)
	f.expireFirstTransfer()
	rejection := f.buildDiff(1, f.signBatch(newTransfer(1, 5, f.getExpiryMs(50))))
	rejection.Outcomes[0] = protocol.OutcomeInsufficientFunds
	f.storeDiff(rejection)
	requireResults(t, f.lookUpOperation(newTransfer(1, 5, 0)), outbox.StatusRejected)
}

func TestNoRowIsAdmittedAfterAnOverloadedOne(t *testing.T) {
	rowErrors := []error{nil, outbox.ErrOverloaded, nil}
	options := outbox.SubmitOptions{Authorize: func(indexes ...int) error { return rowErrors[indexes[0]] }}
	requireResults(t, newFixture(t).Submit(t.Context(), newTransfers(1, 3, 0), options), outbox.StatusPending, outbox.ErrOverloaded, outbox.ErrOverloaded)
}

// Its reference may have left the maximum lifetime, and the attempt still needs its marker.
func TestOnlyAnExpiredBatchNeedsNoKnownReference(t *testing.T) {
	f := newFixture(t)
	f.commitBatches(11)
	for _, testCase := range []struct {
		expirySlot protocol.Slot
		expected   any
	}{{11, outbox.ErrUnknownReference}, {10, outbox.StatusPending}} {
		batch := f.signBatch(newTransfer(1, 5, f.getExpiryMs(testCase.expirySlot)))
		batch.Reference.Block = protocol.Hash{1}
		requireResults(t, f.SubmitBatch(t.Context(), batch, outbox.SubmitOptions{}), testCase.expected)
	}
}

func TestNoExpiryFollowsTheHighestSequence(t *testing.T) {
	f := newFixture(t)
	f.expireFirstTransfer()
	expiries, err := f.ReadExpiries(math.MaxUint64, 10)
	require.NoError(t, err)
	require.Empty(t, expiries)
}
