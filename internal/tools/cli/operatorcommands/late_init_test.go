package operatorcommands_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/core/finality"
	"github.com/lindqvist-cooperative/ledger/internal/storage/votelog"
	"github.com/lindqvist-cooperative/ledger/internal/tools/devnet"
)

func TestInitAfterTheStartTimeWritesAnUnconfirmedLog(t *testing.T) {
	for startOffset, expected := range map[time.Duration][][]byte{
		time.Hour:    finality.GetInitialLog(),
		-time.Minute: append(finality.GetInitialLog(), finality.GetCopyRecords()...),
	} {
		genesisFile, directories := createNodeDirectories(t, devnet.Layout{NodeCount: 4, StartTime: time.Now().Add(startOffset)})
		directory := t.TempDir()
		require.NoError(t, os.Symlink(filepath.Join(directories[0], "keys"), filepath.Join(directory, "keys")))
		requireCommand(t, "init", "--directory", directory, "--genesis", genesisFile, "--balances", filepath.Join(filepath.Dir(genesisFile), "opening-balances.csv"))
		log, contents, err := votelog.Open(vfs.Default, filepath.Join(directory, "data/votes"))
		require.NoError(t, err)
		require.NoError(t, log.Close())
		require.Equal(t, expected, contents.Records)
	}
}
