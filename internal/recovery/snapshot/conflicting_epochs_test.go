package snapshot

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// startForkedSigners returns a cluster in which signers 0 to 2 present another ledger, which differs from epoch 1 on.
// Signer 3 has the genuine one, whose diffs the cluster keeps.
func startForkedSigners(t *testing.T) *testCluster {
	cluster, fork := newTestCluster(t), newTestCluster(t)
	cluster.startSigners(28)
	fork.extendChain(12)
	fork.diffs = append(fork.diffs, fork.chain.CommitBlock(testBlockSlots))
	fork.extendChain(15)
	for member := range protocol.MemberIndex(testSignerCount - 1) {
		forged := fork.startNode(member, vfs.NewMem())
		fork.commitUpTo(forged, len(fork.diffs))
		forged.Send = func(envelope protocol.Envelope) { cluster.deliverEnvelope(member, envelope) }
		cluster.services.Store(member, forged.Service)
	}
	return cluster
}

func TestJoinStopsIfOneSignerProvesAnotherEndOfAnEpoch(t *testing.T) {
	t.Parallel()
	cluster := startForkedSigners(t)
	for range 5 { // The joiner asks its peers in a random order.
		joiner := cluster.startNode(testJoiner, vfs.NewMem())
		err := joiner.joinIfBehind(t.Context())
		require.ErrorIs(t, err, ErrConflictingEpochs)
		require.ErrorContains(t, err, "epoch 1 ends")
		require.Nil(t, joiner.Network.GetProvenEpochs())
		joiner.stop()
	}
}

func TestConflictingEndOfAnExecutedEpochStopsNoNode(t *testing.T) {
	t.Parallel()
	cluster := startForkedSigners(t)
	joiner := cluster.startNode(testJoiner, vfs.NewMem())
	cluster.commitUpTo(joiner, 28)
	joiner.collectLatestOffers(t.Context())
	require.NoError(t, joiner.conflicts.err)
	require.EqualValues(t, 3, joiner.Network.GetPeerEpoch().Number)
}

func TestUncertifiedEndOfAnEpochStopsNoJoin(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t)
	cluster.startSigners(20)
	cluster.rewriters.Store(protocol.MemberIndex(0), func(message protocol.Message) protocol.Message {
		if response, isResponse := message.(*TransitionResponse); isResponse && len(response.Transitions) > 0 {
			response.Transitions[0].certificate = new(*response.Transitions[0].certificate)
			response.Transitions[0].certificate.Checkpoint.Block[0]++
		}
		return message
	})
	require.ErrorIs(t, cluster.startNode(testJoiner, vfs.NewMem()).joinIfBehind(t.Context()), ErrRestart)
}
