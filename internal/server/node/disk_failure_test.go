package node

import (
	"errors"
	"io"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
	"github.com/lindqvist-cooperative/ledger/internal/recovery/snapshot"
	"github.com/lindqvist-cooperative/ledger/internal/replica/clock"
	"github.com/lindqvist-cooperative/ledger/internal/storage/durablefile"
)

func requireDiskError(t *testing.T, err error, expectedTexts ...string) {
	t.Helper()
	_, isDiskError := errors.AsType[diskError](err)
	require.True(t, isDiskError && !isRestartRequest(err), "error %v", err)
	for _, expected := range expectedTexts {
		require.ErrorContains(t, err, expected)
	}
}

func TestEveryFailedFsyncEndsTheNodeWithTheRebootStep(t *testing.T) {
	testtier.RequireFull(t)
	failures := []struct {
		directoryName string
		errno         syscall.Errno
	}{{votesDirectoryName, syscall.ETIMEDOUT}, {stateDirectoryName, syscall.ENOSPC}, {blocksDirectoryName, syscall.ESTALE}}
	var failingCount atomic.Int64
	c := startCluster(t, func(member protocol.MemberIndex, config *Config) {
		// One of the four signers fails, and the plain member. The third failure ends finality.
		index := map[protocol.MemberIndex]int{0: 0, testPlainMember: 1, 1: 2}
		failureIndex, canFail := index[member]
		directory := filepath.Join(config.DataDirectory, failures[failureIndex].directoryName)
		config.Hooks.FileSystem = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			isSync := operation.Kind == errorfs.OpFileSync || operation.Kind == errorfs.OpFileSyncData
			if canFail && isSync && int64(failureIndex) < failingCount.Load() && strings.HasPrefix(operation.Path, directory) {
				return failures[failureIndex].errno
			}
			return nil
		}))
	})
	for index, member := range []protocol.MemberIndex{0, testPlainMember, 1} {
		failingCount.Add(1)
		select {
		case <-c.nodes[member].exited:
		case <-time.After(testTimeout):
			t.Fatalf("member %d is running after %v", member, failures[index])
		}
		requireDiskError(t, c.nodes[member].exitErr, failures[index].directoryName, "fsync", "reboot")
	}
}

type closerFunction func() error

func (f closerFunction) Close() error { return f() }

func TestRestartRequestHidesNoFailure(t *testing.T) {
	syncErr := &durablefile.DeviceError{Operation: "fsync", Path: "/data/state/history.v2/log/1.log", Err: syscall.EIO}
	newNode := func(closeErr error) *node {
		return &node{Config: Config{DataDirectory: "/data"}, closers: []io.Closer{closerFunction(func() error { return closeErr })}}
	}
	for _, request := range []error{snapshot.ErrRestart, clock.ErrStep, errRoleChange} {
		require.True(t, isRestartRequest(newNode(nil).closeComponents(request)))
		requireDiskError(t, newNode(syncErr).closeComponents(request), "reboot")
		require.False(t, isRestartRequest(newNode(syscall.EMFILE).closeComponents(request)))

		// A runner or a background task that ends after the request returns its error to nobody.
		n := newNode(nil)
		n.reportSyncError(&durablefile.DeviceError{Operation: "fsync", Path: "/data/snapshots/index.tmp", Err: syscall.EIO})
		require.True(t, isRestartRequest(n.closeComponents(request)))
		n.reportSyncError(syncErr)
		requireDiskError(t, n.closeComponents(request), syncErr.Path, "reboot")
		requireDiskError(t, n.closeComponents(nil), "reboot")
		requireDiskError(t, n.closeComponents(syscall.ENOSPC), "reboot")
	}
}

func TestFailedReadOfAnyErrnoStopsTheNode(t *testing.T) {
	n, fs := &node{readErrors: make(chan error, 1)}, vfs.NewMem()
	require.NoError(t, durablefile.ReplaceFrame(fs, "/file", nil))
	file, err := durablefile.NewDeviceErrorFS(errorfs.Wrap(fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt {
			return syscall.EILSEQ
		}
		return nil
	})), n.reportSyncError).Open("/file")
	require.NoError(t, err)
	_, err = file.ReadAt(make([]byte, 1), 0)
	n.reportReadError(err)
	require.Len(t, n.readErrors, 1)
	requireDiskError(t, addRecoveryStep(<-n.readErrors, "/data"), "repair or replace")
}
