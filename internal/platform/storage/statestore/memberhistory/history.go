// Package memberhistory stores the ledger entries in which one member is a party, whole, with a
// running balance per account. Writes are queued, and a read waits for those that it needs.
package memberhistory

import (
	"errors"
	"fmt"
	"iter"
	"log/slog"
	"os"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/platform/storage/pebbledb"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
)

const (
	// maxQueuedBytes bounds the batches that wait for Pebble. Beyond it, Add waits.
	maxQueuedBytes = 32 << 20
	// syncIntervalEntryCount bounds the ledger entries whose blocks must be read again after a crash.
	syncIntervalEntryCount = 1 << 15
	memtableSizeBytes      = 8 << 20
)

// update is the history of the entries up to ledgerSize that no earlier update has.
type update struct {
	batch      *pebbledb.Batch
	ledgerSize uint64
}

// History is the history of one member. One goroutine calls Add; any may call the other methods.
type History struct {
	directory string
	member    protocol.MemberIndex
	database  *pebbledb.DB
	users     sync.WaitGroup // The writer goroutine and the readers of database.

	mutex       sync.Mutex
	changed     *sync.Cond
	queue       []update
	queuedBytes int
	// The ledger sizes that Add has accepted, that Sync has asked for, that are readable and that are durable.
	addedSize, syncRequestSize, writtenSize, syncedSize uint64
	stallCount                                          uint64
	err                                                 error // The first failed write, or os.ErrClosed.
}

// Open opens the history of member in directory, and creates it if absent.
func Open(fs vfs.FS, directory string, member protocol.MemberIndex, logger *slog.Logger) (*History, error) {
	history := &History{directory: directory, member: member}
	history.changed = sync.NewCond(&history.mutex)
	var err error
	if history.database, err = pebbledb.Open(fs, directory, logger, pebbledb.Options{MemtableSizeBytes: memtableSizeBytes}); err != nil {
		return nil, err
	}
	if history.addedSize, err = history.readProgress(); err != nil {
		return nil, history.describeError(errors.Join(err, history.database.Close()))
	}
	history.writtenSize, history.syncedSize = history.addedSize, history.addedSize
	history.users.Go(history.runWriter)
	return history, nil
}

func (h *History) describeError(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("member history %s: %w", h.directory, err)
}

func (h *History) readProgress() (ledgerSize uint64, err error) {
	value, closer, err := h.database.Get([]byte{progressKeyPrefix})
	if errors.Is(err, pebble.ErrNotFound) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	defer closer.Close()
	return decodeProgress(h.member, value)
}

// GetLedgerSize returns the number of ledger entries that the history covers.
func (h *History) GetLedgerSize() uint64 {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.addedSize
}

// GetStallCount returns the number of calls of Add that found the queue full.
func (h *History) GetStallCount() uint64 {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.stallCount
}

// Add queues the member's part of the next chain block: its entries, the accounts that they post to
// and the ledger size after them. It retains none of the arguments.
func (h *History) Add(entries iter.Seq[ledger.Entry], accounts []ledger.AccountChange, ledgerSize uint64) error {
	var ownEntries []ledger.Entry
	for entry := range entries {
		if IsParty(h.member, entry.Operation) {
			ownEntries = append(ownEntries, entry)
		}
	}
	batch, err := h.buildBatch(ownEntries, accounts)
	if err != nil {
		return h.describeError(err)
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.queuedBytes > maxQueuedBytes {
		h.stallCount++
	}
	if err := h.waitUntilLocked(func() bool { return h.queuedBytes <= maxQueuedBytes }); err != nil {
		return err
	}
	h.queue, h.addedSize = append(h.queue, update{batch, ledgerSize}), ledgerSize
	h.queuedBytes += batch.Len()
	h.changed.Broadcast()
	return nil
}

// buildBatch derives the running balances backward from those after the last entry.
func (h *History) buildBatch(entries []ledger.Entry, accounts []ledger.AccountChange) (*pebbledb.Batch, error) {
	batch := h.database.NewBatch()
	if len(entries) == 0 {
		return batch, nil
	}
	balances := make(map[string]*uint64, len(entries))
	for index := range accounts {
		if change := &accounts[index]; change.Member == h.member {
			balances[string(change.Name)] = new(change.Balance)
		}
	}
	var key, value []byte
	for _, entry := range entries {
		key, value = appendEntryKey(key[:0], entry.Position), appendEntryValue(value[:0], &entry)
		if err := batch.Set(key, value, nil); err != nil {
			return nil, err
		}
	}
	for _, entry := range slices.Backward(entries) {
		if entry.Outcome != protocol.OutcomeApplied {
			continue
		}
		for postingIndex, posting := range slices.Backward(ledger.GetPostings(entry.Operation)) {
			if posting.Member != h.member {
				continue
			}
			balance := balances[string(posting.Account)]
			if balance == nil {
				return nil, fmt.Errorf("position %d posts to account %q, which is not among the given accounts", entry.Position, posting.Account)
			}
			key, value = appendPostingKey(key[:0], posting.Account, entry.Position, postingIndex), codec.AppendUint(value[:0], *balance)
			if err := batch.Set(key, value, nil); err != nil {
				return nil, err
			}
			*balance = undoPosting(*balance, &posting)
		}
	}
	return batch, nil
}

func (h *History) waitUntilLocked(isReached func() bool) error {
	for h.err == nil && !isReached() {
		h.changed.Wait()
	}
	return h.err
}

func (h *History) runWriter() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for h.waitUntilLocked(func() bool { return len(h.queue) > 0 || h.syncedSize < h.syncRequestSize }) == nil {
		next := update{ledgerSize: h.writtenSize}
		if len(h.queue) > 0 {
			next, h.queue[0], h.queue = h.queue[0], update{}, h.queue[1:]
			h.queuedBytes -= next.batch.Len()
		} else {
			next.batch = h.database.NewBatch()
		}
		isRequested := h.syncedSize < h.syncRequestSize && h.syncRequestSize <= next.ledgerSize
		needsSync := isRequested || next.ledgerSize-h.syncedSize >= syncIntervalEntryCount
		h.mutex.Unlock()
		err := h.writeUpdate(next, needsSync)
		h.mutex.Lock()
		if h.writtenSize = next.ledgerSize; needsSync {
			h.syncedSize = next.ledgerSize
		}
		if err != nil {
			h.err = h.describeError(err)
		}
		h.changed.Broadcast()
	}
}

func (h *History) writeUpdate(next update, needsSync bool) error {
	if !next.batch.Empty() || needsSync {
		if err := next.batch.Set([]byte{progressKeyPrefix}, encodeProgress(h.member, next.ledgerSize), nil); err != nil {
			return err
		}
		if err := next.batch.Commit(&pebble.WriteOptions{Sync: needsSync}); err != nil {
			return err
		}
	}
	return next.batch.Close()
}

// Sync makes everything that was added durable.
func (h *History) Sync() error {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	ledgerSize := h.addedSize
	h.syncRequestSize = ledgerSize
	h.changed.Broadcast()
	return h.waitUntilLocked(func() bool { return h.syncedSize >= ledgerSize })
}

// Close syncs and closes the history, after the reads in progress.
func (h *History) Close() error {
	err := h.Sync()
	h.mutex.Lock()
	h.err = h.describeError(os.ErrClosed)
	h.changed.Broadcast()
	h.mutex.Unlock()
	h.users.Wait()
	return errors.Join(err, h.describeError(h.database.Close()))
}
