package tokenstore

import (
	"crypto/hmac"
	"maps"
	"slices"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// IsShared reports whether the member has ever had a second node. A node that replays the ledger still knows that.
func (s *Store) IsShared() bool { return s.wasShared.Load() || s.config.CountNodes() > 1 }

// markShared records that another node may hold the tokens. The same write records the start of the usage.
func (s *Store) markShared() {
	if !s.wasShared.Swap(true) {
		s.usageFile.version.Add(1)
	}
}

// holdsForEveryPeer reports whether predicate holds for each of the member's other nodes. It is false while
// the node's ledger does not list them yet.
func (s *Store) holdsForEveryPeer(predicate func(peer protocol.PublicKey) bool) bool {
	if !s.IsShared() {
		return true
	}
	return s.config.CountNodes() > 1 && !slices.ContainsFunc(s.config.ListPeers(), func(peer protocol.PublicKey) bool { return !predicate(peer) })
}

// HasHeardEveryPeer reports whether each of the member's other nodes has sent tokens within maxAge.
func (s *Store) HasHeardEveryPeer(maxAge time.Duration) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := s.config.GetTime()
	return s.holdsForEveryPeer(func(peer protocol.PublicKey) bool { return now.Sub(s.importTimes[peer]) <= maxAge })
}

// IsUseKnown reports whether approval is used, or each of the member's other nodes has sent it after instant, a result of
// Config.GetTime. Their tokens prove nothing, because a node that is behind sends those without its approvals.
func (s *Store) IsUseKnown(approval Approval, instant time.Time) bool {
	return approval.IsUsed || s.holdsForEveryPeer(func(peer protocol.PublicKey) bool { return approval.reportTimes[peer].After(instant) })
}

// recordReportsLocked must follow the merge of approvals.
func (s *Store) recordReportsLocked(sender protocol.PublicKey, approvals []Approval) {
	for _, received := range approvals {
		if approval, isKnown := s.approvals[received.ID]; isKnown {
			reportTimes := map[protocol.PublicKey]time.Time{}
			maps.Copy(reportTimes, approval.reportTimes)
			reportTimes[sender], approval.reportTimes = s.config.GetTime(), reportTimes
			s.approvals[received.ID] = approval
		}
	}
}

// GetTime returns the node's time.
func (s *Store) GetTime() time.Time { return s.config.GetTime() }

// FindConfirmedDecline returns the approval with id, and whether each of the member's other nodes has stored its
// decline. No node can use it from then on, so its IsUsed no longer changes. The result has IsUntracked if a node
// that may have held it was removed or replaced without that confirmation.
func (s *Store) FindConfirmedDecline(id protocol.Hash) (_ Approval, isConfirmed bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	approval := s.approvals[id]
	hasDeclined := func(peer protocol.PublicKey) bool { return slices.Contains(approval.decliningPeers, peer) }
	isConfirmed = s.holdsForEveryPeer(hasDeclined) // It precedes ListFormerPeers, so that a concurrent removal hides no peer.
	if s.IsShared() && s.config.ListFormerPeers != nil {
		// A third node counts as current, and sends approvals to a removed one, for up to MaxFinalityLag after the removal.
		for _, peer := range s.config.ListFormerPeers(approval.getRequestTime().Add(-protocol.MaxFinalityLag)) {
			approval.IsUntracked = approval.IsUntracked || !hasDeclined(peer)
		}
	}
	return approval, isConfirmed
}

// ExportProof returns the proof of the node with identityKey, for ImportProof on the member's other nodes.
func (s *Store) ExportProof(identityKey protocol.PublicKey) (protocol.Hash, error) {
	return s.config.ComputeProof(identityKey)
}

// ImportProof records the proof that the node with the identity key sender has sent.
func (s *Store) ImportProof(sender protocol.PublicKey, proof protocol.Hash) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.peerProofs[sender] = proof
}

// IsPeerProven reports whether peer has shown that it holds the member's current memo key.
func (s *Store) IsPeerProven(peer protocol.PublicKey) bool {
	expected, err := s.config.ComputeProof(peer)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	actual := s.peerProofs[peer]
	return err == nil && hmac.Equal(expected[:], actual[:])
}
