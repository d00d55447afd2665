package paymentfile

import (
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol/iso20022"
)

// latestTimeZone is that in which a time without a UTC offset is latest. Only the debtor knows the true one.
var latestTimeZone = time.FixedZone("", -12*60*60)

// FindDeadline returns the time by which the pacs.008 transaction in memo must settle, and the element that states it.
// It returns no path if there is none. sentAt is the time of the transfer's entry.
func FindDeadline(memo string, sentAt time.Time) (deadline time.Time, path string) {
	source, err := iso20022.DecodeMemo(memo)
	if err != nil || source.GroupHeader == nil || source.Transaction == nil {
		return deadline, ""
	}
	reader := newTimeReader(source, sentAt, latestTimeZone)
	earliest := reader.readEarliestDeadline(reader.readSettlementDate(), func(limit timeLimit) bool {
		// A deadline before the entry is none that the debtor's node applied. The day of an undated time depends on the unknown time zone too.
		return !limit.instant.Before(sentAt) && (!limit.isUndated || !limit.hasAssumedZone)
	})
	return earliest.instant, earliest.path
}

// limitReservation keeps the reservation of the payment at index, which is to be sent to credited, from outlasting a
// deadline whose time zone the creditor's node does not know.
func (p *Plan) limitReservation(index int, credited *accountUse) {
	deadline, request := p.getDeadline(index), &p.requests[index]
	if !deadline.hasAssumedZone || !credited.requiresAcceptance {
		return
	}
	if latest := deadline.instant.Add(-credited.acceptanceTimeout); latest.Before(p.file.network.Reference.Time) {
		p.refusePayment(index, iso20022.NewError("DT01", "%s has no UTC offset, so the creditor cannot tell when it passes, and account %s/%s has %s to accept; "+
			"add an offset such as +01:00 to it or to CreDtTm", deadline.path, credited.member, credited.account, credited.acceptanceTimeout))
	} else if latest.Before(request.ExpiresAt) {
		request.ExpiresAt = latest
	}
}
