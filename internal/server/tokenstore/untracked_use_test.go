package tokenstore

import (
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

func TestApprovalThatPredatesThePeersStoreIsUntracked(t *testing.T) {
	for _, isDeferred := range []bool{false, true} {
		m := newMember(t, 2)
		store := m.openStore(vfs.NewCrashableMem())
		secret := m.createToken(store, client.TokenLimit{ApprovalThreshold: "5"})
		m.requireError(ErrApprovalRequired, m.payAmount(store, secret, 6))
		m.now = m.now.Add(approvalLifetime / 2)
		peer := m.openStore(vfs.NewCrashableMem())
		m.requireError(ErrApprovalRequired, m.payAmount(store, secret, 7))
		if isDeferred {
			parts, err := store.ExportState()
			require.NoError(t, err)
			for _, part := range parts {
				require.NoError(t, peer.ImportStateWhileBehind(protocol.PublicKey{}, part))
			}
			peer.ImportDeferred([]protocol.PublicKey{{}})
		} else {
			m.sendState(store, peer)
		}
		m.sendState(peer, store)
		approvals := store.ListApprovals()
		require.Equal(t, []bool{true, false}, []bool{approvals[0].IsUntracked, approvals[1].IsUntracked}, "isDeferred=%t", isDeferred)
	}
}

func TestApprovalInACopiedDirectoryIsUntracked(t *testing.T) {
	m, directory := newMember(t, 1), filepath.Join(t.TempDir(), "tokens")
	store := m.openDirectory(vfs.Default, directory)
	m.requireError(ErrApprovalRequired, m.payAmount(store, m.createToken(store, client.TokenLimit{ApprovalThreshold: "5"}), 6))
	copied := copyDirectory(t, directory)
	for range 2 {
		require.True(t, m.openDirectory(vfs.Default, copied).ListApprovals()[0].IsUntracked)
		require.False(t, m.openDirectory(vfs.Default, directory).ListApprovals()[0].IsUntracked)
	}
}
