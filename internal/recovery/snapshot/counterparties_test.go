package snapshot

import (
	"slices"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/core/governance"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
)

func (c *testCluster) activateVersion4() protocol.Checkpoint {
	change := &governance.Change{ProtocolVersion: protocol.Version4}
	for member := protocol.MemberIndex(0); !c.chain.State.GetHead().Configuration.IsVersion4(); member++ {
		c.diffs = append(c.diffs, c.chain.CommitOperations(
			governance.Action{Type: governance.ActionPropose, Change: change}.BuildOperation(member, protocol.OperationID{9, 1}, 0),
			governance.Action{Type: governance.ActionReady, Change: change}.BuildOperation(member, protocol.OperationID{9, 2}, 0)))
	}
	return c.diffs[len(c.diffs)-1].Checkpoint
}

func TestCreditorProvesAPaymentInAGapThatNoNodeHolds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newOwnEntriesCluster(t, protocoltest.NewVersion3Fixture(testSignerCount+1, testSignerCount, testSignerCount))
		cluster.addPayments(2, 0, 10)
		paid, unsent := protocoltest.NewTransfer(1, testJoiner, 2, 5, 0), protocoltest.NewTransfer(2, testJoiner, 2, 5, 0)
		cluster.diffs = append(cluster.diffs, cluster.chain.CommitOperations(paid))
		activation := cluster.activateVersion4()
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

func TestCreditorWithALaterGapProvesAPaymentByItsStoredCertificate(t *testing.T) {
	for _, isKeyRetired := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			cluster := newOwnEntriesCluster(t, protocoltest.NewVersion3Fixture(testSignerCount+1, testSignerCount, testSignerCount))
			cluster.addPayments(2, 0, 10)
			paid := protocoltest.NewTransfer(1, testJoiner, 2, 5, 0)
			cluster.diffs = append(cluster.diffs, cluster.chain.CommitOperations(paid))
			signers := cluster.startSigners(0)
			cluster.addPayments(10, 0, 10)
			activation := cluster.activateVersion4()
			cluster.addPayments(agedBlockCount+1, 0, 10)
			for _, signer := range slices.Delete(slices.Clone(signers), 2, 3) {
				cluster.commitUpTo(signer, len(cluster.diffs))
				signer.pruneUpTo(t, cluster, activation.Slot+3*testBlockSlots)
			}
			requireDownload(t, signers[2])
			creditor := cluster.restartNode(signers[2])
			cluster.commitUpTo(creditor, len(cluster.diffs))
			joiner := cluster.joinFromSnapshot()
			if isKeyRetired {
				next := *joiner.Network.GetCurrentEpoch().Configuration
				next.Number, next.Members = next.Number+1, slices.Clone(next.Members)
				next.Members[0] = new(*next.Members[0])
				next.Members[0].Keys.Consensus = protocoltest.GetSigner(0, "rotated").GetPublicKey()
				joiner.Network.AddEpoch(&next)
			}
			new(recovery).run(t, joiner, creditor)

			resolution, err := joiner.State.ResolveID(paid.GetKey())
			require.NoError(t, err)
			if require.Equal(t, !isKeyRetired, resolution.IsApplied()); !isKeyRetired {
				proof, err := joiner.State.ProveEntry(resolution.Entry.Position)
				require.NoError(t, err)
				require.Equal(t, cluster.diffs[2].Checkpoint, proof.Certificate.Checkpoint)
			} else {
				testtier.RequireKnownIssue(t, "creditor-proof-fails-after-key-rotation", !resolution.IsApplied())
			}
		})
	}
}
