package api

import (
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/core/governance"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

const updaterPageLength = 1024

// mayHaveUpdated reports whether the chain block that ended the epoch has an update or a revocation of the named member.
// It is true if that block is unreadable, as after a snapshot, so that a stolen key cannot invalidate its replacement.
func (s *governanceService) mayHaveUpdated(epochNumber uint32, memberName string) bool {
	cached, _ := s.updatersByEpoch.Load(epochNumber)
	memberNames, isCached := cached.([]string)
	if !isCached {
		var err error
		if memberNames, err = s.readUpdaters(epochNumber); err != nil {
			return true
		}
		s.updatersByEpoch.Store(epochNumber, memberNames)
	}
	return slices.Contains(memberNames, memberName)
}

// readUpdaters returns the members with an applied update or revocation in the chain block that ended the epoch.
func (s *governanceService) readUpdaters(epochNumber uint32) (memberNames []string, _ error) {
	checkpoint := s.Store.GetTransitions()[epochNumber].Certificate.Checkpoint
	for end := checkpoint.LedgerSize; end > 0; {
		first := end - min(end, updaterPageLength)
		entries, err := s.Store.ReadEntries(first, int(end-first))
		if err == nil && uint64(len(entries)) < end-first { // The page ends at a gap.
			_, err = s.Store.ReadEntries(first+uint64(len(entries)), 1)
		}
		if err != nil {
			return nil, err
		}
		for _, entry := range slices.Backward(entries) {
			if entry.Slot < checkpoint.Slot {
				return memberNames, nil
			}
			if entry.Operation.Kind != protocol.KindGovernance || entry.Outcome != protocol.OutcomeApplied {
				continue
			}
			action, err := governance.DecodeAction(entry.Operation.Payload, protocol.LatestVersion)
			if err != nil {
				return nil, err
			}
			if action.Change == nil {
				memberNames = append(memberNames, s.getMemberName(entry.Operation.Member))
			}
		}
		end = first
	}
	return memberNames, nil
}
