package statestore

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/core/governance"
	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/core/ledger/ledgertest"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/versiontest"
)

const (
	testDirectory   = "/data/state"
	testMemberCount = 4
	testSelf        = 0
)

var (
	testLimits       = limits{segmentSizeBytes: 16 << 10, memtableEntryCount: 16, adoptedPageSizeBytes: 2 << 10, minSavepointIntervalBytes: 24 << 10, historyMemtableElementCount: 64, historyLargeRunElementCount: 500}
	testAccountNames = []string{"usd", "usd2", "usd.3"}
)

func requireEqual[T any](t testing.TB, name string, expected, actual T) {
	t.Helper()
	if !reflect.DeepEqual(expected, actual) {
		t.Fatalf("%s: expected %+v, actual %+v", name, expected, actual)
	}
}

// unverifiedSigner skips the signing, since neither execution nor storage checks signatures.
type unverifiedSigner protocol.PublicKey

func (s unverifiedSigner) GetPublicKey() protocol.PublicKey { return protocol.PublicKey(s) }
func (s unverifiedSigner) Sign([]byte) protocol.Signature   { return protocol.Signature{} }

type blockMap struct{ sync.Map }

func (m *blockMap) ReadBlock(hash protocol.Hash) (*protocol.Block, error) {
	if block, isFound := m.Load(hash); isFound {
		return block.(*protocol.Block), nil
	}
	return nil, fmt.Errorf("block %s does not exist", hash)
}

type testCommit struct {
	diffs       []*ledger.Diff
	certificate *protocol.Certificate
}

// testChain is a random chain that the real executor ran on an in-memory state.
type testChain struct {
	fixture *protocoltest.Fixture
	blocks  blockMap
	commits []testCommit

	random         *rand.Rand
	network        *protocol.Network
	head           *ledger.Summary
	operationCount uint64
}

// newTestChain returns a chain of every kind of entry, empty chain blocks, epoch ends, and IDs that
// are used again within and beyond the duplicate window.
func newTestChain(t testing.TB, seed uint64, commitCount int) *testChain {
	chain := &testChain{fixture: versiontest.ApplyVersionOrLatest(t, protocoltest.NewFixture(testMemberCount, testMemberCount, testMemberCount)), random: rand.New(rand.NewPCG(seed, 0))}
	chain.fixture.Genesis.Timing.DuplicateWindowMs = 2 * chain.fixture.Genesis.Timing.MaxLifetimeMs
	chain.network = protocol.NewNetwork(chain.fixture.Genesis)
	state, err := ledgertest.NewState(chain.network, chain.fixture.Balances)
	require.NoError(t, err)
	chain.head = state.GetHead()
	executor := ledger.NewExecutor(chain.network, state, chain.head)
	for commitIndex := range commitCount {
		for remainingCount := 1 + chain.random.IntN(3); remainingCount > 0; remainingCount-- {
			endsEpoch := remainingCount == 1 && commitIndex%16 == 5
			diff, err := executor.Execute(chain.head.Checkpoint.Block, chain.buildBlocks(t, endsEpoch))
			require.NoError(t, err)
			chain.head = diff.Summary
		}
		diffs := executor.Finalize(chain.head.Checkpoint.Block)
		state.Commit(diffs)
		executor.MarkCommitted(chain.head.Height)
		chain.commits = append(chain.commits, testCommit{diffs, newCertificate(chain.head)})
	}
	return chain
}

func newCertificate(summary *ledger.Summary) *protocol.Certificate {
	return &protocol.Certificate{
		Statement:  protocol.Statement{Kind: protocol.VoteFinalize, View: protocol.View{Number: summary.Height}, Checkpoint: summary.Checkpoint},
		Signatures: make([]protocol.VoteSignature, 3),
	}
}

func (c *testChain) buildBlocks(t testing.TB, endsEpoch bool) (blocks []*protocol.Block) {
	parent := c.head.Checkpoint
	slot := parent.Slot + 1 + protocol.Slot(c.random.IntN(2000))
	expiresAtMs := c.network.GetSlotTimeMs(slot)
	signBatch := func(key protocol.PublicKey, operations ...protocol.Operation) *protocol.Batch {
		batch, err := protocol.SignNodeBatch(c.network.GetCurrentEpoch().Configuration, c.network.GenesisHash, unverifiedSigner(key),
			protocol.Reference{Slot: parent.Slot, Block: parent.Block}, nil, operations)
		require.NoError(t, err)
		return batch
	}
	for producer := range protocol.MemberIndex(1 + c.random.IntN(3)) {
		var batches []*protocol.Batch
		for range c.random.IntN(3) {
			member := protocol.MemberIndex(c.random.IntN(testMemberCount))
			operations := make([]protocol.Operation, 1+c.random.IntN(8))
			for index := range operations {
				operations[index] = c.buildOperation(member, expiresAtMs)
			}
			batches = append(batches, signBatch(c.network.Configuration.Members[member].Keys.Payment, operations...))
		}
		if c.head.Configuration.IsVersion4() && slot <= parent.Slot+c.network.Timing.CountSlots(30_000) && len(batches) > 0 && len(batches[0].Operations) > 1 {
			batches = slices.Concat(c.splitIntoSequence(t, batches[0]), batches[1:])
		}
		if endsEpoch && producer == 0 {
			member := protocol.MemberIndex(c.head.Configuration.Number % testMemberCount)
			action := governance.Action{Type: governance.ActionUpdate, Update: &governance.Update{Address: fmt.Sprintf("127.0.0.1:%d", 100+c.head.Height)}}
			batches = append(batches, signBatch(c.network.Configuration.Members[member].Keys.Administration,
				action.BuildOperation(member, protocol.OperationID{1, byte(c.head.Height)}, expiresAtMs)))
		}
		block := protocol.SignBlock(c.network.GenesisHash, unverifiedSigner{}, protocol.Header{Producer: producer, Slot: slot, Parents: []protocol.Hash{parent.Block}}, batches)
		c.blocks.Store(block.Hash, block)
		blocks = append(blocks, block)
	}
	return blocks
}

// splitIntoSequence returns one batch per operation of whole, the last one first, so that the chain block resumes batches.
func (c *testChain) splitIntoSequence(t testing.TB, whole *protocol.Batch) (batches []*protocol.Batch) {
	for index := range slices.Backward(whole.Operations) {
		sequence := protocol.Sequence{ID: protocol.SequenceID(whole.Digest[:]), Index: uint32(index)}
		batch, err := protocol.BuildExtendedBatch(c.network.GenesisHash, whole.Key, whole.Reference,
			protocol.Extensions(nil).ReplaceValue(protocol.ExtensionSequence, sequence.AppendTo(nil)), whole.Operations[index:index+1],
			func([]byte) (protocol.Signature, error) { return protocol.Signature{}, nil })
		require.NoError(t, err)
		batches = append(batches, batch)
	}
	return batches
}

func (c *testChain) buildOperation(member protocol.MemberIndex, expiresAtMs int64) protocol.Operation {
	c.operationCount++
	number := c.operationCount
	if c.random.IntN(5) == 0 {
		number = c.random.Uint64N(number)
	}
	operation := protocoltest.NewTransfer(number, member, protocol.MemberIndex(c.random.IntN(testMemberCount)), c.random.Uint64N(1000), expiresAtMs)
	operation.DebitAccount = []byte(testAccountNames[c.random.IntN(2)*c.random.IntN(3)])
	operation.CreditAccount = []byte(testAccountNames[c.random.IntN(3)])
	switch c.random.IntN(12) {
	case 0:
		operation.Kind, operation.Creditor, operation.Amount, operation.DebitAccount = protocol.KindOpenAccount, member, 0, nil
	case 1:
		operation.Kind, operation.DebitAccount = protocol.KindIssue, nil
	case 2:
		operation.Kind, operation.Creditor, operation.CreditAccount = protocol.KindRedeem, 0, nil
	case 3:
		leg := protocol.CounterLeg{DebitAccount: []byte("eur"), CreditAccount: []byte("eur"), Amount: 7, Currency: protocoltest.EUR,
			Key: c.network.Configuration.Members[operation.Creditor].Keys.Payment}
		operation.Kind, operation.Payload = protocol.KindExchange, leg.AppendTo(nil)
	default:
		operation.Memo = bytes.Repeat([]byte{byte(number)}, c.random.IntN(40))
	}
	return operation
}

func (c *testChain) getConfig(fs vfs.FS) Config {
	return Config{
		Directory: testDirectory, FS: fs, Network: protocol.NewNetwork(c.fixture.Genesis), Self: testSelf, Blocks: &c.blocks,
		OpenBalances: func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(c.fixture.Balances)), nil },
	}
}

func (c *testChain) openStore(t testing.TB, fs vfs.FS) *Store {
	t.Helper()
	store, err := openWithLimits(c.getConfig(fs), testLimits)
	require.NoError(t, err)
	// The cleanup must not retain a closed store, because a test of crash points opens thousands.
	var unclosed atomic.Pointer[Store]
	unclosed.Store(store)
	context.AfterFunc(store.ctx, func() {
		if errors.Is(context.Cause(store.ctx), ErrClosed) {
			unclosed.Store(nil)
		}
	})
	t.Cleanup(func() {
		if store := unclosed.Load(); store != nil {
			_ = store.Close()
		}
	})
	return store
}

// countCommits returns the number of commits that store holds. It fails if the store holds part of one.
func (c *testChain) countCommits(t testing.TB, store *Store) int {
	t.Helper()
	height := store.GetHead().Height
	for count, commit := range c.commits {
		if commit.diffs[0].Height == height+1 {
			return count
		}
	}
	requireEqual(t, "height", c.head.Height, height)
	return len(c.commits)
}

func (c *testChain) commitUpTo(t testing.TB, store *Store, commitCount int) {
	t.Helper()
	for _, commit := range c.commits[c.countCommits(t, store):commitCount] {
		require.NoError(t, store.Commit(commit.diffs, commit.certificate))
	}
}
