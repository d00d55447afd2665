package backfill

import (
	"cmp"
	"context"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore"
)

// slotVerdict is how far the holders support the slots of a page, in ascending order.
type slotVerdict int

const (
	// slotsRefuted means that more than a third of the signers have other slots.
	slotsRefuted slotVerdict = iota
	// slotsOutvoted means that other slots have more signers, or as many and more holders.
	slotsOutvoted
	// slotsDisputed means that no other slots have more support, but a holder disagrees or is silent.
	slotsDisputed
	// slotsUnopposed means that only one holder has the slots, so that its certificates must bound them.
	slotsUnopposed
	// slotsConfirmed means that more than a third of the signers agree, or else each of several holders.
	slotsConfirmed
)

// disputeRoundCount is the number of searches in a row that a dispute must stop before a page is added despite it.
const disputeRoundCount = 4

// getMinVerdict returns the support that a page needs. Nothing shows which holder has the right slots, and one must not
// stop the member's payments. So while the gap does, a lasting dispute ends with a page whose times are marked.
func (s *Service) getMinVerdict() slotVerdict {
	switch {
	case s.disputedRoundCount < disputeRoundCount || s.State.CheckIDCoverage(s.Self) == nil:
		return slotsConfirmed
	case s.disputedRoundCount == disputeRoundCount:
		return slotsDisputed
	}
	return slotsOutvoted // The holders with the most support serve no page.
}

type slotSupport struct{ signerCount, holderCount int }

// confirmSlots asks holders for the slots of entries of protocol version 1, which no certificate covers.
func (s *Service) confirmSlots(ctx context.Context, holders []protocol.MemberIndex, request Request, entries []ledger.Entry) slotVerdict {
	epoch, slotHash := s.Network.GetCurrentEpoch(), statestore.HashSlots(entries)
	supports, responseCount := map[protocol.Hash]slotSupport{}, 0
	for response := range s.fetchResponses(ctx, holders, request, slotHashTimeout) {
		if responseCount++; response.SlotHash == (protocol.Hash{}) {
			continue
		}
		support := supports[response.SlotHash]
		if support.holderCount++; epoch.IsSigner(response.from) {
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
		if cmp.Or(cmp.Compare(other.signerCount, own.signerCount), cmp.Compare(other.holderCount, own.holderCount)) > 0 {
			return slotsOutvoted
		}
	}
	switch {
	case len(supports) != 1 || responseCount < len(holders):
		return slotsDisputed
	case own.holderCount == 1:
		return slotsUnopposed
	}
	return slotsConfirmed
}
