package snapshot

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/core/ledger/ledgertest"
)

func TestBackfillTakesAnEntryWithoutItsEnvelopeOnlyIfThatIsLost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newVersion4Cluster(t)
		cluster.addPayments(agedBlockCount, 1, 1)
		cluster.diffs[1].Blocks[0] = ledgertest.FilterBlock(cluster.diffs[1].Blocks[0], 2)
		atParty := slices.Collect(cluster.diffs[3].GetEntries())[0] // No source can prove it with its envelope.
		cluster.diffs[3].Blocks[0] = ledgertest.FilterBlock(cluster.diffs[3].Blocks[0], 2)
		signers := cluster.startSigners(0)
		joiner := cluster.joinFromSnapshot()
		(&recovery{duration: 5 * time.Minute, resolveEnvelope: func(_ context.Context, core ledger.Entry) (ledger.Entry, bool) { return core, false }}).run(t, joiner, signers...)
		require.Equal(t, 1, joiner.State.CountGaps())

		// The last source lacks a second envelope, which the node has staged from the others.
		cluster.diffs[2].Blocks[0] = ledgertest.FilterBlock(cluster.diffs[2].Blocks[0], 2)
		source := cluster.startNode(3, vfs.NewMem())
		cluster.commitUpTo(source, len(cluster.diffs))
		(&recovery{resolveEnvelope: func(_ context.Context, core ledger.Entry) (ledger.Entry, bool) {
			if core.Position == atParty.Position {
				return atParty, true
			}
			return core, true
		}}).run(t, joiner, source)
		require.Zero(t, joiner.State.CountGaps())
		entries, err := joiner.State.ReadMemberEntries(0, 1000)
		require.NoError(t, err)
		require.Len(t, entries, agedBlockCount)
		for index, entry := range entries {
			require.Equal(t, index == 1, entry.Operation.LacksEnvelope(), "entry %d", index)
		}
	})
}
