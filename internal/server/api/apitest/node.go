package apitest

import (
	"bytes"
	"context"
	"crypto/sha256"
	"io"
	"log/slog"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/core/governance"
	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/core/ledger/ledgertest"
	"github.com/lindqvist-cooperative/ledger/internal/platform/cpuscheduler"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/memo"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/recovery/backfill"
	"github.com/lindqvist-cooperative/ledger/internal/replica/outbox"
	"github.com/lindqvist-cooperative/ledger/internal/server/api"
	"github.com/lindqvist-cooperative/ledger/internal/server/outboxservice"
	"github.com/lindqvist-cooperative/ledger/internal/server/tokenstore"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore"
)

// NextPaymentKeyPurpose selects, in protocoltest.GetSigner, a payment key that each node holds and genesis does not list.
const NextPaymentKeyPurpose = "next payment"

const outboxDirectory = "outbox"

// Node is one member's API on a loopback port.
type Node struct {
	// LacksPaymentKey applies from the next start on.
	LacksPaymentKey bool
	// AddedMemoKeys are the private memo keys that the node loads at its next start, besides that of the genesis.
	AddedMemoKeys [][32]byte

	client.Endpoint
	Member  string
	Handler *api.Handler
	// Client makes one attempt per request.
	Client *client.Client
	Tokens *tokenstore.Store
	// IsBehind makes Tokens.IsCurrent false.
	IsBehind atomic.Bool
	// HasRestarted makes HasCaughtUp false, as the state client.NodeSyncing does.
	HasRestarted atomic.Bool
	// BackfillStatus, unless nil, is the result of GetBackfillStatus.
	BackfillStatus atomic.Pointer[backfill.Status]
	// Scheduler has one permit.
	Scheduler *cpuscheduler.Scheduler

	store       *statestore.Store
	submissions *outboxservice.Service
	status      atomic.Pointer[api.NodeStatus]
	statusHook  atomic.Pointer[func()]
	unreachable atomic.Pointer[[]protocol.MemberIndex]
	chain       atomic.Pointer[[]*ledger.Diff]
	clockOffset atomic.Int64 // A time.Duration.

	index protocol.MemberIndex
	// ordinal is the index in Ledger.Nodes.
	ordinal int
	// The state store and the outbox are in memory, because their fsyncs would take most of a test's time.
	storeFS, outboxFS vfs.FS
	tokensDirectory   string
	// stop is nil while the node is stopped. The mutex of the Ledger guards it.
	stop     func()
	backfill atomic.Pointer[backfill.Service]
	// otherNode is the other one of a primary and its secondary, or nil.
	otherNode     atomic.Pointer[Node]
	runningOutbox atomic.Pointer[outboxservice.Service]
}

func (l *Ledger) startNode(member protocol.MemberIndex) *Node {
	node := &Node{Member: l.network.Configuration.Members[member].Name, Scheduler: cpuscheduler.New(1), ordinal: len(l.Nodes)}
	node.index, node.storeFS, node.outboxFS, node.tokensDirectory = member, vfs.NewMem(), vfs.NewMem(), l.t.TempDir()
	l.runNode(node)
	return node
}

func (l *Ledger) getStoreConfig(node *Node, fs vfs.FS) statestore.Config {
	member := node.index
	return statestore.Config{
		Directory: "state", FS: fs, Network: l.network, Self: member, Blocks: ledgertest.FilteredBlocks{ReadWholeBlock: l.ReadBlock, Member: member},
		NewReferences: api.NewReferenceFactory(member, node.listMemoKeys()),
		OpenBalances:  func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(l.fixture.Balances)), nil },
	}
}

// runNode opens the files of node, and gives it a new endpoint and client.
func (l *Ledger) runNode(node *Node) {
	member := node.index
	node.SetState(client.NodeReady)
	node.chain.Store(new([]*ledger.Diff))
	registry, logger := prometheus.NewRegistry(), slog.New(slog.NewTextHandler(l.t.Output(), &slog.HandlerOptions{Level: slog.LevelWarn}))
	var paymentSigner protocol.Signer = protocol.NewKeySet(protocoltest.GetSeed(member, "payment"), protocoltest.GetSeed(member, NextPaymentKeyPurpose))
	identitySigner := protocoltest.GetSigner(member, "identity")
	if node.LacksPaymentKey {
		paymentSigner = nil
	}
	keyring, err := memo.NewKeyring(l.network, member, node.listMemoKeys())
	l.checkError(err)
	storeConfig := l.getStoreConfig(node, node.storeFS)
	storeConfig.Registerer, storeConfig.Logger = registry, logger
	node.store, err = statestore.Open(storeConfig)
	l.checkError(err)
	ctx, cancel := context.WithCancel(l.ctx)
	var group sync.WaitGroup
	store := node.store
	node.stop = sync.OnceFunc(func() {
		node.runningOutbox.Store(nil)
		cancel()
		group.Wait()
		l.checkError(store.Close())
	})
	l.t.Cleanup(node.stop)
	l.registerCleanup() // It must precede that cleanup, because a commit in progress uses the store.
	node.submissions, err = outboxservice.Open(outboxservice.Config{
		Settings: outbox.Settings{
			Network: l.network, Self: member, PaymentSigner: paymentSigner, IdentitySigner: identitySigner, Keyring: keyring, Peers: node, Registerer: registry,
			GetTime: time.Now, IsReady: func() bool { return node.status.Load().State == client.NodeReady },
		},
		Directory: outboxDirectory, FS: node.outboxFS, IsInitialized: true, Store: node.store, Logger: logger,
		Send: func(envelope protocol.Envelope) { l.sendEnvelope(node, envelope) }, ListOtherNodes: node.listOtherNodes,
	})
	l.checkError(err)
	node.runningOutbox.Store(node.submissions)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	l.checkError(err)
	node.Endpoint = client.Endpoint{URL: "http://" + listener.Addr().String(), Token: "token-of-" + node.Member}
	node.Tokens, err = tokenstore.Open(tokenstore.Config{
		MaxLifetime: time.Duration(l.network.Timing.MaxLifetimeMs) * time.Millisecond,

		FS: vfs.Default, Directory: node.tokensDirectory, RootSecret: node.Token, GetTime: time.Now, CountNodes: func() int { return len(l.network.GetCurrentEpoch().ListNodes(member)) },
		IdentityKey:   sha256.Sum256([]byte(node.tokensDirectory)),
		HasPaymentKey: !node.LacksPaymentKey,
		HasOutcome:    func(key protocol.OperationKey) bool { return node.store.HasPermanentOutcome(key) },
		CountRecentNodes: func(ledgerSize uint64, since time.Time) int {
			return node.store.CountRecentNodes(l.network, member, ledgerSize, since)
		},
		ListFormerPeers: func(since time.Time) (keys []protocol.PublicKey) {
			for number := range uint32(len(node.store.GetTransitions())) {
				if epoch, _ := l.network.GetEpoch(number); !l.network.GetSlotTime(node.store.GetEpochEndSlot(number)).Before(since) {
					keys = append(keys, epoch.ListIdentityKeys(member)[1:]...)
				}
			}
			currentKeys := l.network.GetCurrentEpoch().ListIdentityKeys(member)
			return slices.DeleteFunc(keys, func(key protocol.PublicKey) bool { return slices.Contains(currentKeys, key) })
		},
		ListPeers:     func() []protocol.PublicKey { return l.network.GetCurrentEpoch().ListIdentityKeys(member)[1:] },
		IsCurrent:     func() bool { return !node.IsBehind.Load() },
		GetLedgerTime: func() time.Time { return l.network.GetSlotTime(node.store.GetHead().Checkpoint.Slot) },
	})
	l.checkError(err)
	node.Tokens.ConfirmTime() // As in a real node. At its first use, blocks could have put the ledger time, and so the store's start, after its first tokens.
	backfillService := backfill.NewService(backfill.Config{
		Network: l.network, Self: member, State: store, Logger: logger, Send: func(envelope protocol.Envelope) { l.sendBackfillMessage(member, envelope) },
	})
	node.backfill.Store(backfillService)
	group.Go(func() { l.checkError(backfillService.RunServer(ctx)) })
	node.Handler = api.NewHandler(api.Config{
		GetTime: func() time.Time { return time.Now().Add(time.Duration(node.clockOffset.Load())) },
		Network: l.network, Self: member, Tokens: node.Tokens, Store: node.store, Submissions: node.submissions, Keyring: keyring,
		Node: node, Scheduler: node.Scheduler, Gatherer: registry, Registerer: registry, Logger: logger,
		IdentityKey: protocol.PublicKey{7: byte(node.ordinal)},
	})
	if _, isBenchmark := l.t.(*testing.B); !isBenchmark {
		l.checkResponses(node.Handler)
	}
	node.Client, err = client.New(client.Config{Node: node.Endpoint, MaxAttemptCount: 1})
	l.checkError(err)
	group.Go(func() { l.checkError(node.submissions.Run(ctx)) })
	group.Go(func() { l.checkError(api.Serve(ctx, listener, node.Handler, nil)) })
}

func (n *Node) listMemoKeys() [][32]byte {
	return append([][32]byte{protocoltest.GetSeed(n.index, "memo")}, n.AddedMemoKeys...)
}

// SetClockOffset sets how far the clock of the API is ahead of the system's.
func (n *Node) SetClockOffset(offset time.Duration) { n.clockOffset.Store(int64(offset)) }

// SetState sets the reported state. Any but client.NodeReady refuses submissions.
func (n *Node) SetState(state client.NodeState) {
	n.SetStatus(api.NodeStatus{State: state, IsRefusingSubmissions: state != client.NodeReady})
}

// SetStatus sets the reported status.
func (n *Node) SetStatus(status api.NodeStatus) { n.status.Store(&status) }

// GetStatus implements api.NodeView.
func (n *Node) GetStatus() api.NodeStatus {
	if hook := n.statusHook.Swap(nil); hook != nil {
		(*hook)()
	}
	return *n.status.Load()
}

// HasCaughtUp implements api.NodeView.
func (n *Node) HasCaughtUp() bool {
	return !n.HasRestarted.Load() && n.status.Load().State != client.NodeSyncing
}

// SetStatusHook makes the next GetStatus call hook, so that a test can change the ledger during a request.
func (n *Node) SetStatusHook(hook func()) { n.statusHook.Store(&hook) }

// GetPeers implements api.NodeView.
func (n *Node) GetPeers() []api.PeerStatus {
	return []api.PeerStatus{{Member: "member-003", Region: "africa", IsConnected: true, RoundTripTimeMs: 1}}
}

// SetUnreachable makes members, and no others, unavailable to CheckAvailability.
func (n *Node) SetUnreachable(members ...protocol.MemberIndex) { n.unreachable.Store(&members) }

// CheckAvailability implements api.NodeView.
func (n *Node) CheckAvailability(current, next *protocol.Configuration) error {
	unreachable := n.unreachable.Load()
	return governance.CheckAvailability(current, next, func(member protocol.MemberIndex, _ uint32) bool {
		return unreachable == nil || !slices.Contains(*unreachable, member)
	})
}

// GetTentativeChain implements api.NodeView.
func (n *Node) GetTentativeChain() []*ledger.Diff { return *n.chain.Load() }

// CheckLag implements api.NodeView.
func (n *Node) CheckLag() error { return nil }

// WaitForNewCheckpoint implements api.NodeView. Ledger.Commit reaches all running nodes at once, so none lacks a final entry.
func (n *Node) WaitForNewCheckpoint(context.Context) error { return nil }

// GetSignerHealth implements api.NodeView.
func (n *Node) GetSignerHealth() client.SignerHealth { return client.SignerHealth{} }

// SendTokens delivers the tokens and approvals of from to the other node of a member with one secondary.
func (l *Ledger) SendTokens(from, to *Node) {
	parts, err := from.Tokens.ExportState()
	l.checkError(err)
	for _, part := range parts {
		l.checkError(to.Tokens.ImportState(l.network.GetCurrentEpoch().ListIdentityKeys(to.index)[1], part))
	}
}

// GetNetwork returns the network that the nodes share.
func (l *Ledger) GetNetwork() *protocol.Network { return l.network }
