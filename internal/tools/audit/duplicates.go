package audit

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/maphash"
	"io"
	"os"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

const (
	// One partition per exportBytesPerPartition has at most about 600,000 records.
	exportBytesPerPartition = 32 << 20
	// maxPartitionCount keeps the open files within common limits. Beyond it, partitions grow.
	maxPartitionCount = 4096

	// A record is a member index, an ID, a position, a slot, the window's first slot, a predecessor, an effect and flags.
	keySizeBytes    = 2 + len(protocol.OperationID{})
	recordSizeBytes = keySizeBytes + 4*8 + 2
)

// The flags of a record.
const (
	flagVersion2 = 1 << iota
	flagMarker
	flagRetriable
	flagMayHaveMarker // The ledger read the toggled ID.
	flagVersion3
	flagIgnoresMarkerKeys // The window had only entries of protocol version 3.
	flagVersion4
	flagTokenRevocation
)

// duplicateChecker finds an entry that the duplicate window should have refused. A day's IDs do
// not fit in memory, so it partitions them by hash over temporary files and checks one at a time.
type duplicateChecker struct {
	seed    maphash.Seed
	files   []*os.File
	writers []*bufio.Writer
	// markerSlots has the slot of each member's last marker, which the parent lacks if it is in the same chain block.
	markerSlots [protocol.MaxMemberCount]protocol.Slot
	// repeats is complete after checkPartitions.
	repeats repeatFinder
}

func newDuplicateChecker(exportSizeBytes int64) (*duplicateChecker, error) {
	checker := &duplicateChecker{seed: maphash.MakeSeed()}
	for range min(maxPartitionCount, 1+exportSizeBytes/exportBytesPerPartition) {
		file, err := os.CreateTemp("", "lindqvist-audit-*")
		if err == nil {
			checker.files, checker.writers = append(checker.files, file), append(checker.writers, bufio.NewWriter(file))
			err = os.Remove(file.Name()) // The space is freed however the process ends.
		}
		if err != nil {
			return nil, errors.Join(err, checker.closeFiles())
		}
	}
	return checker, nil
}

func (c *duplicateChecker) closeFiles() (err error) {
	for _, file := range c.files {
		err = errors.Join(err, file.Close())
	}
	return err
}

// addEntry receives the state before the chain block of entry as parent.
func (c *duplicateChecker) addEntry(entry ledger.Entry, parent *ledger.Summary, timing protocol.Timing) error {
	key := entry.Operation.GetKey()
	// An ID shares its partition with its marker.
	hash := maphash.Comparable(c.seed, key) + maphash.Comparable(c.seed, key.ToggleExpiryMarker())
	writer := c.writers[hash%uint64(len(c.writers))]
	record := append(binary.BigEndian.AppendUint16(writer.AvailableBuffer(), uint16(key.Member)), key.ID[:]...)
	windowStart := parent.Records.GetWindowStart(timing, entry.Slot)
	for _, number := range [...]uint64{entry.Position, uint64(entry.Slot), uint64(windowStart), uint64(entry.Operation.GetPredecessor())} {
		record = binary.BigEndian.AppendUint64(record, number)
	}
	var flags byte
	switch {
	case !parent.Configuration.IsVersion2():
	case entry.Operation.Kind == protocol.KindExpiryMarker:
		flags, c.markerSlots[key.Member] = flagVersion2|flagMarker, entry.Slot
	case entry.IsRetriable():
		flags = flagVersion2 | flagRetriable
	default:
		flags = flagVersion2
	}
	if c.markerSlots[key.Member] == entry.Slot || parent.Records.MayHaveMarker(key.Member, parent.Checkpoint.LedgerSize, windowStart) {
		flags |= flagMayHaveMarker
	}
	if parent.Configuration.IsVersion3() {
		flags |= flagVersion3
		if ledger.HasOnlyVersion3Entries(parent.Records.GetFirstVersion3Slot(entry.Slot, parent.Checkpoint.LedgerSize), windowStart) {
			flags |= flagIgnoresMarkerKeys
		}
	}
	if parent.Configuration.IsVersion4() {
		flags |= flagVersion4
		if entry.Operation.Kind == protocol.KindTokenRevocation {
			flags |= flagTokenRevocation
		}
	}
	_, err := writer.Write(append(record, getEffect(entry), flags))
	return err
}

type latestEntry struct {
	ledger.Consumption
	flags byte
}

// checkRecord applies the ledger's duplicate rule to record, and adds it to latest and to c.repeats.
func (c *duplicateChecker) checkRecord(record []byte, latest map[protocol.OperationKey]latestEntry) error {
	readNumber := func(index int) uint64 { return binary.BigEndian.Uint64(record[keySizeBytes+8*index:]) }
	position, slot, windowStart, predecessor := readNumber(0), protocol.Slot(readNumber(1)), protocol.Slot(readNumber(2)), protocol.Predecessor(readNumber(3))
	key, flags := protocol.OperationKey{Member: protocol.MemberIndex(binary.BigEndian.Uint16(record)), ID: protocol.OperationID(record[2:])}, record[recordSizeBytes-1]
	findLatest := func(key protocol.OperationKey) protocol.Predecessor {
		if previous, isFound := latest[key]; isFound && previous.Slot >= windowStart {
			return protocol.NewPredecessor(previous.Position)
		}
		return protocol.NoPredecessor
	}
	previous := findLatest(key)
	isAdmitted := previous == protocol.NoPredecessor
	if flags&(flagVersion4|flagMarker) == flagVersion4 {
		if flags&flagIgnoresMarkerKeys != 0 && latest[key].flags&flagMarker != 0 {
			previous = protocol.NoPredecessor
		}
		if toggled := key.ToggleExpiryMarker(); flags&flagTokenRevocation == 0 && latest[toggled].flags&flagMarker != 0 {
			previous = max(previous, findLatest(toggled))
		}
		isAdmitted = previous == protocol.NoPredecessor
	} else if flags&flagVersion2 != 0 {
		attemptKey := key
		if flags&flagMarker != 0 {
			attemptKey = key.ToggleExpiryMarker()
		}
		history := ledger.IDHistory{LastEntry: findLatest(attemptKey), IsRetriable: latest[attemptKey].flags&flagRetriable != 0}
		if flags&flagIgnoresMarkerKeys != 0 && latest[attemptKey].flags&flagMarker != 0 {
			history.LastEntry = protocol.NoPredecessor
		}
		replacesEntry := flags&flagMarker != 0 && previous != protocol.NoPredecessor && latest[key].flags&(flagVersion3|flagMarker) == flagVersion3
		if flags&flagMayHaveMarker != 0 {
			history.LastMarker = findLatest(attemptKey.ToggleExpiryMarker())
		}
		previous, isAdmitted = max(previous, history.LastEntry, history.LastMarker), history.IsAdmitted(predecessor) && !replacesEntry
	}
	if !isAdmitted {
		return fmt.Errorf("position %d: ID %s was already executed at position %d, within the duplicate window", position, key.ID, *previous.GetPosition())
	}
	c.repeats.addEntry(key, position, record[recordSizeBytes-2], flags&flagVersion4 != 0)
	latest[key] = latestEntry{ledger.Consumption{Position: position, Slot: slot}, flags}
	return nil
}

func (c *duplicateChecker) checkPartitions() error {
	latest := map[protocol.OperationKey]latestEntry{}
	record := make([]byte, recordSizeBytes)
	for index, file := range c.files {
		clear(latest)
		c.repeats.outcomes = map[protocol.OperationKey]idOutcome{}
		flushErr := c.writers[index].Flush()
		if _, err := file.Seek(0, io.SeekStart); err != nil || flushErr != nil {
			return errors.Join(flushErr, err)
		}
		for input := bufio.NewReaderSize(file, 1<<16); ; {
			if _, err := io.ReadFull(input, record); errors.Is(err, io.EOF) {
				break
			} else if err != nil {
				return err
			}
			if err := c.checkRecord(record, latest); err != nil {
				return err
			}
		}
	}
	return nil
}
