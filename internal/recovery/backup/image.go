package backup

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// The stores append, so an image preserves little. Beyond maxPreservedBytes the backup fails, and
// the node continues.
const (
	pageSizeBytes     = 4096
	maxPreservedBytes = 64 << 20
)

// ErrInProgress reports that the FileSystem already has an image.
var ErrInProgress = errors.New("another backup is in progress")

// ErrUncertifiedHead reports a state from a snapshot that no commit has followed. After a loss of every disk, its backup could
// not show the signers that it is final, and they would resume below it.
var ErrUncertifiedHead = errors.New("the node has installed a snapshot, and has no certificate for its ledger until it commits a later checkpoint; repeat the backup then")

// Image is the content of a directory at one instant. It opens a file before that is renamed or
// removed, and copies a page before the page is overwritten.
type Image struct {
	// WritePause is how long CaptureImage blocked the writers.
	WritePause time.Duration
	// Signers sign the archive.
	Signers []protocol.Signer

	fileSystem *FileSystem
	capturedAt time.Time
	files      []*imageFile
	// filesByInode has one file for all hard links to it.
	filesByInode map[inode]*fileContent

	mutex          sync.Mutex // Guards the fields below and every file and preservedPages.
	preservedBytes int
	err            error
}

type inode struct{ device, number uint64 }

func getInode(info fs.FileInfo) inode {
	stat := info.Sys().(*syscall.Stat_t)
	return inode{uint64(stat.Dev), stat.Ino} //nolint:unconvert // The type of Dev depends on the platform.
}

type imageFile struct {
	name string // Relative to the directory, with slashes.
	*fileContent
}

type fileContent struct {
	image          *Image
	path           string
	file           *os.File // Nil unless the file is pinned.
	sizeBytes      int64
	preservedPages map[int64][]byte // By offset.
	// handleReadError is that of AddFiles, or nil for a file that the backup needs.
	handleReadError func(path string, err error) error
}

// CaptureImage returns an image of the files under directory, without the top-level entries for
// which isExcluded returns true. The caller must close it.
func (f *FileSystem) CaptureImage(directory string, isExcluded func(name string) bool) (*Image, error) {
	image := &Image{fileSystem: f, capturedAt: time.Now(), filesByInode: map[inode]*fileContent{}}
	f.barrier.Lock()
	defer f.barrier.Unlock()
	if f.image != nil {
		return nil, ErrInProgress
	}
	if err := image.addDirectory(directory, "", isExcluded); err != nil {
		return nil, fmt.Errorf("capture an image of %s: %w", directory, err)
	}
	f.image, image.WritePause = image, time.Since(image.capturedAt)
	return image, nil
}

// addDirectory follows symbolic links, with which an operator may put a store on another disk.
func (i *Image) addDirectory(directory, prefix string, isExcluded func(name string) bool) error {
	entries, err := os.ReadDir(directory)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		if prefix == "" && isExcluded(entry.Name()) {
			continue
		}
		path := filepath.Join(directory, entry.Name())
		info, err := os.Stat(path)
		if err == nil && info.IsDir() {
			err = i.addDirectory(path, prefix+entry.Name()+"/", isExcluded)
		} else if err == nil {
			i.addFile(path, prefix+entry.Name(), info)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// addFile lets the image never open an empty file. Lock files are empty, and closing any descriptor of one would
// release this process's POSIX lock on it.
func (i *Image) addFile(path, name string, info fs.FileInfo) {
	content := i.filesByInode[getInode(info)]
	if content == nil {
		content = &fileContent{image: i, path: path, sizeBytes: i.fileSystem.getUsedSize(info), preservedPages: map[int64][]byte{}}
		if content.sizeBytes > 0 {
			i.filesByInode[getInode(info)] = content
		}
	}
	i.files = append(i.files, &imageFile{name, content})
}

// preserveRange copies the image's pages of file that a write is about to change. A failure fails the
// image, never the write.
func (i *Image) preserveRange(file vfs.File, offset, sizeBytes int64) {
	info, err := file.Stat()
	if err != nil {
		i.mutex.Lock()
		defer i.mutex.Unlock()
		i.err = err
		return
	}
	content := i.filesByInode[getInode(info)]
	if content == nil || offset >= content.sizeBytes {
		return
	}
	i.mutex.Lock()
	defer i.mutex.Unlock()
	for pageOffset := offset - offset%pageSizeBytes; i.err == nil && pageOffset < min(offset+sizeBytes, content.sizeBytes); pageOffset += pageSizeBytes {
		if content.preservedPages[pageOffset] != nil {
			continue
		}
		if i.preservedBytes += pageSizeBytes; i.preservedBytes > maxPreservedBytes {
			i.err = fmt.Errorf("the node overwrote more than %d bytes during the backup", maxPreservedBytes)
			return
		}
		page := make([]byte, min(pageSizeBytes, content.sizeBytes-pageOffset))
		if i.err = content.pinLocked(); i.err == nil {
			_, i.err = content.file.ReadAt(page, pageOffset)
		}
		content.preservedPages[pageOffset] = page
	}
}

// ReadAt reads the file first and the preserved pages second: a write that the first step saw had
// preserved its pages before.
func (c *fileContent) ReadAt(buffer []byte, offset int64) (int, error) {
	count, err := c.readFile(buffer, offset)
	c.image.mutex.Lock()
	defer c.image.mutex.Unlock()
	if c.image.err != nil {
		return 0, c.image.err
	}
	for pageOffset := offset - offset%pageSizeBytes; pageOffset < offset+int64(count); pageOffset += pageSizeBytes {
		if page := c.preservedPages[pageOffset]; page != nil {
			copy(buffer[max(0, pageOffset-offset):count], page[max(0, offset-pageOffset):])
		}
	}
	return count, err
}

// GetFileCount returns the number of files in the image.
func (i *Image) GetFileCount() int { return len(i.files) }

// Close releases the image, and with it the disk space of the files that were removed meanwhile.
func (i *Image) Close() error {
	i.fileSystem.barrier.Lock()
	i.fileSystem.image = nil
	i.fileSystem.barrier.Unlock()
	return i.closeFiles()
}

func (i *Image) closeFiles() (err error) {
	for _, content := range i.filesByInode {
		if content.file != nil {
			err = errors.Join(err, content.file.Close())
		}
	}
	return err
}
