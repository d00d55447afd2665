// Package apitest runs the API over the real submission service, executor and state store, with a
// single producer that the test drives in place of consensus. Each node gets only the envelopes of its own member.
package apitest

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/core/ledger/ledgertest"
	"github.com/lindqvist-cooperative/ledger/internal/core/submission"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

const (
	memberCount  = 4
	pollInterval = 5 * time.Millisecond
	waitTimeout  = time.Minute
)

// Ledger is a network of four members with the keys and accounts of protocoltest.
type Ledger struct {
	Nodes []*Node

	t       testing.TB
	fixture *protocoltest.Fixture
	network *protocol.Network
	blocks  sync.Map // From protocol.Hash to *protocol.Block.
	group   sync.WaitGroup
	ctx     context.Context
	cancel  context.CancelFunc

	queueMutex sync.Mutex
	queue      []*protocol.Batch
	received   map[protocol.Hash]bool

	mutex            sync.Mutex
	executor         *ledger.Executor
	chain            []*ledger.Diff // Above the committed head.
	commits          []commit
	heldCommits      map[*Node][][]*ledger.Diff // See HoldOutboxCommits.
	lastSlot         protocol.Slot
	timeOffset       time.Duration
	stalledSlotCount protocol.Slot
}

// NewLedger starts the nodes of the first nodeCount members. Nothing executes until the test says so.
func NewLedger(t testing.TB, nodeCount int) *Ledger { return NewLedgerAt(t, nodeCount, time.Now()) }

// NewLedgerAt is NewLedger with a genesis at startTime.
func NewLedgerAt(t testing.TB, nodeCount int, startTime time.Time) *Ledger {
	return newLedger(t, nodeCount, startTime, protocoltest.NewFixture(memberCount, memberCount, memberCount))
}

// NewLedgerWithSecondary starts two nodes of member 0, which share the ledger, and the requests between their outboxes.
func NewLedgerWithSecondary(t testing.TB) *Ledger { return NewLedgerWithSecondaryAt(t, time.Now()) }

// NewLedgerWithSecondaryAt is NewLedgerWithSecondary with a genesis at startTime.
func NewLedgerWithSecondaryAt(t testing.TB, startTime time.Time) *Ledger {
	return NewLedgerWithSecondaryFrom(t, startTime, protocoltest.NewFixture(memberCount, memberCount, memberCount))
}

// NewLedgerWithSecondaryFrom is NewLedgerWithSecondaryAt with the genesis of fixture, to which it adds the secondary.
func NewLedgerWithSecondaryFrom(t testing.TB, startTime time.Time, fixture *protocoltest.Fixture) *Ledger {
	members := &fixture.Genesis.Configuration.Members
	*members = append(*members, new((*members)[0].NewSecondary(1, "127.0.0.1:1",
		protocoltest.GetSigner(0, "secondary identity").GetPublicKey(), protocoltest.GetSigner(0, "secondary consensus").GetPublicKey())))
	l := newLedger(t, 1, startTime, fixture)
	l.Nodes = append(l.Nodes, l.startNode(0))
	l.Nodes[0].otherNode.Store(l.Nodes[1])
	l.Nodes[1].otherNode.Store(l.Nodes[0])
	return l
}

func newLedger(t testing.TB, nodeCount int, startTime time.Time, fixture *protocoltest.Fixture) *Ledger {
	fixture.Genesis.StartTime = startTime.UTC().Truncate(time.Second)
	ctx, cancel := context.WithCancel(context.Background())
	l := &Ledger{t: t, ctx: ctx, cancel: cancel, fixture: fixture, network: protocol.NewNetwork(fixture.Genesis), received: map[protocol.Hash]bool{}}
	for member := range protocol.MemberIndex(nodeCount) {
		l.Nodes = append(l.Nodes, l.startNode(member))
	}
	l.executor = ledger.NewExecutor(l.network, l.Nodes[0].store, l.Nodes[0].store.GetHead().Summary)
	return l
}

// registerCleanup uses OnceFunc to drop its reference to l, since package testing retains the cleanups of parallel tests.
func (l *Ledger) registerCleanup() { l.t.Cleanup(sync.OnceFunc(l.stopGoroutines)) }

func (l *Ledger) stopGoroutines() {
	l.cancel()
	l.group.Wait()
}

func (l *Ledger) checkError(err error) {
	if err != nil && !errors.Is(err, context.Canceled) {
		panic(err) // Background goroutines cannot call Fatal.
	}
}

// ReadBlock implements statestore.BlockReader.
func (l *Ledger) ReadBlock(hash protocol.Hash) (*protocol.Block, error) {
	block, _ := l.blocks.Load(hash)
	return block.(*protocol.Block), nil
}

func (l *Ledger) receiveBatches(envelope protocol.Envelope) {
	l.queueMutex.Lock()
	defer l.queueMutex.Unlock()
	message, hasBatches := envelope.Message.(*submission.BatchMessage)
	if !hasBatches {
		return
	}
	for _, batch := range message.Batches {
		if !l.received[batch.Digest] {
			l.received[batch.Digest], l.queue = true, append(l.queue, batch)
		}
	}
}

func (l *Ledger) takeBatches() (batches []*protocol.Batch) {
	l.queueMutex.Lock()
	defer l.queueMutex.Unlock()
	batches, l.queue = l.queue, nil
	return batches
}

func (l *Ledger) waitUntil(description string, isDone func() bool) {
	l.t.Helper()
	for deadline := time.Now().Add(waitTimeout); !isDone(); time.Sleep(pollInterval) {
		if time.Now().After(deadline) {
			l.t.Fatalf("timeout after %s waiting for %s", waitTimeout, description)
		}
	}
}

// WaitUntilStatus waits until node reports the given status for an operation of its member.
func (l *Ledger) WaitUntilStatus(node *Node, id string, expected client.Status) {
	l.t.Helper()
	l.waitUntil("status "+string(expected), func() bool {
		l.mutex.Lock() // No commit is then complete at only some nodes.
		defer l.mutex.Unlock()
		operation, _ := node.Client.GetTransfer(l.ctx, node.Member, id, client.Options{})
		return operation.Status == expected
	})
}

// ExecuteBlock waits for batchCount batches and executes them as one tentative chain block.
func (l *Ledger) ExecuteBlock(batchCount int) {
	var batches []*protocol.Batch
	l.waitUntil("batches", func() bool {
		batches = append(batches, l.takeBatches()...)
		return len(batches) >= batchCount
	})
	l.executeBatches(batches, 0)
}

// Reorganize replaces the last tentative block by another with the same batches.
func (l *Ledger) Reorganize() { l.executeBatches(l.chain[len(l.chain)-1].Blocks[0].Batches, 1) }

// AdvanceTime moves the ledger time of later blocks ahead of the clock.
func (l *Ledger) AdvanceTime(duration time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.timeOffset += duration
}

// StallFinality is AdvanceTime, after which the next block has an anchor that is as old as duration.
func (l *Ledger) StallFinality(duration time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.timeOffset += duration
	l.stalledSlotCount = l.network.Timing.CountSlots(duration.Milliseconds())
}

func (l *Ledger) executeBatches(batches []*protocol.Batch, droppedBlockCount int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.executeBatchesLocked(batches, droppedBlockCount)
}

// finalizeBatches executes and commits one block with batches. It holds the mutex throughout, so that the goroutine of
// StartFinalizing cannot commit that block in between.
func (l *Ledger) finalizeBatches(batches []*protocol.Batch) []ledger.Entry {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.executeBatchesLocked(batches, 0)
	entries := slices.Collect(l.chain[len(l.chain)-1].GetEntries())
	l.commitLocked()
	return entries
}

func (l *Ledger) executeBatchesLocked(batches []*protocol.Batch, droppedBlockCount int) {
	chain, parent := slices.Clone(l.chain[:len(l.chain)-droppedBlockCount]), l.Nodes[0].store.GetHead().Checkpoint.Block
	if len(chain) > 0 {
		parent = chain[len(chain)-1].Checkpoint.Block
	}
	l.lastSlot = max(l.lastSlot+1, l.network.GetSlotAt(time.Now().Add(l.timeOffset)))
	header := protocol.Header{Slot: l.lastSlot, Anchor: protocol.Anchor{Slot: l.lastSlot - 1 - l.stalledSlotCount}, Parents: []protocol.Hash{parent}}
	l.stalledSlotCount = 0
	block := protocol.SignBlock(l.network.GenesisHash, protocoltest.GetSigner(0, "consensus"), header, batches)
	l.blocks.Store(block.Hash, block)
	diff, err := l.executor.Execute(parent, []*protocol.Block{block})
	l.checkError(err)
	l.chain = append(chain, diff)
	for _, node := range l.listRunningNodes() {
		filtered := ledgertest.FilterDiffs(l.chain, node.index)
		node.chain.Store(&filtered)
		node.submissions.HandleBlock(ledgertest.FilterBlock(block, node.index))
		node.submissions.HandleTentativeChain(filtered)
	}
}

// Commit finalizes the tentative chain on every node.
func (l *Ledger) Commit() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.commitLocked()
}

func (l *Ledger) commitLocked() {
	tip := l.chain[len(l.chain)-1]
	certificate := &protocol.Certificate{Statement: protocol.Statement{Kind: protocol.VoteFinalize, View: protocol.View{Epoch: l.network.GetCurrentEpoch().Number, Number: tip.Height}, Checkpoint: tip.Checkpoint}}
	for signer := range protocol.MemberIndex(l.network.GetCurrentEpoch().Quorum) {
		vote := protocol.SignVote(l.network.GenesisHash, signer, protocoltest.GetSigner(signer, "consensus"), certificate.Statement)
		certificate.Signatures = append(certificate.Signatures, vote.VoteSignature)
	}
	diffs := l.executor.Finalize(tip.Checkpoint.Block)
	l.commits = append(l.commits, commit{diffs, certificate})
	for _, node := range l.listRunningNodes() {
		l.checkError(node.store.Commit(ledgertest.FilterDiffs(diffs, node.index), certificate))
	}
	// Every store has an entry before its submission returns, so a test can read it at another node.
	for _, node := range l.listRunningNodes() {
		l.applyToOutbox(node, ledgertest.FilterDiffs(diffs, node.index))
	}
	l.executor.MarkCommitted(tip.Height)
	l.chain = nil
}

// applyToOutbox returns once the outbox of node has applied diffs, which it does asynchronously. Until then, it would
// check a request against an earlier checkpoint than the store's.
func (l *Ledger) applyToOutbox(node *Node, diffs []*ledger.Diff) {
	if held, isHeld := l.heldCommits[node]; isHeld {
		l.heldCommits[node] = append(held, diffs)
		return
	}
	commitSignal := node.submissions.GetCommitSignal()
	node.submissions.HandleCommit(diffs)
	select {
	case <-commitSignal:
	case <-l.ctx.Done():
	}
}

// PruneHistory makes node delete all entries that are final now. It commits blocks, since pruning waits for a savepoint.
func (l *Ledger) PruneHistory(node *Node) {
	final := node.store.GetHead().Checkpoint
	l.waitUntil("the history is pruned", func() bool {
		_, err := node.store.Prune(final.Slot, func() error { return nil })
		l.checkError(err)
		l.finalizeBatches(nil)
		return node.store.GetCoverage().FirstPosition == final.LedgerSize
	})
}

// StartFinalizing executes and commits every batch that arrives, until the test ends.
func (l *Ledger) StartFinalizing() { l.startFinalizing(math.MaxInt64) }

// StartFinalizingWithHeartbeat is StartFinalizing with an empty block every few idle seconds, so the checkpoint stays current for a slow client.
func (l *Ledger) StartFinalizingWithHeartbeat() { l.startFinalizing(protocol.MaxFinalityLag / 3) }

// StartFinalizingEverySlot is StartFinalizing with an empty block in every slot, which keeps the ledger time up with the clock.
func (l *Ledger) StartFinalizingEverySlot() { l.startFinalizing(0) }

func (l *Ledger) startFinalizing(maxIdleTime time.Duration) {
	needsEmptyBlock := func() bool {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		return maxIdleTime != math.MaxInt64 && l.lastSlot < l.network.GetSlotAt(time.Now().Add(-maxIdleTime))
	}
	l.group.Go(func() {
		for ; l.ctx.Err() == nil; time.Sleep(pollInterval) {
			if batches := l.takeBatches(); len(batches) > 0 || needsEmptyBlock() {
				l.finalizeBatches(batches)
			}
		}
	})
}

// SetProvenEpochs makes every node trust proven, as an epochs file does.
func (l *Ledger) SetProvenEpochs(proven *protocol.ProvenEpochs) { l.network.SetProvenEpochs(proven) }

// ExhaustByteQuota makes every producer report that the member of node has used up its quota. It takes effect asynchronously.
func (l *Ledger) ExhaustByteQuota(node *Node) {
	var notices []submission.QuotaNotice
	for producer := range protocol.MemberIndex(memberCount) {
		notices = append(notices, submission.QuotaNotice{Producer: producer, QuotaMessage: submission.QuotaMessage{Delay: waitTimeout}})
	}
	node.submissions.HandleConditions(submission.Conditions{}, notices)
}
