package snapshot

import (
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/versiontest"
)

func requireDownload(t *testing.T, node *testNode) {
	t.Helper()
	// A round can be lost to a Byzantine peer's epochs.
	for range 50 {
		if err := node.joinIfBehind(t.Context()); err != nil {
			requireEqual(t, "result of the join", ErrRestart, err)
			return
		}
		node.isUndecided.Store(true)
	}
	t.Fatal("the node downloaded no snapshot")
}

func TestSnapshotsAreEqualWhateverTheNodeHolds(t *testing.T) {
	cluster := newTestCluster(t)
	signers := cluster.startSigners(22)
	joiner := cluster.startNode(testJoiner, vfs.NewMem())
	requireDownload(t, joiner)
	joiner = cluster.restartNode(joiner)
	requireEqual(t, "installed summary", cluster.diffs[19].AppendTo(nil), joiner.State.GetHead().AppendTo(nil))
	signers[1] = cluster.restartNode(signers[1])
	signers[2].stop()
	require.NoError(t, signers[2].fs.RemoveAll("/snapshots"))
	signers[2] = cluster.startNode(2, signers[2].fs)
	cluster.extendChain(14)
	for _, height := range []int{24, 32, 36} { // Height 36 also ends an epoch.
		for _, node := range append(signers, joiner) {
			cluster.commitUpTo(node, height)
			snapshots := node.GetSnapshots()
			requireEqual(t, "snapshot", signers[0].GetSnapshots()[1], snapshots[len(snapshots)-1])
		}
	}
	joiner = cluster.startNode(testJoiner, vfs.NewMem())
	sleepFor(t.Context(), offerLifetime)
	requireDownload(t, joiner)
	requireEqual(t, "certificate at an epoch's end", cluster.diffs[35].Checkpoint, cluster.restartNode(joiner).State.GetHead().Certificate.Checkpoint)
}

func TestByzantineSignerIsReplaced(t *testing.T) {
	versiontest.RunOnVersions(t, checkByzantineSignerIsReplaced)
}

func checkByzantineSignerIsReplaced(t *testing.T) {
	cluster := newTestCluster(t)
	signers := cluster.startSigners(22)
	genuine := signers[0].GetSnapshots()[1]
	var hasForgedEpoch, hasForgedChunk atomic.Bool
	cluster.rewriters.Store(protocol.MemberIndex(0), func(message protocol.Message) protocol.Message {
		switch message := message.(type) {
		case *Offer:
			offer := &Offer{Epoch: message.Epoch, Snapshots: []Descriptor{genuine, {Manifest: protocol.Hash{1}, Height: 1000}}}
			if !hasForgedEpoch.Load() {
				offer.Epoch++
			}
			offer.Sign(cluster.chain.Network.GenesisHash, protocoltest.GetSigner(0, "consensus"))
			return offer
		case *TransitionResponse:
			hasForgedEpoch.Store(true)
			forged := signers[0].State.GetTransitions()[0]
			forged.Configuration = new(*forged.Configuration)
			forged.Configuration.Parameters.K++
			return &TransitionResponse{Transitions: []encodedTransition{encodeTransition(forged)}}
		case *ChunkResponse:
			hasForgedChunk.Store(true)
			return &ChunkResponse{Hash: message.Hash, Data: append([]byte{0}, message.Data...)}
		}
		return message
	})
	// One honest attester has fewer workers than there are chunks, and responds late. That leaves a chunk
	// for the Byzantine signer's workers.
	for _, signer := range signers[2:] {
		signer.snapshots.Store(new([]Descriptor))
	}
	for _, signer := range signers[1:] {
		cluster.rewriters.Store(signer.Self, func(message protocol.Message) protocol.Message {
			time.Sleep(20 * time.Millisecond)
			return message
		})
	}
	joiner := cluster.startNode(testJoiner, vfs.NewMem())
	joiner.followEpochs(t.Context(), map[protocol.MemberIndex]*Offer{0: {Epoch: 3}})
	requireEqual(t, "epochs from a forged transition", 0, len(joiner.epochs.transitions))
	requireDownload(t, joiner)
	requireEqual(t, "the Byzantine peer was asked for a chunk", true, hasForgedChunk.Load())
	joiner = cluster.restartNode(joiner)
	requireEqual(t, "installed snapshot", []Descriptor{genuine}, joiner.GetSnapshots())
	requireEqual(t, "epoch", cluster.diffs[19].Configuration.ComputeHash(), joiner.Network.GetCurrentEpoch().Hash)
}

func TestAttestationNeedsMoreThanAThirdOfTheSigners(t *testing.T) {
	network := protocol.NewNetwork(protocoltest.NewVersion1Fixture(8, 6, 6).Genesis)
	chain, descriptor := epochChain{network: network}, Descriptor{Height: 5}
	signOffer := func(key protocol.MemberIndex, epoch uint32) *Offer {
		offer := &Offer{Epoch: epoch, Snapshots: []Descriptor{descriptor, descriptor}}
		offer.Sign(network.GenesisHash, protocoltest.GetSigner(key, "consensus"))
		return offer
	}
	// Two valid offers, then a wrong key, an unverified epoch and a member that is no signer.
	offers := map[protocol.MemberIndex]*Offer{0: signOffer(0, 0), 1: signOffer(1, 0), 2: signOffer(0, 0), 3: signOffer(3, 1), 7: signOffer(7, 0)}
	requireEqual(t, "attesters with two of six", 0, len(chain.countOffers(offers, 0).attesters))
	offers[4] = signOffer(4, 0)
	requireEqual(t, "snapshot with three of six", descriptor, chain.countOffers(offers, 0).snapshot)
	requireEqual(t, "attesters of a snapshot that is not ahead", 0, len(chain.countOffers(offers, 5).attesters))
}

func TestNodeReplaysAShortHistoryAndNeverSkipsAnAvailableOne(t *testing.T) {
	versiontest.RunOnVersions(t, checkNodeReplaysAShortHistoryAndNeverSkipsAnAvailableOne)
}

func checkNodeReplaysAShortHistoryAndNeverSkipsAnAvailableOne(t *testing.T) {
	cluster := newTestCluster(t)
	cluster.startSigners(22)
	joiner := cluster.startNode(testJoiner, vfs.NewMem())
	joiner.MaxReplayEntryCount = DefaultMaxReplayEntryCount
	requireEqual(t, "the replay is suspended", true, joiner.GetActivity() != "")
	require.NoError(t, joiner.joinIfBehind(t.Context()))
	requireEqual(t, "activity after the decision", "", joiner.GetActivity())

	cluster.commitUpTo(joiner, 2)
	require.NoError(t, joiner.Directory.removeFile(joiningFileName))
	joiner = cluster.restartNode(joiner)
	joiner.join.advancedAt = joiner.join.advancedAt.Add(-contestedPrunedTimeout)
	require.NoError(t, joiner.joinIfBehind(t.Context()))
}

func TestInterruptedDownloadResumesAndDamagedOneIsDiscarded(t *testing.T) {
	versiontest.RunOnVersions(t, checkInterruptedDownloadResumesAndDamagedOneIsDiscarded)
}

func checkInterruptedDownloadResumesAndDamagedOneIsDiscarded(t *testing.T) {
	cluster := newTestCluster(t)
	signers := cluster.startSigners(22)
	var remainingCount atomic.Int64
	remainingCount.Store(3)
	for _, signer := range signers {
		cluster.rewriters.Store(signer.Self, func(message protocol.Message) protocol.Message {
			if chunk, isChunk := message.(*ChunkResponse); isChunk && remainingCount.Add(-1) < 0 {
				return &ChunkResponse{Hash: chunk.Hash}
			}
			return message
		})
	}
	joiner := cluster.startNode(testJoiner, vfs.NewMem())
	cluster.commitUpTo(joiner, 2)
	if err := joiner.joinIfBehind(t.Context()); err == nil || errors.Is(err, ErrRestart) {
		t.Fatalf("the download gives %v, expected a failure", err)
	}
	joiner = cluster.restartNode(joiner)
	requireEqual(t, "height after an interrupted download", 2, joiner.State.GetHead().Height)
	content, err := signers[0].Directory.readManifest(signers[0].GetSnapshots()[1])
	require.NoError(t, err)
	remainingCount.Store(int64(1 + len(content.listChunks()) - 3)) // Only the missing chunks are served.
	requireDownload(t, joiner)

	require.NoError(t, joiner.fs.Remove(joiner.Directory.getChunkPath(content.accounts[0])))
	joiner = cluster.restartNode(joiner)
	requireEqual(t, "summary after a damaged download", cluster.diffs[1].AppendTo(nil), joiner.State.GetHead().AppendTo(nil))
	cluster.commitUpTo(joiner, 22)
	requireEqual(t, "snapshots after the replay", signers[0].GetSnapshots(), joiner.GetSnapshots())
}

func TestDownloadMovesToALaterSnapshotWhenThePeersDropItsOwn(t *testing.T) {
	cluster := newTestCluster(t)
	signers := cluster.startSigners(22)
	joiner := cluster.startNode(testJoiner, vfs.NewMem())
	offers := joiner.collectOffers(t.Context(), testSignerCount)
	joiner.followEpochs(t.Context(), offers)
	outdated := joiner.epochs.countOffers(offers, 0)
	cluster.extendChain(12)
	for _, signer := range signers {
		cluster.commitUpTo(signer, 34)
	}
	if err := joiner.joinFrom(t.Context(), outdated); err == nil || errors.Is(err, ErrRestart) {
		t.Fatalf("downloading a dropped snapshot gives %v, expected a failure", err)
	}
	requireEqual(t, "the replay stays suspended", true, joiner.GetActivity() != "")
	sleepFor(t.Context(), offerLifetime)
	requireDownload(t, joiner)
	requireEqual(t, "installed height", 32, cluster.restartNode(joiner).State.GetHead().Height)
}

func FuzzDecodeMessage(f *testing.F) {
	for _, message := range []protocol.Message{&Offer{Snapshots: []Descriptor{{Height: 1}}}, &ChunkResponse{Data: []byte{1}}, &TransitionRequest{Epoch: 2}} {
		f.Add(byte(message.GetType()), message.AppendTo(nil))
	}
	f.Fuzz(func(t *testing.T, messageType byte, payload []byte) {
		if message, err := DecodeMessage(protocol.MessageType(messageType), payload); err == nil {
			requireEqual(t, "encoding", string(payload), string(message.AppendTo(nil)))
		}
	})
}
