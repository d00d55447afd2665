package accounttable

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/storage/durablefile"
)

func generateChanges(count int) (changes []ledger.AccountChange) {
	random := rand.New(rand.NewPCG(7, 0))
	for range count {
		changes = append(changes, ledger.AccountChange{
			Member: protocol.MemberIndex(random.IntN(3)), Name: fmt.Append(nil, random.IntN(count/4)),
			Account: ledger.Account{Currency: protocol.CurrencyCode{'U', 'S', 'D'}, Balance: random.Uint64N(1000)},
		})
	}
	return changes
}

func buildEmptyTable(t *testing.T) *Table {
	table, err := Build(func(func(ledger.AccountChange)) error { return nil })
	require.NoError(t, err)
	t.Cleanup(table.Release)
	return table
}

func encodeImage(t *testing.T, table *Table) []byte {
	var image bytes.Buffer
	_, err := table.WriteImage(&image)
	require.NoError(t, err)
	return image.Bytes()
}

func TestReplayGivesTheBytesOfApply(t *testing.T) {
	expected, actual := buildEmptyTable(t), buildEmptyTable(t)
	for changes := range slices.Chunk(generateChanges(20_000), 3000) {
		expected.Apply(changes)
		actual.Replay(changes)
	}
	require.Equal(t, encodeImage(t, expected), encodeImage(t, actual))
	require.Equal(t, expected.GetMemoryBytes(), actual.GetMemoryBytes())
}

func TestImageWithShardsInAnyOrderIsRead(t *testing.T) {
	expected := buildEmptyTable(t)
	expected.Apply(generateChanges(20_000))
	var image bytes.Buffer
	for index := range shardCount {
		require.NoError(t, durablefile.WriteFrame(&image, expected.shards[index*101%shardCount].records))
	}
	require.NoError(t, durablefile.WriteFrame(&image, nil))
	actual, err := ReadImage(&image)
	require.NoError(t, err)
	defer actual.Release()
	require.Equal(t, encodeImage(t, expected), encodeImage(t, actual))
	for account := range expected.IterateAccounts() {
		stored, _, err := actual.GetVerified(account.Member, account.Name)
		require.NoError(t, err)
		require.Equal(t, account.Account, stored)
	}
}
