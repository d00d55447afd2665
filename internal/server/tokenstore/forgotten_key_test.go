package tokenstore

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/storage/durablefile"
)

func TestOverwrittenUsageRecountsThePaymentsOfEveryFormerIdentityKey(t *testing.T) {
	m, directory := newMember(t, 1), t.TempDir()
	store := m.openDirectory(vfs.Default, directory)
	if durablefile.GetFileID(directory) == "" {
		t.Skip("the file system has no file IDs")
	}
	peerKey := protocol.PublicKey{9}
	openWithKey := func(key protocol.PublicKey) {
		config := store.config
		config.IdentityKey, config.ListPeers = key, func() []protocol.PublicKey { return []protocol.PublicKey{peerKey} }
		var err error
		store, err = Open(config)
		require.NoError(t, err)
	}
	secret := m.createToken(store, client.TokenLimit{Daily: "1000"})
	charges := []Charge{m.chargeAmount(store, secret, 1, ChargePaid, 0)}
	path := filepath.Join(directory, "usage")
	require.NoError(t, os.Link(path, path+".retained")) // No later file gets the inode of the copied one.
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	charges = append(charges, m.chargeAmount(store, secret, 2, ChargePaid, 1))
	m.nodeCount = 2
	openWithKey(protocol.PublicKey{1})
	charges = append(charges, m.chargeAmount(store, secret, 4, ChargePaid, 2))
	pending := m.chargeAmount(store, secret, 8, ChargePaid, 0)
	openWithKey(peerKey)
	charges = append(charges, m.chargeAmount(store, secret, 16, ChargePaid, 3))

	require.NoError(t, os.WriteFile(path, content, 0o600))
	openWithKey(protocol.PublicKey{2})
	store.ApplyCharges(charges, 0, 4)
	require.Equal(t, "7", getSpentAmount(store))
	store.IncludePendingCharges([]Charge{pending})
	require.Equal(t, "15", getSpentAmount(store))
}
