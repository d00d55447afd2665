package paymentfile

import (
	"cmp"
	"strings"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol/iso20022"
)

const dateTimeLayout = "2006-01-02T15:04:05"

// timeLimit is the value of the element at path. The zero value is an absent element.
type timeLimit struct {
	path    string
	instant time.Time
	// isUndated is set for a time of day without a settlement date.
	isUndated bool
	// hasUnknownDay is set if CreDtTm does not give it a day either, so that instant is on the day of each run.
	hasUnknownDay bool
	// hasAssumedZone is set if the message gives it no UTC offset, so that only the debtor knows instant.
	hasAssumedZone bool
}

// moveToDay returns an undated l on the day of instant if that is earlier, so that a rerun does not postpone it.
func (l timeLimit) moveToDay(instant time.Time) timeLimit {
	if moved := setDate(l.instant, instant.In(l.instant.Location())); l.isUndated && moved.Before(l.instant) {
		l.instant = moved
	}
	return l
}

func setDate(clock, date time.Time) time.Time {
	year, month, day := date.Date()
	return time.Date(year, month, day, clock.Hour(), clock.Minute(), clock.Second(), 0, clock.Location())
}

// timeReader reads the times of one payment and keeps the first error.
type timeReader struct {
	root            *iso20022.Element
	transactionName string
	now             time.Time
	// location is that of a value without a UTC offset, or nil if it is unknown.
	location *time.Location
	// isLocationAssumed is set if location is not that of the message.
	isLocationAssumed bool
	// zoneErr is the first error for a time in an unknown time zone, and err the first other one.
	zoneErr, err error
}

// newTimeReader takes the UTC offset of the message's CreDtTm, or else defaultLocation. Z does not count, since
// systems in every time zone write it.
func newTimeReader(source *iso20022.Payment, now time.Time, defaultLocation *time.Location) *timeReader {
	reader := &timeReader{root: joinSections(source), transactionName: source.Transaction.Name, now: now, location: defaultLocation, isLocationAssumed: true}
	text := source.GroupHeader.GetValue("CreDtTm")
	if createdAt, err := time.Parse(time.RFC3339, text); err == nil && !strings.HasSuffix(text, "Z") {
		_, offsetSeconds := createdAt.Zone()
		reader.location, reader.isLocationAssumed = time.FixedZone("", offsetSeconds), false
	}
	return reader
}

// readTime takes a value without a UTC offset as UTC if r.location is unknown, and sets r.zoneErr unless it is a date.
func (r *timeReader) readTime(path, layout string) timeLimit {
	if r.root.FindChild(path) == nil {
		return timeLimit{}
	}
	text := r.root.GetValue(path)
	if instant, err := time.ParseInLocation(layout+"Z07:00", text, time.UTC); err == nil {
		return timeLimit{path: path, instant: instant}
	}
	instant, err := time.ParseInLocation(layout, text, cmp.Or(r.location, time.UTC))
	if err != nil {
		r.err = cmp.Or[error](r.err, iso20022.NewError("DT01", "%s %.40q is not a date or time such as %s+01:00", path, text, layout))
		return timeLimit{}
	}
	if r.location == nil && layout != time.DateOnly {
		r.zoneErr = cmp.Or[error](r.zoneErr, iso20022.NewError("DT01", "%s %.40q is in an unknown time zone; add a UTC offset such as +01:00 to it or to CreDtTm", path, text))
	}
	return timeLimit{path: path, instant: instant, hasAssumedZone: r.isLocationAssumed}
}

// readTimeOfDay returns the time on settlementDate, or without one on the current day, in the value's time zone.
func (r *timeReader) readTimeOfDay(name string, settlementDate timeLimit) timeLimit {
	limit := r.readTime(r.transactionName+"/SttlmTmReq/"+name, time.TimeOnly)
	if limit.path != "" {
		limit.instant, limit.isUndated = setDate(limit.instant, cmp.Or(settlementDate.instant, r.now.In(limit.instant.Location()))), settlementDate.path == ""
	}
	return limit
}

// readDeadline is readTimeOfDay, except that an earlier day of CreDtTm replaces the current day. That makes a
// deadline stricter, but would let a start time pass too early.
func (r *timeReader) readDeadline(name string, settlementDate timeLimit) timeLimit {
	limit := r.readTimeOfDay(name, settlementDate)
	if limit.path != "" {
		limit.hasUnknownDay = limit.isUndated
		for _, zoneLayout := range []string{"Z07:00", ""} {
			if createdAt, err := time.ParseInLocation(dateTimeLayout+zoneLayout, r.root.GetValue("GrpHdr/CreDtTm"), limit.instant.Location()); err == nil {
				limit.hasUnknownDay = limit.isUndated && setDate(limit.instant, createdAt.In(limit.instant.Location())).After(limit.instant)
				limit = limit.moveToDay(createdAt)
			}
		}
	}
	return limit
}

func (r *timeReader) readSettlementDate() timeLimit {
	groupDate, ownDate := r.readTime("GrpHdr/IntrBkSttlmDt", time.DateOnly), r.readTime(r.transactionName+"/IntrBkSttlmDt", time.DateOnly)
	return cmp.Or(ownDate, groupDate)
}

// readEarliestDeadline returns the earliest of the deadlines as adjustLimit returns them. It omits those for which that returns no path.
func (r *timeReader) readEarliestDeadline(date timeLimit, adjustLimit func(timeLimit) timeLimit) (deadline timeLimit) {
	for _, end := range []timeLimit{r.readDeadline("RjctTm", date), r.readDeadline("TillTm", date), r.readDeadline("CLSTm", date), r.readTime("GrpHdr/XpryDtTm", dateTimeLayout)} {
		if end = adjustLimit(end); end.path != "" && (deadline.path == "" || end.instant.Before(deadline.instant)) {
			deadline = end
		}
	}
	return deadline
}

// checkTimes sets the latest start, the earliest deadline and the zoneErr of payment.
func (p *parser) checkTimes(source *iso20022.Payment, payment *Payment) error {
	var latestStart timeLimit
	reader := newTimeReader(source, p.network.Reference.Time, p.options.Location)
	date := reader.readSettlementDate()
	for _, start := range []timeLimit{date, reader.readTime("AppHdr/BizPrcgDt", dateTimeLayout), reader.readTimeOfDay("FrTm", date)} {
		if start.instant.After(latestStart.instant) {
			latestStart = start
		}
	}
	deadline := reader.readEarliestDeadline(date, func(limit timeLimit) timeLimit { return limit })
	payment.start, payment.deadline, payment.zoneErr = latestStart, deadline, reader.zoneErr
	return reader.err
}
