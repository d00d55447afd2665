package tokenstore

import (
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
	"github.com/lindqvist-cooperative/ledger/internal/storage/writemonitor"
)

// newObservedFS returns a file system in memory that calls onSync before each fsync.
func newObservedFS(onSync func()) vfs.FS {
	return errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileSync || operation.Kind == errorfs.OpFileSyncData {
			onSync()
		}
		return nil
	}))
}

func TestCorruptFileNamesARecoveryStepThatWorks(t *testing.T) {
	for _, name := range []string{"tokens", "usage"} {
		m, directory := newMember(t, 1), filepath.Join(t.TempDir(), "tokens")
		store := m.openDirectory(vfs.Default, directory)
		secret := m.createToken(store, client.TokenLimit{Daily: "100"})
		content, err := os.ReadFile(filepath.Join(directory, name))
		require.NoError(t, err)
		content[len(content)/2] ^= 1
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), content, 0o600))
		_, err = Open(store.config)
		require.ErrorContains(t, err, fmt.Sprintf("move %q out of %s", name, directory))

		require.NoError(t, os.Remove(filepath.Join(directory, name)))
		if store = m.openDirectory(vfs.Default, directory); name == "usage" {
			m.requireError(ErrLimitExceeded, m.payAmount(store, secret, 1))
			m.now = m.now.AddDate(0, 0, 1)
		} else {
			secret = m.createToken(store, client.TokenLimit{Daily: "100"})
		}
		m.requireError(nil, m.payAmount(store, secret, 100))
	}
}

func TestBlockedWriteEndsTheRequestsThatWaitForIt(t *testing.T) {
	testtier.RequireFull(t)
	t.Parallel()
	var isBlocking atomic.Bool
	m := newMember(t, 1)
	store := m.openStore(newObservedFS(func() {
		if isBlocking.Load() {
			<-t.Context().Done()
		}
	}))
	token := store.FindToken(m.createToken(store, client.TokenLimit{Daily: "100"}))
	isBlocking.Store(true)
	results := make(chan error, 2)
	for range cap(results) {
		go func() {
			_, err := store.BeginSpending(token, []Payment{{Amount: 1, Currency: currencies[0].Code}})
			results <- err
		}()
	}
	for range cap(results) {
		select {
		case err := <-results:
			require.ErrorIs(t, err, writemonitor.ErrBlocked)
		case <-time.After(5 * writemonitor.Timeout):
			t.Fatal("BeginSpending waits for the blocked write")
		}
	}
}

func TestImportOfManyApprovalsSyncsNoMoreThanThatOfOne(t *testing.T) {
	countSyncs := func(approvalCount int) int64 {
		var syncCount atomic.Int64
		m := newMember(t, 2)
		sender, receiver := m.openStore(vfs.NewMem()), m.openStore(newObservedFS(func() { syncCount.Add(1) }))
		for index := range approvalCount {
			sender.mergeApprovalLocked(Approval{ID: protocol.Hash{byte(index)}, Decision: Declined, ExpiresAt: m.now.Add(time.Hour)})
		}
		m.sendState(sender, receiver)
		m.sendState(receiver, sender)
		require.Len(t, m.openStore(receiver.config.FS).ListApprovals(), approvalCount, "a confirmed decline must be stored")
		return syncCount.Load()
	}
	require.Equal(t, countSyncs(1), countSyncs(10*maxPartRecordCount))
}

func TestUnwritableDirectoryIsNoFaultWithoutANamedToken(t *testing.T) {
	m := newMember(t, 2)
	store := m.openStore(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpCreate {
			return errorfs.ErrInjected
		}
		return nil
	})))
	_, err := store.ExportState()
	require.NoError(t, err)
	require.ErrorIs(t, store.syncFiles(), errorfs.ErrInjected)
	require.NoError(t, store.CheckWrites())

	_, err = store.CreateToken(store.root, client.TokenRequest{Name: "clerk", Scopes: []client.Scope{client.ScopeRead}}, nil, 0)
	require.ErrorIs(t, err, errorfs.ErrInjected)
	require.ErrorIs(t, store.CheckWrites(), errorfs.ErrInjected)
}
