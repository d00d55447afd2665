package archive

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
			if err != nil {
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
