package blockstore

import (
	"encoding/binary"
	"math"

	"github.com/cockroachdb/pebble/v2"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
	"github.com/lindqvist-cooperative/ledger/internal/storage/pebbledb"
	"github.com/lindqvist-cooperative/ledger/internal/storage/recordlog"
)

// The first byte of a log record, and of the index key for it.
const (
	// kindBlock is a header and body. The index maps its hash to the location, the header and, if it is filtered, a flag.
	kindBlock = 'b'
	// kindCertificate is a certificate. The index maps its view to the location.
	kindCertificate = 'c'
	// kindRecord is a header and DAG record. The index maps slot and hash to a copy, so that a
	// restart reads the retained DAG without touching the bodies.
	kindRecord = 'r'
)

// lastIndexedKey maps to the location of the last indexed log record.
var lastIndexedKey = []byte{'l'}

// item is one log record.
type item struct {
	header      *protocol.Header // Nil for a certificate.
	block       *protocol.Block  // Nil when read back for indexing.
	isFiltered  bool
	record      []byte
	certificate *protocol.Certificate
}

func (i item) appendTo(buffer []byte) []byte {
	switch {
	case i.certificate != nil:
		return i.certificate.AppendTo(append(buffer, kindCertificate))
	case i.record != nil:
		return codec.AppendBytes(i.header.AppendTo(append(buffer, kindRecord)), i.record)
	}
	return i.block.AppendTo(append(buffer, kindBlock))
}

// readItem decodes a log record, except for a block's body.
func readItem(reader *codec.Reader) (i item) {
	switch kind := reader.ReadBounded("record kind", math.MaxInt8); kind {
	case kindCertificate:
		i.certificate = protocol.ReadCertificate(reader)
	case kindRecord:
		i.header, i.record = protocol.ReadHeader(reader), reader.ReadBytes("record size", math.MaxInt32)
	case kindBlock:
		i.isFiltered = protocol.ReadFilteredMarker(reader)
		i.header = protocol.ReadHeader(reader)
		reader.ReadRemainder()
	default:
		reader.Fail("record kind %d is undefined", kind)
	}
	return i
}

func getBlockKey(hash protocol.Hash) []byte { return hash.AppendTo([]byte{kindBlock}) }

func getCertificateKey(view protocol.View) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32([]byte{kindCertificate}, view.Epoch), view.Number)
}

func getRecordPrefix(slot protocol.Slot) []byte {
	return binary.BigEndian.AppendUint64([]byte{kindRecord}, uint64(slot))
}

func indexItem(batch *pebbledb.Batch, i item, location recordlog.Location) error {
	value := location.AppendTo(nil)
	if err := batch.Set(lastIndexedKey, value, nil); err != nil {
		return err
	}
	if i.record != nil {
		value = i.appendTo(nil)
	} else if i.certificate == nil {
		value = i.header.AppendTo(value)
	}
	if i.isFiltered {
		value = codec.AppendBool(value, true)
	}
	return batch.Set(i.getKey(), value, nil)
}

// getKey returns the item's key in the index.
func (i item) getKey() []byte {
	switch {
	case i.certificate != nil:
		return getCertificateKey(i.certificate.View)
	case i.record != nil:
		return i.header.Hash.AppendTo(getRecordPrefix(i.header.Slot))
	}
	return getBlockKey(i.header.Hash)
}

// indexLogTail indexes the log records that follow the last indexed one.
func (s *Store) indexLogTail() error {
	last, _, err := readIndex(s, lastIndexedKey, recordlog.ReadLocation)
	if err != nil {
		return err
	}
	if last != (recordlog.Location{}) {
		// The index follows an fsync, so a log without this record has lost synced data.
		if _, err := s.log.Read(last); err != nil {
			return err
		}
	}
	return s.log.Scan(last, func(location recordlog.Location, payload []byte) error {
		stored, err := codec.Decode(payload, readItem)
		if err != nil {
			return s.wrapCorruption(err)
		}
		batch := s.index.NewBatch()
		defer batch.Close()
		if err := indexItem(batch, stored, location); err != nil {
			return err
		}
		return batch.Commit(pebble.NoSync)
	})
}
