// Package outboxservice drives the replica's outbox in a node. It adds the goroutines, timers and files,
// and makes requests wait for the machine's signals. It contains no ordering rule.
package outboxservice

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/errgroup"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/core/submission"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/replica/outbox"
	"github.com/lindqvist-cooperative/ledger/internal/storage/recordlog"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore"
	"github.com/lindqvist-cooperative/ledger/internal/storage/writemonitor"
)

// Limits of the event queues. On overflow the event is dropped: a lost block, notice or batch costs a resend, and a
// lost commit is recovered from the store.
const (
	maxQueuedBlockCount  = 1024
	maxQueuedNoticeCount = 256
	maxQueuedCommitCount = 64
)

const segmentSizeBytes = 8 << 20

// The entries of Config.Directory.
const (
	logDirectoryName    = "log"
	expiryDirectoryName = "expiries"
)

var errStopped = errors.New("the outbox is stopped")

// Store is the final ledger. *statestore.Store implements it.
type Store interface {
	outbox.LedgerReader
	GetHead() statestore.Head
}

// summaryStore is a Store as an outbox.Store.
type summaryStore struct{ Store }

func (s summaryStore) GetHead() *ledger.Summary { return s.Store.GetHead().Summary }

// ScreenIDs implements outbox.IDScreener.
func (s summaryStore) ScreenIDs(operations []protocol.Operation) {
	if screener, canScreen := s.Store.(outbox.IDScreener); canScreen {
		screener.ScreenIDs(operations)
	}
}

// Config connects a Service to a node.
type Config struct {
	outbox.Settings
	Directory string
	FS        vfs.FS
	Store     Store
	// UnauthenticatedDirectory, unless empty, may hold an UnauthenticatedOutbox in FS. The service reads only its envelopes.
	UnauthenticatedDirectory string
	// OfferCopyDirectory, unless empty, is in OfferCopyFS and on another volume than Directory. The first offer creates it.
	OfferCopyDirectory string
	OfferCopyFS        vfs.FS
	// ExternalSigners are payment keys besides those of PaymentSigner, which may be nil.
	ExternalSigners []protocol.ExternalSigner
	// IsInitialized states that an absent or empty Directory is that of a new node, and was not lost.
	IsInitialized bool
	// Send must not block for long. The recipients may include Self.
	Send func(protocol.Envelope)
	// ListOtherNodes, unless nil, returns the member's other nodes.
	ListOtherNodes func() []protocol.MemberIndex
	// BeforeWrite, unless nil, is called before each write to the log.
	BeforeWrite func()
	Logger      *slog.Logger
}

// Service is a node's outbox. Its methods are safe for concurrent use.
type Service struct {
	config        Config
	droppedEvents prometheus.Counter
	log           *recordlog.Log
	monitor       *paymentMonitor
	logWrites     writemonitor.Monitor
	delivery      deliveryMonitor
	signing       externalSigning
	applied       atomic.Pointer[ledger.Summary] // The last commit that the machine has received.

	pendingRequests pendingRequests
	rowLinks        rowLinks

	// lostOffersTimeMs is the content of lostOffersFileName, or 0.
	lostOffersTimeMs int64
	offerCopies      offerCopies
	// legSignatures is a semaphore of the counter legs that are being signed.
	legSignatures    chan struct{}
	receivedMessages chan []receivedMessage // Like routerItems.

	router        *outbox.Router // Owned by runRouter.
	routerBlocks  chan arrivedBlock
	routerCommits chan []*ledger.Diff
	routerItems   chan []outbox.Item // Holds all queued items as one slice. The outbox's limits bound it.
	quotaNotices  chan submission.QuotaNotice
	commits       chan []*ledger.Diff
	forwarded     outbox.ForwardQueue // From other members' nodes.
	sentBatches   chan []*protocol.Batch
	writes        chan *outbox.Write
	wakeups       chan []outbox.Signal // Like routerItems. The waiting requests bound it.
	stopped       chan struct{}        // Closed when err is set.

	// closeMutex keeps the files open during a write that must not hold mutex. Lock it first.
	closeMutex sync.RWMutex
	// mutex serializes the machine, which runs on its callers' goroutines.
	mutex        sync.Mutex
	machine      *outbox.Machine
	timer        *time.Timer // Runs the machine at deadline.
	deadline     time.Time
	err          error
	expiries     *expiryStore
	commitSignal chan struct{} // Closed and replaced after each commit.
	// unwrittenCharges belong to operations that await their fsync, so the outbox's limits bound them.
	unwrittenCharges []chargeRecord
}

// Open restores the outbox in config.Directory, and creates it if absent. Run must follow, because
// it closes the files.
func Open(config Config) (*Service, error) {
	s := &Service{
		config: config, legSignatures: make(chan struct{}, maxConcurrentLegSignatures),
		droppedEvents: promauto.With(config.Registerer).NewCounter(prometheus.CounterOpts{
			Name: "lindqvist_outbox_dropped_events_total", Help: "Blocks, commits, quota notices, batches and announcements dropped by a full queue.",
		}),
		routerBlocks:  make(chan arrivedBlock, maxQueuedBlockCount),
		routerCommits: make(chan []*ledger.Diff, maxQueuedCommitCount),
		routerItems:   make(chan []outbox.Item, 1),
		quotaNotices:  make(chan submission.QuotaNotice, maxQueuedNoticeCount),
		commits:       make(chan []*ledger.Diff, maxQueuedCommitCount),
		sentBatches:   make(chan []*protocol.Batch, maxQueuedBlockCount),
		wakeups:       make(chan []outbox.Signal, 1),
		writes:        make(chan *outbox.Write, 1),
		stopped:       make(chan struct{}),
		commitSignal:  make(chan struct{}),
	}
	s.applied.Store(config.Store.GetHead().Summary)
	s.openExternalSigning()
	s.monitor, s.receivedMessages = newPaymentMonitor(&s.config), make(chan []receivedMessage, 1)
	var err error
	if s.lostOffersTimeMs, err = readLostOffersTime(&config); err != nil {
		return nil, err
	}
	if s.expiries, err = openExpiryStore(config); err != nil {
		return nil, err
	}
	logDirectory := config.FS.PathJoin(config.Directory, logDirectoryName)
	if s.log, err = recordlog.Open(config.FS, logDirectory, recordlog.Options{SegmentSizeBytes: segmentSizeBytes}); err != nil {
		return nil, errors.Join(fmt.Errorf("open the outbox: %w", err), s.expiries.closeDatabase())
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.machine, s.router, err = outbox.New(outbox.Config{
		Settings: s.config.Settings, Store: summaryStore{config.Store}, Expiries: s.expiries, Observer: s.monitor, RunWrite: s.runUnlocked,
	}, s.scanLog)
	if err != nil {
		return nil, errors.Join(fmt.Errorf("restore the outbox from %s: %w", logDirectory, err), s.closeFiles())
	}
	if err := errors.Join(s.restoreAnnouncements(), s.recoverOffers()); err != nil {
		return nil, errors.Join(err, s.closeFiles())
	}
	s.addUnauthenticatedEnvelopes()
	if count := s.machine.CountPending(); count > 0 {
		config.Logger.Info("resending the outbox", "operation_count", count)
	}
	s.timer = time.AfterFunc(math.MaxInt64, s.advanceMachine)
	return s, nil
}

func (s *Service) scanLog(visit func(segment uint32, payload []byte) error) error {
	return s.log.Scan(recordlog.Location{}, func(location recordlog.Location, payload []byte) error {
		if err := visit(location.Segment, payload); err != nil {
			return fmt.Errorf("segment %d, offset %d: %w", location.Segment, location.Offset, err)
		}
		return nil
	})
}

// Run writes, routes and resolves operations until ctx ends or a disk fails.
func (s *Service) Run(ctx context.Context) error {
	defer s.timer.Stop()
	s.advanceMachine()
	var group errgroup.Group
	for _, run := range []func() error{s.runWriter, s.runRouter, s.runResolver, s.runWakeups, s.runConfirmer, s.runSigning} {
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
	s.signing.cancel()
	_ = group.Wait() // The first failure is in s.err.
	if errors.Is(s.err, errStopped) {
		return s.closeFiles()
	}
	return errors.Join(s.err, s.closeFiles())
}

func (s *Service) closeFiles() error {
	s.closeMutex.Lock()
	defer s.closeMutex.Unlock()
	return errors.Join(s.log.Close(), s.offerCopies.closeLog(), s.expiries.closeDatabase())
}

func (s *Service) stopService(err error) { s.runStep(func() { s.machine.Stop(err) }) }

// HandleBlock reports a block that the DAG accepted. It does not block.
func (s *Service) HandleBlock(block *protocol.Block) {
	s.machine.ObserveBlock(block)
	offerEvent(s, s.routerBlocks, arrivedBlock{block, s.config.GetTime()})
}

// HandleConditions reports what a step of consensus has learned for the router. It does not block.
func (s *Service) HandleConditions(conditions submission.Conditions, notices []submission.QuotaNotice) {
	conditions.SigningDelay = time.Duration(s.signing.delay.Load())
	s.router.ObserveConditions(conditions)
	for _, notice := range notices {
		offerEvent(s, s.quotaNotices, notice)
	}
}

// HandleTentativeChain reports the executed chain above the last commit, in ascending order. The
// caller must not modify chain afterwards. It does not block.
func (s *Service) HandleTentativeChain(chain []*ledger.Diff) { s.machine.ObserveTentativeChain(chain) }

// HandleCommit reports diffs that the store has committed. It does not block.
func (s *Service) HandleCommit(diffs []*ledger.Diff) {
	if len(diffs) > 0 {
		offerEvent(s, s.routerCommits, diffs) // It must precede the items that the machine derives from diffs.
		offerEvent(s, s.commits, diffs)
	}
}

// HandleBatches reports batches from a peer, whose signatures are verified. The service writes the
// markers of its member's expired attempts among them. Another node of the member writes its own, and may have
// extended the attempt. It does not block.
func (s *Service) HandleBatches(from protocol.MemberIndex, batches []*protocol.Batch) {
	for _, batch := range batches {
		if s.machine.IsForwarded(batch) && !slices.Contains(s.listOtherNodes(), from) && s.forwarded.AddBatch(from, batch) {
			s.droppedEvents.Inc()
		}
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
		s.droppedEvents.Inc()
	}
}
