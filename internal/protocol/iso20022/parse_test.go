package iso20022

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"regexp"
	"strings"
	"testing"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/charmap"
	"golang.org/x/text/encoding/unicode"
)

const (
	sharedDirectory = "../../../../shared/iso20022"
	declaration     = `<?xml version="1.0" encoding="UTF-8"?>`
	header          = `<AppHdr xmlns="urn:iso:std:iso:20022:tech:xsd:head.001.001.02"><BizMsgIdr>B1</BizMsgIdr><MsgDefIdr>pacs.008.001.08</MsgDefIdr></AppHdr>`
)

func readFixture(t testing.TB) string {
	data, err := os.ReadFile("testdata/payroll.xml")
	if err != nil {
		t.Fatal(err)
	}
	return string(data)
}

func encodeText(t *testing.T, target encoding.Encoding, label, text string) string {
	encoded, err := target.NewEncoder().String(strings.Replace(text, "UTF-8", label, 1))
	if err != nil {
		t.Fatal(err)
	}
	return encoded
}

func TestEnvelopesAndEncodingsGiveTheSameMessage(t *testing.T) {
	const expected = `PAY-2030-01 pacs.008.001.08 2 34.955 8a562c67-ca16-48ba-b074-65581be6f011 0001 33.95 USD LAAASEL0XXX LAABUSL0  0002 1.005 KWD LAAASEL0 000000010`
	fixture := readFixture(t)
	plain := parseMessage(t, fixture)
	document := strings.TrimPrefix(fixture, declaration)
	for name, text := range map[string]string{
		"plain":           fixture,
		"CRLF":            strings.ReplaceAll(fixture, "\n", "\r\n"),
		"byte order mark": "\uFEFF" + fixture,
		"UTF-16":          encodeText(t, unicode.UTF16(unicode.BigEndian, unicode.UseBOM), "UTF-16", fixture),
		"Latin-1":         encodeText(t, charmap.ISO8859_1, "ISO-8859-1", fixture),
		"Swift Envelope":  declaration + `<Envelope xmlns="urn:swift:xsd:envelope">` + header + document + `</Envelope>`,
		"DataPDU": declaration + `<Saa:DataPDU xmlns:Saa="urn:swift:saa:xsd:saa.2.0"><Saa:Revision>2.0.14</Saa:Revision><Saa:Header><Saa:Message>` +
			`<Saa:SenderReference>S1</Saa:SenderReference></Saa:Message></Saa:Header><Saa:Body>` + header + document + `</Saa:Body></Saa:DataPDU>`,
		"two roots":        declaration + header + document,
		"two declarations": declaration + header + "\n" + fixture,
		"no namespace":     "<RequestPayload>" + header + regexp.MustCompile(` xmlns="[^"]*"`).ReplaceAllString(document, "") + "</RequestPayload>",
		"prefixes":         strings.Replace(regexp.MustCompile(`<(/?)(\w)`).ReplaceAllString(fixture, "<${1}p:$2"), "xmlns", "xmlns:p", 1),
		"split text":       strings.Replace(fixture, "33.95", "\n 3<!-- x -->3.<![CDATA[9]]>&#53; ", 1),
		"nested Document":  strings.ReplaceAll(fixture, "</CdtTrfTxInf>", "<SplmtryData><Envlp>"+strings.ReplaceAll(document, "33.95", "7")+"</Envlp></SplmtryData></CdtTrfTxInf>"),
	} {
		message := parseMessage(t, text)
		fields := []string{message.ID, message.Definition, message.TransactionCount, message.ControlSum}
		for index, transaction := range message.Transactions {
			fields = append(fields, transaction.UETR, transaction.EndToEndID, transaction.Amount, transaction.Currency, transaction.DebtorAgent.GetIdentifier(), transaction.CreditorAgent.GetIdentifier())
			if !reflect.DeepEqual(getPayment(t, message, index).Transaction.omitChildren(supplementElement), getPayment(t, plain, index).Transaction) {
				t.Errorf("%s: expected %s, actual %s", name, plain.Transactions[index].encoded, transaction.encoded)
			}
		}
		if actual := strings.Join(fields, " "); actual != expected || !IsXML([]byte(text)) || message.CheckTotals() != nil {
			t.Errorf("%s: expected %s, actual %s", name, expected, actual)
		}
	}
}

func TestDefectsAreNamed(t *testing.T) {
	fixture := readFixture(t)
	replace := func(old, replacement string) string { return strings.Replace(fixture, old, replacement, 1) }
	for _, test := range [][2]string{
		{replace("34.955", "34.95"), "AM10 GrpHdr/CtrlSum is \"34.95\", but the transactions add up to 34.955"},
		{replace("</CtrlSum>", `</CtrlSum><TtlIntrBkSttlmAmt Ccy="USD">34.955</TtlIntrBkSttlmAmt>`), `AM10 GrpHdr/TtlIntrBkSttlmAmt is in "USD", but a transaction is in "KWD"`},
		{replace("<NbOfTxs>2", "<NbOfTxs>3"), "AM18"},
		{replace("33.95", "1e3"), "AM12 CdtTrfTxInf[1]/IntrBkSttlmAmt"},
		{replace("33.95", "3<b/>3"), "line 13: IntrBkSttlmAmt has both text and child elements"},
		{replace(` Ccy="KWD"`, ""), "CdtTrfTxInf[2]/IntrBkSttlmAmt/@Ccy is missing"},
		{replace("<BICFI>LAABUSL0</BICFI>", ""), "CdtTrfTxInf[1]/CdtrAgt/FinInstnId is missing"},
		{replace("<ChrgBr>", "<IntrBkSttlmAmt>1</IntrBkSttlmAmt><ChrgBr>"), "CdtTrfTxInf[1]/IntrBkSttlmAmt has two values"},
		{replace("</SttlmMtd>", "</SttlmMtd><SttlmMtd>COVE</SttlmMtd>"), "GrpHdr/SttlmInf/SttlmMtd has two values"},
		{replace("</GrpHdr>", "</GrpHdr><CdtTrfTxInfo/>"), "CdtTrfTxInfo is repeated or is not a section"},
		{replace("<Ustrd>", strings.Repeat("<Ustrd/>", MaxElementCount)+"<Ustrd>"), "maximum of 10000 elements"},
		{replace("0002", strings.Repeat("2", 36)), "EndToEndId has 36 characters"},
		{fixture + fixture, "a second FIToFICstmrCdtTrf"},
		{fixture[:len(fixture)-30], "unexpected EOF"},
		{strings.ReplaceAll(fixture, "FIToFICstmrCdtTrf", "FICdtTrf"), "not part of a pacs.008 message"},
		{"", "not a pacs.008 message"},
		{`<!DOCTYPE a [<!ENTITY b "c">]><a>&b;</a>`, "no DOCTYPE"},
		{strings.Repeat("<a>", 1<<20), "maximum depth 64"},
		{"<a" + strings.Repeat(` b=""`, MaxTokenSizeBytes), "maximum size"},
		{"<FIToFICstmrCdtTrf>" + strings.Repeat("<CdtTrfTxInf/>", MaxTransactionCount+1), "maximum of 100000 transactions"},
	} {
		message, err := Parse([]byte(test[0]))
		actual := fmt.Sprint(err)
		if err == nil {
			actual = fmt.Sprint(message.CheckTotals())
		}
		if !strings.Contains(actual, test[1]) {
			t.Errorf("expected %q, actual %q", test[1], actual)
		}
	}
}

// TestSharedSamples takes the expected values from the table that accompanies the samples.
func TestSharedSamples(t *testing.T) {
	sources, err := os.ReadFile(filepath.Join(sharedDirectory, "SOURCES.md"))
	if err != nil {
		t.Skip(err)
	}
	rows := regexp.MustCompile("(?m)^\\| `(\\S+)` \\| (\\d) \\| (\\S+) \\| (\\S+) \\| (\\S+) \\| (\\S+) \\| \\S+ (\\w+)[^|]*\\| \\S+ (\\w+)").FindAllStringSubmatch(string(sources), -1)
	if len(rows) != 11 {
		t.Fatalf("expected 11 transactions in the table, actual %d", len(rows))
	}
	for _, row := range rows {
		data, err := os.ReadFile(filepath.Join(sharedDirectory, row[1]))
		if err != nil {
			t.Fatal(err)
		}
		message, err := Parse(data)
		if err != nil {
			t.Fatalf("%s: %v", row[1], err)
		}
		transaction := message.Transactions[row[2][0]-'0']
		if actual := []string{cmp.Or(transaction.UETR, "absent"), transaction.EndToEndID, transaction.Amount, transaction.Currency, transaction.DebtorAgent.GetIdentifier(), transaction.CreditorAgent.GetIdentifier()}; !reflect.DeepEqual(actual, row[3:]) {
			t.Errorf("%s: expected %q, actual %q", row[1], row[3:], actual)
		}
		if defects := message.CheckTotals(); (row[1] == "v07_message_header.xml") != (len(defects) > 0 && defects[0].Reason == "AM10") {
			t.Errorf("%s: unexpected result of CheckTotals: %v", row[1], defects)
		}
		if !strings.HasSuffix(message.Definition, row[1][1:3]) {
			t.Errorf("%s: unexpected definition %s", row[1], message.Definition)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add([]byte(readFixture(f)))
	f.Fuzz(func(t *testing.T, data []byte) {
		if message, err := Parse(data); err == nil && message.CheckTotals() == nil && message.Transactions[0].Amount == "" {
			t.Error("accepted a transaction without an amount")
		}
	})
}
