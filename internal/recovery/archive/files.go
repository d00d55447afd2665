package archive

import (
	"fmt"

	"github.com/lindqvist-cooperative/ledger/internal/storage/durablefile"
)

// ListFilePaths returns the paths of the tree, which may be absent, and of the held chunks. None is ever changed in place.
func (s *Store) ListFilePaths() ([]string, error) {
	paths := []string{s.FS.PathJoin(s.Directory, treeFileName)}
	for _, directory := range []*chunkDirectory{&s.chunks, &s.cores} {
		var listedEnd uint64
		for _, part := range directory.getHeldRanges().splitRanges(s.Network.Timing.GetSegmentEntryCount()) {
			if part.First < listedEnd {
				continue
			}
			files, err := directory.listFiles(part.First, "")
			if isDamage(err) {
				s.Logger.Warn("the backup omits an unreadable segment of the archive", "error", err)
			} else if err != nil {
				return nil, err
			}
			for _, file := range files {
				if directory.getHeldRanges().HasPosition(file.First) { // An unreadable file stays if it cannot be renamed.
					paths = append(paths, directory.getChunkPath(file))
				}
			}
			listedEnd = getSegmentRange(s.Network.Timing, part.First).End
		}
	}
	return paths, nil
}

// HandleReadError takes the error of a read of path, one of ListFilePaths. If the file is damaged, it has a chunk fetched again and returns nil.
func (s *Service) HandleReadError(path string, cause error) error {
	if !isDamage(durablefile.ClassifyReadError(cause)) {
		return fmt.Errorf("read %s: %w", path, cause)
	}
	s.Logger.Warn("the backup omits an unreadable file of the archive", "path", path, "error", cause)
	var positions Range
	if _, err := fmt.Sscanf(s.FS.PathBase(path), chunkNameFormat, &positions.First, &positions.End); err == nil {
		for _, directory := range []*chunkDirectory{&s.chunks, &s.cores} {
			s.scrubChunk(directory, positions.First)
		}
	}
	return nil
}
