package tokenstore

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

func TestUnknownSecretMayBeAtAPeerUntilThatSendsLaterTokens(t *testing.T) {
	m := newMember(t, 2)
	store := m.openStore(vfs.NewCrashableMem())
	importExport := func() { require.NoError(t, store.importPart(store.config.ListPeers()[0], sharedState{})) }
	secret := generateSecret(m.now)
	importExport()
	m.now = m.now.Add(time.Hour)
	require.True(t, store.MayBeAtPeer(secret))
	require.False(t, store.MayBeAtPeer(secret[:randomSecretLength]), "a secret of release 0.4.0")
	require.False(t, store.MayBeAtPeer(generateSecret(m.now.Add(2*protocol.MaxFinalityLag))))
	importExport()
	require.False(t, store.MayBeAtPeer(secret))
}
