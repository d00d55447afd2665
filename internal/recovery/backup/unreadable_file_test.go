package backup

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestRenameOfAFileWithoutAnInodeFailsOnlyAnImageThatNeedsIt(t *testing.T) {
	for _, isRequired := range []bool{false, true} {
		directory, fileSystem := t.TempDir(), NewFileSystem(vfs.Default)
		path := filepath.Join(directory, "chunk")
		for _, name := range []string{"chunk", "chunk-index"} {
			require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte("entries"), 0o600))
		}
		image, err := fileSystem.CaptureImage(directory, func(name string) bool { return name == "chunk" && !isRequired })
		require.NoError(t, err)
		require.NoError(t, errors.Join(os.Remove(path), os.Symlink(path, path))) // Root ignores permissions, but not a loop of links.
		require.NoError(t, image.AddFiles(directory, []string{path}, func(string, error) error { return fileSystem.Rename(path, path+".damaged") }))
		err = errors.Join(image.WriteArchive(io.Discard), image.Close())
		require.Equal(t, isRequired, err != nil, "%v", err)
	}
}
