package paymentfile

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/lindqvist-cooperative/ledger/client"
)

const csvHeader = "debit_account,creditor,credit_account,amount,currency,memo\n"

var testNetwork = &client.Network{
	Member: "member-000",
	Members: []client.Member{
		{Name: "member-000", BIC: "LAAASEL0"}, {Name: "member-001", BIC: "LAABUSL0XXX", ClearingID: "77"},
		{Name: "member-002", ClearingID: "000000010"}, {Name: "member-003", BIC: "LAABUSL0NYC"},
	},
	Currencies: []client.Currency{{Code: "USD", Exponent: 2}, {Code: "KWD", Exponent: 3}, {Code: "RWF"}},
}

// readMessage returns the fixture after the given replacements.
func readMessage(t testing.TB, replacements ...string) string {
	data, err := os.ReadFile("../../protocol/iso20022/testdata/payroll.xml")
	if err != nil {
		t.Fatal(err)
	}
	return strings.NewReplacer(replacements...).Replace(string(data))
}

func parseText(t *testing.T, text string) *File {
	t.Helper()
	file, err := Parse([]byte(text), testNetwork, Options{})
	if err != nil {
		t.Fatal(err)
	}
	return file
}

// A change of this ID would make every user's next rerun pay twice.
func TestDerivedIDIsStable(t *testing.T) {
	const expected = "e2d9d0ab-392a-411e-b3a4-54f83b9b915f"
	directory := t.TempDir()
	clean := parseText(t, csvHeader+"usd,member-001,ada,1234.5,USD,Lön\nusd,member-002,bo,1,USD,\n")
	saved := parseText(t, "\uFEFFPayroll\r\nAmount;Currency;Creditor;Credit account;Debit account;Memo\r\n1,00;usd;000000010;bo;usd;\r\n1.234,50;USD;LAABUSL0;ada;usd;Lo\u0308n\r\n")
	if cleanID, savedID := clean.groupPayments()[0].getID(0), saved.groupPayments()[1].getID(0); cleanID != expected || savedID != expected {
		t.Errorf("expected ID %s, actual %s and %s", expected, cleanID, savedID)
	}
	now := time.Now()
	if err := clean.GetMarker(directory).Create(now); err != nil {
		t.Fatal(err)
	}
	other := parseText(t, csvHeader+"usd,member-001,ada,1234.5,USD,Lön\n")
	if marker := saved.GetMarker(directory); !marker.IsRecent(now) || marker.IsRecent(now.Add(23*time.Hour)) || other.GetMarker(directory).IsRecent(now) {
		t.Error("expected the marker to be recent only for the same payments, and not on the next day")
	}
}

func TestMessageBecomesTransfers(t *testing.T) {
	text := readMessage(t, "January", strings.Repeat(`"ö`, 3000), "PAY-2030-01", strings.Repeat("😀", 35))
	payments := parseText(t, text).Payments
	for index, expected := range []string{"8a562c67-ca16-48ba-b074-65581be6f011 usd member-001/usd 33.95 USD", " kwd member-002/kwd 1.005 KWD"} {
		transfer := payments[index].Transfer
		if actual := fmt.Sprintf("%s %s %s/%s %s %s", transfer.ID, transfer.DebitAccount, transfer.Creditor, transfer.CreditAccount, transfer.Amount, transfer.Currency); actual != expected {
			t.Errorf("expected %q, actual %q", expected, actual)
		}
	}
	memo := payments[0].Transfer.Memo
	for _, expected := range []string{fmt.Sprintf("%x", sha256.Sum256([]byte(text))), "Åkesson & Söner", "SE4550000000058398257466", `"remittance":"Salary\n`, `"is_truncated":true`} {
		if !strings.Contains(memo, expected) || len(memo) > client.MaxMemoSizeBytes || !json.Valid([]byte(memo)) {
			t.Errorf("expected JSON within the size limit with %q, actual %s", expected, memo)
		}
	}
	for bic, expected := range map[string]string{"LAABUSL0XXX": "member-001", "LAABUSL0SFO": "member-001", "LAABUSL0NYC": "member-003"} {
		if actual := parseText(t, readMessage(t, "LAABUSL0", bic)).Payments[0].Transfer.Creditor; actual != expected {
			t.Errorf("%s: expected %s, actual %s", bic, expected, actual)
		}
	}
	if payments := parseText(t, readMessage(t, "LAAASEL0XXX", "DEUTDEFF")).Payments; payments[0].SkipDetail == "" || payments[1].SkipDetail != "" {
		t.Errorf("expected only the other debtor agent's transaction to be skipped, actual %+v", payments)
	}
}

func TestSuccessorTakesTheIdentifiersOfARemovedMember(t *testing.T) {
	network := *testNetwork
	network.Members = append([]client.Member{{Name: "predecessor", BIC: "LAABUSL0", ClearingID: "77", State: "removed"}}, network.Members...)
	file, err := Parse([]byte(csvHeader+"usd,LAABUSL0,a,1,USD,\nusd,77,a,1,USD,\n"), &network, Options{})
	if err != nil {
		t.Fatal(err)
	}
	for _, payment := range file.Payments {
		if actual := payment.Transfer.Creditor; actual != "member-001" {
			t.Errorf("row %d: expected member-001, actual %s", payment.Number, actual)
		}
	}
}

func TestInvalidFilesNameEveryDefect(t *testing.T) {
	const id = "8a562c67-ca16-48ba-b074-65581be6f011"
	const clearingID = "<ClrSysMmbId><MmbId>77</MmbId></ClrSysMmbId>"
	for text, expectedTexts := range map[string][]string{
		csvHeader + "usd,member-001,a,1,USD,\n\nusd,member-001,a,\"1,000\",USD,\nusd,x,a,1,USD,\nusd,77,a b,1,USD,\n,77,a,1,USD,\nusd,77,a,0,USD,\nusd,77,a,1,JPY,\nusd,77,a,1.5,RWF,\n": {
			`row 4: ambiguous amount: "1,000"`, `row 5: creditor "x"`, "row 6: credit_account", "row 7: debit_account is missing", "row 8: the amount must", "row 9: currency", "row 10: too many decimal",
		},
		csvHeader: {"no row"},
		csvHeader + "usd,77,a,1,USD," + strings.Repeat("x", 2049):                                     {"row 2: memo"},
		csvHeader + strings.Repeat("x\n", MaxPaymentCount+1):                                          {"and 99981 more"},
		"id," + csvHeader + id + ",usd,77,a,1,USD,\n" + strings.ToUpper(id) + ",usd,77,a,1,USD,\n":    {"row 3: id " + id + " is already that of row 2"},
		"debtor,expires_at," + csvHeader + "77,,usd,77,a,1,USD,\nmember-000,1/2/30,usd,77,a,1,USD,\n": {"row 2: debtor", "row 3: expires_at"},
		readMessage(t, "34.955", "35"):                                                                {"(AM10)"},
		readMessage(t, "KWD", "USD"):                                                                  {"transaction 2: too many decimal digits", "(CH20)"},
		readMessage(t, "LAAASEL0", "DEUTDEFF"):                                                        {"(DNOR)"},
		readMessage(t, "LAABUSL0", "DEUTDEFF"):                                                        {"transaction 1: CdtrAgt", "(CNOR)"},
		readMessage(t, "LAABUSL0", "LAABUS"):                                                          {"(RC01)"},
		readMessage(t, "LAABUSL0</BICFI>", "LAABUSL0NYC</BICFI>"+clearingID):                          {"identifies both member-003 and member-001"},
		readMessage(t, "LAABUSL0</BICFI>", "DEUTDEFF</BICFI>"+clearingID):                             {"but BIC DEUTDEFF"},
	} {
		_, err := Parse([]byte(text), testNetwork, Options{})
		for _, expected := range expectedTexts {
			if err == nil || !strings.Contains(err.Error(), expected) {
				t.Errorf("expected an error with %q, actual %v", expected, err)
			}
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add(readMessage(f))
	f.Add(csvHeader + "usd,member-001,a,1,USD,x\n")
	f.Fuzz(func(t *testing.T, text string) {
		if file, err := Parse([]byte(text), testNetwork, Options{}); err == nil && len(file.groupPayments()) == 0 {
			t.Error("accepted a file with nothing to send")
		}
	})
}

func TestFutureSettlementDateIsRefused(t *testing.T) {
	today, future := time.Now().Format(time.DateOnly), time.Now().AddDate(0, 0, 2).Format(time.DateOnly)
	for _, test := range []struct {
		date, followingTag string
		isIgnored          bool
		expectedError      string
	}{
		{today, "<IntrBkSttlmAmt", false, ""},
		{"2020-01-31+01:00", "<IntrBkSttlmAmt", false, ""},
		{future, "<IntrBkSttlmAmt", false, "is in the future"},
		{future, "</GrpHdr>", false, "is in the future"},
		{future, "<IntrBkSttlmAmt", true, ""},
		{"31.01.2030", "<IntrBkSttlmAmt", false, "is not a date"},
	} {
		text := readMessage(t, test.followingTag, "<IntrBkSttlmDt>"+test.date+"</IntrBkSttlmDt>"+test.followingTag)
		_, err := Parse([]byte(text), testNetwork, Options{IgnoresSettlementDate: test.isIgnored})
		if (err == nil) != (test.expectedError == "") || (err != nil && !strings.Contains(err.Error(), test.expectedError)) {
			t.Errorf("%+v: error %v", test, err)
		}
	}
}
