package snapshot

import (
	"context"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// After a loss of every disk, the newest backup may have pruned the blocks that lead to it, and no other node has its snapshot.
// That backup also has the offers with which the signers attested the snapshot before the loss, and those prove it.

// isAheadOf reports whether the sender has a snapshot, and has pruned the history after height.
func (m *Offer) isAheadOf(height uint64) bool { return m.BaseHeight > height && len(m.Snapshots) > 0 }

// fetchStoredAttestations returns the valid attesters of each snapshot in the offers that source has stored.
func (s *Service) fetchStoredAttestations(ctx context.Context, source protocol.MemberIndex) map[Descriptor][]protocol.MemberIndex {
	response, _ := s.fetchResponse(ctx, responseKey{source, attestationsHash}, &ChunkRequest{Hash: attestationsHash}, offerTimeout).(*ChunkResponse)
	if response == nil {
		return nil
	}
	return s.epochs.countOffers(decodeSignerOffers(response.Data), math.MaxUint64).attestations
}

// selectStoredSnapshot returns offered with a snapshot above the head that a sender of offers holds, and that more than a third of the
// signers attest in the offers which that sender has stored. It finds none until the head has been stuck for a timeout.
func (s *Service) selectStoredSnapshot(ctx context.Context, offered tally, offers offersBySigner) (_ tally, isFound bool) {
	headHeight, timeout := s.join.headHeight, prunedTimeout
	var sources []protocol.MemberIndex
	for sender, offer := range offers {
		if offer.isAheadOf(headHeight) {
			sources = append(sources, sender)
		} else if offer.claimsHistoryAfter(headHeight) {
			timeout = contestedPrunedTimeout
		}
	}
	if s.State.GetHead().Height != headHeight || time.Since(s.join.advancedAt) < timeout {
		return offered, false
	}
	for _, source := range sampleMembers(sources, probeCount) {
		stored := s.fetchStoredAttestations(ctx, source)
		for _, descriptor := range offers[source].Snapshots {
			attesters := slices.Compact(slices.Sorted(slices.Values(slices.Concat(stored[descriptor], offered.attestations[descriptor]))))
			// The signers also attest the snapshot of a removal, which ends an epoch and has no IDs.
			if len(attesters) >= offered.threshold && descriptor.Height > max(headHeight, offered.snapshot.Height) && !descriptor.Checkpoint.EndsEpoch() {
				offered.snapshot, isFound = descriptor, true
			}
		}
	}
	if isFound {
		offered.attesters = slices.DeleteFunc(slices.Collect(maps.Keys(offers)), func(sender protocol.MemberIndex) bool {
			return !slices.Contains(offers[sender].Snapshots, offered.snapshot)
		})
	}
	return offered, isFound
}

// mergeOffers adds received to stored. It keeps a stored offer of the same epoch that attests a later snapshot of this node, because
// a signer that was restored from an older backup no longer does.
func (s *Service) mergeOffers(stored, received offersBySigner) {
	findAttestedHeight := func(offer *Offer) (height uint64) {
		for _, snapshot := range s.GetSnapshots() {
			if slices.Contains(offer.Snapshots, snapshot) {
				height = snapshot.Height
			}
		}
		return height
	}
	for signer, offer := range received {
		if previous := stored[signer]; previous == nil || offer.Epoch > previous.Epoch || findAttestedHeight(offer) >= findAttestedHeight(previous) {
			stored[signer] = offer
		}
	}
}
