package archive

import (
	"context"
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// ResolveEnvelope decides an entry that no archive has whole, as after a loss of every disk. It returns core with the envelope of
// a party, or unchanged if every node of its parties states that it lacks that too. Otherwise isResolved is false.
func (s *Service) ResolveEnvelope(ctx context.Context, core ledger.Entry) (_ ledger.Entry, isResolved bool) {
	if !s.isUnclaimed(core) {
		return core, false
	}
	epoch, isLost := s.Network.GetPeerEpoch(), true
	for _, party := range s.listPartyNodes(core) {
		if _, isResponsive := s.findInventory(party); !isResponsive && !epoch.IsActive(epoch.GetOwner(party)) {
			continue
		}
		received, isReceived := s.fetchOwnPage(ctx, party, core)
		if s.isWholeForm(received, core) {
			core.Operation = received.Entries[0].Operation
			return core, true
		}
		isLost = isLost && isReceived && s.ServesOwnEntries(party)
	}
	return core, isLost
}

// isUnclaimed reports whether no node claimed entry whole at the latest poll. Each of its keepers and a quorum of the signers
// must have responded, so neither a faulty node nor an outage makes it true.
func (s *Service) isUnclaimed(entry ledger.Entry) bool {
	assessed, assigned, epoch := s.assessment.Load(), s.getAssignment(), s.Network.GetCurrentEpoch()
	if assessed == nil || entry.Position >= assessed.settledSize || assessed.heldRanges.HasPosition(entry.Position) {
		return false
	}
	isSilent := func(node protocol.MemberIndex) bool {
		return assessed.inventories[node].assignmentHash != assigned.hash
	}
	keepers := assigned.getKeepers(entry.Position / s.Network.Timing.GetSegmentEntryCount())
	return !slices.ContainsFunc(keepers, isSilent) && len(slices.DeleteFunc(slices.Clone(epoch.Signers), isSilent)) >= epoch.Quorum
}
