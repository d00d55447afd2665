package durablefile

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
)

const (
	partialSuffix    = ".partial"
	checkpointSuffix = ".checkpoint"
	// defaultCheckpointIntervalBytes is the output that a restart repeats at most. It must stay below what a backup
	// can preserve of overwritten pages.
	defaultCheckpointIntervalBytes = 16 << 20
)

// ResumableFile is a large file whose writing continues after a restart, from its last checkpoint. The writer must
// produce the same bytes again from there.
type ResumableFile struct {
	FS   vfs.FS
	Path string
	// State is the argument of the last SaveCheckpoint, or nil for a new file.
	State []byte
	// CheckpointIntervalBytes is zero for the default.
	CheckpointIntervalBytes int

	writer           backgroundWriter
	checkpointOffset int64
}

// IsResumableFileName reports whether name is that of an incomplete ResumableFile or of its checkpoint. Both can be deleted.
func IsResumableFileName(name string) bool {
	return strings.HasSuffix(name, partialSuffix) || strings.HasSuffix(name, checkpointSuffix)
}

// ListResumableFiles returns the incomplete files in directory that have a valid checkpoint, and removes the others.
func ListResumableFiles(fs vfs.FS, directory string) (files []*ResumableFile, _ error) {
	names, err := fs.List(directory)
	for _, name := range names {
		if !IsResumableFileName(name) {
			continue
		}
		file := &ResumableFile{FS: fs, Path: fs.PathJoin(directory, name[:strings.LastIndexByte(name, '.')])}
		if loadErr := file.loadCheckpoint(); errors.Is(loadErr, os.ErrNotExist) || errors.Is(loadErr, ErrCorrupt) {
			err = errors.Join(err, file.Discard())
		} else if err = errors.Join(err, loadErr); strings.HasSuffix(name, partialSuffix) {
			files = append(files, file)
		}
	}
	// A removed checkpoint must not reappear beside a new file of its name.
	return files, errors.Join(err, SyncDirectory(fs, directory))
}

func (f *ResumableFile) loadCheckpoint() (err error) {
	f.State, err = DecodeFile(f.FS, f.Path+checkpointSuffix, func(reader *codec.Reader) []byte {
		f.checkpointOffset = int64(reader.ReadBounded("offset", math.MaxInt64))
		return reader.ReadRemainder()
	})
	if err != nil {
		return err
	}
	information, err := f.FS.Stat(f.Path + partialSuffix)
	if err == nil && information.Size() < f.checkpointOffset {
		return fmt.Errorf("%w: %s ends before its checkpoint", ErrCorrupt, f.Path)
	}
	return err
}

// Discard removes the incomplete file and its checkpoint.
func (f *ResumableFile) Discard() (err error) {
	for _, suffix := range []string{checkpointSuffix, partialSuffix} {
		if removeErr := f.FS.Remove(f.Path + suffix); !errors.Is(removeErr, os.ErrNotExist) {
			err = errors.Join(err, removeErr)
		}
	}
	return err
}

// Replace is ReplaceInBackground for a write that uses the methods of f. If ctx ends, the last checkpoint stays. After
// any other error the space is freed.
func (f *ResumableFile) Replace(ctx context.Context, write func() error) error {
	open := func(path string) (vfs.File, error) { return f.FS.OpenReadWrite(path, vfs.WriteCategoryUnspecified) }
	if f.State == nil {
		open = func(path string) (vfs.File, error) { return f.FS.Create(path, vfs.WriteCategoryUnspecified) }
	}
	file, err := open(f.Path + partialSuffix)
	if err == nil {
		f.writer = backgroundWriter{ctx, file, f.checkpointOffset, f.checkpointOffset}
		err = syncAndClose(file, write())
	}
	if err == nil {
		err = Rename(f.FS, f.Path+partialSuffix, f.Path)
	}
	if canResume := err != nil && ctx.Err() != nil && f.State != nil; !canResume {
		err = errors.Join(err, f.Discard())
	}
	if err != nil {
		return fmt.Errorf("write %s: %w", f.Path, err)
	}
	return nil
}

// Write appends data.
func (f *ResumableFile) Write(data []byte) (int, error) { return f.writer.Write(data) }

// ReadAt reads what was written, also before a restart.
func (f *ResumableFile) ReadAt(buffer []byte, offset int64) (int, error) {
	return f.writer.file.ReadAt(buffer, offset)
}

// IsCheckpointDue reports whether enough was written for the next SaveCheckpoint.
func (f *ResumableFile) IsCheckpointDue() bool {
	return f.writer.offset-f.checkpointOffset >= int64(cmp.Or(f.CheckpointIntervalBytes, defaultCheckpointIntervalBytes))
}

// SaveCheckpoint makes the written bytes durable together with state, which must not be empty.
func (f *ResumableFile) SaveCheckpoint(state []byte) error {
	if err := f.writer.file.Sync(); err != nil {
		return err
	}
	f.State, f.checkpointOffset = state, f.writer.offset
	return ReplaceFrame(f.FS, f.Path+checkpointSuffix, append(codec.AppendUint(nil, uint64(f.checkpointOffset)), state...))
}
