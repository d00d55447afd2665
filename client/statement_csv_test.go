package client_test

import (
	"math/rand/v2"
	"regexp"
	"strings"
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

func TestEscapeCSVCellEqualsItsPattern(t *testing.T) {
	pattern := regexp.MustCompile(`(^|[;|\t\r\n])((?:[^\PC\t\r\n]|[\pZ"])*[-=+@＝＋－＠])`)
	random, parts := rand.New(rand.NewPCG(1, 2)), strings.Split(";,|,\t,\r,\n,\", ,\u200b,\u2028,\u0378,\x00,\xff,-,=,+,@,＝,＠,a,å,'", ",")
	for range 20_000 {
		text := "a"[:random.IntN(2)]
		for range random.IntN(8) {
			text += parts[random.IntN(len(parts))]
		}
		expected := text
		if strings.IndexAny(text, "\t\r\n") == 0 {
			expected = "'" + text
		}
		if expected = pattern.ReplaceAllString(expected, "$1'$2"); client.EscapeCSVCell(text) != expected {
			t.Fatalf("%q: expected %q, actual %q", text, expected, client.EscapeCSVCell(text))
		}
	}
}
