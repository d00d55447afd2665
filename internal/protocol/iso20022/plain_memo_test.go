package iso20022

import (
	"bytes"
	"encoding/xml"
	"strings"
	"testing"

	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/require"
)

const plainMemo = `{"format_version":2,"message":"pacs.008.001.08","header":{"@xmlns":"urn:h","BizMsgIdr":"h"},"group":{"MsgId":" m ","SttlmInf":{"SttlmMtd":"CLRG"}},` +
	`"payment":{"PmtId":{"InstrId":"i","EndToEndId":"e\"\u00e5\n","TxId":"t","UETR":"u"},"IntrBkSttlmAmt":{"@Ccy":"EUR","#":"1.00"},"Dbtr":{"Nm":"Åsa <&'"},` +
	`"DbtrAcct":{"Prxy":{"Id":"p"}},"Cdtr":{"Nm":"Bo"},"CdtrAcct":{"Id":{"IBAN":"SE1"}},"RmtInf":{"Ustrd":["a",{"B1":""}]}}}`

// assertEqualsLibrary compares each use of the plain decoder with the JSON library.
func assertEqualsLibrary(t *testing.T, memo string) {
	actual := decodePlainPayment(memo)
	if actual == nil {
		return
	}
	expected := &Payment{}
	require.NoError(t, json.Unmarshal([]byte(memo), expected, json.RejectUnknownMembers(true)), memo)
	require.Equal(t, expected, actual, memo)
	indirect := memo + " " // Only the library takes white space.
	require.Nil(t, decodePlainPayment(indirect))
	expectedIdentity, isExpected := FindIdentity([]byte(indirect))
	actualIdentity, isActual := FindIdentity([]byte(memo))
	require.Equal(t, []any{expectedIdentity, isExpected}, []any{actualIdentity, isActual}, memo)
	require.Equal(t, FindEndToEndID([]byte(indirect)), FindEndToEndID([]byte(memo)), memo)
}

func listMemoVariants() []string {
	variants := []string{plainMemo}
	for old, replacements := range map[string][]string{
		`" m "`: {`["m","n"]`, `["m"]`, `[]`, `{}`, `null`, `{"A":"m"}`}, `{"Nm":"Bo"}`: {`[{"Nm":"Bo"},{"Nm":"Ada"}]`, `[{"Nm":"Bo"}]`, `"Bo"`},
		`"e\"\u00e5\n"`: {`["e","f"]`, `"\ud800"`, `{"#":"e","A":"b"}`}, `"TxId"`: {`"InstrId"`, `"Instr\u0049d"`, `"InstrId#2"`},
		`"Dbtr":`: {`"deflate":`, `"PmtId":`}, `"SE1"`: {strings.Repeat(`{"A":`, 200) + `"a"` + strings.Repeat("}", 200)},
	} {
		for _, replacement := range replacements {
			variants = append(variants, strings.Replace(plainMemo, old, replacement, 1))
		}
	}
	return variants
}

func TestPlainDecoderEqualsTheLibrary(t *testing.T) {
	require.NotNil(t, decodePlainPayment(plainMemo))
	for _, memo := range listMemoVariants() {
		assertEqualsLibrary(t, memo)
	}
	for offset := range len(plainMemo) {
		for _, replacement := range strings.Split("|\"|\\|{|}|[|]|,|:|@|#|a|1|\n|\xff| |å", "|") {
			assertEqualsLibrary(t, plainMemo[:offset]+replacement+plainMemo[offset+1:])
		}
	}
}

func FuzzPlainDecoder(f *testing.F) {
	for _, memo := range listMemoVariants() {
		f.Add(memo)
	}
	f.Fuzz(assertEqualsLibrary)
}

func TestPaymentEncoderEqualsTheLibrary(t *testing.T) {
	payment := decodePlainPayment(plainMemo)
	payment.Supplements = []*Element{{Text: "<\u2028\x7f\x01"}, {Children: []*Element{{Name: "A"}, {Name: "B"}, {Name: "A"}, {Name: "A"}}}}
	expected, err := json.Marshal(payment)
	require.NoError(t, err)
	actual, err := payment.appendJSON(nil)
	require.NoError(t, err)
	require.Equal(t, string(expected), string(actual))
	for _, invalid := range []*Element{{Text: "\xff"}, {Attributes: []xml.Attr{newCurrencyAttribute("A"), newCurrencyAttribute("B")}}} {
		_, err = invalid.appendJSON(nil)
		require.Error(t, err)
	}
}

func TestIndentedXMLEqualsTheLibrary(t *testing.T) {
	element := decodePlainElement("Ntry", `{"A":{"@Ccy":"<\"","#":"1"},"B":{"C":["","\t\n\r<>&'\"å\u0001\ufffe"]},"D":"plain"}`)
	var expected bytes.Buffer
	encoder := xml.NewEncoder(&expected)
	encoder.Indent("  ", " ")
	require.NoError(t, encoder.Encode(element))
	require.Equal(t, "\n"+expected.String(), string(element.appendXML(nil, 2)))
}
