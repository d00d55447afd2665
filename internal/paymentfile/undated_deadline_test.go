package paymentfile

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDeadlineWithoutADayIsRefusedUnlessItIsImminent(t *testing.T) {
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
		require.Nil(t, findMessageDefects(createdAt, "<SttlmTmReq><RjctTm>12:02:00Z</RjctTm></SttlmTmReq>"))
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
