package statestore

import (
	"errors"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func TestFullDiskUnderTheArchiveStopsCommits(t *testing.T) {
	t.Parallel()
	chain := newTestChain(t, 11, 12)
	var isFull atomic.Bool
	store := chain.openStore(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isFull.Load() && operation.Kind.ReadOrWrite() == errorfs.OpIsWrite && strings.Contains(operation.Path, archiveDirectory) {
			return syscall.ENOSPC
		}
		return nil
	})))
	chain.commitUpTo(t, store, 11)
	pruneUpTo(t, store, chain.commits[3].certificate.Checkpoint.Slot)
	isFull.Store(true)
	_, err := store.Prune(chain.commits[9].certificate.Checkpoint.Slot, func() error { return nil })
	requireEqual(t, "pruning reports ENOSPC", true, errors.Is(err, syscall.ENOSPC))
	isFull.Store(false)
	requireEqual(t, "the next commit reports ENOSPC", true, errors.Is(store.Commit(chain.commits[11].diffs, chain.commits[11].certificate), syscall.ENOSPC))
}
