package tokenstore

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestImportSkipsAnExpiredTokenThatOnlyTheSenderRetains(t *testing.T) {
	m := newMember(t, 2)
	sender, receiver := m.openStore(vfs.NewCrashableMem()), m.openStore(vfs.NewCrashableMem())
	secret, err := createExpiringToken(sender, sender.root, "auditor", m.now.Add(time.Hour))
	require.NoError(t, err)
	m.sendState(sender, receiver)
	m.now = m.now.Add(expiredTokenRetention + 2*time.Hour)
	receiver = m.restartAfterPowerLoss(receiver)
	require.NotPanics(t, func() { m.sendState(sender, receiver) })
	require.NotNil(t, sender.FindToken(secret))
	require.Nil(t, receiver.FindToken(secret))
}
