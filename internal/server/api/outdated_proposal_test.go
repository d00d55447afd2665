package api_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/core/governance"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

func TestStatusAsksForNoVoteOnAnOutdatedProposal(t *testing.T) {
	t.Parallel()
	sender := newGovernanceSender(t)
	change := &governance.Change{Updates: []governance.MemberUpdate{{Member: "member-003", Update: governance.Update{PaymentKey: protocoltest.NewMember(7).Keys.Payment}}}}
	sender.submitChange(governance.ActionPropose, change, 1)
	require.Len(t, must(sender.node.Client.GetStatus(t.Context())).Governance.UnvotedProposals, 1)
	require.NoError(t, sender.submitAction(3, governance.Action{Type: governance.ActionRevokePaymentKey}))
	require.Empty(t, must(sender.node.Client.GetStatus(t.Context())).Governance.UnvotedProposals)
}
