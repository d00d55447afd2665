package node

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/core/consensus"
	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/platform/cpuscheduler"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/memo"
	"github.com/lindqvist-cooperative/ledger/internal/recovery/archive"
	"github.com/lindqvist-cooperative/ledger/internal/recovery/backfill"
	"github.com/lindqvist-cooperative/ledger/internal/recovery/backup"
	"github.com/lindqvist-cooperative/ledger/internal/recovery/snapshot"
	"github.com/lindqvist-cooperative/ledger/internal/replica"
	"github.com/lindqvist-cooperative/ledger/internal/replica/clock"
	"github.com/lindqvist-cooperative/ledger/internal/replica/outbox"
	"github.com/lindqvist-cooperative/ledger/internal/server/api"
	"github.com/lindqvist-cooperative/ledger/internal/server/console"
	"github.com/lindqvist-cooperative/ledger/internal/server/memberprobe"
	"github.com/lindqvist-cooperative/ledger/internal/server/outboxservice"
	"github.com/lindqvist-cooperative/ledger/internal/server/signerhealth"
	"github.com/lindqvist-cooperative/ledger/internal/server/tokenstore"
	"github.com/lindqvist-cooperative/ledger/internal/storage/blockstore"
	"github.com/lindqvist-cooperative/ledger/internal/storage/diskmonitor"
	"github.com/lindqvist-cooperative/ledger/internal/storage/durablefile"
	"github.com/lindqvist-cooperative/ledger/internal/storage/predecessorids"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore"
	"github.com/lindqvist-cooperative/ledger/internal/storage/votelog"
	"github.com/lindqvist-cooperative/ledger/internal/storage/writemonitor"
	"github.com/lindqvist-cooperative/ledger/internal/transport"
)

// Capacities of the queues between goroutines. A full event queue blocks the peer's connection. A
// request or an own block is dropped and counted.
const (
	eventQueueLength       = 256
	requestQueueLength     = 256 // For each peer, whose rate limit admits that many at once.
	publicationQueueLength = 16
)

// node holds the components of a running node.
type node struct {
	Config
	network *protocol.Network
	clock   *clock.Clock
	// self is the index of this node among peers. On a primary, it equals member.
	self, member protocol.MemberIndex
	registry     *prometheus.Registry
	metrics      *metrics
	done         <-chan struct{}
	closers      []io.Closer // In the order of opening.

	timerCallbacks callbackGroup // Those of every replica.

	isMigrationDeferred bool // The result of migrateDirectory.
	continuity          ledgerContinuity

	// fileSystem must carry every write to the data directory except the vote log's, or a backup is inconsistent.
	fileSystem *backup.FileSystem
	monitor    *console.Monitor

	disk        *diskmonitor.Monitor
	blocks      *blockstore.Store
	state       *statestore.Store
	voteLog     *votelog.Log
	watermark   *votelog.Watermark // Nil without a tokens directory.
	transport   *transport.Transport
	submissions *outboxservice.Service
	tokens      *tokenstore.Store
	snapshots   *snapshot.Service
	backfill    *backfill.Service
	archive     *archive.Service
	scheduler   *cpuscheduler.Scheduler

	publications chan *protocol.Block
	logWrites    [2]chan replica.Write   // By store. The replica starts one at a time, as it does commits.
	logMonitors  [2]writemonitor.Monitor // By store.
	commits      chan consensus.Commit
	requests     requestQueues
	readErrors   chan error
	epochChanges chan struct{}
	inspections  chan func() // Functions that read the core, on its goroutine.

	syncError      atomic.Pointer[durablefile.DeviceError] // The first failed fsync.
	replica        atomic.Pointer[replicaRun]
	status         atomic.Pointer[statusSnapshot]
	apiHandler     atomic.Pointer[api.Handler]
	tentativeChain atomic.Pointer[[]*ledger.Diff]

	memberProbes  memberprobe.Tracker
	signerTracker *signerhealth.Tracker
	ownProducer   ownProducerMonitor
	lagDetector   lagDetector
}

// runUntilRestart opens and runs every component, and closes them before it returns.
func runUntilRestart(ctx context.Context, config Config, network *protocol.Network, nodeClock *clock.Clock) (err error) {
	n := &node{
		Config: config, network: network, clock: nodeClock, registry: prometheus.NewRegistry(), scheduler: cpuscheduler.New(runtime.GOMAXPROCS(0)),
		publications: make(chan *protocol.Block, publicationQueueLength),
		logWrites:    [...]chan replica.Write{replica.BlockLog: make(chan replica.Write, 1), replica.VoteLog: make(chan replica.Write, 1)},
		commits:      make(chan consensus.Commit, 1), requests: newRequestQueues(),
		readErrors: make(chan error, 1), epochChanges: make(chan struct{}, 1),
		inspections: make(chan func()),
	}
	n.fileSystem = backup.NewFileSystem(durablefile.NewDeviceErrorFS(config.Hooks.getFileSystem(), n.reportSyncError))
	ctx, releaseContext := n.newDrainingContext(ctx)
	defer releaseContext()
	group, groupContext := errgroup.WithContext(ctx)
	n.done = groupContext.Done()
	n.monitor = console.NewMonitor(n.network, n.readGraph)
	defer func() { err = n.closeComponents(err) }()
	runners, err := n.openComponents(groupContext)
	if err != nil {
		return err
	}
	n.Logger.Info("node started", "member", config.Member, "genesis_hash", n.network.GenesisHash, "ledger_size", n.state.GetHead().Checkpoint.LedgerSize)
	for _, run := range append(runners, n.waitForReadError) {
		group.Go(func() error { return run(groupContext) })
	}
	if err := group.Wait(); !errors.Is(err, context.Canceled) {
		return err
	}
	return nil
}

// openComponents opens every component, and returns the functions that run them.
func (n *node) openComponents(ctx context.Context) ([]func(context.Context) error, error) {
	stored, err := n.openStorage()
	if err != nil {
		return nil, err
	}
	n.clock.StartRun(n.network, stored.Head.Checkpoint.Slot)
	if err := n.checkMembership(); err != nil {
		return nil, err
	}
	n.signerTracker = n.newSignerTracker()
	n.metrics = newMetrics(n)
	n.openArchive()
	if err := n.confirmArchiveBeforePruning(); err != nil {
		return nil, err
	}
	if n.transport, err = transport.Listen(n.newTransportConfig()); err != nil {
		return nil, err
	}
	n.connectArchive(n.transport, n.sendEnvelope)
	if err := n.openSnapshots(n.Keys.newConsensusSigner()); err != nil {
		return nil, err
	}
	if err := n.openReplica(ctx, stored, nil); err != nil {
		return nil, err
	}
	serveAPI, err := n.openAPI(stored.IsVoteLogIntact && stored.Head.Height == 0)
	if err != nil {
		return nil, err
	}
	return []func(context.Context) error{
		n.runCore, n.runBlockLog, n.runVoteLog, n.runCommits, n.runLiveServer, n.runHistoryServer, n.runHandoff, n.runReplacedHandoff, n.transport.Run, n.runPublications, n.submissions.Run, serveAPI,
		n.snapshots.Run, n.snapshots.RunServer, n.runClock, n.runDiskMonitor, n.backfill.Run, n.backfill.RunServer, n.runWatermark, n.runEpochsWriter, n.runTokenReplication, n.runSignerReports, n.runAgeReports,
		n.archive.Run, n.archive.RunServer,
		n.runMemberProbes, n.runEpochProofs,
	}, nil
}

func (n *node) getPath(name string) string { return filepath.Join(n.DataDirectory, name) }

func (n *node) newStateConfig() statestore.Config {
	return statestore.Config{
		Directory: n.getPath(stateDirectoryName), FS: n.fileSystem, Network: n.network, Self: n.member, Blocks: n.blocks, Registerer: n.registry, Logger: n.Logger,
		OpenBalances: func() (io.ReadCloser, error) { return os.Open(n.BalancesFile) }, CapturesSnapshots: true, MaxIDFilterSizeBytes: n.MaxIDFilterSizeBytes,
		NewReferences: api.NewReferenceFactory(n.member, n.Keys.Memo), KeepEntries: n.keepEntries,
	}
}

func (n *node) openStorage() (stored consensus.StoredState, err error) {
	lock, err := lockDirectory(n.DataDirectory)
	if err != nil {
		return stored, err
	}
	n.closers = append(n.closers, lock)
	if err := checkRestoreIsComplete(n.DataDirectory); err != nil {
		return stored, err
	}
	if err := n.openDiskMonitor(); err != nil {
		return stored, err
	}
	if n.isMigrationDeferred, err = migrateDirectory(n.Config); err != nil {
		return stored, err
	}
	if err := n.findSelf(); err != nil {
		return stored, err
	}
	if n.blocks, err = blockstore.Open(n.fileSystem, n.getPath(blocksDirectoryName), n.Logger); err != nil {
		return stored, err
	}
	n.closers = append(n.closers, n.blocks)
	stateConfig := n.newStateConfig()
	if err := n.getSnapshotDirectory().MarkRestoredHistory(stateConfig); err != nil {
		return stored, err
	}
	if err := n.getSnapshotDirectory().InstallPending(stateConfig, n.blocks); err != nil {
		return stored, err
	}
	if n.state, err = statestore.Open(stateConfig); err != nil {
		return stored, err
	}
	n.closers = append(n.closers, n.state)
	n.self = n.findNodeIndex() // The store has added its epochs.
	n.monitor.Self = n.self
	voteLog, votes, err := n.openVoteLog()
	if err != nil {
		return stored, err
	}
	n.voteLog, n.closers = voteLog, append(n.closers, voteLog)
	if !votes.IsIntact {
		n.Logger.Warn("the vote log is missing or corrupt: as a signer, this node recovers from its peers before it votes", "corruption", votes.Corruption)
	}
	return n.describeStoredState(votes), n.openContinuity(votes)
}

func (n *node) newTransportConfig() transport.Config {
	return transport.Config{
		Network: n.network, Self: n.self, IdentitySeed: n.Keys.Identity, RotatedIdentitySeeds: n.Keys.Rotated.Identity, ListenAddress: n.PeerListenAddress,
		NeedsHistory: func() bool {
			return n.state.CountGaps() > 0 || (n.snapshots != nil && n.snapshots.IsStateUnconfirmed())
		},
		AllowsDatagrams:      n.selectDatagramFilter(),
		OptionalMessageTypes: optionalMessageTypes, IsReplacedKey: n.isReplacedKey, HandleHandoff: n.handleReplacedNodeFrame, ProofReceiver: proofReceiver{n},
		Dial: n.Hooks.Dial, WrapListener: n.Hooks.WrapListener, Clock: n.clock, Handle: n.handleFrame, HandleRemoved: n.handleRemovedMemberFrame, Registerer: n.registry, Logger: n.Logger,
	}
}

// openAPI also opens the outbox. isInitialized is that of outboxservice.Config.
func (n *node) openAPI(isInitialized bool) (func(context.Context) error, error) {
	keyring, err := memo.NewKeyring(n.network, n.member, n.Keys.Memo)
	if err != nil {
		return nil, err
	}
	keyring.SealingSecret = n.Keys.Identity
	idDirectory, memberName := filepath.Join(filepath.Dir(n.BalancesFile), predecessorids.DirectoryName), n.network.GetPeerEpoch().GetMemberName(n.member)
	predecessorIDs, err := predecessorids.Open(idDirectory, n.network.Predecessors, memberName)
	if err != nil {
		return nil, err
	}
	n.closers = append(n.closers, predecessorIDs)
	paymentSigner := n.Keys.newPaymentSigner()
	if n.submissions, err = outboxservice.Open(outboxservice.Config{
		Settings: outbox.Settings{
			Network: n.network, Self: n.member, IsSecondary: n.isSecondary(), PaymentSigner: paymentSigner, Keyring: keyring, Peers: n.transport, Registerer: n.registry,
			IsReady: func() bool { return n.GetStatus().State == client.NodeReady }, GetTime: n.clock.GetTime,
			IdentitySigner:      protocol.NewKeySet(n.Keys.Identity, n.Keys.Rotated.Identity...),
			IgnoresStalls:       n.IgnoresStalls,
			IsCredentialRevoked: n.isCredentialRevoked, IsBatchOutdated: n.isBatchOutdated,
			CheckPredecessorID: func(id protocol.OperationID) error { return predecessorIDs.CheckID(memberName, id) },
		},
		Directory: n.getPath(outboxDirectoryName), FS: n.fileSystem, IsInitialized: isInitialized, Store: n.state, Send: n.sendOutboxEnvelope, ListOtherNodes: n.listTokenPeers, Logger: n.Logger,
		BeforeWrite: func() { n.apiHandler.Load().SyncLog() }, ExternalSigners: n.Keys.ExternalPayment,
		OfferCopyDirectory: n.getOfferCopyDirectory(), OfferCopyFS: vfs.Default, UnauthenticatedDirectory: n.getPath(UnconfirmedDirectoryName),
	}); err != nil {
		return nil, err
	}
	if err := n.openTokens(); err != nil {
		return nil, err
	}
	listener, err := net.Listen("tcp", n.APIListenAddress)
	if err != nil {
		return nil, fmt.Errorf("listen for the API: %w", err)
	}
	n.closers = append(n.closers, listener)
	handler := api.NewHandler(api.Config{
		Network: n.network, Self: n.member, Tokens: n.tokens, Store: n.state, Archive: n.archive, Submissions: n.submissions, Keyring: keyring, Scheduler: n.scheduler,
		GetReachability: n.memberProbes.GetReachability, PredecessorIDs: predecessorIDs, IdentityKey: protocol.NewSigner(n.Keys.Identity).GetPublicKey(),
		Node: n, DescribeGovernanceNode: n.describeGovernanceNode, Gatherer: n.registry, Registerer: n.registry, Logger: n.Logger, AccessLogger: n.AccessLogger,
		GetTime: n.clock.GetTime, Certificate: n.APICertificate, Console: n.monitor, CaptureImage: n.captureImage, ReportError: n.reportReadError, SyncLog: n.SyncLog,
	})
	n.apiHandler.Store(handler)
	return func(ctx context.Context) error {
		return api.Serve(ctx, listener, handler, n.APICertificate.GetTLSConfig())
	}, nil
}
