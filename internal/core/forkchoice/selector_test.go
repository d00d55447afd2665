package forkchoice

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/core/dag"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

const (
	signerCount = 20
	delayBound  = 200 * time.Millisecond
)

// fixture is the selector of a member without a role, whose anchor is genesis.
type fixture struct {
	*Selector
	t       *testing.T
	state   State
	genesis *dag.Block
	isDown  map[protocol.MemberIndex]bool
}

func (f *fixture) GetRoundTripTime(member protocol.MemberIndex) (time.Duration, bool) {
	return time.Millisecond, !f.isDown[member]
}

func newFixture(t *testing.T) *fixture {
	// The scenarios need the producer schedule of this genesis. The selector does not depend on the version.
	network := protocol.NewNetwork(protocoltest.NewVersion2Fixture(signerCount+1, signerCount, signerCount).Genesis)
	graph := dag.New(dag.Config{
		GenesisHash: network.GenesisHash, MergeDepthSlots: 1000, GetPriority: network.GetBlockPriority,
		GetParameters: func(uint32) *protocol.Parameters { return &network.Configuration.Parameters },
	})
	f := &fixture{t: t, genesis: graph.GetBlock(network.GenesisHash), isDown: map[protocol.MemberIndex]bool{}}
	f.state = State{DelayBound: delayBound, Epoch: network.GetCurrentEpoch(), DAG: graph, Descendants: []*dag.Block{f.genesis}}
	f.Selector = NewSelector(Config{Network: network, Self: signerCount, Peers: f, IsEquivocator: func(time.Time, protocol.MemberIndex) bool { return false }})
	return f
}

func (f *fixture) getProducer(slot protocol.Slot, rank int) protocol.MemberIndex {
	return slices.SortedFunc(slices.Values(f.state.Epoch.GetSlotProducers(slot)), func(a, b protocol.MemberIndex) int {
		return cmp.Compare(f.Network.GetBlockPriority(slot, b), f.Network.GetBlockPriority(slot, a))
	})[rank]
}

// addBlock delivers the block of the producer with rank at the start of slot.
func (f *fixture) addBlock(slot protocol.Slot, rank int, sizeBytes uint32, parents ...*dag.Block) *dag.Block {
	f.t.Helper()
	header := &protocol.Header{
		Hash: protocol.Hash{byte(slot), byte(rank)}, Producer: f.getProducer(slot, rank), Slot: slot, Anchor: f.genesis.Anchor,
		BodySizeBytes: sizeBytes, OperationCount: 1,
	}
	for _, parent := range parents {
		header.Parents = append(header.Parents, parent.Hash)
	}
	block, err := f.state.DAG.Insert(header)
	if err != nil {
		f.t.Fatal(err)
	}
	f.state.Now, f.state.Descendants = f.Network.GetSlotTime(slot), append(f.state.Descendants, block)
	f.AddBlock(f.state.Now, block)
	return block
}

func (f *fixture) addInventories(includesSigner func(protocol.MemberIndex) bool, blocks ...*dag.Block) {
	for signer := range protocol.MemberIndex(signerCount) {
		inventory := &Inventory{Blocks: []protocol.Hash{f.genesis.Hash}}
		for _, block := range blocks {
			if includesSigner(signer) {
				inventory.Blocks = append(inventory.Blocks, block.Hash)
			}
		}
		f.AddInventory(f.state.Now, signer, inventory)
	}
}

func (f *fixture) expectReady(label string, expected *dag.Block) {
	f.t.Helper()
	if actual, _ := f.FindReady(f.state, 1000); actual != expected {
		f.t.Errorf("%s: the block of slot %d and rank %d is ready, expected slot %d and rank %d", label, actual.Slot, actual.Hash[1], expected.Slot, expected.Hash[1])
	}
}

func TestRoundWaitsOnlyForABlockThatCouldWin(t *testing.T) {
	f := newFixture(t)
	second := f.addBlock(1, 1, 0, f.genesis)
	f.expectReady("the first rank is missing", f.genesis)
	f.isDown[f.getProducer(1, 0)] = true
	f.expectReady("its producer is down", second)
	clear(f.isDown)
	f.state.Now = f.state.Now.Add(2 * delayBound)
	f.expectReady("the round is closed, but other signers may hold the first rank", f.genesis)
	f.state.Now = f.state.Now.Add(2 * delayBound)
	f.expectReady("no later block has decided it", second)

	f = newFixture(t)
	child := f.addBlock(2, 0, 0, f.addBlock(1, 1, 0, f.genesis))
	f.expectReady("the first round is open", f.genesis)
	f.state.Now = f.state.Now.Add(delayBound)
	f.expectReady("the first round is closed, and the next one extends its second rank", child)

	f = newFixture(t)
	f.expectReady("the second rank is missing", f.addBlock(1, 0, 0, f.genesis))
}

func TestBlockThatBypassesOneInTransitLoses(t *testing.T) {
	f := newFixture(t)
	f.strides.medianDelay = 150 * time.Millisecond
	first := f.addBlock(1, 0, 0, f.genesis)
	bypassing := f.addBlock(2, 0, 0, f.genesis)
	f.addBlock(2, 1, 0, f.genesis)
	f.expectReady("the second round was produced before the first arrived", first)
	require.Same(t, first, f.FindParent(f.state, func(*dag.Block) bool { return true }))
	f.expectReady("the third round had the time to receive the first", f.addBlock(3, 0, 0, bypassing))
}

func TestHeavierChainWinsOnceAQuorumHoldsIt(t *testing.T) {
	f := newFixture(t)
	heavy := f.genesis
	for slot := range protocol.Slot(8) {
		heavy = f.addBlock(1+slot, 0, 0, heavy)
	}
	light := f.addBlock(9, 0, 0, f.genesis)
	if actual := f.FindParent(f.state, func(*dag.Block) bool { return true }); actual != heavy {
		t.Errorf("a producer extends the block of slot %d, expected the heavier chain", actual.Slot)
	}
	quorum := protocol.MemberIndex(f.state.Epoch.Quorum)
	f.addInventories(func(signer protocol.MemberIndex) bool { return signer < quorum-1 }, heavy)
	f.ConfirmBlocks(f.state)
	f.expectReady("fewer than a quorum hold the heavier chain", light)
	f.addInventories(func(signer protocol.MemberIndex) bool { return signer < quorum }, heavy)
	f.ConfirmBlocks(f.state)
	f.expectReady("a quorum holds it", heavy)
}

func FuzzDecodeInventory(f *testing.F) {
	f.Add((&Inventory{Blocks: []protocol.Hash{{1}, {2}}, IsDegraded: true}).AppendTo(nil))
	f.Fuzz(func(t *testing.T, payload []byte) {
		if message, err := DecodeInventory(payload); err == nil && !slices.Equal(message.AppendTo(nil), payload) {
			t.Errorf("%x is encoded again as %x", payload, message.AppendTo(nil))
		}
	})
}
