package durablefile

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func TestOutputFileSyncIgnoresOnlyAnUnsupportedOperation(t *testing.T) {
	path := filepath.Join(t.TempDir(), "report.csv")
	require.NoError(t, os.WriteFile(path, nil, 0o600))
	for errno, expected := range map[syscall.Errno]error{syscall.EACCES: nil, syscall.EINVAL: nil, syscall.ENOTSUP: nil, syscall.EIO: syscall.EIO, syscall.ENOSPC: syscall.ENOSPC} {
		for _, failedKind := range []errorfs.OpKind{errorfs.OpOpenDir, errorfs.OpFileSync} {
			fs := errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if operation.Kind == failedKind {
					return errno
				}
				return nil
			}))
			require.ErrorIs(t, SyncOutputFile(fs, path), expected)
		}
	}
}
