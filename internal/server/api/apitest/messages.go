package apitest

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

// The BICs of member-000 and member-001 in NewMessageLedger.
const (
	DebtorBIC   = "LAAASEL0"
	CreditorBIC = "LAABUSL0"
)

// NewMessageLedger is NewLedger with the BICs that ISO 20022 messages need.
func NewMessageLedger(t testing.TB, nodeCount int) *Ledger {
	fixture := protocoltest.NewFixture(memberCount, memberCount, memberCount)
	members := fixture.Genesis.Configuration.Members
	members[0].BIC, members[1].BIC = DebtorBIC, CreditorBIC
	return newLedger(t, nodeCount, time.Now(), fixture)
}

// FormatUETR returns the UETR of FormatCreditTransfer(number).
func FormatUETR(number int) string { return fmt.Sprintf("8a562c67-ca16-48ba-b074-%012d", number) }

// FormatCreditTransfer returns a CdtTrfTxInf of 10.00 USD from member-000 to member-001 with the EndToEndId E2E-number.
func FormatCreditTransfer(number int) string {
	return fmt.Sprintf(`<CdtTrfTxInf><PmtId><EndToEndId>E2E-%d</EndToEndId><UETR>%s</UETR></PmtId><IntrBkSttlmAmt Ccy="USD">10.00</IntrBkSttlmAmt><ChrgBr>SLEV</ChrgBr>`+
		`<Dbtr><Nm>Åkesson &amp; Söner</Nm></Dbtr><DbtrAgt><FinInstnId><BICFI>%s</BICFI></FinInstnId></DbtrAgt><CdtrAgt><FinInstnId><BICFI>%s</BICFI></FinInstnId></CdtrAgt>`+
		`<Cdtr><Nm>Ada Berg</Nm></Cdtr><CdtrAcct><Id><IBAN>SE4550000000058398257466</IBAN></Id></CdtrAcct><InstrForCdtrAgt><Cd>HOLD</Cd></InstrForCdtrAgt>`+
		`<RmtInf><Ustrd>Salary</Ustrd></RmtInf></CdtTrfTxInf>`, number, FormatUETR(number), DebtorBIC, CreditorBIC)
}

// FormatReturn returns a TxInf of a pacs.004 that returns amount of FormatCreditTransfer(number).
func FormatReturn(returnID string, number int, amount string) string {
	return fmt.Sprintf(`<TxInf><RtrId>%s</RtrId><OrgnlEndToEndId>E2E-%d</OrgnlEndToEndId><OrgnlUETR>%s</OrgnlUETR><OrgnlIntrBkSttlmAmt Ccy="USD">10</OrgnlIntrBkSttlmAmt>`+
		`<RtrdIntrBkSttlmAmt Ccy="USD">%s</RtrdIntrBkSttlmAmt><RtrRsnInf><Rsn><Cd>AM09</Cd></Rsn></RtrRsnInf></TxInf>`, returnID, number, FormatUETR(number), amount)
}

// FormatTransferMessage returns a pacs.008.
func FormatTransferMessage(transactions ...string) string {
	return formatGroup("pacs.008.001.08", "FIToFICstmrCdtTrf", transactions)
}

// FormatReturnMessage returns a pacs.004.
func FormatReturnMessage(transactions ...string) string {
	return formatGroup("pacs.004.001.10", "PmtRtr", transactions)
}

// FormatRecallMessage returns a camt.056 that identifies FormatCreditTransfer(number) by its EndToEndId.
func FormatRecallMessage(number int) string {
	return formatDocument("camt.056.001.08", "FIToFIPmtCxlReq", fmt.Sprintf(
		`<Assgnmt><Id>C1</Id><Assgnr><Agt><FinInstnId><BICFI>%s</BICFI></FinInstnId></Agt></Assgnr><Assgne><Agt><FinInstnId><BICFI>%s</BICFI></FinInstnId></Agt></Assgne>`+
			`<CreDtTm>2020-01-25T08:00:00Z</CreDtTm></Assgnmt><Undrlyg><TxInf><OrgnlEndToEndId>E2E-%d</OrgnlEndToEndId><CxlRsnInf><Rsn><Cd>DUPL</Cd></Rsn></CxlRsnInf></TxInf></Undrlyg>`,
		DebtorBIC, CreditorBIC, number))
}

func formatGroup(definition, root string, transactions []string) string {
	return formatDocument(definition, root, fmt.Sprintf(
		`<GrpHdr><MsgId>M1</MsgId><CreDtTm>2020-01-25T08:00:00Z</CreDtTm><NbOfTxs>%d</NbOfTxs><SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf></GrpHdr>%s`,
		len(transactions), strings.Join(transactions, "")))
}

func formatDocument(definition, root, content string) string {
	return fmt.Sprintf(`<Document xmlns="urn:iso:std:iso:20022:tech:xsd:%s"><%s>%s</%[2]s></Document>`, definition, root, content)
}
