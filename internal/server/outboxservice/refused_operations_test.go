package outboxservice

import (
	"encoding/binary"
	"testing"
	"testing/synctest"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/replica/outbox"
)

func newIDDatedAt(timeMs int64) protocol.OperationID {
	id := uuid.Must(uuid.NewV7())
	copy(id[:6], binary.BigEndian.AppendUint64(nil, uint64(timeMs))[2:])
	return id
}

func TestNoRowOvertakesOneThatIsRefusedRetryably(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		isSignerDown := false
		f := newFixture(t)
		time.Sleep(time.Second)
		dated := newTransfer(1, 5, 0)
		dated.ID = newIDDatedAt(f.getExpiryMs(1) + f.config.Network.Timing.MaxLifetimeMs)
		requireResults(t, f.submitOperations(newTransfer(2, 5, 0), dated, newTransfer(3, 5, 0)), outbox.StatusPending, outbox.ErrUndetermined, outbox.ErrUndetermined)

		failOnce := func(...int) error {
			if isSignerDown = !isSignerDown; isSignerDown {
				return outbox.ErrSignerUnavailable
			}
			return nil
		}
		for _, options := range []outbox.SubmitOptions{{Authorize: failOnce}, {RowErrors: map[int]error{0: outbox.ErrUndetermined}}} {
			results := f.Submit(t.Context(), []protocol.Operation{newTransfer(4, 5, 0), newTransfer(5, 5, 0), newTransfer(2, 5, 0)}, options)
			requireResults(t, results, outbox.ErrUndetermined, outbox.ErrUndetermined, outbox.StatusPending)
		}
	})
}

func TestForwardedOperationThatItsReferenceDoesNotCoverKeepsItsID(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		lifetimeMs := f.config.Network.Timing.MaxLifetimeMs
		accepted, beyondLifetime, datedAhead := newTransfer(1, 5, f.getExpiryMs(5)), newTransfer(2, 5, f.getExpiryMs(5)+lifetimeMs), newTransfer(3, 5, f.getExpiryMs(5))
		datedAhead.ID = newIDDatedAt(beyondLifetime.ExpiresAtMs)
		time.Sleep(time.Duration(lifetimeMs)*time.Millisecond + time.Second)
		f.commitBatches(f.config.Network.GetSlotAt(time.Now()) - 1)
		require.Equal(t, 1, f.countAdopted(f.signBatch(accepted, beyondLifetime, datedAhead)))
		requireResults(t, f.lookUpOperation(accepted), outbox.StatusPending)
	})
}

func TestExpiredOperationOfAnotherMemberRefusesItsBatchInVersion3(t *testing.T) {
	f := newFixture(t, selectVersion3)
	f.commitBatches(10)
	expired, valid := protocoltest.NewTransfer(1, 1, 0, 5, f.getExpiryMs(5)), protocoltest.NewTransfer(2, 1, 0, 5, f.getExpiryMs(9999))
	requireResults(t, f.submitSigned(expired, valid), outbox.ErrInvalidExpiry, outbox.ErrBatchRefused)
}
