package snapshot

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/core/governance"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

func startSignerAfterRemoval(t *testing.T) *testNode {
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
	return signer
}

func TestSnapshotOfARemovalStaysAttestedAfterItsKeyIsDestroyed(t *testing.T) {
	t.Parallel()
	signer := startSignerAfterRemoval(t)
	signer.Signer = protocoltest.GetSigner(signer.Self, "rotated consensus")
	response, _ := signer.buildResponse(peerRequest{testJoiner, &OfferRequest{IsAfterRemoval: true}})
	signer.epochs.addStoredTransitions(signer.State, signer.Network)
	offered := signer.epochs.countOffers(offersBySigner{signer.Self: response.(*Offer)}, 0)
	require.Equal(t, []protocol.MemberIndex{signer.Self}, offered.attestations[signer.listRemovalSnapshots()[0]])
}

// Release 0.4.0 would take the absent IDs of that snapshot for proof that its pending transfers have expired.
func TestSnapshotOfARemovalIsNotOfferedToRelease4(t *testing.T) {
	t.Parallel()
	signer := startSignerAfterRemoval(t)
	countOfferedSnapshots := func(payload []byte) int {
		request, err := DecodeMessage(typeOfferRequest, payload)
		require.NoError(t, err)
		response, _ := signer.buildResponse(peerRequest{testJoiner, request})
		return len(response.(*Offer).Snapshots)
	}
	require.Zero(t, countOfferedSnapshots(nil))
	require.Equal(t, 1, countOfferedSnapshots([]byte{1}))
}
