package compatibility

import (
	"bytes"
	"errors"
	"fmt"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
	"github.com/lindqvist-cooperative/ledger/internal/recovery/backup"
	"github.com/lindqvist-cooperative/ledger/internal/server/config"
	"github.com/lindqvist-cooperative/ledger/internal/server/node"
)

func TestEveryStoredDirectoryPassesVerificationAsAnUnsignedBackup(t *testing.T) {
	testtier.RequireFull(t)
	t.Parallel()
	for _, archivePath := range []string{releaseArchivePath, upgradedArchivePath} {
		directory, _ := extractArchive(t, archivePath)
		for member := range 5 {
			nodeConfig, err := config.Load(filepath.Join(directory, fmt.Sprintf("member-%03d", member), "node.toml"), t.Output())
			require.NoError(t, err)
			image, err := backup.NewFileSystem(vfs.Default).CaptureImage(nodeConfig.DataDirectory, func(string) bool { return false })
			require.NoError(t, err)
			var archive bytes.Buffer
			require.NoError(t, errors.Join(image.WriteArchive(&archive), image.Close()))
			nodeConfig.DataDirectory = t.TempDir()
			_, err = node.Restore(t.Context(), nodeConfig, &archive)
			require.NoError(t, err, "member %d of %s", member, archivePath)
		}
	}
}
