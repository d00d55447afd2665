package memberhistory

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
	"github.com/lindqvist-cooperative/ledger/internal/storage/pebbledb"
)

// Disk format 1 has the history in Pebble. Positions in keys are big-endian.
const (
	format1PostingKeyPrefix = 'a' // Account, 0, position, posting index -> balance after the posting.
	format1EntryKeyPrefix   = 'e' // Position -> slot, outcome, operation.
	format1ProgressKey      = 'p' // -> format version, member, ledger size covered.

	conversionBatchEntryCount = 1024
)

type format1Progress struct {
	member     protocol.MemberIndex
	ledgerSize uint64
}

// ConvertFormat1 durably copies the history of disk format 1 in source to the empty directory target.
func ConvertFormat1(fs vfs.FS, source, target string, logger *slog.Logger) (err error) {
	database, err := pebbledb.Open(fs, source, logger, pebbledb.Options{})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, database.Close()) }()
	progress, err := readFormat1Progress(database)
	if err != nil || progress.ledgerSize == 0 {
		return err
	}
	history, err := Open(Config{FS: fs, Directory: target, Member: progress.member})
	if err != nil {
		return err
	}
	return errors.Join(history.copyFormat1Entries(database, progress.ledgerSize), history.Close())
}

// ReadFormat1LedgerSize returns the number of ledger entries that the history of disk format 1 in directory covers.
func ReadFormat1LedgerSize(fs vfs.FS, directory string, logger *slog.Logger) (uint64, error) {
	database, err := pebbledb.Open(fs, directory, logger, pebbledb.Options{})
	if err != nil {
		return 0, err
	}
	progress, err := readFormat1Progress(database)
	return progress.ledgerSize, errors.Join(err, database.Close())
}

func readFormat1Progress(database *pebbledb.DB) (format1Progress, error) {
	progress, err := readFormat1Value(database, []byte{format1ProgressKey}, func(reader *codec.Reader) format1Progress {
		reader.ReadBounded("format version", 1)
		return format1Progress{protocol.ReadMemberIndex(reader), reader.ReadUint("ledger size")}
	})
	if errors.Is(err, pebble.ErrNotFound) {
		return format1Progress{}, nil // Every write set the progress, so the history is empty.
	}
	return progress, err
}

func readFormat1Value[T any](database *pebbledb.DB, key []byte, read func(*codec.Reader) T) (result T, _ error) {
	value, closer, err := database.Get(key)
	if err != nil {
		return result, fmt.Errorf("read key %q of the member history: %w", key, err)
	}
	defer closer.Close()
	return codec.Decode(value, read)
}

func (h *History) copyFormat1Entries(database *pebbledb.DB, ledgerSize uint64) error {
	iterator, err := database.NewIter(&pebble.IterOptions{LowerBound: []byte{format1EntryKeyPrefix}, UpperBound: []byte{format1EntryKeyPrefix + 1}})
	if err != nil {
		return err
	}
	var items []item
	for iterator.First(); iterator.Valid() && err == nil; iterator.Next() {
		var next item
		next, err = h.readFormat1Item(database, iterator)
		items = append(items, next)
		if err == nil && len(items) == conversionBatchEntryCount {
			items, err = nil, h.addItems(items, next.Position+1)
		}
	}
	// Only the error of Close names a damaged file.
	if err := cmp.Or(iterator.Close(), err); err != nil {
		return err
	}
	return h.addItems(items, ledgerSize)
}

func (h *History) readFormat1Item(database *pebbledb.DB, iterator *pebbledb.Iterator) (result item, _ error) {
	position := binary.BigEndian.Uint64(iterator.Key()[1:])
	value, err := iterator.ValueAndErr()
	if err == nil {
		result.Entry, err = codec.Decode(bytes.Clone(value), func(reader *codec.Reader) ledger.Entry { return readEntryAt(reader, position) })
	}
	if err != nil {
		return result, err
	}
	for postingIndex, posting := range result.GetPostings() {
		if posting.Member != h.config.Member {
			continue
		}
		key := append(append([]byte{format1PostingKeyPrefix}, posting.Account...), 0)
		key = append(binary.BigEndian.AppendUint64(key, position), byte(postingIndex))
		balance, err := readFormat1Value(database, key, func(reader *codec.Reader) uint64 { return reader.ReadUint("balance") })
		if err != nil {
			return result, err
		}
		result.lines = append(result.lines, Line{result.Entry, posting, RunningBalance{Balance: balance}})
	}
	return result, nil
}
