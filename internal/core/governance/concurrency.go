package governance

import (
	"errors"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// ErrOutdatedReference reports a deciding action that is accepted if it is signed again on the current state.
var ErrOutdatedReference = errors.New("the action would enact a change of the members or their nodes, but cites a block before the last such change; sign it again")

// SetReferenceTime sets the ledger time of the block that the batch of the following actions cites. The default
// is that of the previous chain block.
func (s *Session) SetReferenceTime(timeMs int64) { s.referenceTimeMs = timeMs }

// checkReference serializes the changes that a node judges by CheckAvailability. That node has executed the cited
// block, so it has judged next against the members and nodes that next replaces.
func (s *Session) checkReference(next *protocol.Configuration) error {
	if s.initial.IsVersion3() && s.referenceTimeMs < s.state.nodesChangedAtMs && changesAvailability(s.current, next) {
		return ErrOutdatedReference
	}
	return nil
}

// changesAvailability reports whether the protocol version, a member's state or roles, or the node of a member
// with a role differ between current and next.
func changesAvailability(current, next *protocol.Configuration) bool {
	for index := range next.Members {
		member := next.Members[index]
		if member.IsSecondary() {
			continue
		}
		if index >= len(current.Members) {
			return true
		}
		previous := current.Members[index]
		if member.State != previous.State || member.IsSigner != previous.IsSigner || member.IsProducer != previous.IsProducer ||
			((member.IsSigner || member.IsProducer) && !hasSameNode(previous, member)) {
			return true
		}
	}
	return current.ProtocolVersion != next.ProtocolVersion
}
