package governancecommands

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/core/governance"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/tools/administration"
)

// The proposal is closed, and a later epoch has begun. That can also follow a withdrawal and any member's update.
func TestClosedProposalIsReportedAsEnactedOnlyIfItsChangeIsInEffect(t *testing.T) {
	initial, candidate := &protocoltest.NewVersion2Fixture(9, 8, 8).Genesis.Configuration, protocoltest.NewMember(20)
	changes := []*governance.Change{
		{Admit: []protocol.Member{candidate}},
		{Updates: []governance.MemberUpdate{{Member: "member-008", Update: governance.Update{AdministrationKey: candidate.Keys.Administration, MemoKey: candidate.Keys.Memo[0]}}}},
	}
	for _, flags := range []changeFlags{
		{suspended: []string{"member-007"}}, {removed: []string{"member-007"}}, {removedSigners: []string{"member-007"}}, {protocolVersion: protocol.Version3},
		{parameters: []string{"k=40"}}, {quotaWeights: []string{"member-001=2"}}, {currencies: []string{"CHF"}, issuers: []string{"CHF:member-001:5"}},
	} {
		change, err := flags.buildChange(initial)
		require.NoError(t, err)
		changes = append(changes, change)
	}
	unrelated := &governance.Change{Updates: []governance.MemberUpdate{{Member: "member-000", Update: governance.Update{Address: "127.0.0.1:1"}}}}
	for _, change := range changes {
		for applied, expected := range map[*governance.Change]string{change: outcomeEnacted, unrelated: ""} {
			next, err := applied.ApplyUnchecked(initial)
			require.NoError(t, err)
			next.Number++
			var result actionResult
			result.setProposal(&administration.State{Current: next}, governance.Action{Type: governance.ActionVote, Change: change}, initial.Number)
			require.Equal(t, expected, result.Outcome, "%s", change.Encode())
		}
	}
}
