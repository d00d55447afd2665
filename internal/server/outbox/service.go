// Package outbox is the concurrent side of submission. It stores accepted operations durably, runs
// the router until each is terminal, and answers repeats, status queries and waiters.
package outbox

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/core/submission"
	"github.com/lindqvist-cooperative/ledger/internal/platform/storage/recordlog"
	"github.com/lindqvist-cooperative/ledger/internal/platform/storage/statestore"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/memo"
)

// Limits of the event queues. On overflow the event is dropped: a lost block or batch costs a resend, and a
// lost commit is recovered from the store.
const (
	maxQueuedBlockCount    = 1024
	maxQueuedCommitCount   = 64
	maxForwardedBatchCount = 64
)

var errStopped = errors.New("the outbox is stopped")

// Store is the final ledger. *statestore.Store implements it.
type Store interface {
	GetHead() statestore.Head
	FindEntry(protocol.OperationKey) (ledger.Entry, bool, error)
	ConfirmExpiry(*protocol.Operation) error
	CheckIDCoverage(protocol.MemberIndex) error
	GetAccount(protocol.MemberIndex, []byte) (ledger.Account, bool)
	HasChainBlock(protocol.Reference) bool
}

// Config connects a Service to a node.
type Config struct {
	Directory string
	FS        vfs.FS
	Network   *protocol.Network
	Self      protocol.MemberIndex
	// PaymentSigner is nil on a node that accepts only client-signed batches.
	PaymentSigner protocol.Signer
	Keyring       *memo.Keyring
	Store         Store
	Peers         protocol.PeerView
	// Send must not block for long. The recipients may include Self.
	Send func(protocol.Envelope)
	// IgnoresStalls turns off the refusal on queueing delay, so that a partitioned node accepts
	// operations up to the size limits. It is off because accepted operations then have no latency
	// bound; turn it on to test long partitions. See journal/admission-control.md.
	IgnoresStalls bool
	Registerer    prometheus.Registerer
	Logger        *slog.Logger
	// GetTime returns the node's time. Only that may be compared with ledger time.
	GetTime func() time.Time
	// IsReady reports whether the node has caught up and finality advances. It must not call the service.
	IsReady func() bool
	// AcceptsUnverifiableIDs lets the member pay while the store lacks some of its history. It is off because
	// an ID from that history would be paid again; turn it on if no member has it. See journal/id-life-cycle.md.
	AcceptsUnverifiableIDs bool
}

// Service is a node's outbox. Its methods are safe for concurrent use.
type Service struct {
	config  Config
	metrics *metrics
	log     *recordlog.Log

	router        *submission.Router // Owned by runRouter once Run starts.
	routerBlocks  chan arrivedBlock
	routerCommits chan []*ledger.Diff
	routerWork    chan []logItem
	commits       chan []*ledger.Diff
	wakeups       []chan struct{}                   // Of resolved records. Owned by runResolver.
	unrouted      []logItem                         // Markers and released rows. Owned by runResolver.
	unforwarded   map[protocol.Hash]*protocol.Batch // For their debtors' nodes. Owned by runResolver.
	forwarded     chan *protocol.Batch              // From other members' nodes.
	writeSignal   chan struct{}
	syncSchedule  *syncSchedule
	stopped       chan struct{} // Closed when err is set.

	newestSlot     atomic.Uint64 // The highest slot of an accepted block.
	queueingDelay  atomic.Int64  // The router's measurement, as a time.Duration.
	tentativeChain atomic.Pointer[[]*ledger.Diff]

	// closeMutex keeps the files open during a write that must not hold mutex. Lock it first.
	closeMutex sync.RWMutex
	// mutex covers a store look-up together with the insertion of a record. A commit is therefore
	// either seen by the look-up, or applied to the record afterwards.
	mutex        sync.Mutex
	err          error
	final        *ledger.Summary // The last commit applied to records. The store may be ahead.
	records      map[protocol.OperationKey]*record
	memberCounts [protocol.MaxMemberCount]int32 // The number of records of each member.
	minExpiryMs  int64                          // No record has an earlier check time.
	expiries     *expiryStore
	openItems    []logItem // The content of openGroup.
	backlog      backlog   // The records that wait for the network.
	blocked      backlog   // The other records. Their age says nothing about load.
	tentative    tentativeIndex
	openGroup    *writeGroup
	lastLocation recordlog.Location
	commitSignal chan struct{} // Closed and replaced after each commit.

	governanceCounts [protocol.MaxMemberCount]int32 // The governance actions among memberCounts.
	debits           debitSums
	orderedRequests  []*orderedRequest
}

// Open restores the outbox in config.Directory, and creates it if absent. Run must follow, because
// it closes the files.
func Open(config Config) (*Service, error) {
	s := &Service{
		config:        config,
		metrics:       newMetrics(config.Registerer),
		routerBlocks:  make(chan arrivedBlock, maxQueuedBlockCount),
		routerCommits: make(chan []*ledger.Diff, maxQueuedCommitCount),
		routerWork:    make(chan []logItem, 1),
		commits:       make(chan []*ledger.Diff, maxQueuedCommitCount),
		unforwarded:   map[protocol.Hash]*protocol.Batch{},
		forwarded:     make(chan *protocol.Batch, maxForwardedBatchCount),
		debits:        debitSums{},
		writeSignal:   make(chan struct{}, 1),
		syncSchedule:  newSyncSchedule(),
		stopped:       make(chan struct{}),
		final:         config.Store.GetHead().Summary,
		records:       map[protocol.OperationKey]*record{},
		openGroup:     newWriteGroup(0),
		commitSignal:  make(chan struct{}),
		backlog:       backlog{maxCount: maxBacklogCount, maxSizeBytes: maxBacklogSizeBytes},
	}
	s.router = submission.NewRouter(submission.RouterConfig{
		Network: config.Network, Self: config.Self, PaymentSigner: config.PaymentSigner, Peers: config.Peers,
	}, config.GetTime(), s.final.Checkpoint)
	var err error
	if s.expiries, err = openExpiryStore(config); err != nil {
		return nil, err
	}
	logDirectory := config.FS.PathJoin(config.Directory, "log")
	if s.log, err = recordlog.Open(config.FS, logDirectory, recordlog.Options{SegmentSizeBytes: segmentSizeBytes}); err != nil {
		return nil, errors.Join(fmt.Errorf("open the outbox: %w", err), s.expiries.closeDatabase())
	}
	if err := s.restoreRecords(); err != nil {
		return nil, errors.Join(fmt.Errorf("restore the outbox from %s: %w", logDirectory, err), s.closeFiles())
	}
	if len(s.records) > 0 {
		config.Logger.Info("resending the outbox", "operation_count", len(s.records))
	}
	return s, nil
}

// Run writes, routes and resolves operations until ctx ends or a disk fails.
func (s *Service) Run(ctx context.Context) error {
	var group errgroup.Group
	for _, run := range []func() error{s.runWriter, s.runRouter, s.runResolver} {
		group.Go(func() error {
			if err := run(); err != nil {
				s.stopService(err)
			}
			return nil
		})
	}
	select {
	case <-ctx.Done():
		s.stopService(errStopped)
	case <-s.stopped:
	}
	_ = group.Wait() // The first failure is in s.err.
	if errors.Is(s.err, errStopped) {
		return s.closeFiles()
	}
	return errors.Join(s.err, s.closeFiles())
}

func (s *Service) closeFiles() error {
	s.closeMutex.Lock()
	defer s.closeMutex.Unlock()
	return errors.Join(s.log.Close(), s.expiries.closeDatabase())
}

func (s *Service) stopService(err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.stopLocked(err)
}

func (s *Service) stopLocked(err error) {
	if s.err == nil {
		s.err = err
		close(s.stopped)
	}
}

// HandleBlock reports a block that the DAG accepted. It does not block.
func (s *Service) HandleBlock(block *protocol.Block) {
	if uint64(block.Slot) > s.newestSlot.Load() {
		s.newestSlot.Store(uint64(block.Slot))
	}
	offerEvent(s, s.routerBlocks, arrivedBlock{block, s.config.GetTime()})
}

// HandleTentativeChain reports the executed chain above the last commit, in ascending order. The
// caller must not modify chain afterwards. It does not block.
func (s *Service) HandleTentativeChain(chain []*ledger.Diff) { s.tentativeChain.Store(&chain) }

// HandleCommit reports diffs that the store has committed. It does not block.
func (s *Service) HandleCommit(diffs []*ledger.Diff) {
	if len(diffs) > 0 {
		offerEvent(s, s.commits, diffs)
		offerEvent(s, s.routerCommits, diffs)
	}
}

// WaitForResolver returns once few commits are queued. Each holds its blocks in memory, so the caller
// of HandleCommit must not run far ahead during a long catch-up.
func (s *Service) WaitForResolver(ctx context.Context) {
	const maxCommitCount = 2
	for ctx.Err() == nil && max(len(s.commits), len(s.routerCommits)) >= maxCommitCount {
		time.Sleep(time.Millisecond)
	}
}

func offerEvent[T any](s *Service, queue chan<- T, event T) {
	select {
	case queue <- event:
	default:
		s.metrics.droppedEvents.Inc()
	}
}
