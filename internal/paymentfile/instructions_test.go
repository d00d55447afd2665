package paymentfile

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

func formatAgent(name, bic string) string {
	return fmt.Sprintf("<%[1]s><FinInstnId><BICFI>%[2]s</BICFI></FinInstnId></%[1]s>", name, bic)
}

func addToTransactions(t *testing.T, elements string) string {
	return readMessage(t, "<ChrgBr>", elements+"<ChrgBr>")
}

func addToGroupHeader(t *testing.T, elements string) string {
	return readMessage(t, "</GrpHdr>", elements+"</GrpHdr>")
}

func addBusinessHeader(t *testing.T, elements string) string {
	return readMessage(t, "<Document", "<AppHdr>"+elements+"</AppHdr><Document")
}

func TestInstructionsThatCannotBeHonoredAreRefusedByName(t *testing.T) {
	for expected, text := range map[string]string{
		`SttlmMtd is "COVE"`:        readFixture(t, "cover-method.xml"),
		"CdtTrfTxInf/IntrmyAgt1":    readFixture(t, "intermediary.xml"),
		`SttlmMtd is "INDA"`:        readMessage(t, "CLRG", "INDA"),
		"SttlmInf/SttlmAcct":        readMessage(t, "</SttlmInf>", "<SttlmAcct/></SttlmInf>"),
		"ClrSys/Prtry":              readMessage(t, "</SttlmInf>", "<ClrSys><Prtry>other</Prtry></ClrSys></SttlmInf>"),
		"ClrSys/Cd":                 readMessage(t, "</SttlmInf>", "<ClrSys><Cd>TCH</Cd></ClrSys></SttlmInf>"),
		"PmtId/Uetr":                readMessage(t, "UETR", "Uetr"),
		"ClrChanl":                  addToTransactions(t, "<PmtTpInf><ClrChanl>BOOK</ClrChanl></PmtTpInf>"),
		"CdtTrfTxInf/InstdAgt":      addToTransactions(t, formatAgent("InstdAgt", "LAACBRL0")),
		"CdtrAgtAcct has neither":   addToTransactions(t, "<CdtrAgtAcct><Prxy><Id>a</Id></Prxy></CdtrAgtAcct>"),
		"DbtrAgtAcct/Ccy":           addToTransactions(t, "<DbtrAgtAcct><Id><IBAN>a</IBAN></Id><Ccy>EUR</Ccy></DbtrAgtAcct>"),
		"SttlmTmReq/FrTm":           addToTransactions(t, "<SttlmTmReq><FrTm>12:00:01Z</FrTm></SttlmTmReq>"),
		"CdtTrfTxInf/IntrBkSttlmDt": addToTransactions(t, "<IntrBkSttlmDt>2027-01-08+11:00</IntrBkSttlmDt>"),
		"is not a date":             addToTransactions(t, "<IntrBkSttlmDt>31.01.2030</IntrBkSttlmDt>"),
		"GrpHdr/IntrBkSttlmDt":      addToGroupHeader(t, "<IntrBkSttlmDt>2027-01-09</IntrBkSttlmDt>"),
		"GrpHdr/InstgAgt":           addToGroupHeader(t, formatAgent("InstgAgt", "DEUTDEFF")),
		"AppHdr/CpyDplct":           addBusinessHeader(t, "<CpyDplct>COPY</CpyDplct>"),
		"2: AppHdr/PssblDplct":      addBusinessHeader(t, "<PssblDplct>true</PssblDplct>"),
		"AppHdr/BizPrcgDt":          addBusinessHeader(t, "<BizPrcgDt>2027-01-07T13:00:00Z</BizPrcgDt>"),
		"AppHdr/MsgDefIdr":          addBusinessHeader(t, "<MsgDefIdr>pacs.009.001.08</MsgDefIdr>"),
		"AppHdr/To":                 addBusinessHeader(t, "<To>"+formatAgent("FIId", "LAACBRL0")+"</To>"),
	} {
		expectDefects(t, text, expected)
	}
}

func TestDirectSettlementInstructionsAreAccepted(t *testing.T) {
	for _, text := range []string{
		readFixture(t, "date-today-at-plus-13.xml"),
		readMessage(t, "</SttlmInf>", "<ClrSys><Prtry>devnet</Prtry></ClrSys></SttlmInf>"),
		addToGroupHeader(t, "<IntrBkSttlmDt>2027-01-07</IntrBkSttlmDt>"+formatAgent("InstgAgt", "LAAASEL0XXX")),
		addToTransactions(t, "<IntrBkSttlmDt>2020-01-31+01:00</IntrBkSttlmDt><SttlmTmReq><FrTm>23:00:00Z</FrTm></SttlmTmReq>"),
		addBusinessHeader(t, "<PssblDplct>false</PssblDplct>"),
	} {
		if invalid := findDefects(text, Options{Reference: "a"}); invalid != nil {
			t.Error(invalid)
		}
	}
	future := addToTransactions(t, "<IntrBkSttlmDt>2030-01-01</IntrBkSttlmDt>")
	if invalid := findDefects(future, Options{Reference: "a", IgnoresSettlementDate: true}); invalid != nil {
		t.Error(invalid)
	}
}

func TestDeadlineBoundsTheExpiry(t *testing.T) {
	for expected, text := range map[string]string{
		"RjctTm, which is 2027-01-07T01:00:00Z, has passed": readFixture(t, "reject-time-passed.xml"),
		"XpryDtTm":                addToGroupHeader(t, "<XpryDtTm>2027-01-07T11:00:00Z</XpryDtTm>"),
		"2027-01-07T12:01:00Z []": addToTransactions(t, "<IntrBkSttlmDt>2027-01-07</IntrBkSttlmDt><SttlmTmReq><TillTm>14:01:00+02:00</TillTm><RjctTm>12:02:00Z</RjctTm></SttlmTmReq>"),
		"2027-01-07T12:05:00Z []": addToTransactions(t, "<IntrBkSttlmDt>2027-01-07</IntrBkSttlmDt><SttlmTmReq><CLSTm>18:00:00Z</CLSTm></SttlmTmReq>"),
	} {
		plan := &Plan{file: parseText(t, text), Results: make([]Result, 1)}
		plan.requests = append(plan.requests, plan.file.Payments[0].Transfer)
		plan.history.payments = make([]attempts, 1)
		plan.prepareRequest(0)
		if actual := fmt.Sprintf("%s %v", plan.requests[0].ExpiresAt.UTC().Format(time.RFC3339), plan.invalid.Defects); !strings.Contains(actual, expected) {
			t.Errorf("expected %q, actual %q", expected, actual)
		}
	}
}
