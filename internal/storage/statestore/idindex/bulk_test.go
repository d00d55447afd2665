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

func TestImportedWindowHasSmallFiltersAndStartsNoLargeMerge(t *testing.T) {
	const windowEntryCount, runEntryCount = 24 * 3600 * 8000, (1 + bulkMergeRatio) * MaxMemtableEntryCount
	var runs []*run
	for position := uint64(0); position < windowEntryCount; position += runEntryCount {
		runs = append(runs, &run{runFooter: runFooter{Positions: positionRange{position, position + runEntryCount}}, filter: &filter{}})
	}
	if inputs := selectMergeInputs(runs, mergeRatio); inputs != nil {
		t.Errorf("expected no merge of the imported runs, actual %d inputs", len(inputs))
	}
	if actual := 8 * getFilterSize(runEntryCount) / runEntryCount; actual != largeRunBitsPerEntry {
		t.Errorf("expected %d bits per entry, actual %d", largeRunBitsPerEntry, actual)
	}
}
