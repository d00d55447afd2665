package arrayfile

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lindqvist-cooperative/ledger/internal/storage/durablefile"
)

func TestElementsSpanSegmentsAndOldSegmentsAreDeleted(t *testing.T) {
	const firstIndex = 3*segmentElementCount - 2
	fs := vfs.NewCrashableMem()
	file, err := Open(fs, "/array.v1", 2)
	if err != nil {
		t.Fatal(err)
	}
	if err := errors.Join(file.Write(0, []byte("00")), file.Write(firstIndex, []byte("aabbccdd")), file.Sync()); err != nil {
		t.Fatal(err)
	}
	if file, err = Open(fs.CrashClone(vfs.CrashCloneCfg{}), "/array.v1", 2); err != nil || file.GetInitialCount() != firstIndex+4 {
		t.Fatalf("reopening gives %+v and the error %v, expected %d elements", file, err, firstIndex+4)
	}
	if err := file.DeleteBefore(firstIndex); err != nil {
		t.Fatal(err)
	}
	if actual, err := file.Read(firstIndex, 4); string(actual) != "aabbccdd" {
		t.Errorf("read %q with the error %v, expected aabbccdd", actual, err)
	}
	if _, err := file.Read(0, 1); !errors.Is(err, durablefile.ErrCorrupt) {
		t.Errorf("reading a deleted element gives %v, expected ErrCorrupt", err)
	}
}
