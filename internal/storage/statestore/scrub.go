package statestore

import (
	"errors"

	"github.com/lindqvist-cooperative/ledger/internal/storage/pebbledb"
)

// ScrubFiles verifies the checksums of what no other file of the node can rebuild: the member history, the proofs of its pruned
// entries, and the chain log. It calls yield after each record, whose error ends the pass.
func (s *finalState) ScrubFiles(yield func(sizeBytes int) error) error {
	if err := s.history.ScrubLog(yield); err != nil {
		return err
	}
	for key := []byte{0}; key != nil && s.GetCoverage().BaseHeight > 0; { // Under the race detector, Pebble panics at an empty key.
		var sizeBytes int
		err := s.archive.useDatabase(func(database *pebbledb.DB) (err error) {
			key, sizeBytes, err = scrubKeys(database, key)
			return err
		})
		if err = errors.Join(err, yield(sizeBytes)); err != nil {
			return err
		}
	}
	return s.log.ScrubSegments(yield)
}

// scrubKeys reads about scrubStepSizeBytes from firstKey on, so that no iterator outlives a pause. nextKey is nil at the end.
func scrubKeys(database *pebbledb.DB, firstKey []byte) (nextKey []byte, sizeBytes int, _ error) {
	const scrubStepSizeBytes = 256 << 10
	iterator, err := database.NewIter(nil)
	if err != nil {
		return nil, 0, err
	}
	for iterator.SeekGE(firstKey); iterator.Valid() && sizeBytes < scrubStepSizeBytes; iterator.Next() {
		sizeBytes += len(iterator.Key()) + len(iterator.Value())
	}
	if iterator.Valid() {
		nextKey = append(nextKey, iterator.Key()...)
	}
	return nextKey, sizeBytes, iterator.Close()
}
