package governance

import (
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// ListCompetingProposals returns those of the open proposals that could be enacted just before the one with hash,
// between the guard's check of a vote and its execution. Only earlier proposals count, so two never block each other.
// In protocol version 3 there are none, because the ledger then rejects the vote with ErrOutdatedReference.
func ListCompetingProposals(proposals []Proposal, hash protocol.Hash, current *protocol.Configuration) []Proposal {
	index := slices.IndexFunc(proposals, func(proposal Proposal) bool { return proposal.Hash == hash })
	if index < 0 || current.IsVersion3() {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(proposals[:index]), func(proposal Proposal) bool { return !proposal.isNearlyDecided(current) })
}

// isNearlyDecided requires the votes of more than a third, so that Byzantine members cannot block a proposal with one
// of theirs. All other votes can be in flight at once.
func (p *Proposal) isNearlyDecided(current *protocol.Configuration) bool {
	return 3*p.CountVotes(current).Count > len(listMembers(current, isActive))
}
