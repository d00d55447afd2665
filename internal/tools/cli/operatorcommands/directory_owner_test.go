package operatorcommands_test

import (
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/server/config"
)

// The test changes the effective user of the process, so it is not parallel.
func TestOverrideByRootCreatesFilesOfTheNodesUser(t *testing.T) {
	const nodeUserID = 65534
	if os.Geteuid() != 0 {
		t.Skip("the test needs root")
	}
	directory, err := os.MkdirTemp("/tmp", "override") // The node's user may be unable to enter TMPDIR.
	require.NoError(t, err)
	defer os.RemoveAll(directory)
	configPath := filepath.Join(directory, config.FileName)
	require.NoError(t, os.WriteFile(configPath, []byte("data_directory = 'data'\n[api]\ntokens_directory = 'tokens'\n"), 0o600))
	require.NoError(t, os.Mkdir(filepath.Join(directory, "data"), 0o700))
	for _, name := range []string{"", "data", config.FileName} {
		require.NoError(t, os.Chown(filepath.Join(directory, name), nodeUserID, nodeUserID))
	}
	requireCommand(t, "override-recovery", "--accept-risk", "--config", configPath)
	require.Zero(t, os.Geteuid())
	require.FileExists(t, filepath.Join(directory, "data", "votes", "identity"))
	require.NoError(t, filepath.Walk(directory, func(path string, info fs.FileInfo, err error) error {
		require.NoError(t, err)
		require.EqualValues(t, nodeUserID, info.Sys().(*syscall.Stat_t).Uid, path)
		return nil
	}))
}
