// Package predecessorids stores the IDs that each member has used on a closed ledger, so that its successor pays none again.
// A member's file is named by its SHA-256, and has sorted records of an ID and a big-endian position.
// Its payments file has the same records, with digests of the transfers' contents instead of IDs.
package predecessorids

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/storage/durablefile"
)

// DirectoryName is that of the files' directory, beside the opening balances.
const DirectoryName = "predecessor-ids"

const (
	idSizeBytes     = len(protocol.OperationID{})
	recordSizeBytes = idSizeBytes + 8
)

type record [recordSizeBytes]byte

// Writer collects the IDs of all members in temporary files.
type Writer struct {
	members map[protocol.MemberIndex]*memberRecords
}

type memberRecords struct {
	file         *os.File
	writer       *bufio.Writer
	count        int
	latestTimeMs int64
}

// NewWriter returns a Writer that the caller must close.
func NewWriter() *Writer { return &Writer{members: map[protocol.MemberIndex]*memberRecords{}} }

// AddID records that key has an entry at position.
func (w *Writer) AddID(key protocol.OperationKey, position uint64) error {
	records := w.members[key.Member]
	if records == nil {
		file, err := os.CreateTemp("", "lindqvist-ids-*")
		if err != nil {
			return err
		}
		records = &memberRecords{file: file, writer: bufio.NewWriter(file)}
		w.members[key.Member] = records
		if err := os.Remove(file.Name()); err != nil { // The space is freed however the process ends.
			return err
		}
	}
	if timeMs, isDated := protocol.GetIDTimeMs(key.ID); isDated {
		records.latestTimeMs = max(records.latestTimeMs, timeMs)
	}
	records.count++
	_, err := records.writer.Write(binary.BigEndian.AppendUint64(append(records.writer.AvailableBuffer(), key.ID[:]...), position))
	return err
}

// WriteFiles creates the file of each of members that has an ID in directory. It sorts one member's records at a time in memory.
func (w *Writer) WriteFiles(directory string, members protocol.MemberList) (descriptions []protocol.UsedIDs, _ error) {
	for index, member := range members {
		if records := w.members[protocol.MemberIndex(index)]; records != nil {
			fileHash, err := records.writeFile(directory)
			if err != nil {
				return nil, err
			}
			descriptions = append(descriptions, protocol.UsedIDs{Member: member.Name, FileHash: fileHash, LatestTimeMs: records.latestTimeMs})
		}
	}
	return descriptions, nil
}

func (m *memberRecords) writeFile(directory string) (protocol.Hash, error) {
	if err := m.writer.Flush(); err != nil {
		return protocol.Hash{}, err
	}
	records, input := make([]record, m.count), bufio.NewReader(io.NewSectionReader(m.file, 0, int64(m.count*recordSizeBytes)))
	for index := range records {
		if _, err := io.ReadFull(input, records[index][:]); err != nil {
			return protocol.Hash{}, err
		}
	}
	return createSortedFile(directory, "", 0o644, records)
}

// createSortedFile sorts records, and names their file with namePrefix and its SHA-256, which it returns.
func createSortedFile(directory, namePrefix string, mode os.FileMode, records []record) (protocol.Hash, error) {
	slices.SortFunc(records, func(left, right record) int { return bytes.Compare(left[:], right[:]) })
	writeRecords := func(output io.Writer) error {
		writer := bufio.NewWriter(output)
		for index := range records {
			_, _ = writer.Write(records[index][:]) // Flush returns the first error.
		}
		return writer.Flush()
	}
	hasher := sha256.New()
	if err := writeRecords(hasher); err != nil {
		return protocol.Hash{}, err
	}
	fileHash := protocol.Hash(hasher.Sum(nil))
	return fileHash, durablefile.Create(filepath.Join(directory, namePrefix+fileHash.String()), mode, writeRecords)
}

// Close deletes the temporary files.
func (w *Writer) Close() (err error) {
	for _, records := range w.members {
		err = errors.Join(err, records.file.Close())
	}
	return err
}
