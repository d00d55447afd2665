package modeltest

import (
	"cmp"
	"context"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"sync/atomic"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/google/uuid"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/core/ledger/ledgertest"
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

const rootSecret = "root-secret"

// node is one machine of a member.
type node struct {
	cluster *cluster
	member  protocol.MemberIndex
	index   protocol.MemberIndex // It differs from member for a secondary node.
	disk    *disk
	backup  *disk // An earlier copy of disk, or nil.
	// isLagging withholds commits, and the messages of the member's other nodes.
	isLagging bool
	*process
}

// disk is the durable state of a node.
type disk struct {
	*vfs.MemFS
	// acknowledgedIDs were reported as pending while the disk was in use, so each must get an outcome.
	acknowledgedIDs []uuid.UUID
}

func newDisk() *disk { return &disk{MemFS: vfs.NewCrashableMem()} }

// copySyncedData returns what a power loss leaves of d.
func (d *disk) copySyncedData() *disk {
	synctest.Wait()
	return &disk{d.CrashClone(vfs.CrashCloneCfg{}), slices.Clip(d.acknowledgedIDs)}
}

// process is one run of a node. It implements api.NodeView and http.RoundTripper.
type process struct {
	ctx            context.Context
	stop           func()
	getTime        func() time.Time
	network        *protocol.Network
	store          *statestore.Store
	submissions    *outboxservice.Service
	tokens         *tokenstore.Store
	handler        *api.Handler
	isSyncing      atomic.Bool
	tentativeChain atomic.Pointer[[]*ledger.Diff]
}

func (n *node) openStore(network *protocol.Network) *statestore.Store {
	config := n.cluster.getStoreConfig(n.disk, network, n.member)
	config.NewReferences = api.NewReferenceFactory(n.member, listSeeds(n.member, "memo"))
	return must(statestore.Open(config))
}

// startProcess opens n.disk. The node is syncing until it has every commit.
func (n *node) startProcess(isInitialized bool) {
	c, registry := n.cluster, prometheus.NewRegistry()
	ctx, cancel := context.WithCancel(context.Background())
	p := &process{ctx: ctx, getTime: c.getTime, network: protocol.NewNetwork(c.fixture.Genesis)}
	p.isSyncing.Store(true)
	p.tentativeChain.Store(new([]*ledger.Diff))
	p.store = n.openStore(p.network)
	keyring, paymentSeeds := must(memo.NewKeyring(p.network, n.member, listSeeds(n.member, "memo"))), listSeeds(n.member, "payment")
	epoch := p.network.GetCurrentEpoch()
	peers := slices.DeleteFunc(epoch.ListNodes(n.member), func(peer protocol.MemberIndex) bool { return peer == n.index })
	identity := protocoltest.GetSigner(n.index, "identity")
	p.submissions = must(outboxservice.Open(outboxservice.Config{
		Settings: outbox.Settings{
			Network: p.network, Self: n.member, IsSecondary: n.index != n.member, Keyring: keyring, Peers: c, Registerer: registry,
			PaymentSigner: protocol.NewKeySet(paymentSeeds[0], paymentSeeds[1:]...), IdentitySigner: identity,
			GetTime: c.getTime, IsReady: p.isReady,
		},
		Directory: "outbox", FS: n.disk, IsInitialized: isInitialized, Store: p.store, Logger: c.logger,
		Send:           func(envelope protocol.Envelope) { c.receiveEnvelope(n, envelope) },
		ListOtherNodes: func() []protocol.MemberIndex { return slices.Clone(peers) },
	}))
	p.tokens = must(tokenstore.Open(tokenstore.Config{
		FS: n.disk, Directory: "tokens", RootSecret: rootSecret, GetTime: c.getTime, IsCurrent: p.isReady,
		GetLedgerTime: func() time.Time { return p.network.GetSlotTime(p.store.GetHead().Checkpoint.Slot) },
		CountNodes:    func() int { return len(peers) + 1 },
		IdentityKey:   identity.GetPublicKey(),
		ListPeers: func() []protocol.PublicKey {
			return slices.DeleteFunc(epoch.ListIdentityKeys(n.member), func(key protocol.PublicKey) bool { return key == identity.GetPublicKey() })
		},
	}))
	p.handler = api.NewHandler(api.Config{
		Network: p.network, Self: n.member, Tokens: p.tokens, Store: p.store, Submissions: p.submissions, Keyring: keyring, Node: p,
		GetTime: c.getTime, Gatherer: registry, Registerer: registry, Logger: c.logger,
		ReportError: func(err error) { c.t.Errorf("internal error at node %d: %v", n.index, err) },
	})
	var group sync.WaitGroup
	group.Go(func() { checkError(p.submissions.Run(ctx)) })
	group.Go(func() { p.handler.RunBackgroundTasks(ctx) })
	p.stop = func() {
		synctest.Wait()
		cancel()
		group.Wait()
		synctest.Wait() // The handlers of cancelled requests still read the store.
		checkError(p.store.Close())
	}
	n.process = p
}

// restartFrom replaces n.disk. With usesSnapshot, the node skips to the latest snapshot, and its history then has a gap.
func (n *node) restartFrom(next *disk, usesSnapshot bool) {
	n.stop()
	n.disk = next
	if snapshot := n.cluster.snapshot; usesSnapshot && snapshot != nil {
		checkError(n.openStore(protocol.NewNetwork(n.cluster.fixture.Genesis)).Install(*snapshot))
	}
	n.startProcess(false)
}

// restoreBackup starts from n.backup as the restore command does.
func (n *node) restoreBackup(usesSnapshot bool) {
	restored := n.backup.copySyncedData()
	checkError(outboxservice.MarkOffersLost(restored, "outbox"))
	n.restartFrom(restored, usesSnapshot)
}

func (n *node) deliverTentativeBlock(diff *ledger.Diff) {
	chain := ledgertest.FilterDiffs([]*ledger.Diff{diff}, n.member)
	n.tentativeChain.Store(&chain)
	n.submissions.HandleBlock(chain[0].Blocks[0])
	n.submissions.HandleTentativeChain(chain)
}

// deliverCommits gives the node the commits that it lacks.
func (n *node) deliverCommits() {
	for _, missed := range n.cluster.commits[n.store.GetHead().Height:] {
		diffs := ledgertest.FilterDiffs([]*ledger.Diff{missed.diff}, n.member)
		n.deliverTentativeBlock(missed.diff)
		checkError(n.store.Commit(diffs, missed.certificate))
		n.submissions.HandleCommit(diffs)
		synctest.Wait()
	}
	n.isSyncing.Store(false)
}

// fillGaps backfills the member's history.
func (n *node) fillGaps() {
	head := n.store.GetHead()
	for gaps := n.store.GetCoverage().Gaps; len(gaps) > 0 && head.Certificate != nil; gaps = n.store.GetCoverage().Gaps {
		gap := gaps[len(gaps)-1]
		page := must(n.cluster.archive.ReadProvenPage(gap.FirstPosition, gap.EndPosition, head.Checkpoint.LedgerSize, 1<<20))
		checkError(n.store.FillGap(page, head.Certificate))
	}
}

// newClient returns a client that makes one attempt per request, and only of this process.
func (p *process) newClient(secret string) *client.Client {
	return must(client.New(client.Config{
		Node: client.Endpoint{URL: "http://127.0.0.1", Token: secret}, HTTPClient: &http.Client{Transport: p},
		MaxAttemptCount: 1, DisablesCoalescing: true,
	}))
}

func (p *process) RoundTrip(request *http.Request) (*http.Response, error) {
	ctx, cancel := context.WithCancel(p.ctx)
	defer cancel()
	defer context.AfterFunc(request.Context(), cancel)()
	recorder, received := httptest.NewRecorder(), request.Clone(ctx)
	if received.Body == nil {
		received.Body = http.NoBody
	}
	if ctx.Err() == nil {
		p.handler.ServeHTTP(recorder, received)
	}
	if err := cmp.Or(request.Context().Err(), ctx.Err()); err != nil {
		return nil, err
	}
	return recorder.Result(), nil
}

func (p *process) isReady() bool { return p.GetStatus().State == client.NodeReady }

// GetStatus lets a stalled node accept submissions for longer than a real one does, which permits more races.
func (p *process) GetStatus() api.NodeStatus {
	switch {
	case p.isSyncing.Load():
		return api.NodeStatus{State: client.NodeSyncing, IsRefusingSubmissions: true}
	case p.network.IsFinalityBehind(p.getTime(), p.store.GetHead().Checkpoint.Slot):
		return api.NodeStatus{State: client.NodeStalled}
	}
	return api.NodeStatus{State: client.NodeReady}
}

func (p *process) WaitForNewCheckpoint(ctx context.Context) (err error) {
	startSlot := p.network.GetSlotAt(p.getTime())
	for head := p.store.GetHead(); err == nil && head.Checkpoint.Slot <= startSlot; head = p.store.GetHead() {
		err = p.store.WaitForCommit(ctx, head.Height)
	}
	return err
}

func (p *process) GetPeers() []api.PeerStatus                           { return nil }
func (p *process) GetSignerHealth() client.SignerHealth                 { return client.SignerHealth{} }
func (p *process) GetTentativeChain() []*ledger.Diff                    { return *p.tentativeChain.Load() }
func (p *process) GetBackfillStatus() backfill.Status                   { return backfill.Status{} }
func (p *process) HasCaughtUp() bool                                    { return true }
func (p *process) CheckLag() error                                      { return nil }
func (p *process) CheckAvailability(_, _ *protocol.Configuration) error { return nil }
func (p *process) FetchAuditPath(context.Context, ledger.Entry) error   { return ledger.ErrPruned }
