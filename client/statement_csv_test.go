package client_test

import (
	"testing"

	"github.com/lindqvist-cooperative/ledger/client"
)

func TestEscapeCSVCellCoversEverySeparator(t *testing.T) {
	for text, expected := range map[string]string{
		"=A1":                   "'=A1",
		" \u200B＋1":             "' \u200B＋1",
		"Invoice 17;=1+41;":     "Invoice 17;'=1+41;",
		"a\t@b\n-c\r\n +d|=e":   "a\t'@b\n'-c\r\n' +d|'=e",
		"\t=1":                  "'\t'=1",
		`a;"=1";;=2`:            `a;'"=1";;'=2`,
		"2030-01; a=b, c@d, -5": "2030-01; a=b, c@d, -5",
	} {
		if actual := client.EscapeCSVCell(text); actual != expected {
			t.Errorf("%q: expected %q, actual %q", text, expected, actual)
		}
	}
}
