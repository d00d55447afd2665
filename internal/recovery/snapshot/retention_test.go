package snapshot

import (
	"bytes"
	"errors"
	"io"
	"log/slog"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/core/ledger/chaintest"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/versiontest"
	"github.com/lindqvist-cooperative/ledger/internal/recovery/archive"
	"github.com/lindqvist-cooperative/ledger/internal/storage/blockstore"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore"
)

// commitAndPrune commits blockCount more blocks on each signer, and prunes all that the retention allows.
func (c *testCluster) commitAndPrune(signers []*testNode, blockCount int) {
	c.extendChain(blockCount)
	for _, signer := range signers {
		signer.Retention = GetMinRetention(signer.Network.Timing)
		// Pruning ends at the savepoint, which the first call requests and the next commit starts.
		c.commitUpTo(signer, len(c.diffs)-1)
		baseHeight := signer.State.GetCoverage().BaseHeight
		require.NoError(c.t, signer.pruneHistory(c.t.Context()))
		c.commitUpTo(signer, len(c.diffs))
		for deadline := time.Now().Add(time.Minute); signer.State.GetCoverage().BaseHeight == baseHeight; time.Sleep(time.Millisecond) {
			require.NoError(c.t, signer.pruneHistory(c.t.Context()))
			requireEqual(c.t, "pruning is within its timeout", true, time.Now().Before(deadline))
		}
	}
}

func TestJoinCompletesAlthoughPeersPruneDuringSeveralDownloads(t *testing.T) {
	versiontest.RunOnVersions(t, checkJoinCompletesAlthoughPeersPruneDuringSeveralDownloads)
}

func checkJoinCompletesAlthoughPeersPruneDuringSeveralDownloads(t *testing.T) {
	const interruptionCount, blocksPerInterruption = 3, 16
	cluster := newTestCluster(t)
	signers, joiner := cluster.startSigners(22), cluster.startNode(testJoiner, vfs.NewMem())
	for range interruptionCount {
		// The manifest arrives. The response to the next chunk request waits until the peers have pruned.
		var responseCount atomic.Int64
		isDownloading, hasPruned, result := make(chan struct{}), make(chan struct{}), make(chan error)
		for _, signer := range signers {
			cluster.rewriters.Store(signer.Self, func(message protocol.Message) protocol.Message {
				if _, isChunk := message.(*ChunkResponse); isChunk {
					if count := responseCount.Add(1); count > 1 {
						if count == 2 {
							close(isDownloading)
						}
						<-hasPruned
					}
				}
				return message
			})
		}
		sleepFor(t.Context(), offerLifetime)
		go func() { result <- joiner.joinIfBehind(t.Context()) }()
		select {
		case <-isDownloading:
		case err := <-result:
			t.Fatalf("the join ended with %v, expected a download", err)
		}
		cluster.commitAndPrune(signers, blocksPerInterruption)
		close(hasPruned)
		// A download whose last chunks were already read can complete. It is then behind the pruned history.
		err := <-result
		requireEqual(t, "the download has a result", true, err != nil)
		if joiner = cluster.restartNode(joiner); !errors.Is(err, ErrRestart) {
			continue
		}
		head := joiner.State.GetHead()
		requireEqual(t, "installed summary", cluster.diffs[head.Height-1].AppendTo(nil), head.AppendTo(nil))
	}
	sleepFor(t.Context(), offerLifetime)
	requireDownload(t, joiner)
	joiner = cluster.restartNode(joiner)
	requireEqual(t, "the peers hold the history after the snapshot", true, joiner.State.GetHead().Height >= signers[0].State.GetCoverage().BaseHeight)
	cluster.commitUpTo(joiner, len(cluster.diffs))
	requireEqual(t, "summary", signers[0].State.GetHead().AppendTo(nil), joiner.State.GetHead().AppendTo(nil))
}

// BenchmarkPruning reports the paced rate at which a node archives transfers of 500 bytes, to a fifth
// of which its member is a party. It must exceed the ledger's rate, or the disk use grows.
func BenchmarkPruning(b *testing.B) {
	const blockCount, transfersPerBlock, memberCount = 800, 1000, 10
	requireSuccess := func(err error) {
		if b.Helper(); err != nil {
			b.Fatal(err)
		}
	}
	fixture, directory := protocoltest.NewVersion1Fixture(memberCount, testSignerCount, testSignerCount), b.TempDir()
	fixture.Genesis.Timing.MergeDepthMs, fixture.Genesis.Timing.EpochGraceMs = 2000, 2000
	cluster, network := &testCluster{chain: chaintest.NewChain(b, fixture)}, protocol.NewNetwork(fixture.Genesis)
	blocks, err := blockstore.Open(vfs.Default, filepath.Join(directory, "blocks"), slog.New(slog.DiscardHandler))
	requireSuccess(err)
	defer blocks.Close()
	var keeper *archive.Service
	state, err := statestore.Open(statestore.Config{
		Directory: filepath.Join(directory, "state"), Network: network, Blocks: blocks,
		KeepEntries:  func(first, end uint64, yield func() error) error { return keeper.KeepEntries(first, end, yield) },
		OpenBalances: func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(fixture.Balances)), nil },
	})
	requireSuccess(err)
	defer state.Close()
	keeper = archive.NewService(archive.Config{Store: archive.OpenStore(archive.StoreConfig{FS: vfs.Default, Directory: filepath.Join(directory, "archive"), Network: network, State: state, IsBlockFiltered: blocks.IsFiltered})})
	operations, memo := make([]protocol.Operation, transfersPerBlock), make([]byte, 430)
	for height := range uint64(blockCount) {
		for index := range operations {
			operations[index] = protocoltest.NewTransfer(height*transfersPerBlock+uint64(index), protocol.MemberIndex(height%memberCount), protocol.MemberIndex(index%memberCount), 1, 0)
			operations[index].Memo = memo
		}
		diff := cluster.chain.CommitBlock(1, cluster.chain.SignBatch(operations[:transfersPerBlock/2]...), cluster.chain.SignBatch(operations[transfersPerBlock/2:]...))
		blocks.AddBlock(diff.Blocks[0])
		requireSuccess(errors.Join(blocks.Flush(), state.Commit([]*ledger.Diff{diff}, cluster.signCertificate(diff))))
		if blocks.Release(diff.Blocks); height == blockCount-50 {
			_, err := state.Prune(diff.Checkpoint.Slot, func() error { return nil }) // Requests a savepoint.
			requireSuccess(err)
		}
	}
	service := &Service{Config: Config{Settings: Settings{Retention: GetMinRetention(network.Timing)}, GetEarliestTime: time.Now, Network: network, State: state, Blocks: blocks}}
	service.snapshots.Store(&[]Descriptor{{Checkpoint: state.GetHead().Checkpoint}})
	firstPosition := state.GetCoverage().FirstPosition
	b.ResetTimer()
	requireSuccess(service.pruneHistory(b.Context()))
	prunedCount := float64(state.GetCoverage().FirstPosition - firstPosition)
	if prunedCount == 0 {
		b.Fatal("expected pruned entries, actual none")
	}
	b.ReportMetric(prunedCount, "entries")
	b.ReportMetric(prunedCount/b.Elapsed().Seconds(), "entries/s")
}
