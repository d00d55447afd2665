package governance

import (
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// Tally counts members toward a threshold of more than two thirds.
type Tally struct {
	Count         int `json:"count"`
	RequiredCount int `json:"required_count"`
}

// IsReached reports whether the count meets the threshold.
func (t Tally) IsReached() bool { return t.Count >= t.RequiredCount }

// CountVotes counts the voters that are active in current, out of all active members.
func (p *Proposal) CountVotes(current *protocol.Configuration) Tally {
	return countMembers(current, p.Voters, current.IsActive)
}

// CountReadySigners counts the ready members that are signers in next, out of all its signers. It
// requires none if next has the signers of current.
func (p *Proposal) CountReadySigners(current, next *protocol.Configuration) Tally {
	for index := range next.Members {
		if member := protocol.MemberIndex(index); current.IsSigner(member) != next.IsSigner(member) {
			return countMembers(next, p.ReadyMembers, next.IsSigner)
		}
	}
	return Tally{}
}

func countMembers(configuration *protocol.Configuration, members []protocol.MemberIndex, isEligible func(protocol.MemberIndex) bool) Tally {
	count, eligibleCount := 0, 0
	for index := range configuration.Members {
		if isEligible(protocol.MemberIndex(index)) {
			eligibleCount++
		}
	}
	for _, member := range members {
		if isEligible(member) {
			count++
		}
	}
	return Tally{count, computeSupermajority(eligibleCount)}
}

func computeSupermajority(memberCount int) int { return 2*memberCount/3 + 1 }

// addMember returns the sorted set with member, and whether it is new. It does not modify members,
// which earlier states share.
func addMember(members []protocol.MemberIndex, member protocol.MemberIndex) ([]protocol.MemberIndex, bool) {
	index, isFound := slices.BinarySearch(members, member)
	if isFound {
		return members, false
	}
	return slices.Insert(slices.Clip(members), index, member), true
}
