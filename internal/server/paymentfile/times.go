package paymentfile

import (
	"cmp"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol/iso20022"
)

const dateTimeLayout = "2006-01-02T15:04:05"

// timeLimit is the value of the element at path. The zero value is an absent element.
type timeLimit struct {
	path    string
	instant time.Time
}

// timeReader reads the times of one payment and keeps the first error.
type timeReader struct {
	root            *iso20022.Element
	transactionName string
	now             time.Time
	err             error
}

// readTime takes a value without a UTC offset as local time.
func (r *timeReader) readTime(path, layout string) timeLimit {
	if r.root.FindChild(path) == nil {
		return timeLimit{}
	}
	text := r.root.GetValue(path)
	for _, zoneLayout := range []string{"Z07:00", ""} {
		if instant, err := time.ParseInLocation(layout+zoneLayout, text, time.Local); err == nil {
			return timeLimit{path, instant}
		}
	}
	r.err = cmp.Or[error](r.err, iso20022.NewError("DT01", "%s %.40q is not a date or time such as %s+01:00", path, text, layout))
	return timeLimit{}
}

// readTimeOfDay returns the time on settlementDate, or without one on the current day in the value's time zone.
func (r *timeReader) readTimeOfDay(name string, settlementDate timeLimit) timeLimit {
	limit := r.readTime(r.transactionName+"/SttlmTmReq/"+name, time.TimeOnly)
	if limit.path != "" {
		clock := limit.instant
		year, month, day := cmp.Or(settlementDate.instant, r.now.In(clock.Location())).Date()
		limit.instant = time.Date(year, month, day, clock.Hour(), clock.Minute(), clock.Second(), 0, clock.Location())
	}
	return limit
}

// checkTimes refuses a payment that must not settle yet, and returns its earliest deadline.
func (p *parser) checkTimes(source *iso20022.Payment) (deadline timeLimit, _ error) {
	reader := &timeReader{root: joinSections(source), transactionName: source.Transaction.Name, now: p.network.Reference.Time}
	groupDate, ownDate := reader.readTime("GrpHdr/IntrBkSttlmDt", time.DateOnly), reader.readTime(reader.transactionName+"/IntrBkSttlmDt", time.DateOnly)
	date := cmp.Or(ownDate, groupDate)
	for _, start := range []timeLimit{date, reader.readTime("AppHdr/BizPrcgDt", dateTimeLayout), reader.readTimeOfDay("FrTm", date)} {
		if start.instant.After(reader.now) && !p.options.IgnoresSettlementDate {
			return deadline, iso20022.NewError("DT01", "%s, which is %s, is in the future, and the ledger settles at once; send the file then, or pass --ignore-settlement-date",
				start.path, start.instant.Format(time.RFC3339))
		}
	}
	for _, end := range []timeLimit{
		reader.readTimeOfDay("RjctTm", date), reader.readTimeOfDay("TillTm", date), reader.readTimeOfDay("CLSTm", date), reader.readTime("GrpHdr/XpryDtTm", dateTimeLayout),
	} {
		if end.path != "" && (deadline.path == "" || end.instant.Before(deadline.instant)) {
			deadline = end
		}
	}
	return deadline, reader.err
}
