package snapshot

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/core/governance"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

func TestCreditorProvesAPaymentInAGapThatNoNodeHolds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newOwnEntriesCluster(t, protocoltest.NewVersion3Fixture(testSignerCount+1, testSignerCount, testSignerCount))
		cluster.addPayments(2, 0, 10)
		paid, unsent := protocoltest.NewTransfer(1, testJoiner, 2, 5, 0), protocoltest.NewTransfer(2, testJoiner, 2, 5, 0)
		cluster.diffs = append(cluster.diffs, cluster.chain.CommitOperations(paid))
		change := &governance.Change{ProtocolVersion: protocol.Version4}
		for member := protocol.MemberIndex(0); !cluster.chain.State.GetHead().Configuration.IsVersion4(); member++ {
			cluster.diffs = append(cluster.diffs, cluster.chain.CommitOperations(
				governance.Action{Type: governance.ActionPropose, Change: change}.BuildOperation(member, protocol.OperationID{9, 1}, 0),
				governance.Action{Type: governance.ActionReady, Change: change}.BuildOperation(member, protocol.OperationID{9, 2}, 0)))
		}
		activation := cluster.diffs[len(cluster.diffs)-1].Checkpoint
		cluster.addPayments(agedBlockCount+1, 0, 10)
		signers := cluster.startSigners(0)
		joiner := cluster.joinFromSnapshot()
		require.NoError(t, joiner.State.StoreUnknownOutcomes([]protocol.OperationKey{paid.GetKey(), unsent.GetKey()}))
		for _, signer := range signers {
			signer.pruneUpTo(t, cluster, activation.Slot+3*testBlockSlots)
		}
		require.True(t, new(recovery).run(t, joiner, signers[2]).status.IsStalled)

		resolution, err := joiner.State.ResolveID(paid.GetKey())
		require.NoError(t, err)
		require.True(t, resolution.IsApplied())
		proof, err := joiner.State.ProveEntry(resolution.Entry.Position)
		require.NoError(t, err)
		require.Equal(t, paid.GetKey(), proof.Entry.Operation.GetKey())
		resolution, err = joiner.State.ResolveID(unsent.GetKey())
		require.NoError(t, err)
		require.True(t, resolution.HasUnknownOutcome)
	})
}
