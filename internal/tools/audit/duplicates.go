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

	// A record is a member index, an ID, a position and a slot.
	keySizeBytes    = 2 + len(protocol.OperationID{})
	recordSizeBytes = keySizeBytes + 8 + 8
)

// duplicateChecker finds an ID that was executed twice within the duplicate window. A day's IDs do
// not fit in memory, so it partitions them by hash over temporary files and checks one at a time.
type duplicateChecker struct {
	seed    maphash.Seed
	files   []*os.File
	writers []*bufio.Writer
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

func (c *duplicateChecker) addEntry(entry ledger.Entry) error {
	key := entry.Operation.GetKey()
	writer := c.writers[maphash.Comparable(c.seed, key)%uint64(len(c.writers))]
	record := append(binary.BigEndian.AppendUint16(writer.AvailableBuffer(), uint16(key.Member)), key.ID[:]...)
	_, err := writer.Write(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(record, entry.Position), uint64(entry.Slot)))
	return err
}

func (c *duplicateChecker) checkPartitions(timing protocol.Timing) error {
	latest := map[[keySizeBytes]byte]ledger.Consumption{}
	record := make([]byte, recordSizeBytes)
	for index, file := range c.files {
		clear(latest)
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
			key := [keySizeBytes]byte(record)
			current := ledger.Consumption{Position: binary.BigEndian.Uint64(record[keySizeBytes:]), Slot: protocol.Slot(binary.BigEndian.Uint64(record[keySizeBytes+8:]))}
			if previous, isRepeated := latest[key]; isRepeated && int64(current.Slot-previous.Slot)*timing.SlotMs <= timing.DuplicateWindowMs {
				return fmt.Errorf("position %d: ID %s was already executed at position %d, within the duplicate window", current.Position, protocol.OperationID(key[2:]), previous.Position)
			}
			latest[key] = current
		}
	}
	return nil
}
