package tokenstore

import (
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// An offer that its debtor never submits has no entry, so each sum lists its charged offers until the ledger has paid them or
// passed their expiry. See journal/bugs/daily-limit-overcharges.md.

// maxOpenOfferCount bounds that list, which every write of the usage file includes. A further offer stays charged for the day.
const maxOpenOfferCount = 1000

// Offer identifies the exchanges that a counter leg can pay. The zero value is no offer.
type Offer struct {
	Debtor      protocol.MemberIndex
	ID          protocol.OperationID
	ExpiresAtMs int64
}

// NewOffer returns the Offer of exchange.
func NewOffer(exchange *protocol.Operation) Offer {
	return Offer{exchange.Member, exchange.ID, exchange.ExpiresAtMs}
}

type openOffer struct {
	Offer
	Amount uint64
}

// recordOffer notes the charge of payment, if that is an offer.
func (u *usage) recordOffer(payment Payment) {
	if payment.Offer != (Offer{}) && !payment.isCharged && len(u.offers) < maxOpenOfferCount {
		u.offers = append(u.offers, openOffer{payment.Offer, payment.Amount})
	}
}

// closeOfferLocked keeps the offer of a paid charge from being refunded, whichever credential that states.
func (s *Store) closeOfferLocked(charge Charge) {
	if charge.Offer == (Offer{}) || charge.Event != ChargePaid {
		return
	}
	for _, current := range s.usages {
		current.offers = slices.DeleteFunc(current.offers, func(open openOffer) bool { return open.Offer == charge.Offer && open.Amount == charge.Amount })
	}
}

// refundExpiredOffers requires that u has counted every entry up to the ledger time timeMs.
func (u *usage) refundExpiredOffers(timeMs int64) {
	u.offers = slices.DeleteFunc(u.offers, func(open openOffer) bool {
		isExpired := open.ExpiresAtMs < timeMs
		if isExpired {
			u.applyCharge(Charge{Event: ChargeUnpaid, Amount: open.Amount})
		}
		return isExpired
	})
}
