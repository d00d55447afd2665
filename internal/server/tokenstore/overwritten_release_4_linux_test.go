package tokenstore

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
)

func TestKnownIssueOverwriteUnderRelease4LeavesNoRecordGap(t *testing.T) {
	m, directory := newMember(t, 1), filepath.Join(t.TempDir(), "tokens")
	store := m.openDirectory(vfs.Default, directory)
	store.usageFile.capture = func() any { // Release 0.4.0 stores no FileID.
		usage := store.captureUsage()
		usage.FileID = ""
		return usage
	}
	store.ConfirmTime()
	m.now = m.now.Add(time.Hour)
	scopes := []client.Scope{client.ScopeOperate, client.ScopeSubmit}
	stolen, err := store.CreateToken(store.root, client.TokenRequest{Name: "stolen", Scopes: scopes}, nil, 0)
	require.NoError(t, err)
	copied := copyDirectory(t, directory)
	child, err := store.CreateToken(store.FindToken(stolen.Secret), client.TokenRequest{Name: "child", Scopes: scopes}, nil, 0)
	require.NoError(t, err)

	entries, err := os.ReadDir(copied)
	require.NoError(t, err)
	for _, entry := range entries {
		require.NoError(t, os.Rename(filepath.Join(copied, entry.Name()), filepath.Join(directory, entry.Name())))
	}
	m.now = m.now.Add(time.Minute)
	store = m.openDirectory(vfs.Default, directory)
	require.NotNil(t, store.FindToken(stolen.Secret))
	require.Nil(t, store.FindToken(child.Secret))
	gap, err := store.FindRecordGap(nil, "stolen", m.now, time.Time{}, m.now.Add(time.Hour))
	require.NoError(t, err)
	testtier.RequireKnownIssue(t, "overwritten-secondary-leg-pays", gap.DescendantsEndTime.IsZero())
}
