package idindex

import (
	"encoding/binary"
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// BenchmarkImport adds the 30 million IDs of a snapshot.
func BenchmarkImport(b *testing.B) {
	for name, config := range map[string]Config{"regular": {MemtableEntryCount: 1 << 18}, "bulk": {MemtableEntryCount: MaxMemtableEntryCount, IsBulkLoad: true}} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				config.FS, config.Directory = vfs.Default, b.TempDir()
				index, err := Open(config)
				if err != nil {
					b.Fatal(err)
				}
				keys := make([]protocol.OperationKey, 10_000)
				for position := uint64(0); position < 30_000_000 && err == nil; position += uint64(len(keys)) {
					for offset := range keys {
						binary.BigEndian.PutUint64(keys[offset].ID[:], position+uint64(offset))
					}
					err = index.Add(position, 1, keys)
				}
				if err := errors.Join(err, index.Flush(), index.Close()); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}

func TestImportedWindowHasSmallFiltersAndStartsOneLargeMerge(t *testing.T) {
	const windowEntryCount, runEntryCount = 24 * 3600 * 8000, (1 + bulkMergeRatio) * MaxMemtableEntryCount
	var runs []*run
	for position := uint64(0); position < windowEntryCount; position += runEntryCount {
		runs = append(runs, newFilteredRun(position, position+runEntryCount))
	}
	var mergingEntryCount uint64
	for _, inputs := range selectMerges(runs, mergeRatio) {
		mergingEntryCount += uint64(len(inputs)) * runEntryCount
	}
	if mergingEntryCount > windowEntryCount/windowShareDivisor {
		t.Errorf("expected at most a quarter of the imported IDs in merges, actual %d", mergingEntryCount)
	}
	writer := runWriter{runFooter: runs[0].runFooter}
	writer.planFilters(0)
	if actual := 8 * writer.shapes[classUndated].getSizeBytes() / runEntryCount; actual != largeRunBitsPerEntry {
		t.Errorf("expected %d bits per entry, actual %d", largeRunBitsPerEntry, actual)
	}
}
