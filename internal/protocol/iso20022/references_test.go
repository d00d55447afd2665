package iso20022

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestClearingReferenceNamesNoOtherTransfer(t *testing.T) {
	const id = "8a562c67-ca16-48ba-b074-65581be6f011"
	for stated, expected := range map[string]string{"OWN-17": "OWN-17", strings.Repeat("a", 32): FormatClearingReference(id)} {
		message := strings.Replace(formatMessage(""), "</PmtId>", "<ClrSysRef>"+stated+"</ClrSysRef></PmtId>", 1)
		payment, err := (&Transfer{ID: id, Money: Money{"1", "USD"}, Memo: encodeFirstMemo(t, message)}).BuildVerifiedPayment(func(Agent, string) bool { return true })
		require.NoError(t, err)
		require.Equal(t, expected, payment.Transaction.GetText("PmtId/ClrSysRef"))
	}
}

func TestLabelGivesOnlyARetryAnotherUETR(t *testing.T) {
	const id = "8a562c67-ca16-48ba-b074-65581be6f011"
	payment := (&Transfer{ID: id, Label: FormatRetryLabel("8a562c67-ca16-48ba-b074-65581be6f012")}).BuildPayment()
	require.Equal(t, id, payment.Transaction.GetText("PmtId/UETR"))
}

func TestOriginalGroupAfterATransactionIsRefused(t *testing.T) {
	for _, content := range []string{
		"<PmtRtr><GrpHdr><MsgId>M</MsgId></GrpHdr><TxInf/><OrgnlGrpInf><OrgnlMsgId>M0</OrgnlMsgId></OrgnlGrpInf></PmtRtr>",
		"<FIToFIPmtCxlReq><Assgnmt><Id>M</Id></Assgnmt><Undrlyg><TxInf/><OrgnlGrpInfAndCxl><OrgnlMsgId>M0</OrgnlMsgId></OrgnlGrpInfAndCxl></Undrlyg></FIToFIPmtCxlReq>",
	} {
		_, err := Parse([]byte("<Document>" + content + "</Document>"))
		require.ErrorContains(t, err, "follows a TxInf")
	}
}
