package archive

import (
	"cmp"
	"errors"
	"fmt"
	"os"

	"github.com/lindqvist-cooperative/ledger/internal/storage/durablefile"
)

// ErrUnreadable reports a part of the archive that the node can neither read nor replace. An error that wraps it does not wrap
// its cause, because an I/O error of the archive does not stop the node.
var ErrUnreadable = errors.New("a part of the archive is unreadable, so the backup would lack entries")

func newUnreadableError(cause error) error {
	return fmt.Errorf("%w: %s; repair that path, or stop the node and move it away, after which the node downloads its entries again", ErrUnreadable, cause.Error())
}

// ListFilePaths returns the paths of the tree, which may be absent, and of the chunks. None is ever changed in place. It lists the
// directories, because the held ranges lack what was unreadable earlier in this run.
func (s *Store) ListFilePaths() ([]string, error) {
	paths := []string{s.FS.PathJoin(s.Directory, treeFileName)}
	cores, coresErr := s.cores.listAllFiles() // These are first, because a core is deleted after the write of its chunk.
	chunks, chunksErr := s.chunks.listAllFiles()
	if err := cmp.Or(chunksErr, coresErr); isDamage(err) {
		return nil, newUnreadableError(err)
	} else if err != nil {
		return nil, err
	}
	for _, file := range chunks {
		paths = append(paths, s.chunks.getChunkPath(file))
	}
	for _, file := range cores {
		paths = append(paths, s.cores.getChunkPath(file))
	}
	return paths, nil
}

// HandleReadError takes the error of a read of path, one of ListFilePaths. It returns nil if the file is damaged and will be
// replaced: the tree, or a chunk that the node has discarded to fetch it again.
func (s *Service) HandleReadError(path string, cause error) error {
	if !isDamage(durablefile.ClassifyReadError(cause)) {
		return fmt.Errorf("read %s: %w", path, cause)
	}
	var positions Range
	if _, err := fmt.Sscanf(s.FS.PathBase(path), chunkNameFormat, &positions.First, &positions.End); err == nil {
		for _, directory := range []*chunkDirectory{&s.chunks, &s.cores} {
			if s.scrubChunk(directory, positions.First); directory.getChunkPath(positions) == path && directory.hasUnheldFile(positions) {
				return newUnreadableError(cause)
			}
		}
	}
	s.Logger.Warn("the backup omits an unreadable file of the archive", "path", path, "error", cause)
	return nil
}

// hasUnheldFile reports whether the file of positions may exist although it is not held, as after a failed rename in discardChunk.
func (d *chunkDirectory) hasUnheldFile(positions Range) bool {
	d.changeMutex.Lock()
	defer d.changeMutex.Unlock()
	_, err := d.fs.Stat(d.getChunkPath(positions))
	return !errors.Is(err, os.ErrNotExist) && !d.getHeldRanges().HasPosition(positions.First)
}
