package archive

import (
	"bytes"
	"context"
	"io"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/core/ledger/chaintest"
	"github.com/lindqvist-cooperative/ledger/internal/core/ledger/ledgertest"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore"
)

const (
	// The members after the signers are subscribers. Three of a segment's four keepers confirm it.
	testMemberCount, testSignerCount, testKeeperCount = 8, 4, 4
	testSegmentEntryCount, testBlockEntryCount        = 64, 25
	testMergeDepth                                    = 16 * time.Second
)

// testCluster has real state stores, which exchange frames in memory and in virtual time.
type testCluster struct {
	t       *testing.T
	fixture *protocoltest.Fixture
	chain   *chaintest.Chain
	diffs   []*ledger.Diff
	entries []ledger.Entry
	nodes   [testMemberCount]*testNode
	// services has the running nodes, and rewriters the functions that replace a member's messages. Nil drops one.
	services, rewriters sync.Map
	roundTrip           atomic.Int64
	// epochs are added to each node's network without a commit.
	epochs []*protocol.Configuration
}

type testNode struct {
	*Service
	memory *vfs.MemFS
	blocks sync.Map
	// filter is the member whose envelopes the blocks have. It is nil for whole blocks.
	filter *protocol.MemberIndex
	// isReleased makes the node prune as release 0.3.0 does, without the archive.
	isReleased      bool
	isSpaceCritical atomic.Bool
	isCatchingUp    atomic.Bool
	stop            func()
}

// runClusterTest starts the members on "share" or "all", with a ledger of blockCount blocks.
func runClusterTest(t *testing.T, keepsOnlyShare bool, blockCount int, run func(*testing.T, *testCluster)) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, keepsOnlyShare)
		synctest.Wait() // Otherwise the services' first round may or may not find entries.
		c.commitBlocks(blockCount)
		run(t, c)
	})
}

func startCluster(t *testing.T, keepsOnlyShare bool) *testCluster {
	fixture := protocoltest.NewFixture(testMemberCount, testSignerCount, testSignerCount)
	timing := &fixture.Genesis.Timing
	timing.MergeDepthMs, timing.EpochGraceMs = testMergeDepth.Milliseconds(), 1000
	timing.ArchiveSegmentEntries, timing.ArchiveKeeperCount = testSegmentEntryCount, testKeeperCount
	c := &testCluster{t: t, fixture: fixture, chain: chaintest.NewChain(t, fixture)}
	for member := range protocol.MemberIndex(testMemberCount) {
		node := &testNode{memory: vfs.NewCrashableMem()}
		if member >= testSignerCount {
			node.filter = &member
		}
		c.startNode(member, node, node.memory, keepsOnlyShare)
	}
	return c
}

type blockReader struct{ node *testNode }

// ReadBlock implements statestore.BlockReader.
func (r blockReader) ReadBlock(hash protocol.Hash) (*protocol.Block, error) {
	block, _ := r.node.blocks.Load(hash)
	return block.(*protocol.Block), nil
}

func (r blockReader) isFiltered(hash protocol.Hash) (bool, error) {
	block, err := r.ReadBlock(hash)
	return !block.IsWhole(), err
}

func (c *testCluster) startNode(member protocol.MemberIndex, node *testNode, fs vfs.FS, keepsOnlyShare bool) {
	network, logger := protocol.NewNetwork(c.fixture.Genesis), slog.New(slog.DiscardHandler)
	state, err := statestore.Open(statestore.Config{
		Directory: "/state", FS: node.memory, Network: network, Self: member, Blocks: blockReader{node}, Logger: logger,
		OpenBalances: func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(c.fixture.Balances)), nil },
		KeepEntries: func(first, end uint64, yield func() error) error {
			if node.isReleased {
				return nil
			}
			return node.KeepEntries(first, end, yield)
		},
	})
	require.NoError(c.t, err)
	for _, configuration := range c.epochs {
		network.AddEpoch(configuration)
	}
	node.Service = NewService(Config{
		Store:          OpenStore(StoreConfig{FS: fs, Directory: "/archive", FilteredRangesPath: "/state/filtered", Network: network, State: state, IsBlockFiltered: blockReader{node}.isFiltered, Logger: logger}),
		KeepsOnlyShare: keepsOnlyShare, Self: member, Peers: c, Send: func(envelope protocol.Envelope) { c.deliverEnvelope(member, envelope) },
		IsCatchingUp: node.isCatchingUp.Load, IsSpaceCritical: node.isSpaceCritical.Load, ReportCorruption: func(err error) { c.t.Error(err) }, ScrubStores: state.ScrubFiles,
	})
	ctx, cancel := context.WithCancel(c.t.Context())
	var group sync.WaitGroup
	if service := node.Service; !node.isReleased {
		c.services.Store(member, service)
		group.Go(func() { _ = service.Run(ctx) })
		group.Go(func() { _ = service.RunServer(ctx) })
	}
	c.nodes[member], node.stop = node, sync.OnceFunc(func() {
		c.services.Delete(member)
		cancel()
		group.Wait()
		require.NoError(c.t, state.Close())
	})
	c.t.Cleanup(node.stop)
}

func (c *testCluster) restartNode(node *testNode) {
	node.stop()
	c.startNode(node.Self, node, node.memory, node.KeepsOnlyShare)
}

// cutPower restarts node with only the data that it has synced.
func (c *testCluster) cutPower(node *testNode) {
	synced := node.memory.CrashClone(vfs.CrashCloneCfg{})
	node.stop()
	node.memory = synced
	c.startNode(node.Self, node, synced, node.KeepsOnlyShare)
}

// removeArchive leaves node as a restored backup does, or, if it has pruned, a start from a snapshot.
func (c *testCluster) removeArchive(node *testNode) {
	node.stop()
	require.NoError(c.t, node.memory.RemoveAll("/archive"))
	c.restartNode(node)
}

// GetRoundTripTime implements protocol.PeerView.
func (c *testCluster) GetRoundTripTime(protocol.MemberIndex) (time.Duration, bool) {
	return time.Duration(c.roundTrip.Load()), true
}

func (c *testCluster) deliverEnvelope(from protocol.MemberIndex, envelope protocol.Envelope) {
	sent := envelope.Message.(*message)
	if rewrite, isByzantine := c.rewriters.Load(from); isByzantine {
		decoded, err := protocol.DecodeMessage(sent.messageType, sent.AppendTo(nil), readAnyMessage)
		require.NoError(c.t, err)
		sent = decoded.(*message)
		if sent.body = rewrite.(func(body) body)(sent.body); sent.body == nil {
			return
		}
	}
	if service, isRunning := c.services.Load(envelope.Recipients[0]); isRunning {
		require.NoError(c.t, service.(*Service).HandleFrame(from, sent.messageType, sent.AppendTo(nil)))
	}
}

// commitBlocks commits blocks of transfers with memos from two members to varying others, on every running node.
func (c *testCluster) commitBlocks(blockCount int) {
	for range blockCount {
		transfers := make([]protocol.Operation, testBlockEntryCount)
		for index := range transfers {
			number := uint64(len(c.entries) + index)
			transfers[index] = protocoltest.NewTransfer(number, protocol.MemberIndex((len(c.diffs)+index/13)%testMemberCount), protocol.MemberIndex(number*number%7), 1, 0)
			transfers[index].Memo = bytes.Repeat(transfers[index].ID[:], 6)
			transfers[index].MarkDetachable()
		}
		c.commitBlock(c.chain.SignBatch(transfers[:13]...), c.chain.SignBatch(transfers[13:]...))
	}
}

func (c *testCluster) commitBlock(batches ...*protocol.Batch) {
	diff := c.chain.CommitBlock(1, batches...)
	c.diffs, c.entries = append(c.diffs, diff), slices.AppendSeq(c.entries, diff.GetEntries())
	for _, node := range c.nodes {
		c.commitDiff(node, diff)
	}
}

func (c *testCluster) commitDiff(node *testNode, diff *ledger.Diff) {
	diffs := []*ledger.Diff{diff}
	if node.filter != nil {
		diffs = ledgertest.FilterDiffs(diffs, *node.filter)
	}
	node.blocks.Store(diff.Blocks[0].Hash, diffs[0].Blocks[0])
	require.NoError(c.t, node.PrepareCommit(node.Self, diffs))
	statement := protocol.Statement{Kind: protocol.VoteFinalize, View: protocol.View{Number: diff.Height}, Checkpoint: diff.Checkpoint}
	vote := protocol.SignVote(c.chain.Network.GenesisHash, 0, protocoltest.GetSigner(0, "consensus"), statement)
	require.NoError(c.t, node.State.Commit(diffs, &protocol.Certificate{Statement: statement, Signatures: []protocol.VoteSignature{vote.VoteSignature}}))
}

// pruneNode deletes all entries from the state of node.
func (c *testCluster) pruneNode(node *testNode) error {
	lastSlot := node.State.GetHead().Checkpoint.Slot
	for node.State.GetCoverage().FirstPosition < uint64(len(c.entries)) {
		synctest.Wait()
		if _, err := node.State.Prune(lastSlot, func() error { return nil }); err != nil {
			return err
		}
		require.NoError(c.t, node.State.WriteRequestedSavepoint())
	}
	return nil
}

func (c *testCluster) pruneAll() {
	for _, node := range c.nodes {
		require.NoError(c.t, c.pruneNode(node))
	}
}

func (c *testCluster) getLedgerRange() Ranges { return Ranges{{0, uint64(len(c.entries))}} }

func (c *testCluster) getShare(node *testNode) Ranges {
	return node.getAssignment().selectShare(c.fixture.Genesis.Timing, node.Self, c.getLedgerRange())
}

// changeMembers starts an epoch in which member has state, on nodes.
func (c *testCluster) changeMembers(member protocol.MemberIndex, state protocol.MemberState, nodes ...*testNode) {
	next := *c.nodes[0].Network.GetCurrentEpoch().Configuration
	next.Number, next.Members = next.Number+1, slices.Clone(next.Members)
	next.Members[member] = new(*next.Members[member])
	next.Members[member].State, c.epochs = state, append(c.epochs, &next)
	for _, node := range nodes {
		node.Network.AddEpoch(&next)
	}
}

// waitForQuiescence passes enough virtual time for every download, poll and deletion.
func waitForQuiescence() {
	time.Sleep(10 * testMergeDepth)
	synctest.Wait()
}

// requireWholeEntries requires that node reads exactly the ledger's whole entries in expected.
func (c *testCluster) requireWholeEntries(node *testNode, expected Ranges) {
	c.t.Helper()
	require.Equal(c.t, expected, node.GetWholeRanges(), "member %d", node.Self)
	for _, positions := range expected {
		actual, err := node.readAllEntries(positions.First, positions.End)
		require.NoError(c.t, err)
		require.Equal(c.t, encodeEntries(c.entries[positions.First:positions.End], ledger.AppendEntry), encodeEntries(actual, ledger.AppendEntry))
	}
}

func (c *testCluster) requireShares(nodes ...*testNode) {
	c.t.Helper()
	for _, node := range nodes {
		c.requireWholeEntries(node, c.getShare(node))
	}
}

// requireExport requires that node obtains every entry.
func (c *testCluster) requireExport(node *testNode) {
	c.t.Helper()
	var actual []ledger.Entry
	for len(actual) < len(c.entries) {
		entries, err := node.FetchEntries(c.t.Context(), uint64(len(actual)), uint64(len(c.entries)))
		require.NoError(c.t, err)
		actual = append(actual, entries...)
	}
	require.Equal(c.t, encodeEntries(c.entries, ledger.AppendEntryCore), encodeEntries(actual, ledger.AppendEntryCore))
}

func encodeEntries(entries []ledger.Entry, appendEntry func([]byte, ledger.Entry) []byte) (encoded []byte) {
	for _, entry := range entries {
		encoded = appendEntry(encoded, entry)
	}
	return encoded
}
