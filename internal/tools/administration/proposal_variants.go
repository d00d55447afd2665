package administration

import (
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/core/governance"
)

// PrepareProposal returns the form in which change is proposed. It has the effect of change, and is equal for all members.
func (s *State) PrepareProposal(change *governance.Change) *governance.Change {
	return s.avoidOutdatedProposals(change)
}

// avoidOutdatedProposals returns change with as many empty updates as give it the hash of no outdated proposal. For one from
// before protocol version 3, the ledger would otherwise count a vote, which nodes refuse.
func (s *State) avoidOutdatedProposals(change *governance.Change) *governance.Change {
	var memberName string
	switch {
	case len(change.Updates) > 0:
		memberName = change.Updates[0].Member
	case len(change.QuotaWeights) > 0:
		memberName = change.QuotaWeights[0].Member
	default:
		return change // Its ReplacedHash changes with the values that it overwrites.
	}
	for {
		if proposal := s.FindProposal(change.ComputeHash().String()); proposal == nil || proposal.Problem == "" {
			return change
		}
		change = new(*change)
		change.Updates = append(slices.Clip(change.Updates), governance.MemberUpdate{Member: memberName})
	}
}
