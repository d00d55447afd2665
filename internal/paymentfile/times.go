package paymentfile

import (
	"cmp"
	"regexp"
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
	// hasAssumedZone is set if the message gives it no UTC offset, so that only the debtor knows instant.
	hasAssumedZone bool
}

var endOfDayPattern = regexp.MustCompile(`(^|T)24:00:00(?:\.0+)?($|[Z+-])`)

// parseTime is time.ParseInLocation with the time 24:00:00 of XML Schema, which is the end of its day.
func parseTime(layout, text string, location *time.Location) (time.Time, error) {
	startOfDay := text
	if strings.Contains(text, "24:00:00") { // The pattern takes several times as long as the parser.
		startOfDay = endOfDayPattern.ReplaceAllString(text, "${1}00:00:00$2")
	}
	instant, err := time.ParseInLocation(layout, startOfDay, location)
	if startOfDay != text {
		instant = instant.AddDate(0, 0, 1)
	}
	return instant, err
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
	// zoneErr is the first error for a time in an unknown time zone or on an unknown day, and err the first other one.
	zoneErr, err error
}

// newTimeReader takes the UTC offset of the message's CreDtTm, or else defaultLocation. Z does not count, since
// systems in every time zone write it.
func newTimeReader(source *iso20022.Payment, now time.Time, defaultLocation *time.Location) *timeReader {
	reader := &timeReader{root: joinSections(source), transactionName: source.Transaction.Name, now: now, location: defaultLocation, isLocationAssumed: true}
	text := source.GroupHeader.GetValue("CreDtTm")
	if createdAt, err := parseTime(time.RFC3339, text, time.UTC); err == nil && !strings.HasSuffix(text, "Z") {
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
	if instant, err := parseTime(layout+"Z07:00", text, time.UTC); err == nil {
		return timeLimit{path: path, instant: instant}
	}
	instant, err := parseTime(layout, text, cmp.Or(r.location, time.UTC))
	if err != nil {
		r.err = cmp.Or[error](r.err, iso20022.NewError("DT01", "%s %.40q is not a date or time such as %s+01:00", path, text, layout))
		return timeLimit{}
	}
	if r.location == nil && layout != time.DateOnly {
		r.zoneErr = cmp.Or[error](r.zoneErr, iso20022.NewError("DT01", "%s %.40q is in an unknown time zone; add a UTC offset such as +01:00 to it or to CreDtTm, or name the zone with --time-zone", path, text))
	}
	return timeLimit{path: path, instant: instant, hasAssumedZone: r.isLocationAssumed}
}

// readTimeOfDay returns the time on settlementDate, or without one on the day that defaultDay has in the value's time zone.
func (r *timeReader) readTimeOfDay(name string, settlementDate timeLimit, defaultDay time.Time) timeLimit {
	limit := r.readTime(r.transactionName+"/SttlmTmReq/"+name, time.TimeOnly)
	if limit.path != "" {
		dayOffset := limit.instant.YearDay() - 1 // 1 for 24:00:00.
		date := cmp.Or(settlementDate.instant, defaultDay.In(limit.instant.Location()))
		limit.instant, limit.isUndated = setDate(limit.instant, date.AddDate(0, 0, dayOffset)), settlementDate.path == ""
	}
	return limit
}

// readDeadline takes the day of CreDtTm if there is no settlementDate. The current day would postpone the deadline in each rerun.
func (r *timeReader) readDeadline(name string, settlementDate timeLimit) timeLimit {
	today := r.readTimeOfDay(name, settlementDate, r.now)
	if !today.isUndated {
		return today
	}
	for _, zoneLayout := range []string{"Z07:00", ""} {
		createdAt, err := parseTime(dateTimeLayout+zoneLayout, r.root.GetValue("GrpHdr/CreDtTm"), today.instant.Location())
		if limit := r.readTimeOfDay(name, settlementDate, createdAt); err == nil && !limit.instant.After(today.instant) {
			return limit
		}
	}
	r.zoneErr = cmp.Or[error](r.zoneErr, iso20022.NewError("DT01",
		"%s has no day, since IntrBkSttlmDt is absent and CreDtTm is not today or earlier; state IntrBkSttlmDt, or correct CreDtTm", today.path))
	return today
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
	for _, start := range []timeLimit{date, reader.readTime("AppHdr/BizPrcgDt", dateTimeLayout), reader.readTimeOfDay("FrTm", date, reader.now)} {
		if start.instant.After(latestStart.instant) {
			latestStart = start
		}
	}
	deadline := reader.readEarliestDeadline(date, func(limit timeLimit) timeLimit { return limit })
	payment.start, payment.deadline, payment.zoneErr = latestStart, deadline, reader.zoneErr
	return reader.err
}
