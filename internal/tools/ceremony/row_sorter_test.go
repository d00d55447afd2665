package ceremony

import (
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

func TestBalancesBeyondOneChunkAreSortedInTemporaryFiles(t *testing.T) {
	const chunkSizeBytes = 2000
	directory := t.TempDir()
	t.Setenv("TMPDIR", directory)
	var rows []string
	for _, member := range []string{"a", "b"} {
		var accounts []string
		for number := range 2000 {
			accounts = append(accounts, fmt.Sprint(number))
		}
		for _, account := range slices.Sorted(slices.Values(accounts)) { // Some names are prefixes of others.
			rows = append(rows, fmt.Sprintf("%s,%s,USD,%s.50\n", member, account, account))
		}
	}
	expected := protocol.BalancesHeader + "\n" + strings.Join(rows, "")
	rand.New(rand.NewPCG(1, 1)).Shuffle(len(rows), func(left, right int) { rows[left], rows[right] = rows[right], rows[left] })
	input, rules := protocol.BalancesHeader+"\n"+strings.Join(rows, ""), BalanceRules{MemberNames: []string{"a", "b"}, AddsCurrencies: true}

	balances, err := readBalances(strings.NewReader(input), rules, chunkSizeBytes)
	require.NoError(t, err)
	require.NotNil(t, balances.canonical.file)
	for range 2 {
		var actual strings.Builder
		require.NoError(t, balances.WriteCanonical(&actual))
		require.Equal(t, expected, actual.String())
	}
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Empty(t, entries)

	_, err = readBalances(strings.NewReader(input+rows[0]), rules, chunkSizeBytes)
	require.Regexp(t, `^row 4002: account "\d+" of . is already in row 2$`, err.Error())
	t.Setenv("TMPDIR", directory+"/absent")
	_, err = readBalances(strings.NewReader(input), rules, chunkSizeBytes)
	require.ErrorContains(t, err, "TMPDIR")
}
