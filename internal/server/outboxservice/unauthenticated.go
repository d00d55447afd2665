package outboxservice

import (
	"errors"
	"log/slog"
	"os"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/replica/outbox"
	"github.com/lindqvist-cooperative/ledger/internal/storage/pebbledb"
	"github.com/lindqvist-cooperative/ledger/internal/storage/recordlog"
)

// maxCopiedBatchBytes bounds the memory of CopyProvenExpiries.
const maxCopiedBatchBytes = 1 << 20

// UnauthenticatedOutbox is the outbox of a backup that anyone may have altered, beside its verified ledger.
type UnauthenticatedOutbox struct {
	FS        vfs.FS
	Directory string
	Network   *protocol.Network
	Self      protocol.MemberIndex
	Store     Store
	Logger    *slog.Logger
}

func (u UnauthenticatedOutbox) hasEntry(name string) bool {
	_, err := u.FS.Stat(u.FS.PathJoin(u.Directory, name))
	return !errors.Is(err, os.ErrNotExist)
}

// CopyProvenExpiries adds each expiry that the ledger confirms to the outbox in targetDirectory. It copies no signed
// counter leg, because a stored one is exempt from a token's limits.
func (u UnauthenticatedOutbox) CopyProvenExpiries(targetDirectory string) (err error) {
	if !u.hasEntry(expiryDirectoryName) {
		return nil
	}
	source, err := pebbledb.Open(u.FS, u.FS.PathJoin(u.Directory, expiryDirectoryName), u.Logger, pebbledb.Options{})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, source.Close()) }()
	target, err := pebbledb.Open(u.FS, u.FS.PathJoin(targetDirectory, expiryDirectoryName), u.Logger, pebbledb.Options{FlushesOnSync: true})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, target.Close()) }()
	iterator, err := source.NewIter(nil)
	if err != nil {
		return err
	}
	for iterator.First(); iterator.Valid() && err == nil; {
		err = u.copyBatch(iterator, target)
	}
	return errors.Join(err, iterator.Close())
}

func (u UnauthenticatedOutbox) copyBatch(iterator *pebbledb.Iterator, target *pebbledb.DB) error {
	batch := target.NewBatch()
	defer batch.Close()
	for ; iterator.Valid() && batch.Len() < maxCopiedBatchBytes; iterator.Next() {
		expiry, err := decodeExpiry(iterator.Value())
		if err != nil || !u.isKeyOfExpiry(string(iterator.Key()), expiry.Operation) {
			continue
		}
		isProven, err := u.isExpiryProven(expiry)
		if isProven {
			err = batch.Set(iterator.Key(), iterator.Value(), nil)
		}
		if err != nil {
			return err
		}
	}
	return batch.Commit(pebble.Sync)
}

func (u UnauthenticatedOutbox) isKeyOfExpiry(key string, operation *protocol.Operation) bool {
	isSequenceKey := len(key) == len(encodeSequenceKey(0)) && key[0] == sequenceKeyPrefix
	return key == string(encodeOperationKey(operation.GetKey())) || (isSequenceKey && operation.Member == u.Self)
}

// isExpiryProven requires a marker that followed the expiry time, and no payment before the expiry. A marker
// that holds its attempt needs no stored expiry.
func (u UnauthenticatedOutbox) isExpiryProven(expiry outbox.Expiry) (bool, error) {
	resolution, err := u.Store.ResolveID(expiry.Operation.GetKey())
	if err != nil || !u.isMarked(&resolution, expiry.Operation) || resolution.Marker.Operation.DecodeExpiredAttempt() != nil {
		return false, err
	}
	isPaidBefore := resolution.IsApplied() && resolution.Entry.Position < max(expiry.LedgerSize, resolution.Marker.Position)
	return !isPaidBefore && expiry.LedgerSize <= u.Store.GetHead().Checkpoint.LedgerSize, nil
}

func (u UnauthenticatedOutbox) isMarked(resolution *ledger.IDResolution, operation *protocol.Operation) bool {
	return resolution.Marker.Operation != nil && operation.ExpiresAtMs < u.Network.GetSlotTimeMs(resolution.Marker.Slot)
}

// scanOperations passes each logged attempt to visit, in order. It uses only FS and Directory.
func (u UnauthenticatedOutbox) scanOperations(visit func(*protocol.Operation) error) error {
	if !u.hasEntry(logDirectoryName) {
		return nil
	}
	log, err := recordlog.Open(u.FS, u.FS.PathJoin(u.Directory, logDirectoryName), recordlog.Options{SegmentSizeBytes: segmentSizeBytes})
	if err != nil {
		return err
	}
	err = log.Scan(recordlog.Location{}, func(_ recordlog.Location, payload []byte) error {
		operations, err := outbox.DecodeLoggedOperations(payload)
		for _, operation := range operations {
			if err := visit(operation); err != nil {
				return err
			}
		}
		return err
	})
	return errors.Join(err, log.Close())
}

// ListUnresolvedOperations returns the last logged attempt of each ID, unless the ledger shows its outcome.
func (u UnauthenticatedOutbox) ListUnresolvedOperations() (unresolved []*protocol.Operation, _ error) {
	indexes := map[protocol.OperationKey]int{}
	err := u.scanOperations(func(operation *protocol.Operation) error {
		isResolved, err := u.isResolved(operation)
		if err != nil {
			return err
		}
		if index, isListed := indexes[operation.GetKey()]; isListed && isResolved {
			unresolved[index] = nil // The ledger shows only the outcome of the last attempt.
		} else if isListed {
			unresolved[index] = operation
		} else if !isResolved {
			indexes[operation.GetKey()], unresolved = len(unresolved), append(unresolved, operation)
		}
		return nil
	})
	return slices.DeleteFunc(unresolved, func(operation *protocol.Operation) bool { return operation == nil }), err
}

func (u UnauthenticatedOutbox) isResolved(operation *protocol.Operation) (bool, error) {
	resolution, err := u.Store.ResolveID(operation.GetKey())
	isExecuted := resolution.Entry.Operation != nil && resolution.Entry.Operation.Hash == operation.Hash
	return resolution.IsApplied() || isExecuted || u.isMarked(&resolution, operation), err
}
