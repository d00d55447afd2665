package archive

import (
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// IsEnvelopeLost reports whether the latest poll shows that no node has entry whole, as after a loss of every disk. Each of its keepers,
// a quorum of the signers and its active parties must have responded, so neither a faulty node nor an outage makes it true.
func (s *Service) IsEnvelopeLost(entry ledger.Entry) bool {
	assessed, assigned, epoch := s.assessment.Load(), s.getAssignment(), s.Network.GetCurrentEpoch()
	if assessed == nil || entry.Position >= assessed.settledSize || assessed.heldRanges.HasPosition(entry.Position) {
		return false
	}
	isSilent := func(node protocol.MemberIndex) bool {
		return assessed.inventories[node].assignmentHash != assigned.hash
	}
	keepers := assigned.getKeepers(entry.Position / s.Network.Timing.GetSegmentEntryCount())
	isSilentParty := func(member protocol.MemberIndex) bool { return entry.Operation.IsParty(member) && isSilent(member) }
	return !slices.ContainsFunc(keepers, isSilent) && !slices.ContainsFunc(assigned.members, isSilentParty) &&
		len(slices.DeleteFunc(slices.Clone(epoch.Signers), isSilent)) >= epoch.Quorum
}
