package archive

import (
	"cmp"
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// No request proves that a peer stores an entry, because it can relay the request, or delete the entry afterwards. So a node deletes
// a range only if its claimants must include an honest one. They do if every keeper that responds is among them, since only a third
// of the members is faulty or down. They also do if more than a third of the signers are.

// newConfirmation evaluates one poll, of which counts is the result of countCopies.
func (s *Service) newConfirmation(assigned *assignment, inventories map[protocol.MemberIndex]inventory, counts []copyCount) *confirmation {
	var confirmed, substituted []Range
	held, epoch := s.getStateRanges().addRanges(s.getChunkRanges(&s.chunks, &s.cores)...), s.Network.GetCurrentEpoch()
	for _, count := range counts {
		hasQuorum := count.keeperCount >= assigned.getQuorum()
		if hasQuorum && count.keeperCount == count.respondingKeeperCount {
			confirmed = append(confirmed, count.Range)
		} else if len(held.intersectRanges(count.Range)) > 0 {
			signerClaims, claims := s.listSubstituteClaims(epoch, assigned, inventories, count.Range)
			if atHonestSigner := selectClaimedRanges(signerClaims, len(epoch.Signers)/3+1); hasQuorum {
				confirmed = append(confirmed, atHonestSigner...)
			} else {
				substituted = append(substituted, atHonestSigner.intersectRanges(selectClaimedRanges(claims, assigned.keeperCount)...)...)
			}
		}
	}
	return &confirmation{assignmentHash: assigned.hash, positions: newRanges(confirmed...), substituted: newRanges(substituted...)}
}

// listSubstituteClaims returns the parts of positions, which is in one segment, that other members claim and will not delete on this
// node's word: those of the signers, and those of all. A node counts the members that rank before it, and the signers unless it is one.
func (s *Service) listSubstituteClaims(epoch *protocol.Epoch, assigned *assignment, inventories map[protocol.MemberIndex]inventory, positions Range) (signerClaims, claims []Range) {
	segment := positions.First / s.Network.Timing.GetSegmentEntryCount()
	ownRank := computeRank(s.Self, segment)
	for _, member := range assigned.members {
		claimed, isSigner := inventories[member], epoch.IsSigner(member)
		isIndependent := claimed.keepsAll || computeRank(member, segment) < ownRank || (isSigner && !epoch.IsSigner(s.Self))
		if member == s.Self || claimed.assignmentHash != assigned.hash || !isIndependent {
			continue
		}
		parts := claimed.held.intersectRanges(positions)
		if claims = append(claims, parts...); isSigner {
			signerClaims = append(signerClaims, parts...)
		}
	}
	return signerClaims, claims
}

// selectClaimedRanges returns the positions that at least minCount of claims contain.
func selectClaimedRanges(claims []Range, minCount int) Ranges {
	byFirst := slices.SortedFunc(slices.Values(claims), func(a, b Range) int { return cmp.Compare(a.First, b.First) })
	byEnd := slices.SortedFunc(slices.Values(claims), func(a, b Range) int { return cmp.Compare(a.End, b.End) })
	var selected []Range
	for index := minCount - 1; index < len(claims); index++ { // Between these bounds, index + 1 claims have begun, and at most index + 1 - minCount have ended.
		selected = append(selected, Range{byFirst[index].First, byEnd[index+1-minCount].End})
	}
	return newRanges(selected...)
}
