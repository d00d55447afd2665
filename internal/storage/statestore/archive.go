package statestore

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/mod/sumdb/tlog"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
	"github.com/lindqvist-cooperative/ledger/internal/storage/pebbledb"
)

// The keys of the archive. Numbers in keys are big-endian.
const (
	certificateKeyPrefix   = 'c' // Ledger size -> the finalization that ended a pruning step.
	correctedEndKey        = 'e' // The position after the last one with a corrected slot.
	operationKeyPrefix     = 'k' // Member and ID -> unknownPosition. Disk format 1 also wrote positions.
	merkleKeyPrefix        = 'm' // Index in the tlog layout -> hash.
	countKeyPrefix         = 'n' // Ledger size at the bound of a gap -> the member's entry count.
	stagedPaymentKeyPrefix = 'p' // ID of the member -> the position of its staged, applied entry.
	stagedKeyPrefix        = 'r' // Position in a gap -> the member's staged entry.
	slotKeyPrefix          = 's' // Slot -> the position of its first own entry.
	correctionKeyPrefix    = 't' // Position -> the slot that replaces the one in the member history.
	writeCountKey          = 'w' // The number of synced writes.

	unknownPosition = uint64(math.MaxUint64)
)

// archive holds what the member's own entries need once the history around them is pruned: their
// look-up by time, and their inclusion proofs. A node with all history never opens it.
// The decision index is a second database of this type.
type archive struct {
	directoryName string
	store         *finalState
	mutex         sync.Mutex
	database      *pebbledb.DB
	isClosed      bool
	users         sync.WaitGroup

	writeMutex sync.Mutex // Serializes the synced writes.
	// writeCount is the value of writeCountKey after the latest synced write of this run, or 0.
	writeCount atomic.Uint64
}

// useDatabase calls use with the database, which it opens first if necessary.
func (a *archive) useDatabase(use func(*pebbledb.DB) error) (err error) {
	config, directory := &a.store.config, a.store.getPath(a.directoryName)
	a.mutex.Lock()
	if a.isClosed {
		err = ErrClosed
	} else if a.database == nil {
		a.database, err = pebbledb.Open(config.FS, directory, config.Logger, pebbledb.Options{FlushesOnSync: true})
	}
	if err == nil {
		a.users.Add(1)
		defer a.users.Done()
	}
	a.mutex.Unlock()
	if err != nil {
		return a.store.stopOnError(err)
	}
	return use(a.database)
}

// commitBatch makes batch durable. A failure stops the store, because the database accepts no later write.
func (a *archive) commitBatch(batch *pebbledb.Batch) error {
	a.writeMutex.Lock()
	defer a.writeMutex.Unlock()
	count, err := a.readWriteCount()
	if err = errors.Join(err, batch.Set([]byte{writeCountKey}, codec.AppendUint(nil, count+1), nil)); err != nil {
		return err
	}
	if err := a.store.stopOnError(batch.Commit(pebble.Sync)); err != nil {
		return err
	}
	a.writeCount.Store(count + 1)
	return nil
}

func (a *archive) readWriteCount() (uint64, error) {
	count, _, err := readFirstValue(a, []byte{writeCountKey}, nil, func(reader *codec.Reader) uint64 { return reader.ReadUint("write count") })
	return count, err
}

// writeBatch applies the batch that fill produces, unless fill fails.
func (a *archive) writeBatch(options *pebble.WriteOptions, fill func(*pebbledb.Batch) error) error {
	return a.useDatabase(func(database *pebbledb.DB) error {
		batch := database.NewBatch()
		defer batch.Close()
		if err := fill(batch); err != nil {
			return err
		} else if options.GetSync() {
			return a.commitBatch(batch)
		}
		return a.store.stopOnError(batch.Commit(options))
	})
}

// useIterator calls use with an iterator over the keys in [lowerBound, upperBound).
func (a *archive) useIterator(lowerBound, upperBound []byte, use func(*pebbledb.Iterator) error) error {
	return a.useDatabase(func(database *pebbledb.DB) error {
		iterator, err := database.NewIter(&pebble.IterOptions{LowerBound: lowerBound, UpperBound: upperBound})
		if err != nil {
			return err
		}
		return errors.Join(use(iterator), iterator.Close())
	})
}

// scanNumberKeys calls visit for each key with prefix and a number in [first, end), in ascending order.
func (a *archive) scanNumberKeys(prefix byte, first, end uint64, visit func(key, value []byte) error) error {
	if first >= end {
		return nil
	}
	return a.useIterator(getNumberKey(prefix, first), getNumberKey(prefix, end), func(iterator *pebbledb.Iterator) (err error) {
		for iterator.First(); iterator.Valid() && err == nil; iterator.Next() {
			err = visit(iterator.Key(), iterator.Value())
		}
		return err
	})
}

func (a *archive) closeDatabase() error {
	a.mutex.Lock()
	a.isClosed = true
	a.mutex.Unlock()
	if a.users.Wait(); a.database == nil {
		return nil
	}
	return a.database.Close()
}

func getNumberKey(prefix byte, number uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{prefix}, number)
}

func getOperationKey(key protocol.OperationKey) []byte {
	return append(binary.BigEndian.AppendUint16([]byte{operationKeyPrefix}, uint16(key.Member)), key.ID[:]...)
}

func getMerkleKey(level int, index uint64) []byte {
	return getNumberKey(merkleKeyPrefix, uint64(tlog.StoredHashIndex(level, int64(index))))
}

func readPosition(reader *codec.Reader) uint64 { return reader.ReadUint("position") }

// readFirstValue decodes the value of the lowest key in [lowerBound, upperBound). A nil upperBound
// selects lowerBound only.
func readFirstValue[T any](a *archive, lowerBound, upperBound []byte, read func(*codec.Reader) T) (value T, isFound bool, err error) {
	if upperBound == nil {
		upperBound = append(lowerBound[:len(lowerBound):len(lowerBound)], 0)
	}
	err = a.useIterator(lowerBound, upperBound, func(iterator *pebbledb.Iterator) (err error) {
		if isFound = iterator.First(); isFound {
			value, err = codec.Decode(iterator.Value(), read)
		}
		return err
	})
	return value, isFound, err
}

func (a *archive) hasUnknownOutcome(key protocol.OperationKey) (bool, error) {
	position, _, err := readFirstValue(a, getOperationKey(key), nil, readPosition)
	return position == unknownPosition, err
}

// findFirstPosition returns the position of the first archived entry in or after slot.
func (a *archive) findFirstPosition(slot protocol.Slot) (uint64, bool, error) {
	return readFirstValue(a, getNumberKey(slotKeyPrefix, uint64(slot)), []byte{slotKeyPrefix + 1}, readPosition)
}

func (a *archive) addUnknownOutcomes(keys []protocol.OperationKey) error {
	return a.writeBatch(pebble.Sync, func(batch *pebbledb.Batch) (err error) {
		for _, key := range keys {
			err = errors.Join(err, batch.Set(getOperationKey(key), codec.AppendUint(nil, unknownPosition), nil))
		}
		return err
	})
}

// proveInclusion returns the audit path of an archived entry, and the finalization that it leads to.
func (a *archive) proveInclusion(position uint64) ([]protocol.Hash, *protocol.Certificate, error) {
	missingErr := fmt.Errorf("%w: %s lacks the proof of position %d", ErrCorrupt, a.store.getPath(archiveDirectory), position)
	certificate, isFound, err := readFirstValue(a, getNumberKey(certificateKeyPrefix, position+1), []byte{certificateKeyPrefix + 1}, protocol.ReadCertificate)
	if err != nil || !isFound {
		return nil, nil, errors.Join(err, missingErr)
	}
	path, err := convertProof(tlog.ProveRecord(int64(certificate.Checkpoint.LedgerSize), int64(position), newHashReader(func(level int, index uint64) (tlog.Hash, error) {
		hash, isFound, err := readFirstValue(a, getMerkleKey(level, index), nil, protocol.ReadHash)
		if err == nil && !isFound {
			err = missingErr
		}
		return tlog.Hash(hash), err
	})))
	return path, certificate, err
}
