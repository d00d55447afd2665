package tokenstore

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// chargeAmount pays amount, and returns the given event of that payment.
func (m *member) chargeAmount(store *Store, secret string, amount uint64, event ChargeEvent, position uint64) Charge {
	credential := store.EncodeCredential(store.FindToken(secret))
	m.requireError(nil, m.payAmount(store, secret, amount))
	return Charge{event, position, credential, amount, currencies[0].Code, Offer{}}
}

func getSpentAmount(store *Store) string { return store.DescribeTokens()[0].SpentToday["JPY"] }

func TestUnpaidChargeIsRefundedOnceAcrossRestarts(t *testing.T) {
	m := newMember(t, 1)
	store := m.openStore(vfs.NewCrashableMem())
	secret := m.createToken(store, client.TokenLimit{Daily: "100"})
	charges := []Charge{
		m.chargeAmount(store, secret, 10, ChargePaid, 0),
		m.chargeAmount(store, secret, 20, ChargeUnpaid, 1),
		m.chargeAmount(store, secret, 30, ChargePaid, 2),
	}
	release := charges[2]
	release.Event, release.Position = ChargeReleased, 3
	charges = append(charges, release)
	m.requireError(nil, m.payAmount(store, secret, 40)) // This payment stays pending.
	for _, isSynced := range []bool{false, true, true} {
		store.ApplyCharges(charges, 0, 4)
		store.ApplyCharges(charges, 0, 4)
		require.Equal(t, "50", getSpentAmount(store))
		if isSynced {
			require.NoError(t, store.SyncUsage())
		}
		store = m.restartAfterPowerLoss(store)
	}
	position, isFound := store.FindUncountedPosition()
	require.Equal(t, []any{uint64(4), true}, []any{position, isFound})
}

func TestChargeOfAnotherDayOrNodeIsNotRefunded(t *testing.T) {
	m := newMember(t, 2)
	store, otherStore := m.openStore(vfs.NewCrashableMem()), m.openStore(vfs.NewCrashableMem())
	otherStore.config.IdentityKey = protocol.PublicKey{1}
	secret := m.createToken(store, client.TokenLimit{Daily: "200"})
	m.sendState(store, otherStore)
	charges := []Charge{m.chargeAmount(store, secret, 60, ChargeUnpaid, 0)}
	m.now = m.now.AddDate(0, 0, 1)
	charges = append(charges, m.chargeAmount(otherStore, secret, 60, ChargeUnpaid, 1))
	m.requireError(nil, m.payAmount(store, secret, 100))
	store.ApplyCharges(charges, 0, 2)
	require.Equal(t, "100", getSpentAmount(store))
}

func TestOutdatedUsageFileIsRecounted(t *testing.T) {
	m := newMember(t, 1)
	store := m.openStore(vfs.NewCrashableMem())
	secret := m.createToken(store, client.TokenLimit{Daily: "100"})
	m.now = m.now.AddDate(0, 0, 1)
	outdated := m.restartAfterPowerLoss(store)
	charges := []Charge{m.chargeAmount(store, secret, 60, ChargePaid, 0), m.chargeAmount(store, secret, 10, ChargeUnpaid, 1)}
	outdated.ApplyCharges(charges, 0, 2)
	outdated.IncludePendingCharges([]Charge{m.chargeAmount(store, secret, 25, ChargePaid, 0)})
	m.requireError(ErrLimitExceeded, m.payAmount(outdated, secret, 16))
	m.requireError(nil, m.payAmount(outdated, secret, 15))
}
