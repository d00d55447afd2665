package snapshot

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/core/governance"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// Release 0.4.0 would take the absent IDs of that snapshot for proof that its pending transfers have expired.
func TestSnapshotOfARemovalIsNotOfferedToRelease4(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t)
	cluster.extendChain(2)
	change := &governance.Change{Remove: []string{cluster.chain.Network.GetCurrentEpoch().GetMemberName(testJoiner)}}
	var proposals []*protocol.Batch
	for signer := range protocol.MemberIndex(testSignerCount) {
		action := governance.Action{Type: governance.ActionPropose, Change: change}
		proposals = append(proposals, cluster.chain.SignBatch(action.BuildOperation(signer, protocol.OperationID{3}, 0)))
	}
	cluster.diffs = append(cluster.diffs, cluster.chain.CommitBlock(testBlockSlots, proposals...))
	signer := cluster.startSigners(0)[0]
	require.Len(t, signer.listRemovalSnapshots(), 1)

	countOfferedSnapshots := func(payload []byte) int {
		request, err := DecodeMessage(typeOfferRequest, payload)
		require.NoError(t, err)
		response, _ := signer.buildResponse(peerRequest{testJoiner, request})
		return len(response.(*Offer).Snapshots)
	}
	require.Zero(t, countOfferedSnapshots(nil))
	require.Equal(t, 1, countOfferedSnapshots([]byte{1}))
}
