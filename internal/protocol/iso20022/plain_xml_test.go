package iso20022

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const plainTransaction = "\r\n <PmtId><EndToEndId> å\t</EndToEndId></PmtId>\n<IntrBkSttlmAmt Ccy=\"EUR\"> 1.00 </IntrBkSttlmAmt><Dbtr><Nm></Nm></Dbtr>" +
	"<DbtrAgt><FinInstnId><Nm>a</Nm></FinInstnId></DbtrAgt> <CdtrAgt>\n<FinInstnId><Nm>b</Nm></FinInstnId></CdtrAgt>\n"

func formatPlainMessage(content string) string {
	return `<Document xmlns="urn:a" xmlns:p="urn:a"><FIToFICstmrCdtTrf><GrpHdr><MsgId>m</MsgId></GrpHdr><CdtTrfTxInf>` + content +
		"</CdtTrfTxInf>\n<p:CdtTrfTxInf >" + strings.NewReplacer("</", "</p:", "<", "<p:").Replace(plainTransaction) + "</p:CdtTrfTxInf></FIToFICstmrCdtTrf></Document>"
}

func assertEqualsXMLLibrary(t *testing.T, document string) {
	expected, expectedErr := parseDocument([]byte(document), false)
	actual, actualErr := Parse([]byte(document))
	require.Equal(t, expectedErr, actualErr, "%q", document)
	require.Equal(t, expected, actual, "%q", document)
}

func TestPlainXMLReaderEqualsTheLibrary(t *testing.T) {
	document := formatPlainMessage(plainTransaction)
	countAllocations := func(readsPlainXML bool) float64 {
		return testing.AllocsPerRun(1, func() {
			_, err := parseDocument([]byte(document), readsPlainXML)
			require.NoError(t, err)
		})
	}
	require.Less(t, 2*countAllocations(true), countAllocations(false), "the plain reader must take both transactions")
	for _, content := range []string{"", " ", "<A/>", "<CdtTrfTxInf></CdtTrfTxInf>", "<!--</CdtTrfTxInf>-->", "<A>\uFFFE</A>", "<A>]]></A>", "<A>&amp;</A>", "<xmlns></xmlns>",
		strings.Repeat("<A>", 70) + strings.Repeat("</A>", 70), strings.Repeat("<Ustrd></Ustrd>", 1050), `<A Ccy="B"><C></C></A>`} {
		assertEqualsXMLLibrary(t, formatPlainMessage(content))
		assertEqualsXMLLibrary(t, formatPlainMessage(plainTransaction+content))
	}
	for offset := range len(document) {
		for _, replacement := range strings.Split("|<|>|/|\"|&|:| |\n|\r|\x00|\xff|\u00a0|a|1", "|") {
			assertEqualsXMLLibrary(t, document[:offset]+replacement+document[offset+1:])
		}
	}
}

func FuzzPlainXMLReader(f *testing.F) {
	f.Add(formatPlainMessage(plainTransaction))
	f.Add(readFixture(f))
	f.Fuzz(assertEqualsXMLLibrary)
}
