package backfill

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore"
)

// slotVerdict is how far the holders support the slots of a page, in ascending order.
type slotVerdict int

const (
	// slotsRefuted means that more than a third of the signers have other slots.
	slotsRefuted slotVerdict = iota
	// slotsOutvoted means that other slots have more signers, or as many and more members.
	slotsOutvoted
	// slotsDisputed means that no other slots have more support, but a holder disagrees or is silent.
	slotsDisputed
	// slotsUnopposed means that only one member has the slots. Its certificates must bound them, and they stay disputed.
	slotsUnopposed
	// slotsConfirmed means that more than a third of the signers agree, or else all holders, of several members.
	slotsConfirmed
)

// disputeRoundCount is the number of searches in a row that a dispute must stop before a page is added despite it.
const disputeRoundCount = 4

// getMinVerdict returns the support that a page needs. Nothing shows which holder has the right slots, and one must not
// stop the member's payments. So while the gap does, a lasting dispute ends with a page whose times are marked.
func (s *Service) getMinVerdict() slotVerdict {
	switch {
	case s.disputedRoundCount < disputeRoundCount || s.State.CheckIDCoverage(s.Self) == nil:
		return slotsUnopposed
	case s.disputedRoundCount == disputeRoundCount:
		return slotsDisputed
	}
	return slotsOutvoted // The holders with the most support serve no page.
}

type slotSupport struct {
	signerCount int
	holders     []protocol.MemberIndex
}

// countMembers returns the number of members that own nodes, so that a secondary node cannot confirm its primary.
func (s *Service) countMembers(nodes []protocol.MemberIndex) int {
	epoch, isOwner := s.Network.GetPeerEpoch(), map[string]bool{}
	for _, node := range nodes {
		isOwner[epoch.Members[node].GetOwnerName()] = true
	}
	return len(isOwner)
}

// confirmSlots asks holders for the slots of entries of protocol version 1, which no certificate covers.
func (s *Service) confirmSlots(ctx context.Context, holders []protocol.MemberIndex, request Request, entries []ledger.Entry) slotVerdict {
	epoch, slotHash := s.Network.GetCurrentEpoch(), statestore.HashSlots(entries)
	supports, responseCount := map[protocol.Hash]slotSupport{}, 0
	for response := range s.fetchResponses(ctx, holders, request, slotHashTimeout) {
		if responseCount++; response.SlotHash == (protocol.Hash{}) {
			continue
		}
		support := supports[response.SlotHash]
		if support.holders = append(support.holders, response.from); epoch.IsSigner(response.from) {
			support.signerCount++
		}
		supports[response.SlotHash] = support
		if support.signerCount > len(epoch.Signers)/3 && response.SlotHash == slotHash {
			return slotsConfirmed
		} else if support.signerCount > len(epoch.Signers)/3 {
			return slotsRefuted
		}
	}
	own := supports[slotHash]
	for _, other := range supports {
		if cmp.Or(cmp.Compare(other.signerCount, own.signerCount), cmp.Compare(s.countMembers(other.holders), s.countMembers(own.holders))) > 0 {
			return slotsOutvoted
		}
	}
	switch {
	case len(supports) != 1 || responseCount < len(holders):
		return slotsDisputed
	case s.countMembers(own.holders) == 1:
		return slotsUnopposed
	}
	return slotsConfirmed
}

// confirmRange shortens disputed from its end, page by page, while the holders agree on its slots, which replace the stored ones.
func (s *Service) confirmRange(ctx context.Context, disputed statestore.Gap) error {
	holders := s.findHolders(ctx, disputed)
	for s.countMembers(holders) > 1 && disputed.FirstPosition < disputed.EndPosition {
		// The log root has proven all of the stored entries but their slots, so the page's proof is not checked.
		page, _ := s.requestPage(ctx, holders[rand.IntN(len(holders))], buildRequest(disputed, maxPageEntryCount, disputed.EndPosition))
		request := buildRequest(disputed, uint64(len(page.Entries)), 0)
		if !hasExactPositions(page.Entries, request) || s.confirmSlots(ctx, holders, request, page.Entries) != slotsConfirmed {
			return nil
		}
		var err error
		if disputed, err = s.State.ConfirmSlots(disputed, request.FirstPosition, page.Entries); errors.Is(err, statestore.ErrInvalidConfirmation) {
			s.Logger.Warn("the holders of a disputed range agree on a time outside it", "error", err)
			return nil
		} else if err != nil {
			return err
		}
	}
	return nil
}

// hasExactPositions reports whether entries has one entry for each position of request, in order, and is not empty.
func hasExactPositions(entries []ledger.Entry, request Request) bool {
	for index, entry := range entries {
		if entry.Position != request.FirstPosition+uint64(index) {
			return false
		}
	}
	return len(entries) > 0 && uint64(len(entries)) == request.EndPosition-request.FirstPosition
}
