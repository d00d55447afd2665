package votelog

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func openLog(t *testing.T, fs vfs.FS, directory string) (*Log, Contents) {
	t.Helper()
	log, contents, err := Open(fs, directory)
	if err != nil {
		t.Fatal(err)
	}
	return log, contents
}

func writeAndSync(t *testing.T, log *Log, record string, isReplacement bool) {
	t.Helper()
	if err := log.Write([][]byte{[]byte(record)}, isReplacement); err != nil {
		t.Fatal(err)
	}
	if err := log.Sync(); err != nil {
		t.Fatal(err)
	}
}

func TestPowerLossKeepsSyncedRecordsFromLastReplacement(t *testing.T) {
	fs := vfs.NewCrashableMem()
	log, _ := openLog(t, fs, "votes")
	writeAndSync(t, log, "initial", true)
	writeAndSync(t, log, "old vote", false)
	writeAndSync(t, log, "compacted", true)
	writeAndSync(t, log, "new vote", false)
	if err := log.Write([][]byte{[]byte("unsynced")}, true); err != nil {
		t.Fatal(err)
	}
	_, actual := openLog(t, fs.CrashClone(vfs.CrashCloneCfg{}), "votes")
	if expected := [][]byte{[]byte("compacted"), []byte("new vote")}; !actual.IsIntact || !slices.EqualFunc(actual.Records, expected, bytes.Equal) {
		t.Fatalf("contents are %+v, expected the intact records %q", actual, expected)
	}
}

func TestLogWithoutReplacementIsNotIntact(t *testing.T) {
	fs := vfs.NewCrashableMem()
	log, contents := openLog(t, fs, "votes")
	writeAndSync(t, log, "vote", false)
	if _, reopened := openLog(t, fs.CrashClone(vfs.CrashCloneCfg{}), "votes"); contents.IsIntact || reopened.IsIntact {
		t.Fatalf("a log that was never initialized is intact: %+v, then %+v", contents, reopened)
	}
}

func TestCorruptLogIsSetAside(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "votes")
	log, _ := openLog(t, vfs.Default, directory)
	writeAndSync(t, log, "initial", true)
	writeAndSync(t, log, "damaged vote", false)
	writeAndSync(t, log, "later vote", false)
	if err := log.Close(); err != nil {
		t.Fatal(err)
	}
	paths, _ := filepath.Glob(filepath.Join(directory, "*"))
	for _, path := range paths {
		data, _ := os.ReadFile(path)
		if err := os.WriteFile(path, bytes.Replace(data, []byte("damaged"), []byte("dAmaged"), 1), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	log, contents := openLog(t, vfs.Default, directory)
	defer log.Close()
	if _, err := os.Stat(directory + corruptSuffix); contents.IsIntact || contents.Corruption == nil || len(contents.Records) > 0 || err != nil {
		t.Fatalf("contents are %+v and the damaged copy gives %v, expected reported corruption and a kept copy", contents, err)
	}
}
