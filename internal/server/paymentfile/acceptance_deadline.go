package paymentfile

import (
	"time"

	"github.com/lindqvist-cooperative/ledger/client"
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
	p := &parser{File: &File{network: &client.Network{Reference: client.Checkpoint{Time: sentAt}}, options: Options{Location: latestTimeZone}}}
	var payment Payment
	// A deadline before the entry is none that the debtor's node applied.
	if p.checkTimes(source, &payment) != nil || payment.deadline.instant.Before(sentAt) {
		return deadline, ""
	}
	// The day of an undated time depends on the unknown time zone too.
	if payment.deadline.isUndated && payment.deadline.instant.Location() == latestTimeZone {
		return deadline, ""
	}
	return payment.deadline.instant, payment.deadline.path
}
