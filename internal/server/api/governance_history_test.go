package api_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/core/governance"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
	"github.com/lindqvist-cooperative/ledger/internal/tools/administration"
)

// governanceSender submits the actions of any member through one node.
type governanceSender struct {
	t      *testing.T
	ledger *apitest.Ledger
	node   *apitest.Node
}

func newGovernanceSender(t *testing.T) governanceSender {
	return newGovernanceSenderFrom(t, protocoltest.NewFixture(4, 4, 4))
}

func newGovernanceSenderFrom(t *testing.T, fixture *protocoltest.Fixture) governanceSender {
	ledger := apitest.NewLedgerFrom(t, 1, fixture)
	ledger.StartFinalizing()
	return governanceSender{t, ledger, ledger.Nodes[0]}
}

func (s governanceSender) fetchState() *administration.State {
	return must(administration.FetchState(s.t.Context(), s.node.Client))
}

func (s governanceSender) submitAction(member protocol.MemberIndex, action governance.Action) error {
	_, err := administration.SubmitAction(s.t.Context(), s.node.Client, must(s.fetchState().SignAction(protocoltest.GetSigner(member, "administration"), action)))
	return err
}

func (s governanceSender) submitChange(actionType governance.ActionType, change *governance.Change, members ...protocol.MemberIndex) {
	s.t.Helper()
	for _, member := range members {
		require.NoError(s.t, s.submitAction(member, governance.Action{Type: actionType, Change: change}))
	}
}

// activateVersion3 leaves the open proposals of protocol version 1 to the node's guard.
func (s governanceSender) activateVersion3() {
	change := &governance.Change{ProtocolVersion: protocol.Version3}
	s.submitChange(governance.ActionPropose, change, 0, 1, 2)
	for member := protocol.MemberIndex(0); !s.fetchState().Current.IsVersion3(); member++ {
		s.submitChange(governance.ActionReady, change, member)
	}
}

func TestNodeRefusesVotesThatRevertALaterKey(t *testing.T) {
	t.Parallel()
	sender := newGovernanceSender(t)
	change := &governance.Change{Updates: []governance.MemberUpdate{{Member: "member-003", Update: governance.Update{PaymentKey: protocoltest.NewMember(7).Keys.Payment}}}}
	sender.submitChange(governance.ActionPropose, change, 0, 1)
	require.NoError(t, sender.submitAction(3, governance.Action{Type: governance.ActionRevokePaymentKey}))
	require.Contains(t, sender.fetchState().Proposals[0].Problem, `the payment_key of "member-003" has changed`)
	require.ErrorContains(t, sender.submitAction(2, governance.Action{Type: governance.ActionVote, Change: change}), "is outdated")
	sender.submitChange(governance.ActionPropose, change, 2, 1, 0)
	require.Equal(t, change.Updates[0].PaymentKey, sender.fetchState().Current.Members[3].Keys.Payment)
}

// The update passes no guard, as through a modified node.
func TestProposedKeyThatIsRegisteredAfterTheProposalDoesNotInvalidateIt(t *testing.T) {
	t.Parallel()
	sender, keys := newGovernanceSender(t), protocoltest.NewMember(7).Keys
	change := &governance.Change{Updates: []governance.MemberUpdate{{Member: "member-003", Update: governance.Update{AdministrationKey: keys.Administration, MemoKey: keys.Memo[0]}}}}
	sender.submitChange(governance.ActionPropose, change, 0)
	update := governance.Action{Type: governance.ActionUpdate, Update: &governance.Update{MemoKey: keys.Memo[0]}}
	sender.ledger.CommitOperations(update.BuildOperation(3, protocol.OperationID{1}, 0))
	require.EqualValues(t, 1, sender.fetchState().Current.Number)
	sender.submitChange(governance.ActionVote, change, 1, 2)
	require.Equal(t, keys.Administration, sender.fetchState().Current.Members[3].Keys.Administration)
}

func newKeyReplacement(keyIndex protocol.MemberIndex) *governance.Change {
	keys := protocoltest.NewMember(keyIndex).Keys
	return &governance.Change{Updates: []governance.MemberUpdate{{Member: "member-003", Update: governance.Update{AdministrationKey: keys.Administration, PaymentKey: keys.Payment}}}}
}

func TestOpenProposalDoesNotRestoreARevokedKey(t *testing.T) {
	t.Parallel()
	for _, replacesAdministrationKey := range []bool{true, false} {
		t.Run(fmt.Sprint("replaces the administration key: ", replacesAdministrationKey), func(t *testing.T) {
			sender, change, signer := newGovernanceSenderFrom(t, protocoltest.NewVersion1Fixture(4, 4, 4)), newKeyReplacement(7), protocoltest.GetSigner(7, "administration")
			revocation := governance.Action{Type: governance.ActionRevokePaymentKey}
			if !replacesAdministrationKey { // The payment key is then zero both at the opening and at the vote.
				change.Updates[0].AdministrationKey, signer = protocol.PublicKey{}, protocoltest.GetSigner(3, "administration")
				require.NoError(t, sender.submitAction(3, revocation))
			}
			sender.submitChange(governance.ActionPropose, change, 0, 1)
			update := governance.Action{Type: governance.ActionUpdate, Update: &change.Updates[0].Update}
			sender.ledger.CommitOperations(update.BuildOperation(3, protocol.OperationID{1}, 0))
			_, err := administration.SubmitAction(t.Context(), sender.node.Client, must(sender.fetchState().SignAction(signer, revocation)))
			require.NoError(t, err)
			sender.activateVersion3()
			require.Contains(t, sender.fetchState().Proposals[0].Problem, `the payment_key of "member-003" has changed`)
			require.ErrorContains(t, sender.submitAction(2, governance.Action{Type: governance.ActionVote, Change: change}), "cannot be registered again")
		})
	}
}

// The first update passes no guard, as through a modified node.
func TestProposedKeyThatTheOldAdministrationKeyRetiredDoesNotReturn(t *testing.T) {
	t.Parallel()
	for name, retirement := range map[string]governance.Action{
		"revocation":  {Type: governance.ActionRevokePaymentKey},
		"replacement": {Type: governance.ActionUpdate, Update: &governance.Update{PaymentKey: protocoltest.NewMember(8).Keys.Payment}},
	} {
		t.Run(name, func(t *testing.T) {
			sender, change := newGovernanceSenderFrom(t, protocoltest.NewVersion1Fixture(4, 4, 4)), newKeyReplacement(7)
			sender.submitChange(governance.ActionPropose, change, 0, 1)
			update := governance.Action{Type: governance.ActionUpdate, Update: &governance.Update{PaymentKey: change.Updates[0].PaymentKey}}
			sender.ledger.CommitOperations(update.BuildOperation(3, protocol.OperationID{1}, 0))
			require.EqualValues(t, 1, sender.fetchState().Current.Number)
			require.Empty(t, sender.fetchState().Proposals[0].Problem)
			require.NoError(t, sender.submitAction(3, retirement))
			sender.activateVersion3()
			require.ErrorContains(t, sender.submitAction(2, governance.Action{Type: governance.ActionVote, Change: change}), "cannot be registered again")
		})
	}
}

func TestKeyReplacementOverridesTheOldKeyButNotALaterVote(t *testing.T) {
	t.Parallel()
	sender, older, newer := newGovernanceSender(t), newKeyReplacement(7), newKeyReplacement(8)
	sender.submitChange(governance.ActionPropose, older, 0, 1)
	sender.submitChange(governance.ActionPropose, newer, 0, 1)
	require.NoError(t, sender.submitAction(3, governance.Action{Type: governance.ActionRevokePaymentKey}))
	require.Empty(t, sender.fetchState().Proposals[0].Problem)
	sender.submitChange(governance.ActionVote, newer, 2)
	require.Equal(t, newer.Updates[0].PaymentKey, sender.fetchState().Current.Members[3].Keys.Payment)
	require.Contains(t, sender.fetchState().Proposals[0].Problem, "is outdated")
	require.ErrorContains(t, sender.submitAction(2, governance.Action{Type: governance.ActionVote, Change: older}), "is outdated")
}

// The member revokes its payment key in the chain block that enacts the newer proposal.
func TestKeyReplacementOfVersion2DoesNotRevertAVotedOne(t *testing.T) {
	t.Parallel()
	sender, older, newer := newGovernanceSenderFrom(t, protocoltest.NewVersion2Fixture(4, 4, 4)), newKeyReplacement(7), newKeyReplacement(8)
	sender.submitChange(governance.ActionPropose, older, 0, 1)
	sender.submitChange(governance.ActionPropose, newer, 0, 1)
	sender.ledger.CommitDelayedBatches([]*protocol.Batch{
		sender.ledger.SignBatch(governance.Action{Type: governance.ActionRevokePaymentKey}.BuildOperation(3, protocol.OperationID{1}, 0)),
		sender.ledger.SignBatch(governance.Action{Type: governance.ActionVote, Change: newer}.BuildOperation(2, protocol.OperationID{1}, 0)),
	})
	require.Equal(t, newer.Updates[0].PaymentKey, sender.fetchState().Current.Members[3].Keys.Payment)
	activation := &governance.Change{ProtocolVersion: protocol.Version3}
	sender.submitChange(governance.ActionPropose, activation, 0, 1, 2)
	sender.submitChange(governance.ActionReady, activation, 0, 1, 2)
	ready := governance.Action{Type: governance.ActionReady, Change: activation}
	require.NoError(t, getError(administration.SubmitAction(t.Context(), sender.node.Client, must(sender.fetchState().SignAction(protocoltest.GetSigner(8, "administration"), ready)))))
	require.True(t, sender.fetchState().Current.IsVersion3())

	require.ErrorContains(t, sender.submitAction(2, governance.Action{Type: governance.ActionVote, Change: older}), "is outdated")
	sender.submitChange(governance.ActionPropose, sender.fetchState().PrepareProposal(older), 0, 1, 2)
	require.Equal(t, older.Updates[0].PaymentKey, sender.fetchState().Current.Members[3].Keys.Payment)
}
