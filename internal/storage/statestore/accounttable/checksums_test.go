package accounttable

import (
	"bytes"
	"io"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
)

func TestFlippedBitInARecordIsNeitherServedNorSaved(t *testing.T) {
	random, table := rand.New(rand.NewPCG(1, 0)), newEmptyTable(t)
	var changes []ledger.AccountChange
	for range 20_000 {
		changes = append(changes, newRandomChange(random, 2000))
	}
	table.Apply(changes)
	for _, change := range changes[:20] {
		expected, _ := table.Get(change.Member, change.Name)
		stored, _ := table.getShard(change.Member, change.Name).findRecord(table.computeHash(change.Member, change.Name), change.Member, change.Name)
		for bit := range 8 * stored.getSize() {
			stored[bit/8] ^= 1 << (bit % 8)
			_, _, err := table.GetVerified(change.Member, change.Name)
			require.ErrorIs(t, err, ErrMemoryCorrupt, "bit %d", bit)
			stored[bit/8] ^= 1 << (bit % 8)
		}
		actual, isFound, err := table.GetVerified(change.Member, change.Name)
		require.Equal(t, []any{expected, true, nil}, []any{actual, isFound, err})

		stored[3] ^= 1
		_, err = table.WriteImage(io.Discard)
		require.ErrorIs(t, err, ErrMemoryCorrupt)
		stored[3] ^= 1
	}
	var image bytes.Buffer
	digest, err := table.WriteImage(&image)
	require.NoError(t, err)
	loaded, err := ReadImage(&image)
	require.NoError(t, err)
	defer loaded.Release()
	require.Equal(t, digest, loaded.ComputeDigest())
}
