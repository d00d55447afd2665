package backup

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
)

// maxAddedFileCount bounds the files for which AddFiles blocks the writers at once.
const maxAddedFileCount = 256

// AddFiles adds the current content of those of paths that exist, which are under directory. They are not part of the image's
// instant, so their number does not prolong WritePause. It must precede WriteArchive, which reads each into memory, and omits an
// unreadable one unless handleReadError returns an error.
func (i *Image) AddFiles(directory string, paths []string, handleReadError func(path string, err error) error) error {
	for batch := range slices.Chunk(paths, maxAddedFileCount) {
		for _, path := range batch {
			_, _ = os.Stat(path) // The inode is then cached, so the writers wait for no disk read.
		}
		statErrors, err := i.addFileBatch(directory, batch, handleReadError)
		for path, statErr := range statErrors { // The handler may change files, so it runs without the barrier.
			err = errors.Join(err, handleReadError(path, statErr))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (i *Image) addFileBatch(directory string, paths []string, handleReadError func(string, error) error) (statErrors map[string]error, _ error) {
	i.fileSystem.barrier.Lock()
	defer i.fileSystem.barrier.Unlock()
	statErrors = map[string]error{}
	for _, path := range paths {
		name, err := filepath.Rel(directory, path)
		if err != nil {
			return nil, err
		}
		if info, err := os.Stat(path); err == nil {
			i.addFile(path, filepath.ToSlash(name), info)
			i.files[len(i.files)-1].handleReadError = handleReadError
		} else if !errors.Is(err, fs.ErrNotExist) {
			statErrors[path] = err
		}
	}
	return statErrors, nil
}

// openContent returns nil for a file that the backup omits.
func (c *fileContent) openContent() (io.Reader, error) {
	input := io.NewSectionReader(c, 0, c.sizeBytes)
	if c.handleReadError == nil {
		return input, nil
	}
	content := make([]byte, c.sizeBytes)
	if _, err := io.ReadFull(input, content); err != nil {
		c.image.mutex.Lock()
		imageErr := c.image.err
		c.image.mutex.Unlock()
		if imageErr != nil {
			return nil, imageErr
		}
		return nil, c.handleReadError(c.path, err)
	}
	return bytes.NewReader(content), nil
}
