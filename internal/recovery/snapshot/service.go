// Package snapshot takes and serves snapshots of the final state, starts a node from one, and deletes
// history beyond the retention period. docs/storage.md has an overview.
//
// Every node writes the same bytes at the same chain blocks. A manifest that more than a third of
// the signers attest is therefore an honest node's, and it authenticates every chunk.
package snapshot

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/recovery/fairqueue"
	"github.com/lindqvist-cooperative/ledger/internal/storage/blockstore"
	"github.com/lindqvist-cooperative/ledger/internal/storage/durablefile"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore"
)

// DefaultMaxReplayEntryCount is about ten minutes of peak load.
const DefaultMaxReplayEntryCount = 5_000_000

const (
	maintenanceInterval = time.Second
	// failureBackoff spaces the attempts after an error, which is often a full disk.
	failureBackoff = 3 * time.Second
)

// ErrRestart asks the node to close its stores and start again, with Directory.InstallPending.
var ErrRestart = errors.New("a downloaded snapshot is ready to be installed")

// Settings are the operator's choices.
type Settings struct {
	// Retention is the ledger time for which history is kept. Zero keeps all of it.
	Retention time.Duration
	// MaxReplayEntryCount is the longest history that a node with an empty state prefers to a snapshot.
	MaxReplayEntryCount uint64
	// AcceptedManifest, unless zero, names a snapshot that the node installs on the word of one signer.
	AcceptedManifest protocol.Hash
	// EpochsFileTime is when the epochs file was exported, or zero if the operator has not stated it.
	EpochsFileTime time.Time
}

// Config connects a Service to a node.
type Config struct {
	Settings
	Directory Directory
	Network   *protocol.Network
	Self      protocol.MemberIndex
	Signer    protocol.Signer // The consensus key.
	// State must have CapturesSnapshots.
	State      *statestore.Store
	Blocks     *blockstore.Store
	Peers      protocol.PeerView
	Send       func(protocol.Envelope)
	Registerer prometheus.Registerer
	Logger     *slog.Logger
	// GetTime returns the node's time. Only that may be compared with ledger time.
	GetTime func() time.Time
	// GetEarliestTime returns the earliest time that any of the node's clocks shows.
	GetEarliestTime func() time.Time
	// CanVoteIn reports whether the node holds its consensus key of epoch, and an intact vote log that shows no
	// later epoch. Nil means that it does not.
	CanVoteIn func(epoch *protocol.Epoch) bool
}

// Service is a node's snapshots. Run takes, downloads and prunes on one goroutine, so none of these
// deletes a file that another needs.
type Service struct {
	Config
	exchange
	metrics   metrics
	snapshots atomic.Pointer[[]Descriptor]
	// pruningError is the result of the latest attempt to prune.
	pruningError atomic.Pointer[error]
	// snapshotError is the result of the latest attempt to take a snapshot. Only Run uses it.
	snapshotError error
	// attestedHeight is that of the latest own snapshot that a quorum has attested in this run. Only Run uses it.
	attestedHeight    uint64
	unattestedWarning atomic.Pointer[string]
	// epochProofs passes the argument of addEpochProof to Run, which sets verifiedEpochCount.
	epochProofs        chan []encodedTransition
	verifiedEpochCount atomic.Uint32

	epochs                       epochChain
	join                         joinState
	comparison                   comparisonState
	conflicts                    conflictState
	scrub                        scrubState
	attestations                 attestationState
	isUndecided, isDownloading   atomic.Bool
	isUnconfirmed                atomic.Bool
	chunkCount, storedChunkCount atomic.Int64 // Of the download.
}

// Open returns the service, and creates its directory if absent.
func Open(config Config) (*Service, error) {
	directory, head := config.Directory, config.State.GetHead()
	s := &Service{Config: config, epochProofs: make(chan []encodedTransition, 1), epochs: epochChain{network: protocol.NewNetwork(config.Network.Genesis)}, exchange: exchange{
		requests: fairqueue.New[peerRequest](maxPeerRequestCount),
		waiters:  map[responseKey]chan protocol.Message{}, offers: map[protocol.MemberIndex]*Offer{}, offeredEpochs: map[protocol.MemberIndex]offeredEpoch{},
	}}
	if err := durablefile.CreateDirectory(directory.FS, directory.getPath(chunkDirectoryName)); err != nil {
		return nil, err
	}
	snapshots, err := readRecord(directory, indexFileName, readDescriptors)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		config.Logger.Warn("ignoring the stored snapshots", "error", err)
	}
	// They are ahead of the state if the operator has removed that.
	s.snapshots.Store(new(slices.DeleteFunc(snapshots, func(snapshot Descriptor) bool { return snapshot.Height > head.Height })))
	if head.Height == 0 {
		if err := directory.writeRecord(joiningFileName, nil); err != nil {
			return nil, err
		}
	}
	_, err = directory.FS.Stat(directory.getPath(joiningFileName))
	s.join = joinState{isJoining: err == nil, undecidedSince: time.Now(), headHeight: head.Height, advancedAt: time.Now()}
	s.isUndecided.Store(s.join.isJoining && s.isHeadOld())
	_, err = directory.FS.Stat(directory.getPath(UnconfirmedFileName))
	s.isUnconfirmed.Store(!errors.Is(err, os.ErrNotExist))
	s.conflicts.comparedCounts = map[protocol.MemberIndex]int{}
	if proven := config.Network.GetProvenEpochs(); proven != nil {
		s.conflicts.trustedCount = len(proven.Ends)
	}
	s.metrics = newMetrics(s)
	return s, nil
}

// GetSnapshots returns the complete snapshots, oldest first. The caller must not modify them.
func (s *Service) GetSnapshots() []Descriptor { return *s.snapshots.Load() }

// Run returns nil when ctx ends, ErrRestart, an ErrConflictingEpochs or an ErrStateDiverged. Other errors are logged:
// the ledger does not depend on this work.
func (s *Service) Run(ctx context.Context) error {
	for timeout := time.Duration(0); ; {
		var err error
		select {
		case <-ctx.Done():
			return nil
		case capture := <-s.State.GetCaptures():
			if err = s.takeSnapshot(ctx, capture); statestore.IsPruned(err) {
				err = s.replaceLostSnapshots(ctx)
			}
			s.snapshotError = err
		case transitions := <-s.epochProofs:
			s.addEpochProof(transitions)
		case <-time.After(timeout):
		}
		if err = errors.Join(err, s.joinIfBehind(ctx)); errors.Is(err, ErrRestart) {
			return ErrRestart
		} else if s.conflicts.err != nil {
			return s.conflicts.err
		}
		err = errors.Join(err, s.compareIfDue(ctx))
		if errors.Is(err, ErrStateDiverged) {
			return err
		}
		if timeout, err = maintenanceInterval, errors.Join(err, s.collectAttestationsIfDue(ctx), s.scrubKeyChunks(ctx), s.pruneAttestedHistory(ctx)); err != nil && ctx.Err() == nil {
			s.Logger.Error("snapshot or pruning work failed, and is repeated later", "error", err)
			s.metrics.failures.Inc()
			timeout = failureBackoff
		}
	}
}

type metrics struct {
	failures, falseResponses, droppedRequests, servedBytes prometheus.Counter
	confirmedHeight                                        prometheus.Gauge
}

func newMetrics(s *Service) metrics {
	const prefix = "lindqvist_snapshot_"
	factory := promauto.With(s.Registerer)
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: prefix + "height", Help: "Chain height of the latest snapshot."}, func() (height float64) {
		for _, snapshot := range s.GetSnapshots() {
			height = float64(snapshot.Height)
		}
		return height
	})
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: prefix + name, Help: help})
	}
	return metrics{
		newCounter("failures_total", "Failed attempts to take or download a snapshot, or to prune."),
		newCounter("false_responses_total", "Chunks and epoch transitions from peers that failed verification."),
		newCounter("dropped_requests_total", "Peers' requests beyond the serving queue's limits."),
		newCounter("served_bytes_total", "Snapshot data sent to peers."),
		factory.NewGauge(prometheus.GaugeOpts{Name: prefix + "confirmed_height", Help: "Chain height of the latest snapshot that equaled the signers'."}),
	}
}
