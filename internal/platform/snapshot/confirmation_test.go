package snapshot

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// Signer 2 is down, so the quorum needs signer 3, whose state is empty.
func TestSignerThatCanVoteCountsTowardTheConfirmationOfTheEpoch(t *testing.T) {
	t.Parallel()
	for canVote, expected := range map[bool]error{false: nil, true: ErrRestart} {
		cluster := newTestCluster(t)
		cluster.startSigners(8)
		cluster.services.Delete(protocol.MemberIndex(2))
		joiner := cluster.startNode(3, vfs.NewMem())
		joiner.CanVoteIn = func(*protocol.Epoch) bool { return canVote }
		require.Equal(t, expected, joiner.joinIfBehind(t.Context()), "the signer can vote: %t", canVote)
	}
}
