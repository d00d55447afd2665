package modeltest

import (
	"bytes"
	"errors"
	"io"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/core/ledger/chaintest"
	"github.com/lindqvist-cooperative/ledger/internal/core/submission"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore"
)

const (
	// debtor has three nodes and no role, so that the other members can suspend it. creditor has one node, and outsider none.
	debtor, creditor, outsider   protocol.MemberIndex = 0, 1, 2
	debtorName, creditorName                          = "member-000", "member-001"
	memberCount, debtorNodeCount                      = 5, 3
	// maxUpdateCount keeps the key changes of debtor within the ledger's rate limit.
	maxUpdateCount = 4
	blockInterval  = 500 * time.Millisecond
)

// cluster is the nodes of debtor and creditor, and the ledger that replaces consensus.
type cluster struct {
	t       *testing.T
	logger  *slog.Logger
	fixture *protocoltest.Fixture
	chain   *chaintest.Chain
	nodes   []*node // Those of debtor, and then that of creditor.
	commits []commit
	blocks  sync.Map // From protocol.Hash to *protocol.Block.
	// archive holds all history. It is the source of snapshot, which is nil until the first snapshot point.
	archive  *statestore.Store
	snapshot *statestore.Snapshot
	// isStalled keeps the anchor of new blocks, and every node's checkpoint, unchanged.
	isStalled  bool
	timeOffset atomic.Int64 // A time.Duration.
	// observeBlock receives each diff before any node does.
	observeBlock func(parent *ledger.Summary, diff *ledger.Diff)

	mutex     sync.Mutex
	inTransit []*protocol.Batch
	messages  []peerMessage
}

type commit struct {
	diff        *ledger.Diff
	certificate *protocol.Certificate
}

type peerMessage struct {
	sender *node
	protocol.Envelope
}

func checkError(err error) {
	if err != nil {
		panic(err) // Background goroutines cannot call Fatal.
	}
}

func must[T any](value T, err error) T {
	checkError(err)
	return value
}

// listSeeds returns the private keys of member for purpose, by generation.
func listSeeds(member protocol.MemberIndex, purpose string) (seeds [][32]byte) {
	for generation := range maxUpdateCount + 1 {
		seeds = append(seeds, protocoltest.GetSeed(member, strings.Repeat("next ", generation)+purpose))
	}
	return seeds
}

// newCluster needs the virtual time of synctest.
func newCluster(t *testing.T, version uint32, observeBlock func(*ledger.Summary, *ledger.Diff)) *cluster {
	fixture := protocoltest.NewFixture(memberCount, memberCount, memberCount)
	genesis := fixture.Genesis
	// Short slots lower the block limits, so that a small request spans several batches.
	genesis.StartTime, genesis.Timing.SlotMs, genesis.Configuration.ProtocolVersion = time.Now().UTC(), 20, version
	genesis.Configuration.Parameters.BlockDelayBoundMs = 100
	members := &genesis.Configuration.Members
	(*members)[debtor].IsProducer, (*members)[debtor].IsSigner = false, false
	(*members)[debtor].BIC, (*members)[creditor].BIC = apitest.DebtorBIC, apitest.CreditorBIC
	c := &cluster{t: t, fixture: fixture, logger: slog.New(slog.DiscardHandler), observeBlock: observeBlock}
	c.nodes = []*node{{member: debtor, index: debtor}}
	for number := 1; number < debtorNodeCount; number++ {
		index := protocol.MemberIndex(len(*members))
		keys := protocoltest.NewMember(index)
		*members = append(*members, new((*members)[debtor].NewSecondary(number, keys.Address, keys.Keys.Identity, keys.Keys.Consensus)))
		c.nodes = append(c.nodes, &node{member: debtor, index: index})
	}
	require.NoError(t, genesis.Validate())
	c.nodes, c.chain = append(c.nodes, &node{member: creditor, index: creditor}), chaintest.NewChain(t, fixture)
	config := c.getStoreConfig(vfs.NewMem(), protocol.NewNetwork(genesis), outsider)
	config.CapturesSnapshots = true
	c.archive = must(statestore.Open(config))
	t.Cleanup(func() { checkError(c.archive.Close()) })
	for _, n := range c.nodes {
		n.cluster, n.disk = c, newDisk()
		n.startProcess(true)
		t.Cleanup(func() { n.stop() })
	}
	return c
}

func (c *cluster) getStoreConfig(fileSystem vfs.FS, network *protocol.Network, member protocol.MemberIndex) statestore.Config {
	return statestore.Config{
		Directory: "state", FS: fileSystem, Network: network, Self: member, Blocks: c, Logger: c.logger,
		OpenBalances: func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(c.fixture.Balances)), nil },
	}
}

// ReadBlock implements statestore.BlockReader.
func (c *cluster) ReadBlock(hash protocol.Hash) (*protocol.Block, error) {
	block, _ := c.blocks.Load(hash)
	return block.(*protocol.Block), nil
}

// GetRoundTripTime implements protocol.PeerView.
func (c *cluster) GetRoundTripTime(protocol.MemberIndex) (time.Duration, bool) {
	return time.Millisecond, true
}

func (c *cluster) getTime() time.Time { return time.Now().Add(time.Duration(c.timeOffset.Load())) }

func (c *cluster) getHead() *ledger.Summary { return c.chain.State.GetHead() }

func (c *cluster) getCreditorNode() *node { return c.nodes[debtorNodeCount] }

// signBatch cites the head. An expiry of 0 becomes the latest one allowed.
func (c *cluster) signBatch(signer protocol.Signer, operations ...protocol.Operation) *protocol.Batch {
	head := c.getHead().Checkpoint
	return c.chain.SignBatchWith(signer, protocol.Reference{Slot: head.Slot, Block: head.Block}, operations...)
}

func (c *cluster) receiveEnvelope(sender *node, envelope protocol.Envelope) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if message, hasBatches := envelope.Message.(*submission.BatchMessage); hasBatches {
		for _, batch := range message.Batches {
			if !slices.ContainsFunc(c.inTransit, func(known *protocol.Batch) bool { return known.Digest == batch.Digest }) {
				c.inTransit = append(c.inTransit, batch)
			}
		}
	} else {
		c.messages = append(c.messages, peerMessage{sender, envelope})
	}
}

// takeBatches lets blockInterval pass, and returns the batches that the nodes have sent since the last call.
func (c *cluster) takeBatches() (batches []*protocol.Batch) {
	c.deliverMessages()
	time.Sleep(blockInterval)
	synctest.Wait()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	batches, c.inTransit = c.inTransit, nil
	return batches
}

// deliverMessages delivers the outbox messages between the nodes of debtor, and their responses.
func (c *cluster) deliverMessages() {
	for {
		synctest.Wait()
		c.mutex.Lock()
		messages := c.messages
		c.messages = nil
		c.mutex.Unlock()
		if len(messages) == 0 {
			return
		}
		for _, sent := range messages {
			for _, n := range c.nodes[:debtorNodeCount] {
				if sent.sender.member == debtor && !sent.sender.isLagging && !n.isLagging && slices.Contains(sent.Recipients, n.index) {
					checkError(n.submissions.HandleFrame(sent.sender.index, sent.Message.GetType(), sent.Message.AppendTo(nil)))
				}
			}
		}
	}
}

// replicateTokens exchanges the tokens between the ready nodes of debtor.
func (c *cluster) replicateTokens() {
	nodes := slices.DeleteFunc(slices.Clone(c.nodes[:debtorNodeCount]), func(n *node) bool { return n.isLagging || !n.isReady() })
	for _, sender := range nodes {
		for _, part := range must(sender.tokens.ExportState()) {
			for _, recipient := range nodes {
				if recipient != sender {
					checkError(recipient.tokens.ImportState(protocoltest.GetSigner(sender.index, "identity").GetPublicKey(), part))
				}
			}
		}
	}
}

// commitBatches finalizes one block at the current time. Like a producer, it omits the batches that are invalid in the epoch.
func (c *cluster) commitBatches(batches ...*protocol.Batch) *ledger.Diff {
	parent, network := c.getHead(), c.chain.Network
	time.Sleep(time.Duration(network.Timing.SlotMs) * time.Millisecond)
	synctest.Wait()
	epoch, slot := network.GetCurrentEpoch(), network.GetSlotAt(c.getTime())
	if !c.isStalled {
		c.chain.AnchorSlot = slot - 1
	}
	batches = slices.DeleteFunc(slices.Clone(batches), func(batch *protocol.Batch) bool { return !batch.IsValidIn(parent.Configuration) })
	diff := c.chain.CommitBlock(slot-parent.Checkpoint.Slot, batches...)
	c.blocks.Store(diff.Checkpoint.Block, diff.Blocks[0])
	// No store verifies the signatures of a certificate that it commits.
	certificate := &protocol.Certificate{Statement: protocol.Statement{
		Kind: protocol.VoteFinalize, View: protocol.View{Epoch: epoch.Number, Number: diff.Height}, Checkpoint: diff.Checkpoint,
	}}
	c.commits = append(c.commits, commit{diff, certificate})
	c.observeBlock(parent, diff)
	checkError(c.archive.Commit([]*ledger.Diff{diff}, certificate))
	synctest.Wait()
	select {
	case capture := <-c.archive.GetCaptures():
		c.snapshot = readSnapshot(capture, c.archive.GetTransitions())
	default:
	}
	for _, n := range c.nodes {
		if !n.isLagging && !c.isStalled {
			n.deliverCommits()
		}
	}
	return diff
}

// deliverFork gives the current nodes a tentative block with batches that never becomes final.
func (c *cluster) deliverFork(batches []*protocol.Batch) {
	head := c.getHead()
	block := c.chain.BuildBlock(head.Checkpoint.Block, c.chain.Network.GetSlotAt(c.getTime()), batches...)
	diff := must(c.chain.Executor.Execute(head.Checkpoint.Block, []*protocol.Block{block}))
	for _, n := range c.nodes {
		if n.store.GetHead().Height == head.Height {
			n.deliverTentativeBlock(diff)
		}
	}
}

func readSnapshot(capture *statestore.Capture, transitions []statestore.Transition) *statestore.Snapshot {
	defer capture.Release()
	var frames [][]byte
	for frame := range capture.IterateAccounts(1 << 16) {
		frames = append(frames, bytes.Clone(frame))
	}
	var blocks []statestore.ConsumedKeys
	checkError(capture.ScanKeys(must(capture.FindPointBeforeWindow()), func(block statestore.ConsumedKeys, _ bool) error {
		blocks = append(blocks, block)
		return nil
	}))
	return &statestore.Snapshot{
		Summary: capture.Summary, Transitions: slices.Clip(transitions), References: must(capture.ReadReferences()),
		FirstKeyPosition: blocks[0].FirstPosition, ScanKeys: newScanner(blocks), ScanAccounts: newScanner(frames),
	}
}

func newScanner[T any](values []T) func(func(T) error) error {
	return func(visit func(T) error) (err error) {
		for _, value := range values {
			err = errors.Join(err, visit(value))
		}
		return err
	}
}
