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

func TestForwardedBatchOfAReplacedKeyGetsItsMarker(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newRotatedFixture(t)
		transfer := newTransfer(1, 5, f.getExpiryMs(rotationSlot-1))
		actual := f.countAdopted(f.signBatch(transfer))
		if actual != 1 {
			t.Fatalf("the node adopted %d attempts, expected 1", actual)
		}
		f.commitBatches(1)
		f.commitBatches(1, f.receiveMarker())
		requireResults(t, f.submitOperations(newTransfer(1, 5, 0)), outbox.StatusExpired)
	})
}

func TestReplacedKeyGetsABoundedNumberOfMarkersForABoundedTime(t *testing.T) {
	for name, test := range map[string]struct {
		keyPurpose        string
		expirySlot, delay protocol.Slot
		expected          int
	}{
		"expired":             {"payment", 1, 1, 256},
		"not expired":         {"payment", 100, 1, 0},
		"unregistered key":    {"other", 1, 1, 0},
		"long after rotation": {"payment", 1, 1 << 20, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			f := newRotatedFixture(t)
			f.commitBatches(test.delay)
			var transfers []protocol.Operation
			for number := range uint64(300) {
				transfers = append(transfers, newTransfer(number+1, 5, f.getExpiryMs(test.expirySlot)))
			}
			batch, err := protocol.SignBatch(f.config.Network.GenesisHash, protocoltest.GetSigner(0, test.keyPurpose), protocol.Reference{}, transfers)
			requireError(t, nil, err)
			actual := f.countAdopted(batch)
			if actual != test.expected {
				t.Errorf("%s: the node adopted %d attempts, expected %d", name, actual, test.expected)
			}
		})
	}
}

func TestUnexpiredAttemptsOfAReplacedKeyDoNotCountTowardItsMarkerLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pending := newTransfers(2, 256, 0)
		for index := range pending {
			pending[index].ExpiresAtMs = time.Now().Add(time.Minute).UnixMilli()
		}
		f := newRotatedFixture(t, pending...)
		require.Equal(t, 1, f.countAdopted(f.signBatch(newTransfer(1, 5, f.getExpiryMs(1)))))
	})
}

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

func TestAttemptExpiresWhileTheNodeLacksThePaymentKey(t *testing.T) {
	for name, key := range map[string]protocol.PublicKey{"revoked": {}, "replaced": protocoltest.GetSigner(0, "rotated payment").GetPublicKey()} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := newFixture(t)
				transfer, unexpired := newTransfer(1, 5, f.getExpiryMs(rotationSlot+1)), newTransfer(2, 5, f.getExpiryMs(9999))
				requireResults(t, f.submitOperations(transfer, unexpired), outbox.StatusPending, outbox.StatusPending)
				f.commitPaymentKey(key)
				f.commitBatches(2)
				f.restartAfterPowerLoss() // The router gets the marker together with both transfers.
				batch := receiveValue(t, f.sent)
				require.True(t, submission.HasAuthority(f.GetHead().Configuration, batch))
				f.commitBatches(1, batch)
				requireResults(t, slices.Concat(f.lookUpOperation(transfer), f.lookUpOperation(unexpired)), outbox.StatusExpired, outbox.StatusPending)
			})
		})
	}
}
