package keyindex

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lindqvist-cooperative/ledger/internal/storage/recordlog"
)

// The runs reach three levels of pages, and the positions arrive in random order, as a backfill's may.
func TestQueriesMatchAScanAcrossMergesAndRestarts(t *testing.T) {
	const recordCount = 16_000
	requireNoError := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	config := Config{FS: vfs.NewMem(), Directory: "/index", MemtableElementCount: 2 * maxPageElementCount * 7, SyncLog: func() error { return nil }}
	random := rand.New(rand.NewPCG(1, 0))
	positions, isAdded := random.Perm(recordCount), make([]bool, recordCount)
	listKeys := func(position uint64) []uint64 { return []uint64{position % 2, 2 + position%100, 1000 + position} }
	hasThreeLevels := false
	for endIndex := recordCount / 4; endIndex <= recordCount; endIndex += recordCount / 4 {
		index, err := Open(config)
		requireNoError(err)
		for number := index.GetLastLocation().Offset; number < uint32(endIndex); number++ {
			position := uint64(positions[number])
			requireNoError(index.Add(listKeys(position), 0, position, recordlog.Location{Offset: number + 1}))
			isAdded[position] = true
		}
		for range 100 {
			query := Query{LowPosition: random.Uint64N(recordCount), IsDescending: random.IntN(2) == 0, Limit: 1 + random.IntN(400)}
			query.HighPosition = query.LowPosition + random.Uint64N(recordCount-query.LowPosition)
			query.Keys = []uint64{listKeys(query.LowPosition)[random.IntN(3)], listKeys(query.HighPosition)[random.IntN(3)]}
			var expected, actual []int
			for position := query.LowPosition; position <= query.HighPosition; position++ {
				if isAdded[position] && slices.ContainsFunc(listKeys(position), func(key uint64) bool { return slices.Contains(query.Keys, key) }) {
					expected = append(expected, int(position))
				}
			}
			if query.IsDescending {
				slices.Reverse(expected)
			}
			elements, err := index.Find(query)
			requireNoError(err)
			for _, element := range elements {
				actual = append(actual, positions[element.Location.Offset-1])
			}
			if expected = expected[:min(len(expected), query.Limit)]; !slices.Equal(expected, actual) {
				t.Fatalf("%+v: expected %v, actual %v", query, expected, actual)
			}
		}
		index.flush.Wait()
		index.merges.Wait()
		hasThreeLevels = slices.ContainsFunc(index.runs, func(current *run) bool { return current.root[pageHeightOffset] == 2 })
		requireNoError(index.Close())
	}
	if !hasThreeLevels {
		t.Fatal("expected a run with three levels, actual none")
	}
}
