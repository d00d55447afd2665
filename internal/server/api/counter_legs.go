package api

import (
	"encoding/hex"
	"fmt"
	"net/http"
	"time"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/operationbuilder"
	"github.com/lindqvist-cooperative/ledger/internal/replica/outbox"
)

func (s *submissionService) signCounterLeg(writer http.ResponseWriter, request *http.Request) error {
	var offer client.ExchangeOffer
	if err := decodeBody(writer, request, maxOperationBodyBytes, &offer); err != nil {
		return err
	}
	readiness := s.getReadiness()
	terms, err := operationbuilder.BuildOffer(s.Network.GenesisHash, s.Network.GetCurrentEpoch(), s.Self, offer.Debtor,
		operationbuilder.Fields(offer.TransferRequest), operationbuilder.CounterLegFields(offer.CounterLeg))
	if err != nil {
		return readiness.replaceStaleError(err)
	}
	if readiness.refusal != nil { // The epoch that selects the key may be outdated.
		return readiness.refusal
	}
	if err := s.checkOfferExpiry(&terms.Exchange); err != nil {
		return err
	}
	terms.SetCredential(s.encodeCounterCredential(getToken(request)))
	leg, err := s.signLimitedCounterLeg(request, &terms.Exchange, terms.Leg)
	if err != nil {
		return readiness.replaceStaleError(err)
	}
	offer.CounterLeg.Key, offer.CounterLeg.Signature = leg.Key.String(), terms.FormatSignature(leg.Signature)
	return writeJSON(writer, http.StatusOK, &offer.CounterLeg)
}

// checkOfferExpiry refuses an exchange that the ledger could not tell from one that was agreed before the member's suspension.
// That rule also needs every expiry to be within the maximum lifetime of a checkpoint that shows the member as active.
func (s *submissionService) checkOfferExpiry(exchange *protocol.Operation) error {
	head := s.Store.GetHead()
	lifetimeMs := s.Network.Timing.MaxLifetimeMs
	if excessMs := exchange.ExpiresAtMs - s.Network.GetSlotTimeMs(head.Checkpoint.Slot) - lifetimeMs; excessMs > 0 {
		if exchange.ExpiresAtMs <= s.GetTime().UnixMilli()+lifetimeMs {
			return fmt.Errorf("%w, by %d ms", outbox.ErrExpiryAhead, excessMs)
		}
		return fmt.Errorf("%w: expires_at is beyond the maximum lifetime, by %d ms", outbox.ErrInvalidExpiry, excessMs)
	}
	minExpiryMs := head.GetMinCounterLegExpiryMs(s.Self, s.Network.Timing)
	if exchange.ExpiresAtMs >= minExpiryMs || !head.Configuration.IsActive(s.Self) {
		return nil
	}
	return withReason("DT01", newFieldProblem(http.StatusUnprocessableEntity, "expires_at",
		"the suspension of this member has ended every counter leg that expires before %s; choose a later time",
		time.UnixMilli(minExpiryMs).UTC().Format(time.RFC3339Nano)))
}

func (s *submissionService) readAcceptedOffers(writer http.ResponseWriter, request *http.Request) error {
	query := newQueryParser(request)
	limit := query.parsePageSize()
	cursor, err := hex.DecodeString(query.Get("cursor"))
	if err != nil {
		query.rejectParameter("cursor", "the next_cursor of a previous page")
	}
	if query.err != nil {
		return query.err
	}
	exchanges, nextCursor, err := s.Submissions.ReadSignedExchanges(cursor, limit)
	if err != nil {
		return err
	}
	page := client.OfferPage{Offers: make([]client.ExchangeOffer, len(exchanges)), NextCursor: hex.EncodeToString(nextCursor)}
	page.IncompleteReason = s.Submissions.DescribeMissingOffers()
	for index, exchange := range exchanges {
		offer := &page.Offers[index]
		offer.Debtor, offer.CounterLeg = s.getMemberName(exchange.Member), *s.describeCounterLeg(exchange.Payload)
		offer.TransferRequest = client.TransferRequest{
			ID: exchange.ID.String(), DebitAccount: string(exchange.DebitAccount), Creditor: s.getMemberName(exchange.Creditor), CreditAccount: string(exchange.CreditAccount),
			Amount: s.formatMoney(exchange.Amount, exchange.Currency), Currency: exchange.Currency.String(), ExpiresAt: time.UnixMilli(exchange.ExpiresAtMs).UTC(),
		}
	}
	return writeJSON(writer, http.StatusOK, &page)
}
