package blockstore

import (
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
	"github.com/lindqvist-cooperative/ledger/internal/storage/durablefile"
	"github.com/lindqvist-cooperative/ledger/internal/storage/recordlog"
)

// ReadBlock returns a block that must be stored. Its absence is corruption.
func (s *Store) ReadBlock(hash protocol.Hash) (*protocol.Block, error) {
	block, err := s.ReadStoredBlock(hash)
	if block == nil && err == nil {
		return nil, s.wrapCorruption(fmt.Errorf("block %s is missing or damaged", hash))
	}
	return block, err
}

func (s *Store) decodeBlock(hash protocol.Hash, encoded []byte) (*protocol.Block, error) {
	block, err := protocol.DecodeFilteredBlock(encoded)
	if err != nil || block.Hash != hash {
		return nil, s.wrapCorruption(errors.Join(fmt.Errorf("block %s is missing or damaged", hash), err))
	}
	return block, nil
}

// ReadStoredBlock returns a whole or a filtered block, or nil if it is not stored.
func (s *Store) ReadStoredBlock(hash protocol.Hash) (*protocol.Block, error) {
	if block := s.GetCachedBlock(hash); block != nil {
		return block, nil
	}
	encoded, err := s.readStoredEncoding(hash)
	if encoded == nil {
		return nil, err
	}
	return s.decodeBlock(hash, encoded)
}

// IsFiltered reports whether a block is stored without some of its envelopes. It reads no body.
func (s *Store) IsFiltered(hash protocol.Hash) (bool, error) {
	if block := s.GetCachedBlock(hash); block != nil {
		return !block.IsWhole(), nil
	}
	isFiltered, _, err := readIndex(s, getBlockKey(hash), func(reader *codec.Reader) bool {
		recordlog.ReadLocation(reader)
		protocol.ReadHeader(reader)
		return reader.HasMore() && reader.ReadBool("filtered flag")
	})
	return isFiltered, err
}

// ReadEncodedBlock returns a block's encoding, or nil unless it is stored whole.
func (s *Store) ReadEncodedBlock(hash protocol.Hash) ([]byte, error) {
	if block := s.GetCachedBlock(hash); block != nil && block.IsWhole() {
		return block.AppendTo(make([]byte, 0, cachedBlockOverheadBytes+int(block.BodySizeBytes))), nil
	}
	encoded, err := s.readStoredEncoding(hash)
	if encoded == nil || protocol.ReadFilteredMarker(codec.NewReader(encoded)) {
		return nil, err
	}
	return encoded, nil
}

// readStoredEncoding returns the encoding of a flushed block, whole or filtered, or nil.
func (s *Store) readStoredEncoding(hash protocol.Hash) ([]byte, error) {
	payload, err := s.readLogRecord(getBlockKey(hash))
	if payload == nil {
		return nil, err
	}
	return payload[1:], nil
}

// ReadHeader returns a block's header, or nil if it is not stored.
func (s *Store) ReadHeader(hash protocol.Hash) (*protocol.Header, error) {
	if block := s.GetCachedBlock(hash); block != nil {
		return block.Header, nil
	}
	header, _, err := readIndex(s, getBlockKey(hash), func(reader *codec.Reader) *protocol.Header {
		recordlog.ReadLocation(reader)
		return protocol.ReadHeader(reader)
	})
	return header, err
}

// ReadCertificate returns the notarization or finalization of view, or nil if none is stored.
func (s *Store) ReadCertificate(view protocol.View) (*protocol.Certificate, error) {
	s.mutex.Lock()
	certificate := s.certificates[view]
	s.mutex.Unlock()
	if certificate != nil {
		return certificate, nil
	}
	payload, err := s.readLogRecord(getCertificateKey(view))
	if payload == nil {
		return nil, err
	}
	stored, err := codec.Decode(payload, readItem)
	return stored.certificate, s.wrapCorruption(err)
}

// ScanRecords visits the flushed DAG records from fromSlot upward, in ascending slot order.
func (s *Store) ScanRecords(fromSlot protocol.Slot, visit func(header *protocol.Header, record []byte) error) error {
	return s.scanRecords(getRecordPrefix(fromSlot), []byte{kindRecord + 1}, (*pebble.Iterator).First, (*pebble.Iterator).Next, visit)
}

// ScanPast visits the DAG records of block, which is in slot, and of its past from fromSlot upward, in
// descending order of slot and hash. That sequence is equal on all nodes.
func (s *Store) ScanPast(block protocol.Hash, slot, fromSlot protocol.Slot, visit func(header *protocol.Header, record []byte) error) error {
	isInPast := map[protocol.Hash]bool{block: true}
	return s.scanRecords(getRecordPrefix(fromSlot), getRecordPrefix(slot+1), (*pebble.Iterator).Last, (*pebble.Iterator).Prev, func(header *protocol.Header, record []byte) error {
		if !isInPast[header.Hash] {
			return nil
		}
		delete(isInPast, header.Hash)
		for _, parent := range header.Parents {
			isInPast[parent] = true
		}
		return visit(header, record)
	})
}

func (s *Store) scanRecords(lowerBound, upperBound []byte, start, advance func(*pebble.Iterator) bool, visit func(*protocol.Header, []byte) error) (err error) {
	iterator, err := s.index.NewIter(&pebble.IterOptions{LowerBound: lowerBound, UpperBound: upperBound})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, iterator.Close()) }()
	for isValid := start(iterator.Iterator); isValid; isValid = advance(iterator.Iterator) {
		stored, err := codec.Decode(slices.Clone(iterator.Value()), readItem)
		if err != nil {
			return s.wrapCorruption(err)
		}
		if err := visit(stored.header, stored.record); err != nil {
			return err
		}
	}
	return nil
}

// readLogRecord returns the log record whose location starts the index value of key, or nil.
func (s *Store) readLogRecord(key []byte) ([]byte, error) {
	location, isFound, err := readIndex(s, key, recordlog.ReadLocation)
	if !isFound {
		return nil, err
	}
	payload, err := s.log.Read(location)
	if errors.Is(err, recordlog.ErrDeleted) {
		return nil, nil // Prune ran after the index was read.
	}
	return payload, err
}

// readIndex decodes the start of the index value of key. The result of read must not alias the value.
func readIndex[T any](s *Store, key []byte, read func(*codec.Reader) T) (result T, isFound bool, err error) {
	value, closer, err := s.index.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return result, false, nil
	}
	if err != nil {
		return result, false, fmt.Errorf("read the index of %s: %w", s.directory, err)
	}
	defer closer.Close()
	reader := codec.NewReader(value)
	if decoded := read(reader); reader.GetError() == nil {
		return decoded, true, nil
	}
	return result, false, s.wrapCorruption(reader.GetError())
}

func (s *Store) wrapCorruption(err error) error {
	if err == nil {
		return nil
	}
	return durablefile.NewPathError("read", s.directory, fmt.Errorf("%w: %w", recordlog.ErrCorrupt, err))
}
