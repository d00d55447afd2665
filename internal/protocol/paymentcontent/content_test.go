package paymentcontent_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol/iso20022"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/paymentcontent"
)

const message = `<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08"><FIToFICstmrCdtTrf><GrpHdr><MsgId>M1</MsgId>` +
	`<CreDtTm>2020-01-25T08:00:00Z</CreDtTm><NbOfTxs>1</NbOfTxs><SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf></GrpHdr><CdtTrfTxInf>` +
	`<PmtId><EndToEndId>E1</EndToEndId></PmtId><IntrBkSttlmAmt Ccy="USD">10.00</IntrBkSttlmAmt><ChrgBr>SLEV</ChrgBr><Dbtr><Nm>Ada</Nm></Dbtr>` +
	`<DbtrAcct><Id><Othr><Id>17</Id></Othr></Id></DbtrAcct><DbtrAgt><FinInstnId><BICFI>LAAASEL0</BICFI></FinInstnId></DbtrAgt>` +
	`<CdtrAgt><FinInstnId><BICFI>LAABUSL0</BICFI></FinInstnId></CdtrAgt><Cdtr><Nm>Bo</Nm></Cdtr><CdtrAcct><Id><IBAN>SE45</IBAN></Id></CdtrAcct>` +
	`<RmtInf><Ustrd>Rent</Ustrd></RmtInf></CdtTrfTxInf></FIToFICstmrCdtTrf></Document>`

func describeMessage(t *testing.T, oldText, newText string) paymentcontent.Content {
	t.Helper()
	require.Contains(t, message, oldText)
	parsed, err := iso20022.Parse([]byte(strings.Replace(message, oldText, newText, 1)))
	require.NoError(t, err)
	payment, err := parsed.GetPayment(0)
	require.NoError(t, err)
	memo, err := payment.EncodeMemo()
	require.NoError(t, err)
	return paymentcontent.Describe([]byte(newText), []byte(memo))
}

func TestDigestOfATransactionCoversOnlyItsIdentifiersAndCustomers(t *testing.T) {
	expected := describeMessage(t, "", "").Digest
	for oldText, newText := range map[string]string{
		"M1": "M2", "001.08": "001.09", ">Ada<": "> Ada\n<", "</PmtId>": "<UETR>8a562c67-ca16-48ba-b074-65581be6f011</UETR></PmtId>",
		"<EndToEndId>":        `<EndToEndId xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance" xsi:type="Max35Text">`,
		"<Ustrd>Rent</Ustrd>": strings.Repeat("<Ustrd>A memo that needs compression</Ustrd>", 100),
	} {
		require.Equal(t, expected, describeMessage(t, oldText, newText).Digest, newText)
	}
	for oldText, newText := range map[string]string{
		"E1": "E2", "Ada": "Cy", ">Bo": ">Cy", ">17": ">18", "SE45": "SE46", "<PmtId>": "<PmtId><InstrId>I</InstrId>", "</PmtId>": "<TxId>T</TxId></PmtId>",
	} {
		require.NotEqual(t, expected, describeMessage(t, oldText, newText).Digest, newText)
	}
}

func TestDigestsAreStable(t *testing.T) {
	require.Equal(t, "50b9e826f8d5f6bbebd0f1455f836ea7e029b155db3af9a9d3e62fc5f3b36990", paymentcontent.Describe([]byte("usd"), []byte("Rent")).Digest.String())
	require.Equal(t, "f15b66e32207383514aa0aa76a0c6299a32fa0d8d72e8c037e72d2bf3aae380e", describeMessage(t, "", "").Digest.String())
}
