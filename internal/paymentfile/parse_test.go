package paymentfile

import (
	"fmt"
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/lindqvist-cooperative/ledger/client"
)

const csvHeader = "debit_account,creditor,credit_account,amount,currency,memo\n"

var testNetwork = &client.Network{
	Name: "devnet", Member: "member-000", DefaultLifetimeMs: 300_000, MaxLifetimeMs: 3_600_000,
	Reference: client.Checkpoint{Time: time.Date(2027, 1, 7, 12, 0, 0, 0, time.UTC)},
	Members: []client.Member{
		{Name: "member-000", BIC: "LAAASEL0"}, {Name: "member-001", BIC: "LAABUSL0XXX", ClearingID: "77"},
		{Name: "member-002", ClearingID: "000000010"}, {Name: "member-003", BIC: "LAABUSL0NYC"},
		{Name: "member-004", BIC: "LAACBRL0", ClearingID: "GBDSC:123456"}, {Name: "LAACBRL0"}, {Name: "member-006", BIC: "LAADINL0"}, {Name: "LAADINL0M04"},
	},
	Currencies: []client.Currency{{Code: "USD", Exponent: 2}, {Code: "KWD", Exponent: 3}, {Code: "RWF"}},
}

// readMessage returns the fixture after the given replacements.
func readMessage(t testing.TB, replacements ...string) string {
	data, err := os.ReadFile("../protocol/iso20022/testdata/payroll.xml")
	if err != nil {
		t.Fatal(err)
	}
	return strings.NewReplacer(replacements...).Replace(string(data))
}

func parseWithNetwork(t *testing.T, text string, network *client.Network) *File {
	t.Helper()
	file, invalid := parseFile([]byte(text), network, Options{Reference: "2030-01"}, nil)
	if invalid != nil {
		t.Fatal(invalid)
	}
	return file
}

func parseText(t *testing.T, text string) *File {
	t.Helper()
	return parseWithNetwork(t, text, testNetwork)
}

// findDefects returns the defects of a new file that need no look-up, or nil.
func findDefects(text string, options Options) *InvalidFileError {
	file, invalid := parseFile([]byte(text), testNetwork, options, nil)
	if invalid != nil {
		return invalid
	}
	count := len(file.Payments)
	plan := &Plan{file: file, history: history{payments: make([]attempts, count)}, Results: make([]Result, count), requests: make([]client.TransferRequest, count)}
	if plan.planPayments(0, count); plan.invalid.DefectCount > 0 {
		return &plan.invalid
	}
	return nil
}

func expectDefects(t *testing.T, text string, expectedTexts ...string) {
	t.Helper()
	invalid := findDefects(text, Options{Reference: "2030-01"})
	for _, expected := range expectedTexts {
		if invalid == nil || !strings.Contains(invalid.Error(), expected) {
			t.Errorf("expected an error with %q, actual %v", expected, invalid)
		}
	}
}

func readFixture(t *testing.T, name string) string {
	data, err := os.ReadFile("testdata/" + name)
	if err != nil {
		t.Fatal(err)
	}
	return string(data)
}

// A change of these IDs would make every user's next rerun pay twice.
func TestDerivedIDIsStable(t *testing.T) {
	const expected, expectedContentID = "dd6e3f33-74d1-46d9-981f-4521533e3017", "e2d9d0ab-392a-411e-b3a4-54f83b9b915f"
	data := []byte(csvHeader + "usd,member-001,ada,1234.5,USD,Lön\n")
	for _, reference := range []string{"lön 2030-01", " LO\u0308N\u00A0 2030-01\r", "\uFEFFLön 2030-01\u200B "} {
		if actual := (referenceIDs{testNetwork, foldReference(reference)}).deriveRowID(1, 0); actual != expected {
			t.Errorf("reference %q: expected ID %s, actual %s", reference, expected, actual)
		}
	}
	file, _ := parseFile(data, testNetwork, Options{}, nil)
	if actual := file.deriveContentID(0, ""); actual != expectedContentID {
		t.Errorf("expected the ID %s of release 0.1.0, actual %s", expectedContentID, actual)
	}
}

func TestCSVIsReadAsWrittenOrRefused(t *testing.T) {
	expectDefects(t, readFixture(t, "unclosed-quote.csv"), "row 2: the quoted memo")
	expectDefects(t, readFixture(t, "truncated-amount.csv"), "may be truncated")
	expectDefects(t, readFixture(t, "equal-amount-first.csv"), `["beneficiary_name" "beneficiary_iban" "end_to_end_id"] are unknown`)
	expectDefects(t, ","+csvHeader+"x,usd,77,a,1,USD,\n", `["column 1"] are unknown`)
	expectDefects(t, csvHeader+plainRow+"Total,,,1,,\n", "row 3: creditor is missing; if this row is a total")
	expectDefects(t, csvHeader+"usd,77,a,1.2E+04,USD,\n", "scientific notation")
	multiline := strings.NewReplacer("creditor", "debit_account,creditor", "member-001", "usd,member-001").Replace(readFixture(t, "multiline-memo.csv"))
	if actual := parseText(t, multiline).Payments[0].Transfer.Memo; actual != "line 1\nline 2\\" {
		t.Errorf("expected a memo of two lines, actual %q", actual)
	}
	clean := parseText(t, csvHeader+"usd,member-001,ada,1234.5,USD,Lön\n").Payments[0].Transfer
	saved := parseText(t, "\uFEFFPayroll\r\nAmount;Currency;Creditor;Credit account;Debit account;Memo;Unused\r\n1.234,50;usd;LAABUSL0;ada;usd;Lo\u0308n;\r\n").Payments[0].Transfer
	if saved != clean {
		t.Errorf("expected %+v, actual %+v", clean, saved)
	}
}

func TestUncertainIdentifiersNameNoMember(t *testing.T) {
	for creditor, expected := range map[string]string{
		"LAABUSL0NYG": "is not the name", "LAADINL0MO4": "is not the name", "LAAASEL0-04": "is not the name", "LAACBRL0": "identifies both LAACBRL0 and member-004",
	} {
		expectDefects(t, csvHeader+"usd,"+creditor+",a,1,USD,\n", expected)
	}
	expectDefects(t, readMessage(t, "LAABUSL0", "LAABUSL0NYG"), "(CNOR)")
	expectDefects(t, readFixture(t, "clearing-system-AUBSB.xml"), "(CNOR)")
	expectDefects(t, strings.Replace(readFixture(t, "clearing-system-GBDSC.xml"), "123456", "77", 1), `member-001 has registered "77" without a clearing system`)
	if actual := parseText(t, readFixture(t, "clearing-system-GBDSC.xml")).Payments[0].Transfer.Creditor; actual != "member-004" {
		t.Errorf("expected member-004, actual %s", actual)
	}
}

func TestMessageBecomesTransfers(t *testing.T) {
	payments := parseText(t, readMessage(t)).Payments
	for index, expected := range []string{"8a562c67-ca16-48ba-b074-65581be6f011 usd member-001/usd 33.95 USD", " kwd member-002/kwd 1.005 KWD"} {
		transfer := payments[index].Transfer
		if actual := fmt.Sprintf("%s %s %s/%s %s %s", transfer.ID, transfer.DebitAccount, transfer.Creditor, transfer.CreditAccount, transfer.Amount, transfer.Currency); actual != expected {
			t.Errorf("expected %q, actual %q", expected, actual)
		}
	}
	text := readFixture(t, "full-party-data.xml")
	memo := parseText(t, text).Payments[0].Transfer.Memo
	for _, leaf := range regexp.MustCompile(`>([^<\n]+)</(\w+)>`).FindAllStringSubmatch(text, -1) {
		if leaf[2] != "NbOfTxs" && !strings.Contains(memo, `:"`+leaf[1]+`"`) {
			t.Errorf("expected %s %q in the memo, actual %s", leaf[2], leaf[1], memo)
		}
	}
	for bic, expected := range map[string]string{"LAABUSL0XXX": "member-001", "LAACBRL0SFO": "member-004", "LAABUSL0NYC": "member-003"} {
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
	file := parseWithNetwork(t, csvHeader+"usd,LAABUSL0,a,1,USD,\nusd,77,a,1,USD,\n", &network)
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
		expectDefects(t, text, expectedTexts...)
	}
}

func FuzzParse(f *testing.F) {
	f.Add(readMessage(f))
	f.Add(csvHeader + "usd,member-001,a,1,USD,x\n")
	f.Fuzz(func(t *testing.T, text string) {
		if file, invalid := parseFile([]byte(text), testNetwork, Options{Reference: "a"}, nil); invalid == nil && len(file.Payments) == 0 {
			t.Error("accepted a file with nothing to send")
		}
	})
}
