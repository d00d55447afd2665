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
