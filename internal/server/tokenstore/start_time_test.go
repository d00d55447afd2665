package tokenstore

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
)

func TestNewStoreWithAWrongClockGetsItsDailyShareTheNextDay(t *testing.T) {
	for _, offsetDayCount := range []int{-30, 30} {
		m := newMember(t, 2)
		primary := m.openStore(vfs.NewCrashableMem())
		secret, trueTime := m.createToken(primary, client.TokenLimit{Daily: "100"}), m.now
		m.now, m.isSyncing = trueTime.AddDate(0, 0, offsetDayCount), true
		replacement := m.openStore(vfs.NewCrashableMem())
		parts, err := primary.ExportState()
		require.NoError(t, err)
		require.NoError(t, replacement.ImportState([32]byte{}, parts[0]))
		m.now, m.isSyncing = trueTime.Add(approvalLifetime/24), false
		m.requireError(ErrLimitExceeded, m.payAmount(replacement, secret, 1))
		m.now = m.now.AddDate(0, 0, 1)
		require.NoError(t, m.payAmount(m.restartAfterPowerLoss(replacement), secret, 50))
	}
}

func TestStoredDayInTheFutureEndsWithTheCurrentOne(t *testing.T) {
	m := newMember(t, 1)
	store := m.openStore(vfs.NewCrashableMem())
	secret := m.createToken(store, client.TokenLimit{Daily: "100"})
	for _, stored := range store.usages {
		stored.day, stored.spent = getDay(m.now)+30, 100
	}
	store.usageFile.version.Add(1)
	require.NoError(t, store.syncFiles())
	store = m.restartAfterPowerLoss(store)
	m.requireError(ErrLimitExceeded, m.payAmount(store, secret, 1))
	m.now = m.now.AddDate(0, 0, 1)
	require.NoError(t, m.payAmount(store, secret, 100))
}
