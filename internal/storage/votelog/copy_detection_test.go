package votelog

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/storage/durablefile"
)

// writeVoteInDirectories opens the log in root with its watermark, appends a record, and returns the result of FlagCopy.
func writeVoteInDirectories(t *testing.T, root string) (isCopy bool) {
	flagRecord := []byte("copy")
	watermark := NewWatermark(vfs.Default, filepath.Join(root, "tokens/watermark"), protocol.Hash{})
	log, contents, err := OpenWithWatermark(vfs.Default, filepath.Join(root, "data/votes"), watermark)
	require.NoError(t, err)
	isCopy, err = log.FlagCopy(&contents, [][]byte{flagRecord})
	require.NoError(t, errors.Join(err, log.Write([][]byte{{1}}, !contents.IsIntact), log.Sync(), log.Close()))
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	require.NoError(t, watermark.Run(ctx))

	log, stored, err := Open(vfs.Default, filepath.Join(root, "data/votes"))
	require.NoError(t, err)
	require.NoError(t, log.Close())
	require.Equal(t, append(contents.Records, []byte{1}), stored.Records)
	if isCopy {
		require.Equal(t, flagRecord, contents.Records[len(contents.Records)-1])
	}
	return isCopy
}

func TestLogIsFlaggedUnlessItAndItsWatermarkAreOriginals(t *testing.T) {
	for name, test := range map[string]struct {
		copiedNames, renamedNames []string
		isCopy                    bool
	}{
		"both directories are copied":              {copiedNames: []string{"data", "tokens"}, isCopy: true},
		"a copied log has no watermark":            {copiedNames: []string{"data"}, isCopy: true},
		"a copied log has its original watermark":  {copiedNames: []string{"data"}, renamedNames: []string{"tokens"}, isCopy: true},
		"both directories are renamed":             {renamedNames: []string{"data", "tokens"}},
		"the original log has lost its watermark":  {renamedNames: []string{"data"}, isCopy: true},
		"a copied watermark is beside a fresh log": {copiedNames: []string{"tokens"}},
	} {
		t.Run(name, func(t *testing.T) {
			source, target := t.TempDir(), t.TempDir()
			require.False(t, writeVoteInDirectories(t, source))
			require.False(t, writeVoteInDirectories(t, source), "a restart")
			// Creation times have the resolution of the kernel's tick.
			require.Eventually(t, func() bool {
				return durablefile.GetFileID(t.TempDir()) != durablefile.GetFileID(filepath.Join(source, "tokens/watermark"))
			}, time.Minute, time.Millisecond)
			for _, name := range test.copiedNames {
				require.NoError(t, os.CopyFS(filepath.Join(target, name), os.DirFS(filepath.Join(source, name))))
			}
			for _, name := range test.renamedNames {
				require.NoError(t, os.Rename(filepath.Join(source, name), filepath.Join(target, name)))
			}
			require.Equal(t, test.isCopy, writeVoteInDirectories(t, target))
			require.False(t, writeVoteInDirectories(t, target), "the second start")
		})
	}
}
