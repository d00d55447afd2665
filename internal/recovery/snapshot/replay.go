package snapshot

import (
	"context"
	"slices"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// claimedHistoryTimeout is how long a node that keeps all history waits, below minReplaySpeed, for a member
// that claims to hold what it lacks. It bounds the delay that a false claim causes.
const claimedHistoryTimeout = 5 * time.Minute

// joinUnlessReplayable downloads the attested snapshot, unless this node keeps all history and any
// holder of its epoch can supply the part that the signers have pruned.
func (s *Service) joinUnlessReplayable(ctx context.Context, attested tally) error {
	if s.Retention > 0 || s.isReplayLong(attested.snapshot) || time.Since(s.join.advancedAt) >= claimedHistoryTimeout || s.join.isSlowFor(claimedHistoryTimeout) {
		return s.joinFrom(ctx, attested)
	}
	// The requests also connect this node to every member, and catch-up asks only connected ones.
	members := slices.DeleteFunc(slices.Clone(s.Network.GetPeerEpoch().Peers), func(member protocol.MemberIndex) bool { return member == s.Self })
	for member, offer := range s.requestOffers(ctx, members) {
		if !s.Network.GetCurrentEpoch().IsSubscriber(member) && offer.claimsHistoryAfter(s.join.headHeight) {
			return nil
		}
	}
	return s.joinFrom(ctx, attested)
}

// claimsHistoryAfter reports whether the sender has passed height and has pruned nothing after it.
func (m *Offer) claimsHistoryAfter(height uint64) bool {
	return m.BaseHeight <= height && slices.ContainsFunc(m.Snapshots, func(snapshot Descriptor) bool { return snapshot.Height > height })
}
