package operatorcommands

import (
	"bytes"
	"errors"
	"log/slog"
	"os"
	"sync"
)

const (
	// logSpillFileName is in the data directory.
	logSpillFileName     = "unwritten.log"
	maxLogSpillSizeBytes = 16 << 20
)

// logSpill keeps the records that a blocked output has not taken in a file, which outlasts a crash of the process.
// See journal/bugs/access-log-loses-payment-records.md.
type logSpill struct {
	mutex sync.Mutex
	path  string // Empty for a queue without a file.
	// records are the last ones of addedCount. Neither the output nor the file has them.
	records    [][]byte
	addedCount uint64

	// fileMutex precedes mutex and guards the following fields, so that a blocked disk does not block the addition of a record.
	fileMutex sync.Mutex
	// storedCount is addedCount at the last write of the file, or 0 without a file.
	storedCount uint64
	sizeBytes   int
}

// addRecordLocked returns the number of record, for removeRecords.
func (s *logSpill) addRecordLocked(record []byte) (number uint64) {
	if s.addedCount++; s.path != "" {
		s.records = append(s.records[max(0, len(s.records)+1-maxQueuedLogRecordCount):], record)
	}
	return s.addedCount
}

// storeRecords appends the records to the file, up to maxLogSpillSizeBytes.
func (s *logSpill) storeRecords() {
	s.fileMutex.Lock()
	defer s.fileMutex.Unlock()
	s.mutex.Lock()
	content, addedCount := bytes.Join(s.records, nil), s.addedCount
	s.records = nil
	s.mutex.Unlock()
	if len(content) == 0 || s.sizeBytes >= maxLogSpillSizeBytes {
		return
	}
	s.storedCount, s.sizeBytes = addedCount, s.sizeBytes+len(content)
	// The blocked output could not report an error. The queue still has the records.
	if file, err := os.OpenFile(s.path, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600); err == nil {
		_, _ = file.Write(content)
		_ = file.Close()
	}
}

// removeRecords forgets the records up to lastNumber, which the output has taken or which count as dropped.
func (s *logSpill) removeRecords(lastNumber uint64) {
	s.mutex.Lock()
	s.records = s.records[len(s.records)-min(len(s.records), int(s.addedCount-lastNumber)):]
	s.mutex.Unlock()
	if !s.fileMutex.TryLock() {
		return
	}
	defer s.fileMutex.Unlock()
	if s.storedCount > 0 && lastNumber >= s.storedCount {
		_ = os.Remove(s.path) // A file that remains only repeats its records.
		s.storedCount, s.sizeBytes = 0, 0
	}
}

// openSpill queues the records that the previous process has left at path, and keeps later ones there. logger writes to q.
func (q *logQueue) openSpill(path string, logger *slog.Logger) error {
	content, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	if len(content) >= maxLogSpillSizeBytes {
		logger.Warn("log records dropped", "reason", "the log's reader was blocked until the previous stop, and "+logSpillFileName+" was full")
	}
	if len(content) > 0 {
		logger.Warn("the next records are from before the previous stop, when the log's reader was blocked")
		_, _ = q.Write(append(bytes.TrimRight(content, "\n"), '\n')) // It never fails.
	}
	q.spill.fileMutex.Lock()
	defer q.spill.fileMutex.Unlock()
	q.spill.mutex.Lock()
	defer q.spill.mutex.Unlock()
	if q.spill.path, q.spill.sizeBytes = path, len(content); err == nil {
		q.spill.storedCount = max(1, q.spill.addedCount)
	}
	return nil
}
