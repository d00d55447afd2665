package memberhistory

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"math"

	"github.com/cockroachdb/pebble/v2"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/platform/storage/durablefile"
	"github.com/lindqvist-cooperative/ledger/internal/platform/storage/pebbledb"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
)

// readRange calls read with an iterator over [lowerBound, upperBound), once everything that was
// added before the call is readable.
func (h *History) readRange(lowerBound, upperBound []byte, read func(*pebbledb.Iterator) error) error {
	h.mutex.Lock()
	ledgerSize := h.addedSize
	if err := h.waitUntilLocked(func() bool { return h.writtenSize >= ledgerSize }); err != nil {
		h.mutex.Unlock()
		return err
	}
	h.users.Add(1)
	h.mutex.Unlock()
	defer h.users.Done()
	iterator, err := h.database.NewIter(&pebble.IterOptions{LowerBound: lowerBound, UpperBound: upperBound})
	if err == nil {
		readErr := read(iterator)
		err = cmp.Or(iterator.Close(), readErr) // Only the error of Close names a damaged file.
	}
	return h.describeError(err)
}

func readEntry(iterator *pebbledb.Iterator) (ledger.Entry, error) {
	value, err := iterator.ValueAndErr()
	if err != nil {
		return ledger.Entry{}, err
	}
	return decodeEntry(binary.BigEndian.Uint64(iterator.Key()[1:]), bytes.Clone(value))
}

// ReadEntries returns up to limit of the member's entries with a position in [from, end).
func (h *History) ReadEntries(from, end uint64, limit int) (entries []ledger.Entry, err error) {
	err = h.readRange(appendEntryKey(nil, min(from, end)), appendEntryKey(nil, end), func(iterator *pebbledb.Iterator) error {
		for iterator.First(); iterator.Valid() && len(entries) < limit; iterator.Next() {
			entry, err := readEntry(iterator)
			if err != nil {
				return err
			}
			entries = append(entries, entry)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return entries, nil
}

// ReadLines returns the postings to account of up to limit entries with a position in [from, end),
// and the posting that follows them at any position, or nil.
func (h *History) ReadLines(account []byte, from, end uint64, limit int) (lines []Line, next *Line, err error) {
	var postingIndexes []int
	hasNext := false
	err = h.readRange(appendPostingKey(nil, account, from, 0), appendPostingKey(nil, account, math.MaxUint64, 0), func(iterator *pebbledb.Iterator) error {
		entryCount := 0
		for iterator.First(); iterator.Valid() && !hasNext; iterator.Next() {
			line, postingIndex, err := readPosting(iterator)
			if err != nil {
				return err
			}
			if len(lines) == 0 || lines[len(lines)-1].Entry.Position != line.Entry.Position {
				entryCount++
			}
			hasNext = entryCount > limit || line.Entry.Position >= end
			lines, postingIndexes = append(lines, line), append(postingIndexes, postingIndex)
		}
		if err := iterator.Error(); err != nil {
			return err
		}
		iterator.SetBounds(appendEntryKey(nil, from), appendEntryKey(nil, math.MaxUint64))
		return completeLines(iterator, lines, postingIndexes)
	})
	switch {
	case err != nil:
		return nil, nil, err
	case hasNext:
		return lines[: len(lines)-1 : len(lines)-1], &lines[len(lines)-1], nil
	}
	return lines, nil, nil
}

// readPosting returns a line that has only its position and balance.
func readPosting(iterator *pebbledb.Iterator) (line Line, postingIndex int, err error) {
	value, err := iterator.ValueAndErr()
	if err != nil {
		return line, 0, err
	}
	suffix := iterator.Key()[len(iterator.Key())-postingSuffixSizeBytes:]
	line.Entry.Position = binary.BigEndian.Uint64(suffix)
	line.Balance, err = codec.Decode(value, func(reader *codec.Reader) uint64 { return reader.ReadUint("balance") })
	return line, int(suffix[postingSuffixSizeBytes-1]), err
}

func completeLines(iterator *pebbledb.Iterator, lines []Line, postingIndexes []int) (err error) {
	for index := range lines {
		line := &lines[index]
		if key := appendEntryKey(nil, line.Entry.Position); !iterator.SeekGE(key) || !bytes.Equal(iterator.Key(), key) {
			return cmp.Or(iterator.Error(), fmt.Errorf("%w: the entry at position %d is missing", durablefile.ErrCorrupt, line.Entry.Position))
		}
		if line.Entry, err = readEntry(iterator); err != nil {
			return err
		}
		line.Posting = ledger.GetPostings(line.Entry.Operation)[postingIndexes[index]]
	}
	return nil
}
