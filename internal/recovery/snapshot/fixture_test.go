package snapshot

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"log/slog"
	"reflect"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/core/governance"
	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/core/ledger/chaintest"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/versiontest"
	"github.com/lindqvist-cooperative/ledger/internal/storage/blockstore"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore"
)

const (
	testSignerCount = 4
	testJoiner      = testSignerCount
	// A snapshot point is every fourth block, and the duplicate window has ten.
	testBlockSlots = 50
)

func requireEqual[T any](t *testing.T, name string, expected, actual T) {
	t.Helper()
	if !reflect.DeepEqual(expected, actual) {
		t.Fatalf("%s: expected %+v, actual %+v", name, expected, actual)
	}
}

// testCluster is four signers and one plain member with real stores, which exchange frames in memory.
type testCluster struct {
	t        *testing.T
	fixture  *protocoltest.Fixture
	chain    *chaintest.Chain
	diffs    []*ledger.Diff
	services sync.Map // By member index.
	// rewriters replace what a member sends.
	rewriters sync.Map
}

type testNode struct {
	*Service
	fs   *vfs.MemFS
	stop func()
}

func newTestCluster(t *testing.T) *testCluster {
	return newTestClusterFrom(t, versiontest.ApplyVersionOrLatest(t, protocoltest.NewFixture(testSignerCount+1, testSignerCount, testSignerCount)))
}

func newTestClusterFrom(t *testing.T, fixture *protocoltest.Fixture) *testCluster {
	genesis := fixture.Genesis
	blockMs := testBlockSlots * genesis.Timing.SlotMs
	genesis.StartTime = time.Date(2020, 1, 1, 0, 0, 0, 0, time.UTC)
	genesis.Timing.MergeDepthMs, genesis.Timing.MaxLifetimeMs, genesis.Timing.DuplicateWindowMs = 4*blockMs, 3*blockMs, 10*blockMs
	genesis.Timing.EpochGraceMs, genesis.Configuration.Parameters.DefaultLifetimeMs = blockMs, blockMs
	return &testCluster{t: t, fixture: fixture, chain: chaintest.NewChain(t, fixture)}
}

// extendChain adds blocks that pay and open accounts. Every ninth ends an epoch.
func (c *testCluster) extendChain(blockCount int) {
	for range blockCount {
		number := uint64(len(c.diffs) + 1)
		member := protocol.MemberIndex(number % (testSignerCount + 1))
		opening := protocoltest.NewTransfer(2*number, member, member, 0, 0)
		opening.Kind, opening.DebitAccount, opening.CreditAccount = protocol.KindOpenAccount, nil, fmt.Appendf(nil, "account%d", number)
		batches := []*protocol.Batch{c.chain.SignBatch(opening, protocoltest.NewTransfer(2*number+1, member, 0, number, 0))}
		if number%9 == 0 {
			action := governance.Action{Type: governance.ActionUpdate, Update: &governance.Update{Address: fmt.Sprintf("127.0.0.1:%d", 100+number)}}
			batches = append(batches, c.chain.SignBatch(action.BuildOperation(member, protocol.OperationID{1, byte(number)}, 0)))
		}
		c.diffs = append(c.diffs, c.chain.CommitBlock(testBlockSlots, batches...))
	}
}

func (c *testCluster) signCertificate(diff *ledger.Diff) *protocol.Certificate {
	view := protocol.View{Epoch: diff.Configuration.Number, Number: diff.Height}
	if diff.Checkpoint.EndsEpoch() {
		view.Epoch--
	}
	return c.signStatement(protocol.Statement{Kind: protocol.VoteFinalize, View: view, Checkpoint: diff.Checkpoint})
}

func (c *testCluster) signStatement(statement protocol.Statement) *protocol.Certificate {
	certificate := &protocol.Certificate{Statement: statement}
	for signer := range protocol.MemberIndex(testSignerCount - 1) {
		vote := protocol.SignVote(c.chain.Network.GenesisHash, signer, protocoltest.GetSigner(signer, "consensus"), certificate.Statement)
		certificate.Signatures = append(certificate.Signatures, vote.VoteSignature)
	}
	return certificate
}

func (c *testCluster) newStateConfig(member protocol.MemberIndex, fs vfs.FS, blocks *blockstore.Store) statestore.Config {
	return statestore.Config{
		Directory: "/state", FS: fs, Network: protocol.NewNetwork(c.fixture.Genesis), Self: member, Blocks: blocks, CapturesSnapshots: true, Logger: slog.New(slog.DiscardHandler),
		OpenBalances: func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(c.fixture.Balances)), nil },
	}
}

// startNode opens member's stores on fs as a node does, and runs its server.
func (c *testCluster) startNode(member protocol.MemberIndex, fs *vfs.MemFS) *testNode {
	t, logger := c.t, slog.New(slog.DiscardHandler)
	t.Helper()
	blocks, err := blockstore.Open(fs, "/blocks", logger)
	require.NoError(t, err)
	directory, stateConfig := Directory{fs, "/snapshots"}, c.newStateConfig(member, fs, blocks)
	require.NoError(t, directory.InstallPending(stateConfig, blocks))
	state, err := statestore.Open(stateConfig)
	require.NoError(t, err)
	service, err := Open(Config{
		GetTime: time.Now, GetEarliestTime: time.Now,
		Directory: directory, Network: stateConfig.Network, Self: member, Signer: protocoltest.GetSigner(member, "consensus"), State: state, Blocks: blocks,
		Peers: c, Send: func(envelope protocol.Envelope) { c.deliverEnvelope(member, envelope) }, Logger: logger,
	})
	require.NoError(t, err)
	c.services.Store(member, service)
	ctx, cancel := context.WithCancel(t.Context())
	var server sync.WaitGroup
	server.Go(func() { _ = service.RunServer(ctx) })
	node := &testNode{service, fs, sync.OnceFunc(func() {
		cancel()
		server.Wait()
		require.NoError(t, state.Close())
		require.NoError(t, blocks.Close())
	})}
	t.Cleanup(node.stop)
	return node
}

func (c *testCluster) restartNode(node *testNode) *testNode {
	node.stop()
	return c.startNode(node.Self, node.fs)
}

// GetRoundTripTime ranks the members by index.
func (c *testCluster) GetRoundTripTime(member protocol.MemberIndex) (time.Duration, bool) {
	return time.Duration(1 + member), true
}

func (c *testCluster) deliverEnvelope(from protocol.MemberIndex, envelope protocol.Envelope) {
	message := envelope.Message
	if rewrite, isByzantine := c.rewriters.Load(from); isByzantine {
		message = rewrite.(func(protocol.Message) protocol.Message)(message)
	}
	for _, recipient := range envelope.Recipients {
		if service, isRunning := c.services.Load(recipient); isRunning {
			if err := service.(*Service).HandleFrame(from, message.GetType(), message.AppendTo(nil)); err != nil {
				c.t.Error(err)
			}
		}
	}
}

// commitUpTo commits the chain up to height on node, and takes the snapshots that are due.
func (c *testCluster) commitUpTo(node *testNode, height int) {
	c.t.Helper()
	for _, diff := range c.diffs[node.State.GetHead().Height:height] {
		block := diff.Blocks[0]
		node.Blocks.AddBlock(block)
		node.Blocks.AddRecord(block.Header, []byte{byte(diff.Height)})
		// A block outside the final past, which only this node has.
		node.Blocks.AddRecord(c.chain.BuildBlock(protocol.Hash{byte(node.Self)}, block.Slot).Header, []byte{0})
		require.NoError(c.t, node.Blocks.Flush())
		require.NoError(c.t, node.State.Commit([]*ledger.Diff{diff}, c.signCertificate(diff)))
		if len(node.State.GetCaptures()) > 0 {
			require.NoError(c.t, node.takeSnapshot(c.t.Context(), <-node.State.GetCaptures()))
		}
	}
}

func (c *testCluster) startSigners(addedBlockCount int) (signers []*testNode) {
	c.extendChain(addedBlockCount)
	for member := range protocol.MemberIndex(testSignerCount) {
		signers = append(signers, c.startNode(member, vfs.NewMem()))
		c.commitUpTo(signers[member], len(c.diffs))
	}
	return signers
}
