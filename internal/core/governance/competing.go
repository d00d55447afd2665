package governance

import (
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// The votes of minConcurrentVoteCount members, or of one in concurrentVoteDivisor, can be in flight at once.
const minConcurrentVoteCount, concurrentVoteDivisor = 2, 10

// ListCompetingProposals returns those of the open proposals that could be enacted just before the one with hash,
// between the guard's check of a vote and its execution. Only earlier proposals count, so two never block each other.
func ListCompetingProposals(proposals []Proposal, hash protocol.Hash, current *protocol.Configuration) []Proposal {
	index := slices.IndexFunc(proposals, func(proposal Proposal) bool { return proposal.Hash == hash })
	if index < 0 || !proposals[index].isNearlyDecided(current) {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(proposals[:index]), func(proposal Proposal) bool { return !proposal.isNearlyDecided(current) })
}

// isNearlyDecided also requires the votes of more than a third, so that Byzantine members cannot block a proposal with one of theirs.
func (p *Proposal) isNearlyDecided(current *protocol.Configuration) bool {
	activeCount := len(listMembers(current, func(member *protocol.Member) bool { return member.State == protocol.MemberActive }))
	votes := p.CountVotes(current)
	return 3*votes.Count > activeCount && votes.RequiredCount-votes.Count <= max(minConcurrentVoteCount, activeCount/concurrentVoteDivisor)
}
