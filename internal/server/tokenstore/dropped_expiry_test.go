package tokenstore

import (
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestExpirySurvivesATokensFileThatRelease030HasRewritten(t *testing.T) {
	m := newMember(t, 1)
	store, expiresAt := m.openStore(vfs.NewCrashableMem()), m.now.Add(time.Hour)
	secret, err := createExpiringToken(store, store.root, "operator", expiresAt)
	require.NoError(t, err)
	for _, content := range []string{"corrupt", ""} {
		file, err := store.config.FS.Create(store.expiriesFile.getPath(), vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = file.Write([]byte(content))
		require.NoError(t, errors.Join(err, file.Close()))
		store = m.openStore(store.config.FS)
	}
	store.FindToken(secret).Request.ExpiresAt = time.Time{} // Release 0.3.0 drops the unknown field.
	store.stateFile.version.Add(1)
	require.NoError(t, store.stateFile.syncChanges())

	store = m.restartAfterPowerLoss(store)
	require.Equal(t, expiresAt, store.DescribeTokens()[0].ExpiresAt)
	require.True(t, store.FindToken(secret).IsValid())
	m.now = expiresAt
	require.True(t, store.FindToken(secret).IsExpired())
}
