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

// CountReadyMembers counts the ready members among the signers and among the producers of next. A tally
// requires none if the change from current does not affect its role.
func (p *Proposal) CountReadyMembers(current, next *protocol.Configuration) (signers, producers Tally) {
	return p.countReadyMembers(current.IsVersion2(), current, next)
}

// countReadyMembers takes the version separately, because an earlier action of the chain block may have raised that of current.
func (p *Proposal) countReadyMembers(isVersion2 bool, current, next *protocol.Configuration) (signers, producers Tally) {
	changesVersion := isVersion2 && next.ProtocolVersion != current.ProtocolVersion
	changesSigners, changesProducers, needsSlack := changesVersion, changesVersion, changesVersion
	for member := range protocol.MemberIndex(len(next.Members)) {
		if current.IsSigner(member) != next.IsSigner(member) {
			changesSigners = true
			// The removal of unready signers is how a network regains slack, so it cannot require any.
			needsSlack = needsSlack || next.IsSigner(member) || slices.Contains(p.ReadyMembers, member)
		}
		changesProducers = changesProducers || current.IsProducer(member) != next.IsProducer(member)
	}
	if changesSigners {
		signers = countMembers(next, p.ReadyMembers, next.IsSigner)
	}
	if isVersion2 && needsSlack {
		toleratedFailureCount := len(listMembers(next, isSigner)) - signers.RequiredCount
		signers.RequiredCount += (toleratedFailureCount + 1) / 2
	}
	if isVersion2 && changesProducers { // One producer suffices for blocks, so two thirds include the slack.
		producers = countMembers(next, p.ReadyMembers, next.IsProducer)
	}
	return signers, producers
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
