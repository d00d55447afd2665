package recordlog

import (
	"errors"
	"math/rand/v2"
)

// ScrubSegments verifies the checksum of every record that was appended before the call, and returns the first error. The order
// of the segments is random, because a restart begins another pass. It calls yield after each record, whose error ends the pass.
func (l *Log) ScrubSegments(yield func(sizeBytes int) error) error {
	first, end := l.firstSegment.Load(), *l.end.Load()
	for _, index := range rand.Perm(max(0, int(end.Segment)-int(first)+1)) {
		start := Location{Segment: first + uint32(index), Offset: segmentHeaderSizeBytes}
		endOffset, err := l.readEndOffset(start.Segment, end)
		if err == nil {
			err = l.scanSegment(start, endOffset, func(_ Location, payload []byte) error { return yield(len(payload)) })
		}
		if err != nil && !errors.Is(err, ErrDeleted) {
			return err
		}
	}
	return nil
}
