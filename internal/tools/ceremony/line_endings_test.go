package ceremony

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBalancesWithAQuotedLastCellTakeEveryLineEnding(t *testing.T) {
	const text = "member,account,currency,balance\na,main,USD,\"1,250.75\"\n"
	expected, err := convertBalances(text)
	require.NoError(t, err)
	for _, ending := range []string{"\r\r\n", "\r"} {
		actual, err := convertBalances(strings.ReplaceAll(text, "\n", ending))
		require.NoError(t, err, "%q", ending)
		require.Equal(t, expected, actual, "%q", ending)
	}
}
