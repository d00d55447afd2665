package iso20022

import (
	"bytes"
	"strings"
	"testing"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol/iso20022/schematest"
)

func TestReportsValidateAgainstTheSchema(t *testing.T) {
	message, err := Parse([]byte(readFixture(t)))
	if err != nil {
		t.Fatal(err)
	}
	message.Transactions[1].UETR = "8A562C67-CA16-18BA-B074-65581BE6F011" // The schema admits only version 4.
	now := time.Date(2030, 1, 25, 8, 0, 1, 0, time.UTC)
	settled := TransactionStatus{Status: StatusSettled, AcceptedAt: now, LedgerID: message.Transactions[0].UETR}
	rejected := TransactionStatus{Status: StatusRejected, Reason: "AM04", Detail: strings.Repeat("<ö\x01", 100)}
	for expected, report := range map[string]Report{
		"ACSC": {Statuses: []TransactionStatus{settled, settled}},
		"PART": {Statuses: []TransactionStatus{settled, rejected}},
		"PDNG": {Statuses: []TransactionStatus{{Status: StatusAccepted}, rejected}},
		"RJCT": {GroupStatus: StatusRejected, GroupReasons: []*Error{{"AM10", "wrong sum"}, {"AM18", "wrong count"}}},
	} {
		t.Run(expected, func(t *testing.T) {
			var document bytes.Buffer
			report.ID, report.CreatedAt, report.Original = "R1", now, message
			if err := report.WriteXML(&document); err != nil || !strings.Contains(document.String(), "<GrpSts>"+expected+"<") {
				t.Fatalf("expected group status %s, actual %s and error %v", expected, &document, err)
			}
			schematest.AssertValid(t, "pacs.002.001.10", document.Bytes())
		})
	}
}
