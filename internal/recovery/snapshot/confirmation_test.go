package snapshot

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/versiontest"
)

// Signer 2 is down, so the quorum needs signer 3, whose state is empty.
func TestSignerThatCanVoteCountsTowardTheConfirmationOfTheEpoch(t *testing.T) {
	t.Parallel()
	versiontest.RunOnVersions(t, checkSignerThatCanVoteCountsTowardTheConfirmationOfTheEpoch)
}

func checkSignerThatCanVoteCountsTowardTheConfirmationOfTheEpoch(t *testing.T) {
	t.Parallel()
	for canVote, expected := range map[bool]error{false: nil, true: ErrRestart} {
		cluster := newTestCluster(t)
		require.NoError(t, cluster.startSigners(8)[0].collectAttestations(t.Context()))
		cluster.services.Delete(protocol.MemberIndex(2))
		joiner := cluster.startNode(3, vfs.NewMem())
		joiner.CanVoteIn = func(*protocol.Epoch) bool { return canVote }
		require.Equal(t, expected, joiner.joinIfBehind(t.Context()), "the signer can vote: %t", canVote)
	}
}

// The joining signer and the two retired keys would be a quorum of epoch 1.
func TestOneRetiredKeyFewerThanAQuorumCannotAttestASnapshotToASigner(t *testing.T) {
	t.Parallel()
	cluster := startRetiredAttesters(t)
	attester, _ := cluster.services.Load(protocol.MemberIndex(0))
	require.NoError(t, attester.(*Service).collectAttestations(t.Context()))
	cluster.services.Delete(protocol.MemberIndex(2))
	joiner := cluster.startNode(3, vfs.NewMem())
	joiner.CanVoteIn, joiner.EpochsFileTime = func(*protocol.Epoch) bool { return true }, time.Now().Add(-2*maxEpochsFileAge)
	require.NoError(t, joiner.joinIfBehind(t.Context()))
}

func TestReturningSignerTakesTheLatestSnapshotThatAQuorumHasAttested(t *testing.T) {
	t.Parallel()
	for _, hasRecentEpochsFile := range []bool{false, true} {
		cluster := newTestCluster(t)
		signers := cluster.startSigners(5)
		signers[3].stop()
		cluster.services.Delete(protocol.MemberIndex(3))
		require.NoError(t, signers[0].collectAttestations(t.Context()))
		cluster.services.Delete(protocol.MemberIndex(2))
		cluster.extendChain(3)
		for _, signer := range signers[:2] {
			cluster.commitUpTo(signer, len(cluster.diffs))
			cluster.restartNode(signer)
		}
		joiner, expected := cluster.startNode(3, vfs.NewMem()), signers[0].GetSnapshots()[0]
		if joiner.CanVoteIn = func(*protocol.Epoch) bool { return true }; hasRecentEpochsFile {
			joiner.EpochsFileTime, expected = time.Now(), signers[0].GetSnapshots()[1]
		}
		require.ErrorIs(t, joiner.joinIfBehind(t.Context()), ErrRestart)
		require.Equal(t, expected.Height, cluster.restartNode(joiner).State.GetHead().Height)
	}
}
