package node

import (
	"cmp"
	"context"
	"errors"
	"runtime"

	"github.com/lindqvist-cooperative/ledger/internal/core/catchup"
	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/platform/descriptorlimit"
	"github.com/lindqvist-cooperative/ledger/internal/platform/hostclock"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/recovery/backfill"
	"github.com/lindqvist-cooperative/ledger/internal/recovery/snapshot"
	"github.com/lindqvist-cooperative/ledger/internal/replica/clock"
	"github.com/lindqvist-cooperative/ledger/internal/storage/diskmonitor"
)

const snapshotDirectoryName = "snapshots"

// Run runs a node until ctx ends, when it returns nil, or until an error that needs the operator.
// It rebuilds a corrupt index once; repeated corruption indicates a failing disk.
func Run(ctx context.Context, config Config) error {
	if err := descriptorlimit.GetLimit().CheckMinimum(); err != nil {
		return err
	}
	config.ProvenEpochs = config.selectProvenEpochs()
	err := runAcrossRestarts(ctx, &config)
	isRemoved, removalErr := removeCorruptIndex(config, err)
	if !isRemoved || removalErr != nil {
		return errors.Join(err, removalErr)
	}
	return runAcrossRestarts(ctx, &config)
}

// runAcrossRestarts opens the components again after each downloaded snapshot, step of the clock, change of role,
// deferred migration and replacement of entries by the backfill.
func runAcrossRestarts(ctx context.Context, config *Config) error {
	nodeClock := clock.New(cmp.Or[clock.Host](config.Hooks.HostClock, hostclock.Host{}))
	for {
		network := protocol.NewNetwork(config.Genesis)
		err := runUntilRestart(ctx, *config, network, nodeClock)
		if !isRestartRequest(err) {
			return err
		}
		config.ProvenEpochs = network.GetProvenEpochs()
		config.hasLiveEpoch = config.hasLiveEpoch || !network.GetPeerEpoch().IsReadOnly()
		runtime.GC() // Frees the closed store's account table before the next is loaded.
	}
}

func (n *node) getSnapshotDirectory() snapshot.Directory {
	return snapshot.Directory{FS: n.fileSystem, Path: n.getPath(snapshotDirectoryName)}
}

func (n *node) openSnapshots(consensusSigner protocol.Signer) (err error) {
	n.backfill = backfill.NewService(backfill.Config{
		Network: n.network, Self: n.self, State: n.state, Peers: n.transport, Send: n.sendEnvelope, Registerer: n.registry, Logger: n.Logger,
		Archive: n.archive.Store, ListArchivingPeers: n.archive.ListHolders, ResolveEnvelope: n.resolveEnvelope,
		IsStateUnconfirmed: func() bool { return n.snapshots.IsStateUnconfirmed() },
	})
	n.snapshots, err = snapshot.Open(snapshot.Config{
		Settings: n.History, Directory: n.getSnapshotDirectory(), Network: n.network, Self: n.self, Signer: consensusSigner,
		State: n.state, Blocks: n.blocks, Peers: n.transport, Send: n.sendEnvelope, Registerer: n.registry, Logger: n.Logger,
		GetTime: n.clock.GetTime, GetEarliestTime: n.clock.GetEarliestTime, CanVoteIn: n.canVoteIn,
	})
	if err != nil {
		return err
	}
	// Consensus has not started, so no new block competes for the remaining space.
	if n.disk.IsSpaceCritical() {
		err = errors.Join(n.archive.DeleteSurplus(), n.snapshots.PruneBeforeCommits(n.disk.IsSpaceCritical, n.checkIsRunning))
	}
	reserveSizeBytes := n.getReserveSizeBytes()
	// A later start needs the whole reserve to prune, unless it cannot delete the oldest entry anyway. A node that never had it owes none.
	if n.isKeeperOfOldestEntry() || errors.Is(err, errShareNeedsSpace) || n.disk.HadMinReserve() {
		reserveSizeBytes = n.disk.LimitReserveSize(reserveSizeBytes)
	}
	if errors.Is(err, context.Canceled) {
		err = nil // Every component stops as soon as it runs.
	} else if errors.Is(err, diskmonitor.ErrOnlyReserveLeft) {
		n.Logger.Warn("pruning stopped at entries that this node must keep, or that their keepers have not confirmed: enlarge the disk", "error", err)
		err = nil
	}
	return errors.Join(err, n.disk.RestoreReserve(reserveSizeBytes))
}

func (n *node) isKeeperOfOldestEntry() bool {
	for first := range n.state.IterateHeldRanges() {
		return n.archive.IsKeeper(first, first+1)
	}
	return false
}

// FetchAuditPath implements api.NodeView.
func (n *node) FetchAuditPath(ctx context.Context, entry ledger.Entry) error {
	return n.backfill.FetchAuditPath(ctx, entry)
}

// GetBackfillStatus implements api.NodeView.
func (n *node) GetBackfillStatus() backfill.Status { return n.backfill.GetStatus() }

// isSuspendedRequest reports whether message would replay history that a snapshot may replace.
func (n *node) isSuspendedRequest(message protocol.Message) bool {
	_, isHistoryRequest := message.(*catchup.HistoryRequest)
	return isHistoryRequest && n.snapshots.GetActivity() != ""
}
