package blockstore

// ScrubLog is recordlog.Log.ScrubSegments for the store's log.
func (s *Store) ScrubLog(yield func(sizeBytes int) error) error { return s.log.ScrubSegments(yield) }
