package paymentfile

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCreditorAppliesNoDeadlineWithoutBothADayAndATimeZone(t *testing.T) {
	sentAt := time.Date(2027, time.January, 7, 5, 59, 0, 0, time.UTC)
	for timing, expected := range map[string]string{
		"<SttlmTmReq><RjctTm>18:00:00</RjctTm></SttlmTmReq>":                                          "",
		"<SttlmTmReq><RjctTm>18:00:00Z</RjctTm></SttlmTmReq>":                                         "2027-01-07T18:00:00Z",
		"<IntrBkSttlmDt>2027-01-07</IntrBkSttlmDt><SttlmTmReq><RjctTm>18:00:00</RjctTm></SttlmTmReq>": "2027-01-08T06:00:00Z",
	} {
		actual := ""
		if deadline, path := FindDeadline(parseText(t, addToTransactions(t, timing)).Payments[0].Transfer.Memo, sentAt); path != "" {
			actual = deadline.UTC().Format(time.RFC3339)
		}
		require.Equal(t, expected, actual, timing)
	}
}

func TestCreditorAppliesTheOtherDeadlinesBesideOneThatItCannotUse(t *testing.T) {
	sentAt := time.Date(2027, time.January, 7, 12, 0, 0, 0, time.UTC)
	for _, rejectionTime := range []string{"13:00:00", "11:00:00Z"} {
		text := readMessage(t, "<ChrgBr>", "<SttlmTmReq><RjctTm>"+rejectionTime+"</RjctTm></SttlmTmReq><ChrgBr>", "</GrpHdr>", "<XpryDtTm>2027-01-08T09:00:00Z</XpryDtTm></GrpHdr>")
		deadline, path := FindDeadline(parseText(t, text).Payments[0].Transfer.Memo, sentAt)
		require.Equal(t, "GrpHdr/XpryDtTm 2027-01-08T09:00:00Z", path+" "+deadline.Format(time.RFC3339), rejectionTime)
	}
}
