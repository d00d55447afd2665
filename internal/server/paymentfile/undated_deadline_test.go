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
