// Package statestore holds the final state: balances, consumed IDs, the ledger's entries with their
// Merkle log, and the history of the node's own member.
//
// The chain log is the source of truth, and a commit costs one fsync of it. Every other file is
// derived: a background savepoint makes it durable, and Open replays the log from the savepoint.
// docs/reference/node.md describes the files.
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
//
// It only opens and closes its parts, each of which has one job. A part can use the parts that it embeds, and no other.
type Store struct {
	*finalState
	*ledgerReader
	*memberReader
	*idResolver
	*committer
	*pruner
	*repairer
	*verifier

	directoryLock io.Closer
}

// ledgerReader serves the held entries of all members, with their chain blocks and proofs.
type ledgerReader struct {
	*finalState
	blocks *blockCache
	leaves leafCache
}

// memberReader serves the member's own accounts, listings and statements.
type memberReader struct {
	*ledgerReader
	cachedGapBalances atomic.Pointer[gapBalances]
	openingBalances   atomic.Pointer[map[string]uint64] // The result of readOwnOpeningBalances, or nil until it is needed.
}

// idResolver states what the ledger holds about an ID.
type idResolver struct{ *ledgerReader }

// committer extends the ledger, and writes savepoints and captures for snapshots.
type committer struct {
	*ledgerReader
	metrics     *metrics
	captures    chan *Capture
	isCapturing atomic.Bool

	commitMutex             sync.Mutex
	recordBuffer            []byte
	bytesSinceLastSavepoint int
	isWritingSavepoint      atomic.Bool
	savepointHeight         atomic.Uint64
}

// pruner changes which ranges of the ledger are held: it deletes old ones, and installs snapshots.
type pruner struct {
	*ledgerReader
	*memberReader
	*committer
}

// repairer fills the gaps in the member's history, and corrects its slots.
type repairer struct{ *pruner }

// verifier checks a store from an unauthenticated backup.
type verifier struct{ *memberReader }

func newStore(config Config, limits limits) *Store {
	state := &finalState{config: config, limits: limits}
	state.archive.store, state.archive.directoryName = state, archiveDirectory
	state.decisions.store, state.decisions.directoryName = state, decisionDirectory
	state.coverage.Store(&Coverage{})
	state.ctx, state.cancel = context.WithCancelCause(context.Background())
	reader := &ledgerReader{finalState: state, blocks: newBlockCache(config.Blocks)}
	reader.leaves.readers = make(chan struct{}, maxLeafReaderCount)
	store := &Store{
		finalState: state, ledgerReader: reader, memberReader: &memberReader{ledgerReader: reader}, idResolver: &idResolver{reader},
		committer: &committer{ledgerReader: reader, metrics: newMetrics(reader), captures: make(chan *Capture, 1)},
	}
	store.pruner = &pruner{reader, store.memberReader, store.committer}
	store.repairer, store.verifier = &repairer{store.pruner}, &verifier{store.memberReader}
	return store
}

var (
	_ ledger.FinalState = (*Store)(nil)
	_ ledger.Prefetcher = (*Store)(nil)
)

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
		runtime.AddCleanup(s.finalState, (*accounttable.Table).Release, s.accounts)
	}
	errs = append(errs, s.directoryLock.Close())
	s.directoryLock = nil
	if err := errors.Join(errs...); err != nil {
		return fmt.Errorf("close state store %s: %w", s.config.Directory, err)
	}
	return nil
}
