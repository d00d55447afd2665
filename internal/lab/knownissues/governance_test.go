package knownissues

import (
	"testing"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/core/governance"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
	"github.com/lindqvist-cooperative/ledger/internal/tools/administration"
)

// In isSuspensionRevertedByOldProposal, CommitOperations is the node that casts the last vote without the guard of the API.
func isSuspensionRevertedByOldProposal(t *testing.T) bool {
	testLedger, target := apitest.NewLedgerFrom(t, 1, protocoltest.NewFixture(5, 4, 4)), []string{"member-004"}
	getState := func() protocol.MemberState { return testLedger.GetNetwork().GetCurrentEpoch().Members[4].State }
	old := &governance.Change{Reinstate: target}
	enactChange(t, testLedger, &governance.Change{Suspend: target}, 0, 1, 2, 3)
	old.ReplacedHash = old.ComputeReplacedHash(testLedger.GetNetwork().GetCurrentEpoch().Configuration)
	commitAction(testLedger, governance.Action{Type: governance.ActionPropose, Change: old}, 0, 1)
	enactChange(t, testLedger, &governance.Change{Reinstate: target, QuotaWeights: []governance.QuotaWeight{{Member: "member-000", Weight: 5}}}, 0, 1, 2, 3)
	enactChange(t, testLedger, &governance.Change{Suspend: target}, 0, 1, 2, 3)
	require.Equal(t, protocol.MemberSuspended, getState())
	commitAction(testLedger, governance.Action{Type: governance.ActionVote, Change: old}, 2)
	return getState() == protocol.MemberActive
}

func commitAction(testLedger *apitest.Ledger, action governance.Action, members ...protocol.MemberIndex) {
	for _, member := range members {
		testLedger.CommitOperations(action.BuildOperation(member, uuid.New(), 0))
	}
}

func isNewKeyRevokedByLateRevocation(t *testing.T) bool {
	testLedger, revocation := apitest.NewLedger(t, 1), governance.Action{Type: governance.ActionRevokePaymentKey}
	getPaymentKey := func() protocol.PublicKey { return testLedger.GetNetwork().GetCurrentEpoch().Members[0].Keys.Payment }
	delayed, nextSigner := testLedger.SignBatch(revocation.BuildOperation(0, uuid.New(), 0)), protocoltest.GetSigner(0, apitest.NextPaymentKeyPurpose)
	commitAction(testLedger, revocation, 0)
	update := &governance.Update{PaymentKey: nextSigner.GetPublicKey()}
	update.AddProofs(testLedger.GetNetwork().GenesisHash, "member-000", nextSigner)
	commitAction(testLedger, governance.Action{Type: governance.ActionUpdate, Update: update}, 0)
	require.Equal(t, update.PaymentKey, getPaymentKey())
	testLedger.CommitDelayedBatches([]*protocol.Batch{delayed})
	return getPaymentKey() != update.PaymentKey
}

// In isVotedKeyRevertedByOlderProposal, the member revokes its payment key in the chain block that enacts the newer proposal.
func isVotedKeyRevertedByOlderProposal(t *testing.T) bool {
	testLedger := apitest.NewLedgerFrom(t, 1, protocoltest.NewVersion2Fixture(4, 4, 4))
	getPaymentKey := func() protocol.PublicKey { return testLedger.GetNetwork().GetCurrentEpoch().Members[3].Keys.Payment }
	proposeKeys := func(name string) *governance.Change {
		update := governance.Update{
			PaymentKey: protocoltest.GetSigner(3, name+" payment").GetPublicKey(), AdministrationKey: protocoltest.GetSigner(3, name+" administration").GetPublicKey(),
		}
		change := &governance.Change{Updates: []governance.MemberUpdate{{Member: "member-003", Update: update}}}
		commitAction(testLedger, governance.Action{Type: governance.ActionPropose, Change: change}, 0, 1)
		return change
	}
	older, newer := proposeKeys("older"), proposeKeys("newer")
	testLedger.CommitDelayedBatches([]*protocol.Batch{
		testLedger.SignBatch(governance.Action{Type: governance.ActionRevokePaymentKey}.BuildOperation(3, uuid.New(), 0)),
		testLedger.SignBatch(governance.Action{Type: governance.ActionVote, Change: newer}.BuildOperation(2, uuid.New(), 0)),
	})
	require.Equal(t, newer.Updates[0].PaymentKey, getPaymentKey())
	node := testLedger.Nodes[0].Client
	vote, err := requireValue(administration.FetchState(t.Context(), node)).SignAction(protocoltest.GetSigner(2, "administration"), governance.Action{Type: governance.ActionVote, Change: older})
	require.NoError(t, err)
	err = finalizeDuring(testLedger, func() error { return getError(administration.SubmitAction(t.Context(), node, vote)) })
	t.Logf("error of the vote: %v", err)
	return getPaymentKey() == older.Updates[0].PaymentKey
}
