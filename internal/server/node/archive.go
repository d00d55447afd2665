package node

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"sync"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/recovery/archive"
	"github.com/lindqvist-cooperative/ledger/internal/storage/diskmonitor"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore"
	"github.com/lindqvist-cooperative/ledger/internal/transport"
)

const (
	archiveDirectoryName = "archive"
	// filteredRangesFileName is in the state directory.
	filteredRangesFileName = "filtered-ranges"
)

// errShareNeedsSpace marks a pruning step that no confirmation can make possible.
var errShareNeedsSpace = errors.New("the oldest entries include some of which this member is a keeper")

func (n *node) newArchiveConfig(state *statestore.Store) archive.StoreConfig {
	return archive.StoreConfig{
		FS: n.fileSystem, Directory: n.getPath(archiveDirectoryName), FilteredRangesPath: filepath.Join(n.getPath(stateDirectoryName), filteredRangesFileName),
		Network: n.network, State: state, IsBlockFiltered: n.blocks.IsFiltered, Logger: n.Logger,
	}
}

// openArchive must precede the first pruning and the first commit.
func (n *node) openArchive() {
	store := archive.OpenStore(n.newArchiveConfig(n.state))
	n.archive = archive.NewService(archive.Config{
		Store: store, KeepsOnlyShare: n.KeepsOnlyArchiveShare, Self: n.self, Registerer: n.registry,
		IsCatchingUp:    func() bool { return n.GetStatus().State == client.NodeSyncing },
		IsSpaceCritical: n.disk.IsSpaceCritical, ReportCorruption: n.reportReadError, ScrubStores: n.scrubStores,
		ServesOwnEntries: func(peer protocol.MemberIndex) bool { return n.isAvailable(peer, protocol.Version5) },
	})
}

func (n *node) scrubStores(yield func(sizeBytes int) error) error {
	err := n.state.ScrubFiles(yield)
	if err == nil {
		err = n.blocks.ScrubLog(yield)
	}
	return addRecoveryStep(err, n.DataDirectory)
}

// connectArchive must precede the archive's first request or response.
func (n *node) connectArchive(peers protocol.PeerView, send func(protocol.Envelope)) {
	n.archive.Peers, n.archive.Send = peers, send
}

// confirmArchiveBeforePruning polls the keepers if a full disk makes the node prune before it runs.
func (n *node) confirmArchiveBeforePruning() error {
	if !n.KeepsOnlyArchiveShare || n.History.Retention == 0 || n.state.GetHead().Checkpoint.LedgerSize == 0 || !n.disk.IsSpaceCritical() {
		return nil
	}
	n.Logger.Warn("the disk is nearly full: asking the archive's keepers which entries this node may delete")
	return n.runArchiveExchange(n.archive.PollPeers)
}

// runArchiveExchange calls exchange while the archive has a transport of its own. That drops every other message, because the
// components that handle those would write to the disk.
func (n *node) runArchiveExchange(exchange func(context.Context)) error {
	config := n.newTransportConfig()
	config.Registerer, config.IsReplacedKey, config.HandleHandoff, config.HandleRemoved, config.ProofReceiver = prometheus.NewRegistry(), nil, nil, nil, nil
	config.Handle = func(from protocol.MemberIndex, messageType protocol.MessageType, payload []byte) error {
		if messageType.GetRange() != protocol.FirstArchiveMessageType {
			return nil
		}
		return n.archive.HandleFrame(from, messageType, payload)
	}
	peers, err := transport.Listen(config)
	if err != nil {
		return err
	}
	n.connectArchive(peers, func(envelope protocol.Envelope) { peers.Send(selectLane(envelope.Message), envelope) })
	ctx, cancel := context.WithCancel(context.Background())
	var group sync.WaitGroup
	group.Go(func() { err = peers.Run(ctx) })
	group.Go(func() { _ = n.archive.RunServer(ctx) }) // The keepers' disks may be full too.
	group.Go(func() {
		exchange(ctx)
		cancel()
	})
	select {
	case <-n.done:
		cancel()
	case <-ctx.Done():
	}
	group.Wait()
	return err
}

// keepEntries is statestore.Config.KeepEntries. The state store opens before the archive.
// A copy that used the released reserve would leave no space for the next start, at which the keepers may have confirmed its entries.
func (n *node) keepEntries(first, end uint64, yield func() error) error {
	err := n.archive.KeepEntries(first, end, func() error { return errors.Join(yield(), n.disk.CheckSpaceBeyondReserve()) })
	if errors.Is(err, diskmonitor.ErrOnlyReserveLeft) && n.archive.IsKeeper(first, end) {
		return fmt.Errorf("%w: %w", errShareNeedsSpace, err)
	}
	return err
}
