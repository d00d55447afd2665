package api_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/core/governance"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

// enactChange proposes change as the commands do, until the members' votes and declarations of readiness have enacted it.
func (s governanceSender) enactChange(change governance.Change) {
	s.t.Helper()
	state := s.fetchState()
	change.ReplacedHash = change.ComputeReplacedHash(state.Current)
	prepared := state.PrepareProposal(&change)
	for _, actionType := range []governance.ActionType{governance.ActionPropose, governance.ActionReady} {
		for member := protocol.MemberIndex(0); member < 4 && s.fetchState().Current.Number == state.Current.Number; member++ {
			s.submitChange(actionType, prepared, member)
		}
	}
	require.Greater(s.t, s.fetchState().Current.Number, state.Current.Number)
}

func TestProposalCannotRevertALaterVote(t *testing.T) {
	const target = "member-004"
	suspension, reinstatement := governance.Change{Suspend: []string{target}}, governance.Change{Reinstate: []string{target}}
	setProducer := func(isProducer bool) governance.Change {
		return governance.Change{Roles: []governance.Roles{{Member: target, IsProducer: isProducer}}}
	}
	initial := newGovernanceSenderFrom(t, protocoltest.NewFixture(5, 4, 4)).fetchState().Current
	currency, parameters := initial.Currencies[0], initial.Parameters
	currency.Issuers = append([]protocol.Issuer{}, append(currency.Issuers, protocol.Issuer{Member: target, CapMinorUnits: 100})...)
	parameters.DefaultLifetimeMs += 1000
	for name, test := range map[string]struct {
		earlier          []governance.Change
		proposal, revert governance.Change
	}{
		"reinstatement": {[]governance.Change{suspension}, reinstatement, suspension},
		"suspension":    {nil, suspension, reinstatement},
		"role":          {nil, setProducer(true), setProducer(false)},
		"issuer":        {nil, governance.Change{Currencies: []protocol.Currency{currency}}, governance.Change{Currencies: initial.Currencies[:1]}},
		"parameters":    {nil, governance.Change{Parameters: &parameters}, governance.Change{Parameters: &initial.Parameters}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sender := newGovernanceSenderFrom(t, protocoltest.NewFixture(5, 4, 4))
			for _, change := range test.earlier {
				sender.enactChange(change)
			}
			old, variant := test.proposal, test.proposal
			old.ReplacedHash = old.ComputeReplacedHash(sender.fetchState().Current)
			sender.submitChange(governance.ActionPropose, &old, 0, 1)
			variant.QuotaWeights = []governance.QuotaWeight{{Member: "member-000", Weight: 5}}
			sender.enactChange(variant)
			sender.enactChange(test.revert)

			require.Contains(t, sender.fetchState().FindProposal(old.ComputeHash().String()).Problem, "is outdated")
			require.ErrorContains(t, sender.submitAction(2, governance.Action{Type: governance.ActionVote, Change: &old}), "is outdated")
			sender.enactChange(test.proposal)
		})
	}
}

func TestSuspensionDoesNotOutdateARemoval(t *testing.T) {
	t.Parallel()
	sender, names := newGovernanceSenderFrom(t, protocoltest.NewFixture(5, 4, 4)), []string{"member-004"}
	sender.submitChange(governance.ActionPropose, &governance.Change{Remove: names}, 0)
	sender.enactChange(governance.Change{Suspend: names})
	require.Empty(t, sender.fetchState().Proposals[0].Problem)
}
