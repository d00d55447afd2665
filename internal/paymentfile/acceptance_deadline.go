package paymentfile

import (
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol/iso20022"
)

// latestTimeZone is that in which a time without a UTC offset is latest. Only the debtor knows the true one.
var latestTimeZone = time.FixedZone("", -12*60*60)

// UTC offsets are multiples of timeZoneStep, from -12:00 to +14:00.
const (
	timeZoneStep  = 15 * time.Minute
	timeZoneRange = 26 * time.Hour
)

// FindDeadline returns the time by which the pacs.008 transaction in memo must settle, and the element that states it.
// It returns no path if there is none. sentAt is the time of the transfer's entry, and timeoutAt that of its timeout without a stall.
func FindDeadline(memo string, sentAt, timeoutAt time.Time) (deadline time.Time, path string) {
	source, err := iso20022.DecodeMemo(memo)
	if err != nil || source.GroupHeader == nil || source.Transaction == nil {
		return deadline, ""
	}
	reader := newTimeReader(source, sentAt, latestTimeZone)
	earliest := reader.readEarliestDeadline(reader.readSettlementDate(), func(limit timeLimit) timeLimit {
		if limit.hasAssumedZone {
			limit = limit.moveToEarliestZone(timeoutAt)
		}
		if limit.instant.Before(sentAt) {
			return timeLimit{} // The debtor's node did not apply it.
		}
		return limit
	})
	return earliest.instant, earliest.path
}

// moveToEarliestZone returns l, which was read in latestTimeZone, at the earliest instant that the debtor can have meant.
// Release 0.3.0, which states no settle_by, excludes those before timeoutAt, so
// only a reservation that a stall has extended reaches the result.
func (l timeLimit) moveToEarliestZone(timeoutAt time.Time) timeLimit {
	if l.isUndated { // Its day depends on the time zone too.
		l.instant = setDate(l.instant, timeoutAt.In(latestTimeZone).AddDate(0, 0, 1))
	}
	shift := l.instant.Sub(timeoutAt).Truncate(timeZoneStep)
	if !l.isUndated {
		shift = min(shift, timeZoneRange)
	}
	if shift > 0 {
		l.instant, l.path = l.instant.Add(-shift), l.path+" (without a UTC offset, so in the earliest possible time zone)"
	}
	return l
}
