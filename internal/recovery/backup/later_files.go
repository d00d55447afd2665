package backup

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
)

// maxAddedFileCount bounds the files for which AddFiles blocks the writers at once.
const maxAddedFileCount = 256

// AddFiles adds the current content of those of paths that exist, which are under directory. They are not part of the image's
// instant, so their number does not prolong WritePause. It must precede WriteArchive.
func (i *Image) AddFiles(directory string, paths []string) error {
	for batch := range slices.Chunk(paths, maxAddedFileCount) {
		for _, path := range batch {
			_, _ = os.Stat(path) // The inode is then cached, so the writers wait for no disk read.
		}
		if err := i.addFileBatch(directory, batch); err != nil {
			return err
		}
	}
	return nil
}

func (i *Image) addFileBatch(directory string, paths []string) error {
	i.fileSystem.barrier.Lock()
	defer i.fileSystem.barrier.Unlock()
	for _, path := range paths {
		info, statErr := os.Stat(path)
		if errors.Is(statErr, fs.ErrNotExist) {
			continue
		}
		name, err := filepath.Rel(directory, path)
		if err = errors.Join(statErr, err); err != nil {
			return err
		}
		i.addFile(path, filepath.ToSlash(name), info)
	}
	return nil
}
