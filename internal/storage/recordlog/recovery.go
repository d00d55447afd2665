package recordlog

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/lindqvist-cooperative/ledger/internal/storage/durablefile"
)

// FirstSegmentNumber is the segment with which a log starts.
const FirstSegmentNumber = 1

// CheckSegmentIsHeld returns ErrCorrupt if the log starts after the segment number, which its owner has not deleted.
func (l *Log) CheckSegmentIsHeld(number uint32) error {
	if number < l.firstSegment.Load() {
		return durablefile.NewPathError("open record log", l.getSegmentPath(number), fmt.Errorf("%w: the file does not exist", ErrCorrupt))
	}
	return nil
}

func (l *Log) recoverSegments() error {
	if err := durablefile.CreateDirectory(l.fs, l.directory); err != nil {
		return err
	}
	numbers, err := l.listSegments()
	if err != nil {
		return err
	}
	if len(numbers) == 0 {
		l.firstSegment.Store(FirstSegmentNumber)
		return l.startSegment(FirstSegmentNumber, 0)
	}
	l.firstSegment.Store(numbers[0])
	return l.recoverLastSegment(numbers[len(numbers)-1])
}

// listSegments returns the segment numbers, which are consecutive and ascending.
func (l *Log) listSegments() ([]uint32, error) {
	names, err := l.fs.List(l.directory)
	if err != nil {
		return nil, err
	}
	slices.Sort(names)
	var numbers []uint32
	for _, name := range names {
		number, err := strconv.ParseUint(strings.TrimSuffix(name, ".log"), 10, 32)
		if err != nil || name != getSegmentName(uint32(number)) {
			continue
		}
		if len(numbers) > 0 && uint32(number) != numbers[len(numbers)-1]+1 {
			return nil, fmt.Errorf("%w: %s does not exist", ErrCorrupt, l.getSegmentPath(uint32(number)-1))
		}
		numbers = append(numbers, uint32(number))
	}
	return numbers, nil
}

// recoverLastSegment finds the end of the log. It never overwrites a torn tail, whose stale records
// could then reappear: it starts a new segment, whose header says where the torn one ends.
func (l *Log) recoverLastSegment(number uint32) error {
	header, err := l.readSegmentHeader(number)
	if err != nil {
		return err
	}
	if err := l.activateSegment(header, segmentHeaderSizeBytes); err != nil {
		return err
	}
	// After a crash of only the process, the file and its name may be in the page cache alone.
	if err := errors.Join(l.file.SyncData(), durablefile.SyncDirectory(l.fs, l.directory)); err != nil {
		return err
	}
	information, err := l.file.Stat()
	if err != nil {
		return err
	}
	sizeBytes := uint32(min(information.Size(), math.MaxUint32))
	// A failed fsync leaves clean pages that the disk lacks, and that no later fsync writes. So read the disk.
	evictPages(l.file, math.MaxUint32)
	reader := newRecordReader(l.file, *l.end.Load(), sizeBytes)
	for err == nil && reader.next.Offset < sizeBytes {
		_, err = reader.readRecord()
	}
	if errors.Is(err, ErrCorrupt) {
		err = l.checkTailIsUnsynced(reader.next.Offset, sizeBytes)
	}
	if err != nil {
		return l.describeReadError(reader.next, err)
	}
	if reader.next.Offset < sizeBytes {
		return l.startSegment(number+1, reader.next.Offset)
	}
	return l.activateSegment(header, sizeBytes)
}

// checkTailIsUnsynced returns ErrCorrupt if any record header after damagedOffset says that the
// damaged record had been synced.
func (l *Log) checkTailIsUnsynced(damagedOffset, sizeBytes uint32) error {
	tail := make([]byte, sizeBytes-damagedOffset)
	if _, err := l.file.ReadAt(tail, int64(damagedOffset)); err != nil {
		return err
	}
	for offset := damagedOffset; len(tail) >= recordHeaderSizeBytes; offset, tail = offset+1, tail[1:] {
		if header := (*recordHeader)(tail); header.getSyncedSize() > damagedOffset && header.isValid(l.segment.salt, offset) {
			return fmt.Errorf("%w: the record at offset %d shows that this one was synced", ErrCorrupt, offset)
		}
	}
	return nil
}
