package csvtable

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

func TestStrayQuotesNeverHideARow(t *testing.T) {
	for header, rows := range map[string]string{
		"credit_account,amount,memo\n": "a,1,\nb,2,\nc,3,x\n", "memo,credit_account,amount\n": ",a,1\nx,b,2\n,c,3\n", "credit_account;memo;amount\r\n": "a;;1\r\nb; ;2\r\nc;x;3\r\n",
	} {
		for first := range len(rows) + 1 {
			for second := first; second <= len(rows); second++ {
				text := header + rows[:first] + `"` + rows[first:second] + `"` + rows[second:]
				if actual, err := readCells(text); err == nil {
					require.Len(t, actual, 3, "%q", text)
				}
			}
		}
	}
}

func TestRowAboveTheHeaderIsNeverATitle(t *testing.T) {
	for _, row := range []string{"a,1,\"two\nlines\"", `a,1,27" monitor`, "a;1;x", "a\t1\t", "a|1|x", "\"a\nb\",\"1\n\",\"x\ny\""} {
		_, err := readCells(row + "\ncredit_account,amount,memo\nb,2,\n")
		require.ErrorContains(t, err, "could be data", "%q", row)
	}
}

func TestLeadingZerosDoNotSettleAnAmbiguousAmount(t *testing.T) {
	reader, err := NewReader(strings.NewReader("credit_account;amount\n"), testColumns)
	require.NoError(t, err)
	for _, amount := range []string{"025,000", "001,500", "0001.500"} {
		_, err = reader.ParseAmount(amount, protocol.Currency{Exponent: 2})
		require.ErrorIs(t, err, ErrAmbiguousAmount, amount)
	}
	minorUnits, err := reader.ParseAmount("000,240", protocol.Currency{Exponent: 2})
	require.NoError(t, err)
	require.EqualValues(t, 24, minorUnits)
}
