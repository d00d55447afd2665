package backup

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// applyUnlinkingChange is applyChange for a change after which paths no longer name their files.
func (f *FileSystem) applyUnlinkingChange(change func() error, paths ...string) error {
	return f.applyChange(func() error {
		f.pinFiles(paths...)
		return change()
	})
}

// pinFiles makes the image in progress, if any, hold its files at and under paths open. It needs the barrier. A
// failure fails the image, never the change.
func (f *FileSystem) pinFiles(paths ...string) {
	if f.image == nil {
		return
	}
	f.image.mutex.Lock()
	defer f.image.mutex.Unlock()
	for _, path := range paths {
		if err := f.image.pinTreeLocked(path); f.image.err == nil {
			f.image.err = err
		}
	}
}

func (i *Image) pinTreeLocked(path string) error {
	info, err := os.Stat(path)
	if errors.Is(err, fs.ErrNotExist) || (err != nil && !i.needsFileUnder(path)) {
		return nil
	} else if err != nil {
		return err
	}
	if content := i.filesByInode[getInode(info)]; content != nil {
		if err := content.pinLocked(); content.handleReadError == nil { // Otherwise its read fails too.
			return err
		}
		return nil
	} else if !info.IsDir() {
		return nil
	}
	entries, err := os.ReadDir(path)
	for index := 0; index < len(entries) && err == nil; index++ {
		err = i.pinTreeLocked(filepath.Join(path, entries[index].Name()))
	}
	return err
}

// needsFileUnder reports whether the image has a file at or under path that the backup may not omit.
func (i *Image) needsFileUnder(path string) bool {
	return slices.ContainsFunc(i.files, func(file *imageFile) bool {
		return file.handleReadError == nil && strings.HasPrefix(file.path+"/", filepath.Clean(path)+"/")
	})
}

func (c *fileContent) pinLocked() (err error) {
	if c.file == nil && c.image.err == nil {
		c.file, err = c.openLocked()
	}
	return err
}

// openLocked fails if the file was replaced without the FileSystem.
func (c *fileContent) openLocked() (*os.File, error) {
	file, err := os.Open(c.path)
	if err != nil {
		return nil, err
	}
	info, err := file.Stat()
	if err == nil && c.image.filesByInode[getInode(info)] != c {
		err = fmt.Errorf("%s was replaced during the backup", c.path)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// readFile reads the current content, and keeps no descriptor unless the file is pinned.
func (c *fileContent) readFile(buffer []byte, offset int64) (_ int, err error) {
	c.image.mutex.Lock()
	file := c.file
	if file == nil {
		if file, err = c.openLocked(); err == nil {
			defer file.Close()
		}
	}
	c.image.mutex.Unlock()
	if err != nil {
		return 0, err
	}
	return file.ReadAt(buffer, offset)
}
