package administration

import (
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/core/governance"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// PrepareProposal returns the form in which change is proposed. It has the effect of change, and is equal for all members.
func (s *State) PrepareProposal(change *governance.Change) *governance.Change {
	return s.avoidOutdatedProposals(change)
}

// avoidOutdatedProposals returns change with as many empty updates as give it the hash of no outdated proposal. For one that
// only the nodes' guard finds outdated, the ledger would otherwise count a vote, which nodes refuse.
func (s *State) avoidOutdatedProposals(change *governance.Change) *governance.Change {
	var memberName string
	switch {
	case len(change.Updates) > 0:
		memberName = change.Updates[0].Member
	case len(change.QuotaWeights) > 0:
		memberName = change.QuotaWeights[0].Member
	default:
		index := slices.IndexFunc(s.Current.Members, func(member *protocol.Member) bool {
			return member.State == protocol.MemberActive && !slices.Contains(change.Remove, member.Name) && !slices.Contains(change.Suspend, member.Name)
		})
		if index < 0 {
			return change
		}
		memberName = s.Current.Members[index].Name
	}
	for {
		if proposal := s.FindProposal(change.ComputeHash().String()); proposal == nil || proposal.Problem == "" {
			return change
		}
		change = new(*change)
		change.Updates = append(slices.Clip(change.Updates), governance.MemberUpdate{Member: memberName})
	}
}
