package backup

import (
	"bytes"
	"errors"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestUnreadableAddedFileIsOmittedUnlessItsHandlerFails(t *testing.T) {
	for _, handlerErr := range []error{nil, errors.New("too many open files")} {
		directory, fileSystem := t.TempDir(), NewFileSystem(vfs.Default)
		image, err := fileSystem.CaptureImage(directory, func(string) bool { return false })
		require.NoError(t, err)
		paths := []string{filepath.Join(directory, "truncated"), filepath.Join(directory, "deleted")}
		for _, path := range paths {
			require.NoError(t, os.WriteFile(path, []byte("entries"), 0o600))
		}
		require.NoError(t, image.AddFiles(directory, append(paths, filepath.Join(directory, "absent")), func(path string, _ error) error {
			require.Equal(t, paths[0], path)
			return handlerErr
		}))
		require.NoError(t, errors.Join(os.Truncate(paths[0], 1), fileSystem.Remove(paths[1])))
		var archive bytes.Buffer
		if require.ErrorIs(t, errors.Join(image.WriteArchive(&archive), image.Close()), handlerErr); handlerErr != nil {
			continue
		}
		var names []string
		_, err = ReadArchive(&archive, func(name string, _ io.Reader) error {
			names = append(names, name)
			return nil
		})
		require.NoError(t, err)
		require.Equal(t, []string{"deleted"}, names)
	}
}
