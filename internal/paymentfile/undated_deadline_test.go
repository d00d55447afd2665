package paymentfile

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDeadlineWithoutADayIsRefused(t *testing.T) {
	findMessageDefects := func(createdAt, timing string) *InvalidFileError {
		text := addToTransactions(t, timing)
		start, end := strings.Index(text, "<CreDtTm>"), strings.Index(text, "</CreDtTm>")
		return findDefects(text[:start]+"<CreDtTm>"+createdAt+text[end:], Options{Reference: "a"})
	}
	const evening = "<SttlmTmReq><RjctTm>17:00:00Z</RjctTm></SttlmTmReq>"
	for _, createdAt := range []string{"2030-01-25T08:00:00Z", "2027-01-08T00:00:00Z", "2027-01-08T00:00:00"} {
		invalid := findMessageDefects(createdAt, evening)
		require.NotNil(t, invalid, createdAt)
		require.ErrorContains(t, invalid, "RjctTm has no day")
		require.Nil(t, findMessageDefects(createdAt, "<IntrBkSttlmDt>2027-01-07</IntrBkSttlmDt>"+evening))
		// This time is imminent once a day, so a message that was past it yesterday would pay today.
		require.NotNil(t, findMessageDefects(createdAt, "<SttlmTmReq><RjctTm>12:02:00Z</RjctTm></SttlmTmReq>"))
	}
	require.Nil(t, findMessageDefects("2027-01-07T23:00:00Z", evening))
}

func TestStartTimeWithoutADayIsToday(t *testing.T) {
	text := addToTransactions(t, "<SttlmTmReq><FrTm>15:00:00Z</FrTm></SttlmTmReq>")
	start, end := strings.Index(text, "<CreDtTm>"), strings.Index(text, "</CreDtTm>")
	invalid := findDefects(text[:start]+"<CreDtTm>2027-01-06T18:00:00Z"+text[end:], Options{Reference: "a"})
	require.NotNil(t, invalid)
	require.ErrorContains(t, invalid, "FrTm, which is 2027-01-07T15:00:00Z, is in the future")
}

func TestHour24IsTheEndOfItsDay(t *testing.T) {
	const date = "<IntrBkSttlmDt>2027-01-07</IntrBkSttlmDt>"
	endOfDay := time.Date(2027, 1, 8, 0, 0, 0, 0, time.UTC)
	parseTiming := func(createdAt, timing string) Payment {
		text := addToTransactions(t, timing)
		start, end := strings.Index(text, "<CreDtTm>"), strings.Index(text, "</CreDtTm>")
		return parseText(t, text[:start]+"<CreDtTm>"+createdAt+text[end:]).Payments[0]
	}
	for name, actual := range map[string]timeLimit{
		"dated":    parseTiming("2027-01-05T08:00:00Z", date+"<SttlmTmReq><RjctTm>24:00:00Z</RjctTm></SttlmTmReq>").deadline,
		"undated":  parseTiming("2027-01-07T08:00:00Z", "<SttlmTmReq><TillTm>24:00:00.000+00:00</TillTm></SttlmTmReq>").deadline,
		"start":    parseTiming("2027-01-07T08:00:00Z", date+"<SttlmTmReq><FrTm>24:00:00Z</FrTm></SttlmTmReq>").start,
		"CreDtTm":  parseTiming("2027-01-06T24:00:00-02:00", "<SttlmTmReq><RjctTm>22:00:00</RjctTm></SttlmTmReq>").deadline,
		"XpryDtTm": parseText(t, addToGroupHeader(t, "<XpryDtTm>2027-01-07T24:00:00Z</XpryDtTm>")).Payments[0].deadline,
	} {
		require.WithinDuration(t, endOfDay, actual.instant, 0, name)
	}
	for _, text := range []string{"24:00:01Z", "24:00:00.5Z", "24:30:00Z"} {
		invalid := findDefects(addToTransactions(t, date+"<SttlmTmReq><RjctTm>"+text+"</RjctTm></SttlmTmReq>"), Options{Reference: "a"})
		require.ErrorContains(t, invalid, "is not a date or time", text)
	}
}
