package snapshot

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore/memberhistory"
)

func TestLargeEntriesOfAMemberAreRecoveredAndListedInBoundedParts(t *testing.T) {
	const entryCount, maxPartEntryCount = 40, 20 // 10 and 5 MiB
	synctest.Test(t, func(t *testing.T) {
		cluster := newVersion4Cluster(t)
		for number := range uint64(entryCount) {
			operation := protocoltest.NewTransfer(number+1, 1, testJoiner, 1, 0)
			operation.Kind, operation.Payload = protocol.KindAcceptance, make([]byte, 255<<10)
			cluster.diffs = append(cluster.diffs, cluster.chain.CommitOperations(operation))
		}
		cluster.addPayments(agedBlockCount, 1, 1)
		debtor := cluster.startSigners(0)[1]
		joiner := cluster.joinFromSnapshot()
		debtor.pruneUpTo(t, cluster, cluster.diffs[entryCount].Checkpoint.Slot) // It then serves those entries from its member history.
		cluster.commitUpTo(joiner, len(cluster.diffs))
		new(recovery).run(t, joiner, debtor)
		cluster.requireOwnHistory(joiner)

		entries, err := joiner.State.ReadMemberEntriesIn(0, entryCount, 1000)
		require.NoError(t, err)
		require.Less(t, len(entries), maxPartEntryCount)
		for _, isDescending := range []bool{false, true} {
			isListed, query := map[uint64]bool{}, statestore.PageQuery{IsDescending: isDescending, Limit: 1000}
			for hasMore := true; hasMore; {
				page, err := joiner.State.ListEntries(memberhistory.Filter{Kinds: []protocol.OperationKind{protocol.KindAcceptance}}, query)
				require.NoError(t, err)
				require.Less(t, len(page.Entries), maxPartEntryCount)
				for _, entry := range page.Entries {
					require.False(t, isListed[entry.Position])
					isListed[entry.Position] = true
				}
				query.Cursor, hasMore = page.NextCursor, page.NextCursor != nil
			}
			require.Len(t, isListed, entryCount)
		}
	})
}
