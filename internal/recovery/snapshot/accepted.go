package snapshot

import (
	"fmt"
	"time"
)

// After a loss of every disk, one signer's backup can be so much newer than the others that no blocks lead to it, and too few signers
// attest its snapshot. If it also lacks their stored offers, nothing proves the balances in that snapshot, so only the operator can accept it.

// selectAcceptedSnapshot returns offered with the snapshot of Settings.AcceptedManifest, if a signer offers that above the head.
func (s *Service) selectAcceptedSnapshot(offered tally) (_ tally, isFound bool) {
	for descriptor, signers := range offered.attestations {
		if descriptor.Manifest == s.AcceptedManifest && s.AcceptedManifest != [32]byte{} && descriptor.Height > s.join.headHeight {
			offered.snapshot, offered.attesters = descriptor, signers
			return offered, true
		}
	}
	return offered, false
}

// updateUnattestedWarning names the highest snapshot of offered, if the node is stuck below it and too few signers attest any.
func (s *Service) updateUnattestedWarning(offered tally) {
	var highest Descriptor
	for descriptor := range offered.attestations {
		if descriptor.Height > highest.Height {
			highest = descriptor
		}
	}
	if len(offered.attesters) > 0 || offered.prunedCount == 0 || highest.Height <= s.join.headHeight || time.Since(s.join.advancedAt) < prunedTimeout {
		s.unattestedWarning.Store(nil)
		return
	}
	signers := offered.attestations[highest]
	s.unattestedWarning.Store(new(fmt.Sprintf("the blocks after height %d are pruned at %d signers, and no later snapshot has the %d attestations that it needs: "+
		"the latest has the manifest %s and %d entries, and %d attest it, among them %s; after a loss of every disk, see history.accepted_snapshot in the runbook",
		s.join.headHeight, offered.prunedCount, offered.threshold, highest.Manifest, highest.Checkpoint.LedgerSize, len(signers), s.Network.GetPeerEpoch().GetMemberName(signers[0]))))
}

// GetUnattestedWarning says why the node cannot catch up for lack of attestations, or returns "".
func (s *Service) GetUnattestedWarning() string {
	if warning := s.unattestedWarning.Load(); warning != nil {
		return *warning
	}
	return ""
}
