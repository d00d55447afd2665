package paymentfile

import (
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func isGroupRejected(t *testing.T, message string, paidIDs ...string) bool {
	node := &nodeWithOperations{}
	for _, id := range paidIDs {
		node.operations = append(node.operations, newPayment(id))
	}
	_, err := NewPlan(t.Context(), node, []byte(message), Options{Reference: "2030-01"})
	var invalid *InvalidFileError
	require.ErrorAs(t, err, &invalid)
	return invalid.IsRejected()
}

func TestMessagePaidUnderAContentIDIsNotRejectedAsAGroup(t *testing.T) {
	paidID := parseText(t, readMessage(t)).deriveContentID(1, "2030-01")
	firstTransaction := regexp.MustCompile(`(?s)<CdtTrfTxInf>.*?</CdtTrfTxInf>`).FindString(readMessage(t))
	for name, message := range map[string]string{
		"settlement method":     readMessage(t, "CLRG", "INDA"),
		"intermediary":          readMessage(t, "<Dbtr>", "<IntrmyAgt1><FinInstnId><Nm>A</Nm></FinInstnId></IntrmyAgt1><Dbtr>"),
		"oversized memo":        readMessage(t, "</FIToFICstmrCdtTrf>", "<SplmtryData>"+strings.Repeat("x", 40_000)+"</SplmtryData></FIToFICstmrCdtTrf>"),
		"unchecked transaction": readMessage(t, "CLRG", "INDA", firstTransaction, strings.Repeat(firstTransaction, maxDefectCount)),
	} {
		t.Run(name, func(t *testing.T) {
			require.True(t, isGroupRejected(t, message))
			require.False(t, isGroupRejected(t, message, paidID))
		})
	}
}

// Release 0.1.0 ignored ClrSysId, and paid the member with that MmbId.
func TestMessageWithAnUnknownContentIDIsNotRejectedAsAGroup(t *testing.T) {
	require.False(t, isGroupRejected(t, readMessage(t, "CLRG", "INDA", "<MmbId>", "<ClrSysId><Cd>USABA</Cd></ClrSysId><MmbId>")))
}
