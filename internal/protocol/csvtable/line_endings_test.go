package csvtable

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEveryLineEndingGivesTheSameCells(t *testing.T) {
	for _, rowCount := range []int{1, 10_000} {
		const lineEnding = "$"
		text := "credit_account,amount,memo$" + strings.Repeat("a,1,\"Berg, Bo\"$b,2,\"two\nor\nthree lines\"$", rowCount)
		expected, err := readCells(strings.ReplaceAll(text, lineEnding, "\n"))
		require.NoError(t, err)
		for _, ending := range []string{"\r\n", "\r\r\n", "\r\r\r\n", "\r"} {
			actual, err := readCells(strings.ReplaceAll(text, lineEnding, ending))
			require.NoError(t, err, "%q", ending)
			require.Equal(t, expected, actual, "%q", ending)
		}
	}
}

// Release 0.4.0 sent such a memo with one carriage return, and a rerun must match it.
func TestCarriageReturnsInAQuotedCellAreThoseOfRelease040(t *testing.T) {
	for _, ending := range []string{"\n", "\r\n", "\r\r\n"} {
		cells, err := readCells("credit_account,amount,memo" + ending + "a,1,\"two \"\"\r\r\nlines\"" + ending + "b,2,\"x\"" + ending)
		require.NoError(t, err, "%q", ending)
		require.Contains(t, fmt.Sprint(cells), "two \"\r\nlines", "%q", ending)
	}
}

func TestManyLoneCarriageReturnsAreLineFeedsAsInRelease040(t *testing.T) {
	row := "a,1,\"one\rtwo\rthree\"\r\n"
	cells, err := readCells("credit_account,amount,memo\r\n" + row + row)
	require.NoError(t, err)
	require.Contains(t, fmt.Sprint(cells), "one\ntwo\nthree")
}

func TestCarriageReturnInTheFirstLineChangesNoQuotedCell(t *testing.T) {
	row := "a,1,\"one\rtwo\"\n"
	for _, title := range []string{"\"Payments\rJanuary\"\n", "Payments\rJanuary\n"} {
		cells, err := readCells(title + "credit_account,amount,memo\n" + row + row)
		require.NoError(t, err, "%q", title)
		require.Contains(t, fmt.Sprint(cells), "one\rtwo", "%q", title)
	}
}
