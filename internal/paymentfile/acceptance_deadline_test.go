package paymentfile

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCreditorAppliesADeadlineWithoutATimeZoneAtItsFirstPossibleInstantFromTheTimeout(t *testing.T) {
	sentAt := time.Date(2027, time.January, 7, 5, 59, 0, 0, time.UTC)
	for _, test := range []struct{ date, rejectionTime, expected string }{
		{"", "18:00:00Z", "2027-01-07T18:00:00Z"},
		{"", "18:00:00", "2027-01-07T07:00:00Z"},
		{"", "18:14:00", "2027-01-07T06:59:00Z"},
		{"", "18:13:59", "2027-01-07T07:13:59Z"},
		{"2027-01-07", "18:05:00", "2027-01-07T07:05:00Z"},
		{"2027-01-09", "18:00:00", "2027-01-09T04:00:00Z"}, // In +14:00.
		{"2027-01-06", "18:30:00", "2027-01-07T06:30:00Z"}, // Before the timeout even in -12:00.
	} {
		timing := "<SttlmTmReq><RjctTm>" + test.rejectionTime + "</RjctTm></SttlmTmReq>"
		if test.date != "" {
			timing = "<IntrBkSttlmDt>" + test.date + "</IntrBkSttlmDt>" + timing
		}
		deadline, path := FindDeadline(parseText(t, addToTransactions(t, timing)).Payments[0].Transfer.Memo, sentAt, sentAt.Add(time.Hour))
		require.Contains(t, path, "RjctTm", timing)
		require.Equal(t, test.expected, deadline.UTC().Format(time.RFC3339), timing)
	}
}

func TestCreditorAppliesTheOtherDeadlinesBesideOneThatItCannotUse(t *testing.T) {
	sentAt := time.Date(2027, time.January, 7, 12, 0, 0, 0, time.UTC)
	for _, rejectionTime := range []string{"13:00:00", "11:00:00Z"} {
		text := readMessage(t, "<ChrgBr>", "<SttlmTmReq><RjctTm>"+rejectionTime+"</RjctTm></SttlmTmReq><ChrgBr>", "</GrpHdr>", "<XpryDtTm>2027-01-08T09:00:00Z</XpryDtTm></GrpHdr>")
		deadline, path := FindDeadline(parseText(t, text).Payments[0].Transfer.Memo, sentAt, sentAt.Add(24*time.Hour))
		require.Equal(t, "GrpHdr/XpryDtTm 2027-01-08T09:00:00Z", path+" "+deadline.Format(time.RFC3339), rejectionTime)
	}
}
