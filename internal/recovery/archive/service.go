package archive

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/recovery/fairqueue"
	"github.com/lindqvist-cooperative/ledger/internal/storage/durablefile"
)

// failureBackoff spaces the attempts after an error, which is often a full disk.
const failureBackoff = 3 * time.Second

// Config connects a Service to a node. Registerer is optional.
type Config struct {
	*Store
	// KeepsOnlyShare is history.archive = "share": the node holds only the segments of which it is a keeper.
	KeepsOnlyShare bool
	// Self is the index of this node among peers.
	Self  protocol.MemberIndex
	Peers protocol.PeerView
	Send  func(protocol.Envelope)
	// IsCatchingUp and IsSpaceCritical suspend the downloads.
	IsCatchingUp, IsSpaceCritical func() bool
	// ServesOwnEntries is false for a peer of release 0.4.0, whose response to fetchOwnPage is always empty.
	ServesOwnEntries func(peer protocol.MemberIndex) bool
	// ReportCorruption receives an error that shows damage to the state store or the blocks.
	ReportCorruption func(error)
	// ScrubStores verifies the checksums of the state store and the blocks. It calls yield between its steps.
	ScrubStores func(yield func(sizeBytes int) error) error
	Registerer  prometheus.Registerer
}

// Service is a node's part in the archive: it polls the peers' inventories, downloads what the node must hold, deletes what
// it need not, and serves the rest. None of that affects the node's readiness.
type Service struct {
	Config
	exchange
	metrics metrics
	// The intervals follow the merge depth, as the shortest retention period does.
	mergeDepth, tickInterval, responseTimeout time.Duration

	assignmentMutex sync.Mutex
	assignmentEpoch *protocol.Epoch
	assignment      *assignment

	handoverEpochs atomic.Pointer[handoverEpochs]

	inventories  sync.Map // By peer: its latest inventory, while it responds.
	confirmation atomic.Pointer[confirmation]
	assessment   atomic.Pointer[assessment]
	// workError is the result of the latest attempt to download or delete.
	workError atomic.Pointer[error]
	// scrubError is the result of the latest call of ScrubStores.
	scrubError atomic.Pointer[error]

	// checkedLedgerSize is where checkHeldEntries continues. The scrubber verifies the chunks that the ledger had at the start.
	checkedLedgerSize uint64

	remoteReads chan struct{} // A semaphore.
	// hasCongestionReport is set by ReportConditions, and cleared by the downloader.
	hasCongestionReport atomic.Bool
}

// NewService returns a service, which needs calls of Run and RunServer.
func NewService(config Config) *Service {
	s := &Service{Config: config, responseTimeout: responseTimeout, remoteReads: make(chan struct{}, maxRemoteReadCount), exchange: exchange{
		requests: fairqueue.New[peerRequest](maxPeerRequestCount), waiters: map[responseKey]chan body{},
	}}
	s.mergeDepth = time.Duration(s.Network.Timing.MergeDepthMs) * time.Millisecond
	s.tickInterval = min(time.Second, s.mergeDepth/16)
	s.checkedLedgerSize = s.getLedgerSize()
	s.metrics = newMetrics(s)
	return s
}

// Run returns nil when ctx ends. Errors are logged and reported in the status: the ledger does not depend on this work.
func (s *Service) Run(ctx context.Context) error {
	var group sync.WaitGroup
	group.Go(func() { s.pollRegion(ctx) })
	group.Go(func() { s.runPolls(ctx) })
	group.Go(func() { s.runScrubber(ctx) })
	group.Go(func() { s.runStoreScrubber(ctx) })
	group.Go(func() { s.runClaimsWriter(ctx) })
	for downloads := newDownloader(s); ctx.Err() == nil; {
		if err := s.checkHeldEntries(ctx); err != nil && ctx.Err() == nil {
			s.workError.Store(&err)
			s.reportReadError(err)
			sleepFor(ctx, failureBackoff)
			continue
		}
		// Until it reaches the proven end of its epoch, the node's ledger may be the work of retired keys.
		if s.IsCatchingUp() || s.Network.IsBeforeProvenEpoch(s.Network.GetCurrentEpoch().Number) {
			sleepFor(ctx, s.tickInterval)
			continue
		}
		err := s.DeleteSurplus()
		hasProgress, downloadErr := downloads.runStep(ctx)
		err = errors.Join(err, downloadErr)
		if s.workError.Store(&err); err != nil && ctx.Err() == nil {
			s.Logger.Error("archive work failed, and is repeated later", "error", err)
			s.metrics.failures.Inc()
			sleepFor(ctx, failureBackoff)
		} else if !hasProgress {
			sleepFor(ctx, s.tickInterval)
		}
	}
	group.Wait()
	return nil
}

// checkHeldEntries scans the state's entries, and verifies the chunks that the ledger has reached since the last call.
func (s *Service) checkHeldEntries(ctx context.Context) error {
	ledgerSize := s.getLedgerSize()
	if err := errors.Join(s.scanStateEntries(ctx.Err), s.verifyChunks(Range{s.checkedLedgerSize, ledgerSize})); err != nil {
		return err
	}
	s.checkedLedgerSize = ledgerSize
	return nil
}

// runClaimsWriter saves the claims once per quarter of the merge depth, and when ctx ends.
func (s *Service) runClaimsWriter(ctx context.Context) {
	for ctx.Err() == nil {
		sleepFor(ctx, s.mergeDepth/4)
		if err := s.saveClaims(); err != nil {
			s.Logger.Warn("the filtered ranges are not stored, so the next start scans more blocks", "error", err)
		}
	}
}

func (s *Service) reportReadError(err error) {
	s.Logger.Error("the archive cannot read stored history", "error", err)
	if s.metrics.failures.Inc(); errors.Is(err, durablefile.ErrCorrupt) {
		s.ReportCorruption(err)
	}
}

// getAssignment returns the assignment of the node's current epoch.
func (s *Service) getAssignment() *assignment {
	s.assignmentMutex.Lock()
	defer s.assignmentMutex.Unlock()
	if epoch := s.Network.GetCurrentEpoch(); epoch != s.assignmentEpoch {
		if next := newAssignment(s.Network.Timing, epoch.Configuration); s.assignment == nil || next.hash != s.assignment.hash {
			s.assignment = next
		}
		s.assignmentEpoch = epoch
	}
	return s.assignment
}

// listPeers returns the other nodes that may connect.
func (s *Service) listPeers() (peers []protocol.MemberIndex) {
	for _, peer := range s.Network.GetPeerEpoch().Peers {
		if peer != s.Self {
			peers = append(peers, peer)
		}
	}
	return peers
}
