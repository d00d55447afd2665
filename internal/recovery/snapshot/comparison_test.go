package snapshot

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger/chaintest"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

// The altered account takes part in no transfer, so the node reproduces every checkpoint.
func TestComparisonFindsAnUnusedWrongBalance(t *testing.T) {
	cluster := newTestCluster(t)
	cluster.fixture.Genesis.Configuration.ProtocolVersion = protocol.Version2
	cluster.chain = chaintest.NewChain(t, cluster.fixture)
	signers := cluster.startSigners(12)
	altered := *cluster.diffs[0]
	alterUnusedBalance(cluster, &altered)
	cluster.diffs[0] = &altered
	diverged := cluster.startNode(testJoiner, vfs.NewMem())
	cluster.commitUpTo(diverged, 12)
	for range 2 {
		if err := diverged.compareLatestSnapshot(t.Context()); !errors.Is(err, ErrStateDiverged) {
			t.Fatalf("error is %v, expected %v", err, ErrStateDiverged)
		}
		diverged = cluster.restartNode(diverged)
	}

	for _, signer := range []protocol.MemberIndex{0, 1} {
		cluster.rewriters.Store(signer, func(protocol.Message) protocol.Message {
			offer := &Offer{Epoch: 1, Snapshots: diverged.GetSnapshots()}
			offer.Sign(cluster.chain.Network.GenesisHash, protocoltest.GetSigner(signer, "consensus"))
			return offer
		})
		require.NoError(t, signers[3-signer].compareLatestSnapshot(t.Context()))
	}
	requireEqual(t, "confirmed height with one false attester", 12, signers[3].comparison.confirmedHeight)
	requireEqual(t, "confirmed height with two false attesters", 0, signers[2].comparison.confirmedHeight)
}
