package tokenstore

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"

	"github.com/lindqvist-cooperative/ledger/internal/storage/durablefile"
)

func copyDirectory(t *testing.T, source string) string {
	for {
		target := filepath.Join(t.TempDir(), "tokens")
		require.NoError(t, os.CopyFS(target, os.DirFS(source)))
		if durablefile.GetFileID(target) != durablefile.GetFileID(source) { // Birth times have the resolution of a kernel tick.
			return target
		}
	}
}

func TestCopiedDirectoryHasNoShareOfTodaysLimit(t *testing.T) {
	m, directory := newMember(t, 1), filepath.Join(t.TempDir(), "tokens")
	store := m.openDirectory(vfs.Default, directory)
	secret := m.createToken(store, client.TokenLimit{Daily: "100"})
	copied := copyDirectory(t, directory)
	m.requireError(nil, m.payAmount(store, secret, 60))

	require.NoError(t, os.Rename(directory, directory+"-renamed"))
	m.requireError(nil, m.payAmount(m.openDirectory(vfs.Default, directory+"-renamed"), secret, 40))
	for range 2 {
		m.requireError(ErrLimitExceeded, m.payAmount(m.openDirectory(vfs.Default, copied), secret, 1))
	}
	m.now = m.now.AddDate(0, 0, 1)
	m.requireError(nil, m.payAmount(m.openDirectory(vfs.Default, copied), secret, 100))
}

func TestCopiedDirectoryRequiresNewApprovals(t *testing.T) {
	m, directory := newMember(t, 1), filepath.Join(t.TempDir(), "tokens")
	store := m.openDirectory(vfs.Default, directory)
	secret := m.createToken(store, client.TokenLimit{ApprovalThreshold: "5"})
	m.requireError(ErrApprovalRequired, m.payAmount(store, secret, 6))
	approvalID := store.ListApprovals()[0].ID
	_, err := store.DecideApproval(store.root, approvalID, client.ApprovalApproved)
	require.NoError(t, err)

	copied := copyDirectory(t, directory)
	for range 2 {
		store = m.openDirectory(vfs.Default, copied)
		m.requireError(ErrApprovalRequired, m.payAmount(store, secret, 6))
	}
	_, err = store.DecideApproval(store.root, approvalID, client.ApprovalApproved)
	require.NoError(t, err)
	m.requireError(nil, m.payAmount(m.openDirectory(vfs.Default, copied), secret, 6))
}

func TestDirectoryOfTheLastReleaseIsIdentifiedAtTheFirstStart(t *testing.T) {
	m, directory := newMember(t, 1), filepath.Join(t.TempDir(), "tokens")
	store := m.openDirectory(vfs.Default, directory)
	secret := m.createToken(store, client.TokenLimit{Daily: "100"})
	store.usageFile.capture = func() any {
		usage := store.captureUsage()
		usage.DirectoryID = ""
		return usage
	}
	m.requireError(nil, m.payAmount(store, secret, 1))

	store = m.openDirectory(vfs.Default, directory)
	copied := copyDirectory(t, directory)
	m.requireError(nil, m.payAmount(store, secret, 99))
	m.requireError(ErrLimitExceeded, m.payAmount(m.openDirectory(vfs.Default, copied), secret, 1))
}
