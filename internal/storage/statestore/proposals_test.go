package statestore

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/core/governance"
	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/core/ledger/chaintest"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/versiontest"
)

func TestOpenProposalOutlivesTheRetention(t *testing.T) {
	versiontest.RunOnVersions(t, checkOpenProposalOutlivesTheRetention)
}

func checkOpenProposalOutlivesTheRetention(t *testing.T) {
	chain, fs := newTestChain(t, 1, 0), vfs.NewCrashableMem()
	executed, store := chaintest.NewChain(t, chain.fixture), chain.openStore(t, fs)
	expected := &governance.Change{ProtocolVersion: protocol.LatestVersion + 1}
	commitAction := func(memberOffset protocol.MemberIndex, actionType governance.ActionType) {
		action := governance.Action{Type: actionType, Change: expected}
		diff := executed.CommitOperations(action.BuildOperation((testSelf+memberOffset)%testMemberCount, protocol.OperationID{actionType[0]}, 0))
		chain.blocks.Store(diff.Blocks[0].Hash, diff.Blocks[0])
		require.NoError(t, store.Commit([]*ledger.Diff{diff}, newCertificate(diff.Summary)))
	}
	requireChange := func() {
		t.Helper()
		actual, err := store.ReadProposedChange(&store.GetHead().Governance.Proposals[0])
		require.NoError(t, err)
		requireEqual(t, "change", expected, actual)
	}
	commitAction(1, governance.ActionPropose)
	pruneUpTo(t, store, store.GetHead().Checkpoint.Slot)
	requireEqual(t, "first position", 1, store.GetCoverage().FirstPosition)
	fs = fs.CrashClone(vfs.CrashCloneCfg{})
	store = chain.openStore(t, fs)
	requireChange()

	// A store that started from a snapshot has no copy until the next vote.
	require.NoError(t, fs.RemoveAll(store.getPath(proposalDirectory)))
	_, err := store.ReadProposedChange(&store.GetHead().Governance.Proposals[0])
	requireEqual(t, "the change is pruned", true, IsPruned(err))
	commitAction(2, governance.ActionVote)
	requireChange()

	commitAction(1, governance.ActionWithdraw)
	pruneUpTo(t, store, store.GetHead().Checkpoint.Slot)
	requireEqual(t, "file count after the withdrawal", 0, len(listFiles(t, fs, store.getPath(proposalDirectory))))
}
