package csvtable

import (
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

var testColumns = []Column{{Name: "credit_account"}, {Name: "amount"}, {Name: "memo", Aliases: []string{"note"}, IsOptional: true}}

func readCells(text string) (rows []string, _ error) {
	reader, err := NewReader(strings.NewReader(text), testColumns)
	for err == nil {
		var row Row
		if row, err = reader.ReadRow(); err == nil {
			rows = append(rows, strings.Join(row.Cells, "/"))
		}
	}
	if errors.Is(err, io.EOF) {
		return rows, nil
	}
	return nil, err
}

func TestSavedFormsGiveTheSameCells(t *testing.T) {
	const clean = "credit_account,amount,memo\na,1,\"för; x, y\"\nb,2,\n"
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(clean)
	if err != nil {
		t.Fatal(err)
	}
	for _, text := range []string{
		clean, utf16, "\uFEFF" + clean, strings.ReplaceAll(clean, "\n", "\r\n"), strings.ReplaceAll(clean, "\n", "\r"), strings.TrimSpace(clean),
		"Payroll, January;;\n;;\nCredit Account;AMOUNT;Note\n\na;1;\"för; x, y\"\n;;\nb;2;\n",
		"sep=\t\nmemo\t Amount \tother\tcredit-account\nför; x, y\t1\t\ta\n\t2\tz\tb\u00A0\n",
		"\"credit_account\", \"amount\", \"memo\",\na, 1, \"för; x, y\",\nb, 2, ,\n",
	} {
		if rows, err := readCells(text); err != nil || fmt.Sprint(rows) != "[a/1/för; x, y b/2/]" {
			t.Errorf("%q: expected the clean cells, actual %q and error %v", text, rows, err)
		}
	}
}

func TestErrorsNameTheRow(t *testing.T) {
	const header = "Title\ncredit_account,amount,memo\n"
	for text, expected := range map[string]string{
		" \n":                                             "row 1: the file is empty",
		"Title\ncredit_account;amout\n":                   `row 2: the header needs exactly one column "amount"`,
		"credit_account,amount,memo,note":                 `row 1: the header needs exactly one column "memo"`,
		"a,1,x\n" + header:                                "row 1: 3 cells above the header in row 3 could be data",
		header + "\na,12,50,\n":                           "row 4: 4 fields",
		header + "a,12":                                   "row 3: 2 fields",
		header + "a,1,\"x\nb,2,y\n":                       "row 3: extraneous or missing \"",
		header + "a,1,f\xf6r\n":                           "row 3: memo \"f\\xf6r\" is not UTF-8",
		header + "a,1,\"x\nb,2,27\"\n":                    "row 3: the quoted memo",
		"credit_account,memo,amount\na,\"x,1\nb,27\",2\n": "row 2: the quoted memo",
		"PK\x03\x04\x00":                                  "not text",
	} {
		if _, err := readCells(text); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%q: expected an error with %q, actual %v", text, expected, err)
		}
	}
}

func TestParseAmount(t *testing.T) {
	usd, kwd := protocol.Currency{Code: [3]byte([]byte("USD")), Exponent: 2}, protocol.Currency{Code: [3]byte([]byte("KWD")), Exponent: 3}
	reader := &Reader{header: header{delimiter: ','}}
	for expected, cells := range map[uint64][]string{
		123450:    {"1234.5", "1234,50", "1,234.50", "1.234,50", "1 234,50", "1'234.50", "1\u202F234,5", "$1,234.50", "1234.50 USD", "1234.500"},
		123456700: {"1,234,567", "1.234.567", "12,34,567.00", "1 234 567"},
		24:        {".24", "0,24", "0.240"},
	} {
		for _, cell := range cells {
			if actual, err := reader.ParseAmount(cell, usd); err != nil || actual != expected {
				t.Errorf("%q: expected %d, actual %d and error %v", cell, expected, actual, err)
			}
		}
	}
	for expected, cells := range map[error][]string{
		ErrAmbiguousAmount:          {"1,000", "1.000", "$12.340", "999,999"},
		protocol.ErrAmountPrecision: {"0.001", "1234,567", "1.0001"},
		protocol.ErrInvalidAmount:   {"", ".", "-1", "(1)", "1-", "1e3", "1.2E+03", "€5", "5 EUR", "1,23,4.00", "1.2.3", "12 50", "1,234.567,8", "01.02.2030", "1_000", "99999999999999999999"},
	} {
		for _, cell := range cells {
			if actual, err := reader.ParseAmount(cell, usd); !errors.Is(err, expected) {
				t.Errorf("%q: expected %v, actual %d and error %v", cell, expected, actual, err)
			}
		}
	}
	if actual, err := reader.ParseAmount("1.005", kwd); err != nil || actual != 1005 {
		t.Errorf("KWD 1.005: expected 1005, actual %d and error %v", actual, err)
	}
	reader.DecimalSeparator = ','
	if actual, err := reader.ParseAmount("1.000", usd); err != nil || actual != 100000 {
		t.Errorf("1.000 with a decimal comma: expected 100000, actual %d and error %v", actual, err)
	}
	if actual, err := reader.ParseAmount("12.50", usd); err == nil {
		t.Errorf("12.50 with a decimal comma: expected an error, actual %d", actual)
	}
}

func FuzzReader(f *testing.F) {
	f.Add("Title\r\ncredit_account;amount\r\na;\"1.234,50\"\r\n")
	f.Fuzz(func(t *testing.T, text string) {
		_, _ = readCells(text)
		if minorUnits, err := (&Reader{}).ParseAmount(text, protocol.Currency{Exponent: 2}); err == nil && minorUnits > 0 && !strings.ContainsAny(text, "123456789") {
			t.Errorf("%q gave %d", text, minorUnits)
		}
	})
}
