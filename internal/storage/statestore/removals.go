package statestore

import (
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

func isRemovedIn(configuration *protocol.Configuration, node protocol.MemberIndex) bool {
	return int(node) < len(configuration.Members) && configuration.Members[node].State == protocol.MemberRemoved
}

// removesMember reports whether next removes a member of previous. The removal of only a secondary node does not count.
func removesMember(previous, next *protocol.Configuration) bool {
	if previous.Number == next.Number {
		return false
	}
	for index, member := range previous.Members {
		if node := protocol.MemberIndex(index); !member.IsSecondary() && !isRemovedIn(previous, node) && isRemovedIn(next, node) {
			return true
		}
	}
	return false
}

// FindRemoval returns the transition that removed node together with its member. Up to there, that node may read the ledger.
func (s *finalState) FindRemoval(node protocol.MemberIndex) (_ Transition, isFound bool) {
	epoch, transitions := s.config.Network.GetCurrentEpoch(), s.GetTransitions()
	if !isRemovedIn(epoch.Configuration, node) {
		return Transition{}, false
	}
	index := slices.IndexFunc(transitions, func(transition Transition) bool { return isRemovedIn(transition.Configuration, epoch.GetOwner(node)) })
	if index < 0 || (index > 0 && isRemovedIn(transitions[index-1].Configuration, node)) {
		return Transition{}, false
	}
	return transitions[index], true
}
