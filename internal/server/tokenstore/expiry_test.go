package tokenstore

import (
	"regexp"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

func createExpiringToken(store *Store, creator *Token, name string, expiresAt time.Time) (secret string, _ error) {
	token, err := store.CreateToken(creator, client.TokenRequest{Name: name, Scopes: []client.Scope{client.ScopeOperate}, ExpiresAt: expiresAt}, nil, 0)
	return token.Secret, err
}

func TestExpirySurvivesReplicationAndPowerLoss(t *testing.T) {
	m := newMember(t, 2)
	primary, secondary := m.openStore(vfs.NewCrashableMem()), m.openStore(vfs.NewCrashableMem())
	expiresAt := m.now.Add(time.Hour)
	secret, err := createExpiringToken(primary, primary.root, "operator", expiresAt)
	require.NoError(t, err)
	m.sendState(primary, secondary)
	require.True(t, secondary.FindToken(secret).IsValid())
	m.now = expiresAt
	for _, store := range []*Store{primary, secondary, m.restartAfterPowerLoss(primary), m.restartAfterPowerLoss(secondary)} {
		store.config.GetTime = func() time.Time { return expiresAt.Add(-time.Minute) } // Only the ledger's time has passed it.
		require.False(t, store.FindToken(secret).IsValid())
		require.False(t, store.FindToken(secret).IsRevoked(), "a revocation would reject pending payments")
		require.True(t, store.DescribeTokens()[0].IsExpired)
	}
}

func TestTokenCannotCreateATokenWithALaterExpiry(t *testing.T) {
	m := newMember(t, 1)
	store := m.openStore(vfs.NewCrashableMem())
	expiresAt := m.now.Add(time.Hour)
	secret, err := createExpiringToken(store, store.root, "operator", expiresAt)
	require.NoError(t, err)
	for requested, expected := range map[time.Time]error{{}: ErrForbidden, expiresAt.Add(time.Second): ErrForbidden, expiresAt: nil} {
		_, err = createExpiringToken(store, store.FindToken(secret), "successor", requested)
		m.requireError(expected, err)
	}
}

func TestRelease030CannotMakeAnExpiringTokenPermanent(t *testing.T) {
	m := newMember(t, 2)
	primary, secondary := m.openStore(vfs.NewCrashableMem()), m.openStore(vfs.NewCrashableMem())
	secret, err := createExpiringToken(primary, primary.root, "operator", m.now.Add(time.Hour))
	require.NoError(t, err)
	parts, err := primary.ExportState()
	require.NoError(t, err)
	// Release 0.3.0 stores and forwards the record without the unknown field, and finds a token by hashSecret.
	forwarded := regexp.MustCompile(`,"expires_at":"[^"]+"`).ReplaceAll(parts[0], nil)
	require.NoError(t, primary.ImportState(protocol.PublicKey{}, forwarded))
	require.NoError(t, secondary.ImportState(protocol.PublicKey{}, forwarded))
	require.NotContains(t, *secondary.tokensByHash.Load(), hashSecret(secret))
	require.Nil(t, secondary.FindToken(secret))

	m.sendState(primary, secondary)
	secondary = m.restartAfterPowerLoss(secondary)
	require.True(t, secondary.FindToken(secret).IsValid())
	m.now = m.now.Add(time.Hour)
	require.True(t, primary.FindToken(secret).IsExpired())
	require.True(t, secondary.FindToken(secret).IsExpired())
}
