package outboxservice

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
	"github.com/lindqvist-cooperative/ledger/internal/replica/outbox"
	"github.com/lindqvist-cooperative/ledger/internal/storage/pebbledb"
	"github.com/lindqvist-cooperative/ledger/internal/storage/writemonitor"
)

const (
	expiryFormatVersion = 1
	// The key prefixes: the latest expiry of each operation key, and the member's own by sequence.
	operationKeyPrefix = 'k'
	sequenceKeyPrefix  = 's'
	// exchangeKeyPrefix is that of signed counter legs, by descending expiry. It sorts before those two.
	exchangeKeyPrefix = 'c'
	// offerRequestKeyPrefix is that of the authorized requests for counter legs.
	offerRequestKeyPrefix = 'a'
	// announcementKeyPrefix is that of the other nodes' announcements, by ascending expiry.
	announcementKeyPrefix = 'b'
	// chargeKeyPrefix is that of each chargeRecord.
	chargeKeyPrefix = 'd'
	// joinTimeKeyPrefix is the whole key of the time of the node's last start without a ledger.
	joinTimeKeyPrefix = 'j'
)

// expiryStore keeps expired attempts forever. The ledger holds at most their markers, which lack
// the content that a repeat or an event needs. It also keeps the counter legs that the node signed, the announcements that it confirmed,
// and the day's charges of client-signed payments.
type expiryStore struct {
	expiryWrites, exchangeWrites, announcementWrites writemonitor.Monitor

	database    *pebbledb.DB
	directory   string
	self        protocol.MemberIndex
	hasExpiries atomic.Bool
	// lastSequence is that of the last durable expiry. Later ones are visible in database during their write.
	lastSequence            atomic.Uint64
	announcementsPrunedAtMs int64
	firstChargeDay          uint32 // The charges of earlier days are deleted.
	// exchangeSemaphore has capacity 1. It keeps concurrent repeats of an offer from being charged twice.
	exchangeSemaphore chan struct{}
}

func openExpiryStore(config Config) (*expiryStore, error) {
	store := &expiryStore{directory: config.FS.PathJoin(config.Directory, expiryDirectoryName), self: config.Self, exchangeSemaphore: make(chan struct{}, 1)}
	var err error
	if store.database, err = pebbledb.Open(config.FS, store.directory, config.Logger, pebbledb.Options{FlushesOnSync: true}); err != nil {
		return nil, err
	}
	iterator, err := store.database.NewIter(&pebble.IterOptions{LowerBound: []byte{operationKeyPrefix}})
	if err == nil {
		if store.hasExpiries.Store(iterator.Last()); iterator.Valid() && iterator.Key()[0] == sequenceKeyPrefix {
			store.lastSequence.Store(binary.BigEndian.Uint64(iterator.Key()[1:]))
		}
		err = iterator.Close()
	}
	if err != nil {
		return nil, errors.Join(store.describeError(err), store.closeDatabase())
	}
	return store, nil
}

func (e *expiryStore) closeDatabase() error { return e.describeError(e.database.Close()) }

func (e *expiryStore) describeError(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("expiries in %s: %w", e.directory, err)
}

func encodeOperationKey(key protocol.OperationKey) []byte {
	return append(binary.BigEndian.AppendUint16([]byte{operationKeyPrefix}, uint16(key.Member)), key.ID[:]...)
}

func encodeSequenceKey(sequence uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{sequenceKeyPrefix}, sequence)
}

func decodeExpiry(value []byte) (outbox.Expiry, error) {
	return codec.Decode(bytes.Clone(value), func(reader *codec.Reader) (expiry outbox.Expiry) {
		if version := reader.ReadUint("format version"); version != expiryFormatVersion {
			reader.Fail("format version is %d, expected %d", version, expiryFormatVersion)
		}
		expiry.Status, expiry.Slot, expiry.LedgerSize = outbox.StatusExpired, protocol.ReadSlot(reader), reader.ReadUint("ledger size")
		expiry.Operation = new(protocol.ReadOperation(reader))
		return expiry
	})
}

func (e *expiryStore) StoreExpiries(operations []*protocol.Operation, checkpoint protocol.Checkpoint) error {
	batch := e.database.NewBatch()
	defer batch.Close()
	sequence := e.lastSequence.Load()
	var value []byte
	for _, operation := range operations {
		value = codec.AppendUint(codec.AppendUint(value[:0], expiryFormatVersion), checkpoint.Slot)
		value = operation.AppendTo(codec.AppendUint(value, checkpoint.LedgerSize))
		err := batch.Set(encodeOperationKey(operation.GetKey()), value, nil)
		if err == nil && operation.Member == e.self {
			sequence++
			err = batch.Set(encodeSequenceKey(sequence), value, nil)
		}
		if err != nil {
			return e.describeError(err)
		}
	}
	if err := e.expiryWrites.RunWrite(e.directory, func() error { return batch.Commit(pebble.Sync) }); err != nil {
		return e.describeError(err)
	}
	e.hasExpiries.Store(true)
	e.lastSequence.Store(sequence)
	return nil
}

func (e *expiryStore) FindExpiry(key protocol.OperationKey) (outbox.State, bool, error) {
	if !e.hasExpiries.Load() {
		return outbox.State{}, false, nil
	}
	value, closer, err := e.database.Get(encodeOperationKey(key))
	if errors.Is(err, pebble.ErrNotFound) {
		return outbox.State{}, false, nil
	}
	if err != nil {
		return outbox.State{}, false, e.describeError(err)
	}
	expiry, err := decodeExpiry(value)
	return expiry.State, true, e.describeError(errors.Join(err, closer.Close()))
}

func (e *expiryStore) readOwn(afterSequence uint64, limit int) ([]outbox.Expiry, error) {
	lastSequence := e.lastSequence.Load()
	if afterSequence >= lastSequence {
		return nil, nil
	}
	iterator, err := e.database.NewIter(&pebble.IterOptions{LowerBound: encodeSequenceKey(afterSequence + 1), UpperBound: encodeSequenceKey(lastSequence + 1)})
	if err != nil {
		return nil, e.describeError(err)
	}
	var expiries []outbox.Expiry
	for isValid := iterator.First(); isValid && len(expiries) < limit; isValid = iterator.Next() {
		expiry, err := decodeExpiry(iterator.Value())
		if err != nil {
			return nil, e.describeError(errors.Join(err, iterator.Close()))
		}
		expiry.Sequence = binary.BigEndian.Uint64(iterator.Key()[1:])
		expiries = append(expiries, expiry)
	}
	return expiries, e.describeError(iterator.Close())
}
