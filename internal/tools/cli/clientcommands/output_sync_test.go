package clientcommands_test

import (
	"fmt"
	"path/filepath"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// It replaces vfs.Default, so it must not run in parallel.
func TestOutputFileAndItsDirectoryAreSynced(t *testing.T) {
	var operations sync.Map
	defaultFS := vfs.Default
	vfs.Default = vfs.WithLogging(defaultFS, func(format string, arguments ...any) { operations.Store(fmt.Sprintf(format, arguments...), true) })
	t.Cleanup(func() { vfs.Default = defaultFS })
	startLedger(t, 1).StartFinalizing()
	expectOutput(t, "transfer --from usd --to member-001/usd --currency USD --amount 1 --id "+transferID, "Status: final")
	for _, commandLine := range []string{"receipt " + transferID + " --output ", "audit export --output ", newFileCommand(t, formatRows("2")) + " --report "} {
		outputDirectory, err := filepath.EvalSymlinks(t.TempDir())
		require.NoError(t, err)
		outputPath := filepath.Join(outputDirectory, "output")
		expectOutput(t, commandLine+outputPath)
		for _, path := range []string{outputPath, outputDirectory} {
			if _, isSynced := operations.Load("sync: " + path); !isSynced {
				t.Errorf("%s: expected an fsync of %s", commandLine, path)
			}
		}
	}
}
