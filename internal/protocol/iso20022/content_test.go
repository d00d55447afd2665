package iso20022

import (
	"bytes"
	"fmt"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

var indentationPattern = regexp.MustCompile(`>\s+<`)

// formatMessage returns a pacs.008 whose one transaction ends with content.
func formatMessage(content string) string {
	return `<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08"><FIToFICstmrCdtTrf><GrpHdr><MsgId>M1</MsgId></GrpHdr><CdtTrfTxInf>` +
		`<PmtId><EndToEndId>E&#x9;1</EndToEndId></PmtId><IntrBkSttlmAmt Ccy="USD">1</IntrBkSttlmAmt><DbtrAgt><FinInstnId><Nm>A</Nm></FinInstnId></DbtrAgt>` +
		`<CdtrAgt><FinInstnId><Nm>B</Nm></FinInstnId></CdtrAgt>` + content + `</CdtTrfTxInf></FIToFICstmrCdtTrf></Document>`
}

func encodeFirstMemo(t *testing.T, message string) string {
	memo, err := getPayment(t, parseMessage(t, message), 0).EncodeMemo()
	require.NoError(t, err)
	return memo
}

func formatEntry(t *testing.T, entry *StatementEntry) string {
	var document bytes.Buffer
	writer, err := NewStatementWriter(&document, &Statement{ID: "S", Account: "usd", Currency: "USD"})
	require.NoError(t, err)
	entry.Kind = protocol.KindTransfer
	document.Write(writer.AppendEntry(nil, entry))
	require.NoError(t, writer.Close())
	return indentationPattern.ReplaceAllString(document.String(), "><")
}

func TestStatementKeepsWhatTheSchemaPermits(t *testing.T) {
	const reference = `<Strd><RfrdDocAmt><RmtdAmt Ccy="USD">0.50</RmtdAmt></RfrdDocAmt><CdtrRefInf><Ref>%d</Ref></CdtrRefInf></Strd>`
	for content, expected := range map[string]string{
		"": "<EndToEndId>E&#x9;1</EndToEndId>",
		"<Dbtr><Id><OrgId><AnyBIC>DEUTDEFF</AnyBIC></OrgId></Id></Dbtr>":                           "<Dbtr><Pty><Id><OrgId><AnyBIC>DEUTDEFF</AnyBIC></OrgId></Id></Pty></Dbtr>",
		"<Dbtr><Nm>Ada</Nm><PstlAdr><Flr>2</Flr><AdrLine>a\nb</AdrLine></PstlAdr></Dbtr>":          "<Nm>Ada</Nm><PstlAdr><Flr>2</Flr><AdrLine>a\nb</AdrLine>",
		"<DbtrAcct><Id><IBAN>SE00abc</IBAN></Id></DbtrAcct>":                                       "<IBAN>SE00abc</IBAN>",
		"<RmtInf><Ustrd>a\nb</Ustrd><Ustrd>c</Ustrd></RmtInf>":                                     "<Ustrd>a\nb</Ustrd><Ustrd>c</Ustrd>",
		"<RmtInf>" + fmt.Sprintf(reference+reference, 1, 2) + "</RmtInf>":                          fmt.Sprintf(reference+reference, 1, 2),
		"<Dbtr><PstlAdr><Ctry>Sweden</Ctry><TwnNm>Lund</TwnNm></PstlAdr><X>y</X><Nm>A</Nm></Dbtr>": "<Pty><Nm>A</Nm><PstlAdr><TwnNm>Lund</TwnNm></PstlAdr></Pty>",
		"<Cdtr><Nm>B</Nm><Id><PrvtId><DtAndPlcOfBirth><BirthDt>1990-02-30</BirthDt><CityOfBirth>C</CityOfBirth><CtryOfBirth>SE</CtryOfBirth></DtAndPlcOfBirth></PrvtId></Id></Cdtr>": "<Pty><Nm>B</Nm></Pty>",
		"<Purp><Cd>SALA</Cd><Prtry>x</Prtry></Purp>": "<Purp><Cd>SALA</Cd></Purp>",
	} {
		require.Contains(t, formatEntry(t, &StatementEntry{Memo: encodeFirstMemo(t, formatMessage(content))}), expected)
	}
}

func TestLongClearingSystemIsProprietary(t *testing.T) {
	entry := formatEntry(t, &StatementEntry{Debtor: Agent{ClearingSystem: "FEDWIRE", ClearingID: "1"}, Creditor: Agent{ClearingSystem: "USABA", ClearingID: "2"}})
	require.Contains(t, entry, "<ClrSysId><Prtry>FEDWIRE</Prtry></ClrSysId>")
	require.Contains(t, entry, "<ClrSysId><Cd>USABA</Cd></ClrSysId>")
}

func TestAddedAgentHasTheBICElementOfItsVersion(t *testing.T) {
	transfer := &Transfer{Money: Money{"1", "USD"}, Debtor: Agent{BIC: "LAAASEL0"}, Memo: encodeFirstMemo(t, strings.Replace(formatMessage(""), "001.08", "001.02", 1))}
	payment, err := transfer.BuildVerifiedPayment(func(Agent, string) bool { return false })
	require.NoError(t, err)
	require.Equal(t, "LAAASEL0", payment.Transaction.GetText("InstgAgt/FinInstnId/BIC"))
}

func TestSupplementKeepsTheOrderOfAlternatingElements(t *testing.T) {
	const supplement = "<SplmtryData><Envlp><Key>a</Key><Value>1</Value><Key>b</Key><Key>c</Key><Value>2</Value><Key>d</Key></Envlp></SplmtryData>"
	payment, err := DecodeMemo(encodeFirstMemo(t, strings.Replace(formatMessage(supplement), "</FIToFICstmrCdtTrf>", supplement+"</FIToFICstmrCdtTrf>", 1)))
	require.NoError(t, err)
	var document bytes.Buffer
	require.NoError(t, payment.WriteXML(&document))
	require.Equal(t, 2, strings.Count(indentationPattern.ReplaceAllString(document.String(), "><"), supplement))
	_, err = DecodeMemo(strings.Replace(encodeFirstMemo(t, formatMessage("")), `"DbtrAgt"`, `"IntrBkSttlmAmt#2":"9","DbtrAgt"`, 1))
	require.Error(t, err)
}

func TestPrefixesCannotMultiplyANamespace(t *testing.T) {
	for _, element := range []string{"<x:a/>", `<a x:b=""/>`} {
		_, err := Parse([]byte(formatMessage(`<SplmtryData xmlns:x="` + strings.Repeat("n", 1000) + `">` + strings.Repeat(element, 9000) + "</SplmtryData>")))
		require.ErrorContains(t, err, "namespaces")
	}
}

func TestVerifiedPaymentHasOneTransactionInACurrencyOfAnyCase(t *testing.T) {
	verifyMessage := func(old, replacement string) error {
		transfer := &Transfer{Money: Money{"1", "USD"}, Memo: encodeFirstMemo(t, strings.Replace(formatMessage(""), old, replacement, 1))}
		_, err := transfer.BuildVerifiedPayment(func(Agent, string) bool { return true })
		return err
	}
	assert.NoError(t, verifyMessage("USD", "usd"))
	assert.ErrorContains(t, verifyMessage("</GrpHdr>", `<CdtTrfTxInf><IntrBkSttlmAmt Ccy="USD">9</IntrBkSttlmAmt></CdtTrfTxInf></GrpHdr>`), "a header contains")
}
