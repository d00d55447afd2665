// Package statestore holds the final state: balances, consumed IDs, the ledger's entries with their
// Merkle log, and the history of the node's own member.
//
// The chain log is the source of truth, and a commit costs one fsync of it. Every other file is
// derived: a background savepoint makes it durable, and Open replays the log from the savepoint.
// docs/storage.md describes the files.
package statestore

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"runtime"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/storage/durablefile"
	"github.com/lindqvist-cooperative/ledger/internal/storage/recordlog"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore/accounttable"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore/arrayfile"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore/idindex"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore/memberhistory"
)

var (
	// ErrCorrupt reports stored data that fails its checksum or is missing.
	ErrCorrupt = durablefile.ErrCorrupt
	// ErrOutOfRange reports a height, position or size that the committed ledger does not have.
	ErrOutOfRange = errors.New("out of range")
	// ErrUnknownAccount reports a statement query for an account that the member does not have.
	ErrUnknownAccount = errors.New("unknown account")
	// ErrClosed reports a call after Close.
	ErrClosed = errors.New("the state store is closed")
)

// BlockReader reads blocks that are durable. It must be safe for concurrent use.
type BlockReader interface {
	ReadBlock(protocol.Hash) (*protocol.Block, error)
}

// Config configures a Store. FS, Registerer and Logger are optional.
type Config struct {
	Directory string
	FS        vfs.FS
	Network   *protocol.Network
	Self      protocol.MemberIndex
	// OpenBalances opens the opening balances file. With a savepoint, only a gap in the history needs it.
	OpenBalances func() (io.ReadCloser, error)
	// Blocks must be usable during Open, which reads the blocks of the latest commits.
	Blocks BlockReader
	// NewReferences, unless nil, defines the keys of FindByReference. Its Extract must use the given Network,
	// which has an entry's epoch before the entry is indexed.
	NewReferences func(*protocol.Network) (memberhistory.References, error)
	// MaxIDFilterSizeBytes is idindex.Config.MaxFilterSizeBytes.
	MaxIDFilterSizeBytes int
	// KeepEntries, unless nil, is called before Prune deletes the entries in [first, end). An error prevents that.
	KeepEntries func(first, end uint64, yield func() error) error
	// CapturesSnapshots requires a consumer of GetCaptures.
	CapturesSnapshots bool
	Registerer        prometheus.Registerer
	Logger            *slog.Logger
}

// Head is the latest committed chain block.
type Head struct {
	*ledger.Summary
	Certificate *protocol.Certificate // Nil at genesis, and at a snapshot until the next commit.
}

// Transition is the end of an epoch: its last finalization and the configuration that follows.
type Transition struct {
	Certificate   *protocol.Certificate
	Configuration *protocol.Configuration
}

// headState is the immutable state that one commit publishes.
type headState struct {
	Head
	location    recordlog.Location // Of the commit record. Zero at genesis.
	transitions []Transition
	// references lists the chain blocks within the maximum lifetime of the head, by ascending slot.
	references []protocol.Reference
	superseded chan struct{} // Closed by the next commit.
}

// Store is the final state. It is safe for concurrent use and implements ledger.FinalState.
type Store struct {
	config Config
	limits limits

	directoryLock io.Closer
	log           *recordlog.Log
	accounts      *accounttable.Table
	ids           *idindex.Index
	heights       *arrayfile.File
	merkleNodes   *arrayfile.File
	history       *memberhistory.History
	blocks        *blockCache
	leaves        leafCache
	metrics       *metrics
	archive       archive
	decisions     archive

	coverage          atomic.Pointer[Coverage]
	coverageMutex     sync.Mutex // Serializes updateCoverage.
	disputedRanges    atomic.Pointer[[]Gap]
	correctedEnd      atomic.Uint64 // No entry from this position on has a corrected slot.
	cachedGapBalances atomic.Pointer[gapBalances]
	openingBalances   atomic.Pointer[map[string]uint64] // The result of readOwnOpeningBalances, or nil until it is needed.
	captures          chan *Capture
	isCapturing       atomic.Bool

	head atomic.Pointer[headState]
	// applyMutex is held while accounts and IDs are ahead of head.
	applyMutex sync.RWMutex

	commitMutex             sync.Mutex
	recordBuffer            []byte
	bytesSinceLastSavepoint int
	isWritingSavepoint      atomic.Bool
	isSavepointRequested    atomic.Bool
	savepointHeight         atomic.Uint64

	// ctx ends at Close or at the first failed write, which is then its cause.
	ctx        context.Context
	cancel     context.CancelCauseFunc
	background sync.WaitGroup
}

var (
	_ ledger.FinalState = (*Store)(nil)
	_ ledger.Prefetcher = (*Store)(nil)
)

// GetSelf returns the member whose history the store holds.
func (s *Store) GetSelf() protocol.MemberIndex { return s.config.Self }

// GetHead returns the latest committed chain block.
func (s *Store) GetHead() Head { return s.head.Load().Head }

// GetTransitions returns one transition per finished epoch. The caller must not modify them.
func (s *Store) GetTransitions() []Transition { return s.head.Load().transitions }

// GetEpochEndSlot returns the slot of the last checkpoint of an epoch that has ended.
func (s *Store) GetEpochEndSlot(number uint32) protocol.Slot {
	return s.GetTransitions()[number].Certificate.Checkpoint.Slot
}

// GetAccount implements ledger.FinalState. During a commit it returns the old or the new value.
func (s *Store) GetAccount(member protocol.MemberIndex, name []byte) (ledger.Account, bool) {
	account, isFound := s.accounts.Get(member, name)
	runtime.KeepAlive(s)
	return account, isFound
}

// PrefetchOperations implements ledger.Prefetcher.
func (s *Store) PrefetchOperations(operations []*protocol.Operation) {
	s.accounts.Prefetch(operations)
	keys := make([]protocol.OperationKey, 0, ledger.PrefetchWindowSize)
	for _, operation := range operations {
		keys = append(keys, operation.GetKey())
	}
	s.ids.Prefetch(keys)
	runtime.KeepAlive(s)
}

// ReadAccount returns an account as of the returned head. After an error, which is a memory error, every Commit fails.
func (s *Store) ReadAccount(member protocol.MemberIndex, name []byte) (ledger.Account, bool, Head, error) {
	s.applyMutex.RLock()
	defer s.applyMutex.RUnlock()
	account, isFound, err := s.accounts.GetVerified(member, name)
	return account, isFound, s.GetHead(), s.stopOnError(err)
}

// FindConsumption implements ledger.FinalState. It may omit a consumption that is older than the
// duplicate window of the head.
func (s *Store) FindConsumption(key protocol.OperationKey) (ledger.Consumption, bool, error) {
	return s.ids.FindInWindow(key)
}

// waitForAppliedHead returns the head once it includes everything that the account table and the ID
// index held at the call.
func (s *Store) waitForAppliedHead() Head {
	s.applyMutex.RLock()
	defer s.applyMutex.RUnlock()
	return s.GetHead()
}

// WaitForCommit returns once the head's height exceeds afterHeight.
func (s *Store) WaitForCommit(ctx context.Context, afterHeight uint64) error {
	for head := s.head.Load(); head.Height <= afterHeight; head = s.head.Load() {
		select {
		case <-head.superseded:
		case <-ctx.Done():
			return ctx.Err()
		case <-s.ctx.Done():
			return context.Cause(s.ctx)
		}
	}
	return nil
}

// stopOnError returns err, and makes it the result of every later Commit unless it is nil.
func (s *Store) stopOnError(err error) error {
	if err != nil {
		s.cancel(err)
	}
	return err
}

// Close stops the background work and closes the files. It writes no savepoint, so every start takes
// the recovery path. Account look-ups cannot report an error, so they keep working: the table is
// freed with the Store.
func (s *Store) Close() error {
	s.commitMutex.Lock()
	defer s.commitMutex.Unlock()
	if s.directoryLock == nil {
		return nil
	}
	s.cancel(ErrClosed)
	s.background.Wait()
	errs := []error{s.archive.closeDatabase(), s.decisions.closeDatabase()}
	for _, earlier := range s.GetCoverage().earlierRanges {
		errs = append(errs, earlier.ids.Close())
	}
	if s.history != nil {
		errs = append(errs, s.history.Close())
	}
	if s.ids != nil {
		errs = append(errs, s.ids.Close())
	}
	for _, file := range []*arrayfile.File{s.heights, s.merkleNodes} {
		if file != nil {
			errs = append(errs, file.Close())
		}
	}
	if s.log != nil {
		errs = append(errs, s.log.Close())
	}
	if s.accounts != nil {
		runtime.AddCleanup(s, (*accounttable.Table).Release, s.accounts)
	}
	errs = append(errs, s.directoryLock.Close())
	s.directoryLock = nil
	if err := errors.Join(errs...); err != nil {
		return fmt.Errorf("close state store %s: %w", s.config.Directory, err)
	}
	return nil
}
