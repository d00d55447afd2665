package console

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

const (
	// maxCheckpointCount is the length of the latency history.
	maxCheckpointCount = 256
	// graphDurationMs is the ledger time that the graph covers.
	graphDurationMs = 12_000
	// graphLifetime is how long all viewers share one graph.
	graphLifetime = 200 * time.Millisecond
)

// Commit is one checkpoint as this node committed it.
type Commit struct {
	Block         protocol.Hash `json:"block"`
	LedgerSize    uint64        `json:"ledger_size"`
	CommittedAtMs int64         `json:"committed_at_ms"`
	// LatencyMs is the time since the slot of the checkpoint, or of its oldest block with operations.
	LatencyMs int64 `json:"latency_ms"`
}

// MemberSummary is a member without its keys and address.
type MemberSummary struct {
	Name       string `json:"name"`
	Region     string `json:"region"`
	IsProducer bool   `json:"is_producer"`
	IsSigner   bool   `json:"is_signer"`
	IsRemoved  bool   `json:"is_removed"`
}

// Snapshot is what the page shows beyond the node's status and peers.
type Snapshot struct {
	Ledger string `json:"ledger"`
	// Node is the serving node's element of Members. A secondary node has another name than its member.
	Node   string       `json:"node"`
	Blocks []GraphBlock `json:"blocks"`
	// Commits are in ascending order.
	Commits []Commit `json:"commits"`
	// Members are in the order of their indexes.
	Members []MemberSummary `json:"members"`
}

// Monitor builds snapshots on request. It has no goroutine, and is safe for concurrent use.
type Monitor struct {
	// Self is the index of the node.
	Self protocol.MemberIndex

	network   *protocol.Network
	readGraph func(ctx context.Context, slotCount protocol.Slot) ([]GraphBlock, error)

	commitMutex sync.Mutex
	commits     [maxCheckpointCount]Commit // A ring buffer.
	commitCount int

	graphMutex   sync.Mutex
	graph        []GraphBlock
	graphBuiltAt time.Time
}

// NewMonitor returns a Monitor. readGraph runs BuildGraph on the consensus goroutine.
func NewMonitor(network *protocol.Network, readGraph func(context.Context, protocol.Slot) ([]GraphBlock, error)) *Monitor {
	return &Monitor{network: network, readGraph: readGraph}
}

// RecordCommit adds the checkpoint at the end of diffs to the latency history. It does not allocate.
func (m *Monitor) RecordCommit(now time.Time, diffs []*ledger.Diff) {
	checkpoint := diffs[len(diffs)-1].Checkpoint
	oldestSlot := checkpoint.Slot
	for _, diff := range diffs {
		for _, block := range diff.Blocks {
			if block.OperationCount > 0 {
				oldestSlot = min(oldestSlot, block.Slot)
			}
		}
	}
	m.commitMutex.Lock()
	defer m.commitMutex.Unlock()
	m.commits[m.commitCount%maxCheckpointCount] = Commit{
		Block: checkpoint.Block, LedgerSize: checkpoint.LedgerSize,
		CommittedAtMs: now.UnixMilli(), LatencyMs: now.UnixMilli() - m.network.GetSlotTimeMs(oldestSlot),
	}
	m.commitCount++
}

// GetSnapshot returns the current snapshot.
func (m *Monitor) GetSnapshot(ctx context.Context) (*Snapshot, error) {
	graph, err := m.getGraph(ctx)
	if err != nil {
		return nil, err
	}
	snapshot := &Snapshot{Ledger: m.network.Name, Node: m.network.GetCurrentEpoch().GetMemberName(m.Self), Blocks: graph, Commits: m.listCommits()}
	for _, member := range m.network.GetCurrentEpoch().Members {
		snapshot.Members = append(snapshot.Members, MemberSummary{
			Name: member.Name, Region: member.Region, IsProducer: member.IsProducer, IsSigner: member.IsSigner, IsRemoved: member.State == protocol.MemberRemoved,
		})
	}
	return snapshot, nil
}

func (m *Monitor) getGraph(ctx context.Context) ([]GraphBlock, error) {
	m.graphMutex.Lock()
	defer m.graphMutex.Unlock()
	if time.Since(m.graphBuiltAt) >= graphLifetime {
		graph, err := m.readGraph(ctx, m.network.Timing.CountSlots(graphDurationMs))
		if err != nil {
			return nil, err
		}
		m.graph, m.graphBuiltAt = graph, time.Now()
	}
	return m.graph, nil
}

func (m *Monitor) listCommits() []Commit {
	m.commitMutex.Lock()
	defer m.commitMutex.Unlock()
	if m.commitCount <= maxCheckpointCount {
		return slices.Clone(m.commits[:m.commitCount])
	}
	oldestIndex := m.commitCount % maxCheckpointCount
	return slices.Concat(m.commits[oldestIndex:], m.commits[:oldestIndex])
}
