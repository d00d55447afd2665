package snapshot

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger/ledgertest"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
)

func TestKnownIssueOfALostMemoStillShows(t *testing.T) {
	require.False(t, hasGapAfterBackfill(t, false))
	testtier.RequireKnownIssue(t, "lost-memo-leaves-permanent-gap", hasGapAfterBackfill(t, true))
}

// hasGapAfterBackfill joins from a snapshot. With isMemoLost, no source has the envelope of one of the joiner's entries.
func hasGapAfterBackfill(t *testing.T, isMemoLost bool) (hasGap bool) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newMemoCluster(t)
		time.Sleep(time.Until(cluster.fixture.Genesis.StartTime.Add(time.Hour)))
		if isMemoLost {
			cluster.diffs[1].Blocks[0] = ledgertest.FilterBlock(cluster.diffs[1].Blocks[0], 2)
		}
		signers, joiner := cluster.startSigners(0), cluster.startNode(testJoiner, vfs.NewMem())
		requireDownload(t, joiner)
		joiner = cluster.restartNode(joiner)
		cluster.commitUpTo(joiner, len(cluster.diffs))
		new(recovery).run(t, joiner, signers[0], signers[2], signers[3]) // Signer 1 is the debtor.
		hasGap = len(joiner.State.GetCoverage().Gaps) > 0
	})
	return hasGap
}
