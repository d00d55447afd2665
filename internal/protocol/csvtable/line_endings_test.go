package csvtable

import (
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
