package apitest

import (
	"bytes"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/server/outboxservice"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore"
)

// The functions of this file must not run after StartFinalizing, and must not stop the first node, whose store the executor reads.

type commit struct {
	diffs       []*ledger.Diff
	certificate *protocol.Certificate
}

// NewLedgerFrom is NewLedger with the genesis of fixture.
func NewLedgerFrom(t testing.TB, nodeCount int, fixture *protocoltest.Fixture) *Ledger {
	return newLedger(t, nodeCount, time.Now(), fixture)
}

func (l *Ledger) listRunningNodes() []*Node {
	return slices.DeleteFunc(slices.Clone(l.Nodes), func(node *Node) bool { return node.stop == nil })
}

// GetTime returns the ledger time of the last block.
func (l *Ledger) GetTime() time.Time {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.network.GetSlotTime(l.lastSlot)
}

// CommitOperations finalizes one block with operations of one member, bypassing every outbox. It returns their
// entries. An expiry of 0 becomes the latest one allowed.
func (l *Ledger) CommitOperations(operations ...protocol.Operation) []ledger.Entry {
	var batches []*protocol.Batch
	if len(operations) > 0 {
		batches = append(batches, l.SignBatch(operations...))
	}
	return l.finalizeBatches(batches)
}

// SignBatch signs operations as their node does, with the key that their member and kind need, citing the committed head. An expiry of 0 becomes the latest one allowed.
func (l *Ledger) SignBatch(operations ...protocol.Operation) *protocol.Batch {
	head := l.Nodes[0].store.GetHead().Checkpoint
	operations = slices.Clone(operations)
	for index := range operations {
		if operations[index].ExpiresAtMs == 0 {
			operations[index].ExpiresAtMs = l.network.GetSlotTimeMs(head.Slot) + l.network.Timing.MaxLifetimeMs
		}
	}
	purpose := "payment"
	if operations[0].Kind == protocol.KindGovernance {
		purpose = "administration"
	}
	batch, err := protocol.SignNodeBatch(l.network.GetCurrentEpoch().Configuration, l.network.GenesisHash, protocoltest.GetSigner(operations[0].Member, purpose),
		protocol.Reference{Slot: head.Slot, Block: head.Block}, nil, operations)
	l.checkError(err)
	return batch
}

// FinalizeUntil commits blocks with the batches that have arrived until isDone, which it calls after each, returns true.
// Each block advances the ledger time by at least a slot, so after the first few it commits at most one empty block per slot duration.
// A delayed request then cannot put the ledger time far ahead of the clock, which would expire the test's operations.
func (l *Ledger) FinalizeUntil(description string, isDone func() bool) {
	l.t.Helper()
	const maxUnpacedBlockCount = 10
	var blockCount int
	var lastBlockTime time.Time
	l.waitUntil(description, func() bool {
		batches := l.takeBatches()
		if len(batches) == 0 && blockCount >= maxUnpacedBlockCount && time.Since(lastBlockTime) < l.network.GetSlotDuration() {
			return false
		}
		l.finalizeBatches(batches)
		blockCount, lastBlockTime = blockCount+1, time.Now()
		return isDone()
	})
}

// PassDuplicateWindow commits transfers of the last member to itself until every earlier entry has left the duplicate window.
func (l *Ledger) PassDuplicateWindow() {
	const blockCountPerWindow = 30
	for range blockCountPerWindow + 3 {
		l.AdvanceTime(time.Duration(l.network.Timing.DuplicateWindowMs/blockCountPerWindow) * time.Millisecond)
		l.CommitOperations(protocoltest.NewTransfer(uint64(l.lastSlot), memberCount-1, memberCount-1, 1, 0))
	}
}

// StopNode stops node, and discards every batch in transit.
func (l *Ledger) StopNode(node *Node) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.stopNodeLocked(node)
}

// RestartNode is StopNode, change and ResumeNode without a commit in between, also while the ledger is finalizing. change must not use l.
func (l *Ledger) RestartNode(node *Node, change func()) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.stopNodeLocked(node)
	change()
	l.runNode(node)
}

func (l *Ledger) stopNodeLocked(node *Node) {
	node.stop()
	node.stop = nil
	l.takeBatches()
	l.queueMutex.Lock()
	defer l.queueMutex.Unlock()
	clear(l.received)
}

// DeleteState discards the ledger of a stopped node, and keeps its outbox.
func (l *Ledger) DeleteState(node *Node) { node.storeFS = vfs.NewMem() }

// StartFromSnapshot starts a stopped node from a snapshot of a new block, which is one merge depth after the last.
func (l *Ledger) StartFromSnapshot(node *Node) {
	l.AdvanceTime(time.Duration(l.network.Timing.MergeDepthMs) * time.Millisecond)
	l.CommitOperations()
	store, err := statestore.Open(l.getStoreConfig(node, node.storeFS))
	l.checkError(err)
	l.checkError(store.Install(l.captureSnapshot()))
	l.runNode(node)
	l.CommitOperations()
}

// captureSnapshot returns the snapshot of the last commit, which must be a snapshot point.
func (l *Ledger) captureSnapshot() statestore.Snapshot {
	config := l.getStoreConfig(l.Nodes[0], vfs.NewMem())
	store, err := statestore.Open(config)
	l.checkError(err)
	for index, next := range l.commits {
		if index == len(l.commits)-1 {
			l.checkError(store.Close())
			config.CapturesSnapshots = true
			store, err = statestore.Open(config)
			l.checkError(err)
		}
		l.checkError(store.Commit(next.diffs, next.certificate))
	}
	capture := <-store.GetCaptures()
	var frames [][]byte
	for frame := range capture.IterateAccounts(1 << 16) {
		frames = append(frames, bytes.Clone(frame))
	}
	var blocks []statestore.ConsumedKeys
	afterHeight, windowErr := capture.FindPointBeforeWindow()
	references, err := capture.ReadReferences()
	l.checkError(errors.Join(err, windowErr, capture.ScanKeys(afterHeight, func(block statestore.ConsumedKeys, _ bool) error {
		blocks = append(blocks, block)
		return nil
	})))
	capture.Release()
	transitions := store.GetTransitions()
	l.checkError(store.Close())
	return statestore.Snapshot{
		Summary: capture.Summary, Transitions: transitions, References: references, FirstKeyPosition: blocks[0].FirstPosition, ScanKeys: newScanner(blocks), ScanAccounts: newScanner(frames),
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

// FillGaps backfills the member history of node from a store with every envelope.
func (l *Ledger) FillGaps(node *Node) { l.fillGapsWith(node, node.store.FillGap) }

// FillGapsWithDisputedSlots is FillGaps with pages whose slots no other member confirms.
func (l *Ledger) FillGapsWithDisputedSlots(node *Node) {
	l.fillGapsWith(node, func(page statestore.ProvenPage, certificate *protocol.Certificate) error {
		return node.store.FillGapWithDisputedSlots(page, certificate, certificate.Checkpoint.Slot)
	})
}

func (l *Ledger) fillGapsWith(node *Node, addPage func(statestore.ProvenPage, *protocol.Certificate) error) {
	config := l.getStoreConfig(l.Nodes[0], vfs.NewMem())
	config.Blocks, config.Network = l, protocol.NewNetwork(l.fixture.Genesis)
	source, err := statestore.Open(config)
	l.checkError(err)
	defer source.Close()
	for gaps := node.store.GetCoverage().Gaps; len(gaps) > 0; gaps = node.store.GetCoverage().Gaps {
		gap, head := gaps[len(gaps)-1], node.store.GetHead()
		l.mutex.Lock()
		commits := l.commits
		l.mutex.Unlock()
		for _, next := range commits {
			if next.diffs[0].Height > source.GetHead().Height {
				l.checkError(source.Commit(next.diffs, next.certificate))
			}
		}
		page, err := source.ReadProvenPage(gap.FirstPosition, gap.EndPosition, head.Checkpoint.LedgerSize, 1<<20)
		l.checkError(err)
		l.checkError(addPage(page, head.Certificate))
	}
}

// AnnounceAttempt tells node of an attempt that another node of its member has stored.
func (l *Ledger) AnnounceAttempt(node *Node, attempt protocol.Operation) {
	const sequence, announcementCount, surplusCount = 0, 1, 0
	payload := append([]byte{sequence, announcementCount}, attempt.ID[:]...)
	payload = codec.AppendUint(codec.AppendUint(payload, uint64(attempt.GetPredecessor())), uint64(attempt.ExpiresAtMs))
	l.checkError(node.submissions.HandleFrame(memberCount, outboxservice.TypeAnnouncements, append(payload, surplusCount)))
}
