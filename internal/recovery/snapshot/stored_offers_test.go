package snapshot

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/storage/durablefile"
)

// restoreOlderSigners returns nodes of which only that of newestMember has the chain, pruned, with the offers from before the loss.
func restoreOlderSigners(t *testing.T, newestMember protocol.MemberIndex) (_ *testCluster, stuck, newest *testNode) {
	cluster := newTestCluster(t)
	nodes := append(cluster.startSigners(22), cluster.startNode(testJoiner, vfs.NewMem()))
	newest = nodes[newestMember]
	cluster.commitUpTo(newest, len(cluster.diffs))
	pruneToOldestSnapshot(t, newest)
	newest.GetTime = func() time.Time { return newest.Network.GetSlotTime(newest.State.GetHead().Checkpoint.Slot) }
	require.NoError(t, newest.collectAttestationsIfDue(t.Context()))
	for member, node := range nodes {
		if node != newest {
			node.stop()
			nodes[member] = cluster.startNode(node.Self, vfs.NewMem())
			cluster.commitUpTo(nodes[member], len(cluster.diffs)-20)
			nodes[member].join.isJoining = false
		}
	}
	return cluster, nodes[0], newest
}

// joinAfterTimeout repeats the search of a node that has been stuck for prunedTimeout, because each round probes random nodes.
func (n *testNode) joinAfterTimeout(t *testing.T, roundCount int) (err error) {
	n.isUndecided.Store(false)
	for ; roundCount > 0 && err == nil; roundCount-- {
		n.join.headHeight, n.join.advancedAt = n.State.GetHead().Height, time.Now().Add(-prunedTimeout)
		err = n.joinIfBehind(t.Context())
	}
	return err
}

func TestStoredOffersProveTheSnapshotOfTheNewestBackup(t *testing.T) {
	t.Parallel()
	for _, newestMember := range []protocol.MemberIndex{testSignerCount - 1, testJoiner} {
		cluster, stuck, newest := restoreOlderSigners(t, newestMember)
		require.NoError(t, newest.collectAttestations(t.Context())) // The restored signers no longer attest its snapshots.
		require.Equal(t, ErrRestart, stuck.joinAfterTimeout(t, 30))
		require.Equal(t, newest.GetSnapshots()[1].Height, cluster.restartNode(stuck).State.GetHead().Height)
	}
}

func TestStoredOffersProveNoOtherSnapshot(t *testing.T) {
	t.Parallel()
	for name, alterOffers := range map[string]func(*testCluster, *testNode, offersBySigner){
		"false signatures": func(_ *testCluster, _ *testNode, offers offersBySigner) {
			for _, offer := range offers {
				offer.Signature[0]++
			}
		},
		"snapshot of a removal": func(cluster *testCluster, newest *testNode, offers offersBySigner) {
			removal := slices.Clone(newest.GetSnapshots()[1:])
			removal[0].Checkpoint = cluster.diffs[17].Checkpoint
			require.True(t, removal[0].Checkpoint.EndsEpoch())
			newest.snapshots.Store(&removal)
			for signer, offer := range offers {
				offer.Snapshots = removal
				offer.Sign(newest.Network.GenesisHash, protocoltest.GetSigner(signer, "consensus"))
			}
		},
	} {
		cluster, stuck, newest := restoreOlderSigners(t, testJoiner)
		offers := decodeSignerOffers(newest.Directory.readAttestations())
		require.Len(t, offers, testSignerCount)
		alterOffers(cluster, newest, offers)
		require.NoError(t, durablefile.ReplaceFrame(newest.fs, newest.Directory.getPath(attestationsFileName), encodeSignerOffers(offers)))
		require.NoError(t, stuck.joinAfterTimeout(t, 2), name)
	}
}

func TestRecentEpochsFileAndAQuorumsOffersReplaceALostQuorum(t *testing.T) {
	t.Parallel()
	for _, areKeysDestroyed := range []bool{false, true} {
		cluster := newTestCluster(t)
		signers := cluster.startSigners(8)
		for _, signer := range signers[:2] {
			require.NoError(t, signer.collectAttestations(t.Context()))
			pruneToOldestSnapshot(t, signer)
		}
		for _, lost := range signers[2:] {
			cluster.rewriters.Store(lost.Self, func(message protocol.Message) protocol.Message {
				if _, isOffer := message.(*Offer); isOffer {
					return &Offer{Epoch: 100} // It confirms nothing, without the timeout of a silent signer.
				}
				return message
			})
		}
		if areKeysDestroyed {
			for _, signer := range signers[:2] {
				signer.Signer, signer.ownSignedAt = protocoltest.GetSigner(signer.Self, "unregistered"), time.Time{}
			}
		}
		subscriber := cluster.startNode(testJoiner, vfs.NewMem())
		subscriber.Retention = time.Hour
		subscriber.requireJoinResult(t, nil)
		subscriber.EpochsFileTime = time.Now()
		subscriber.requireJoinResult(t, ErrRestart)
	}
}
