package votelog

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lindqvist-cooperative/ledger/internal/storage/recordlog"
)

func FuzzMalformedEntryIsNeverIntact(f *testing.F) {
	f.Add([]byte{1, 2, 'a', 'b'})
	f.Fuzz(func(t *testing.T, entry []byte) {
		fs := vfs.NewMem()
		rawLog, err := recordlog.Open(fs, "/votes", recordlog.Options{})
		if err == nil {
			_, err = rawLog.Append(entry)
			err = errors.Join(err, rawLog.Close())
		}
		_, contents, openErr := Open(fs, "/votes")
		if err := errors.Join(err, openErr); err != nil {
			t.Fatal(err)
		}
		if contents.IsIntact && (contents.Corruption != nil || entry[0] != 1) || !contents.IsIntact && len(contents.Records) > 0 {
			t.Fatalf("entry %x gives inconsistent contents %+v", entry, contents)
		}
	})
}
