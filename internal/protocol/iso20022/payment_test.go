package iso20022

import (
	"encoding/xml"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

func parseMessage(t testing.TB, text string) *Message {
	t.Helper()
	message, err := Parse([]byte(text))
	if err != nil {
		t.Fatal(err)
	}
	return message
}

func getPayment(t testing.TB, message *Message, index int) *Payment {
	t.Helper()
	payment, err := message.GetPayment(index)
	if err != nil {
		t.Fatal(err)
	}
	return payment
}

var (
	sectionPath = regexp.MustCompile(`(AppHdr|FIToFICstmrCdtTrf)/.*`)
	omittedPath = regexp.MustCompile(`^AppHdr/Sgntr|GrpHdr/(NbOfTxs|CtrlSum|TtlIntrBkSttlmAmt)$`)
)

// listValues returns the elements, attributes and texts that concern one transaction, in document
// order. It shares no code with Parse.
func listValues(document string, transactionIndex int) (values []string) {
	var names []string
	decoder, currentIndex := xml.NewDecoder(strings.NewReader(document)), -1
	addValue := func(value string) {
		path := sectionPath.FindString(strings.Join(names, "/"))
		if path != "" && !omittedPath.MatchString(path) && (currentIndex == transactionIndex || !slices.Contains(names, transactionElement)) {
			values = append(values, path+value)
		}
	}
	for token, err := decoder.Token(); err == nil; token, err = decoder.Token() {
		switch token := token.(type) {
		case xml.StartElement:
			names = append(names, token.Name.Local)
			if token.Name.Local == transactionElement {
				currentIndex++
			}
			addValue("")
			for _, attribute := range token.Attr {
				if attribute.Name.Space != "xmlns" && attribute.Name.Local != "xmlns" {
					addValue(fmt.Sprint(attribute))
				}
			}
		case xml.CharData:
			if strings.TrimSpace(string(token)) != "" {
				addValue("=" + string(token))
			}
		case xml.EndElement:
			names = names[:len(names)-1]
		}
	}
	return values
}

// checkRoundTrip returns the last rebuilt document.
func checkRoundTrip(t *testing.T, document string) string {
	var rebuilt strings.Builder
	message := parseMessage(t, document)
	for index := range message.Transactions {
		payment := getPayment(t, message, index)
		memo, err := payment.EncodeMemo()
		if err != nil || len(memo) > protocol.MaxMemoPlaintextBytes {
			t.Fatalf("expected a memo within the size limit, actual %d bytes and error %v", len(memo), err)
		}
		t.Logf("the memo has %d bytes", len(memo))
		decoded, err := DecodeMemo(memo)
		if err != nil {
			t.Fatal(err)
		}
		rebuilt.Reset()
		if err := decoded.WriteXML(&rebuilt); err != nil {
			t.Fatal(err)
		}
		if expected, actual := listValues(document, index), listValues(rebuilt.String(), 0); len(expected) < 20 || !slices.Equal(expected, actual) {
			t.Errorf("expected %q, actual %q", expected, actual)
		}
		if parsed := parseMessage(t, rebuilt.String()); parsed.CheckTotals() != nil || parsed.Definition != message.Definition || !getPayment(t, parsed, 0).IsSamePayment(payment) {
			t.Errorf("expected the same payment with valid totals, actual %s", &rebuilt)
		}
	}
	return rebuilt.String()
}

func TestMemoRebuildsTheTransaction(t *testing.T) {
	const supplement = `<SplmtryData><Envlp><x:Risk xmlns:x="urn:example" x:scale="a&quot;b" xml:lang="sv"><x:Score> 7&#13;</x:Score><x:Score/></x:Risk></Envlp></SplmtryData>`
	document := strings.NewReplacer(declaration, header, "</CdtTrfTxInf>", supplement+"</CdtTrfTxInf>", "</FIToFI", supplement+"</FIToFI", "0002", " 0002 ").Replace(readFixture(t))
	if rebuilt := checkRoundTrip(t, document); !strings.Contains(rebuilt, `<Risk xmlns="urn:example"`) || strings.Contains(rebuilt, "34.955") {
		t.Errorf("expected the namespace of the supplement and no control sum, actual %s", rebuilt)
	}
}

func TestLargeTransactionIsCompressedOrRefusedByName(t *testing.T) {
	checkRoundTrip(t, strings.Replace(readFixture(t), "<Ustrd>", strings.Repeat("<Ustrd>Invoice 4711 of January</Ustrd>", 200)+"<Ustrd>", 1))
	for _, text := range []string{fmt.Sprint(rand.New(rand.NewPCG(1, 1)).Perm(2000)), strings.Repeat("a", maxDecompressedSizeBytes)} {
		_, err := getPayment(t, parseMessage(t, strings.Replace(readFixture(t), "January", text, 1)), 0).EncodeMemo()
		if err == nil || !regexp.MustCompile(`EndToEndId "0001".*largest element is RmtInf`).MatchString(err.Error()) {
			t.Errorf("expected an error that names the transaction and the element, actual %v", err)
		}
	}
	memo, _ := compressMemo(make([]byte, maxDecompressedSizeBytes+1))
	if _, err := DecodeMemo(string(memo)); err == nil || !strings.Contains(err.Error(), "exceeds the maximum") {
		t.Errorf("expected a size error, actual %v", err)
	}
}

func TestMemoRebuildsTheSharedSamples(t *testing.T) {
	paths, _ := filepath.Glob(filepath.Join(sharedDirectory, "*.xml"))
	if len(paths) == 0 {
		t.Skip("the samples need ../shared")
	}
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			document, err := os.ReadFile(path)
			if err != nil {
				t.Fatal(err)
			}
			checkRoundTrip(t, string(document))
		})
	}
}

func TestMemoKeepsXMLNamesOutsideASCII(t *testing.T) {
	checkRoundTrip(t, formatMessage(`<SplmtryData><Envlp><Größe 単位="m">1</Größe></Envlp></SplmtryData>`))
}

func TestMalformedMemosAreRefused(t *testing.T) {
	memo, err := getPayment(t, parseMessage(t, readFixture(t)), 0).EncodeMemo()
	if err != nil {
		t.Fatal(err)
	}
	for _, test := range [][3]string{
		{`"ChrgBr"`, `"a><b"`, "is not an XML name"},
		{`"ChrgBr"`, `"ª"`, "is not an XML name"},
		{`"ChrgBr"`, `"a²"`, "is not an XML name"},
		{`"ChrgBr"`, `"µ#2"`, "is not an XML name"},
		{`"@Ccy"`, `"@º":"","@Ccy"`, "is not an XML name"},
		{`"@Ccy"`, `"@{urn:a}º":"","@Ccy"`, "is not an XML name"},
		{`"SLEV"`, `7`, "neither a string nor an object"},
		{`"SLEV"`, `["SLEV","DEBT"]`, "ChrgBr has two values"},
		{`"USD"`, `{}`, "is not a string"},
		{`"EndToEndId"`, `"TxId"`, "EndToEndId is missing"},
		{`:2,`, `:3,`, "format_version is 3"},
		{`:2,`, `:2,"supplements":[null],`, "is missing"},
		{`pacs.008`, `pacs.009`, "not a pacs.008 definition"},
	} {
		if _, err := DecodeMemo(strings.Replace(memo, test[0], test[1], 1)); err == nil || !strings.Contains(err.Error(), test[2]) {
			t.Errorf("expected an error with %q, actual %v", test[2], err)
		}
	}
}

func TestEndToEndIDIsFoundInEveryMemoFormat(t *testing.T) {
	const plain = `{"format_version":2,"payment":{"PmtId":{"EndToEndId":"E1"}}}`
	compressed, err := compressMemo([]byte(plain))
	if err != nil {
		t.Fatal(err)
	}
	withAttributes := `{"format_version":2,"payment":{"@a":"1","PmtId":{"@a":"2","EndToEndId":{"@{urn:example}type":"Max35Text","#":"E1"}}}}`
	for _, memo := range []string{plain, string(compressed), withAttributes, `{"format_version":1,"payment":{"end_to_end_id":"E1"}}`} {
		if actual := FindEndToEndID([]byte(memo)); actual != "E1" || !strings.HasPrefix(memo, MemoPrefix) {
			t.Errorf("%s: expected MemoPrefix and the EndToEndId E1, actual %q", memo, actual)
		}
	}
}
