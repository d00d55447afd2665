package recordlog

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

const testDirectory = "/data/log"

func openLog(t testing.TB, fs vfs.FS, segmentSizeBytes int) *Log {
	t.Helper()
	log, err := Open(fs, testDirectory, Options{SegmentSizeBytes: segmentSizeBytes})
	require.NoError(t, err)
	return log
}

func appendSynced(t testing.TB, log *Log, payload string) Location {
	t.Helper()
	location, err := log.Append([]byte(payload))
	require.NoError(t, errors.Join(err, log.Sync()))
	return location
}

func scanPayloads(t testing.TB, log *Log, after Location) (payloads []string) {
	t.Helper()
	require.NoError(t, log.Scan(after, func(location Location, payload []byte) error {
		if actual, err := log.Read(location); err != nil || !bytes.Equal(actual, payload) {
			t.Fatalf("Read(%v) differs from Scan: %v", location, err)
		}
		payloads = append(payloads, string(payload))
		return nil
	}))
	return payloads
}

func readFirstSegment(t testing.TB, log *Log) []byte {
	file, err := log.fs.Open(log.getSegmentPath(1))
	require.NoError(t, err)
	data, err := io.ReadAll(file)
	require.NoError(t, err)
	return data
}

func openSegmentData(t testing.TB, data []byte) (*Log, error) {
	fs := vfs.NewMem()
	require.NoError(t, fs.MkdirAll(testDirectory, 0o700))
	file, err := fs.Create(fs.PathJoin(testDirectory, getSegmentName(1)), vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.WriteAt(data, 0)
	require.NoError(t, err)
	return Open(fs, testDirectory, Options{})
}

func TestCrashKeepsSyncedPrefix(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 40 {
		fs := vfs.NewCrashableMem()
		var expected []string
		syncedCount := 0
		for range 8 {
			log := openLog(t, fs, 40_000)
			actual := scanPayloads(t, log, Location{})
			if len(actual) < syncedCount || len(actual) > len(expected) || !slices.Equal(actual, expected[:len(actual)]) {
				t.Fatalf("recovered %d records, expected a prefix of %d with at least %d", len(actual), len(expected), syncedCount)
			}
			expected, syncedCount = actual, len(actual)
			for range random.IntN(12) {
				payload := bytes.Repeat([]byte{byte(random.Uint32())}, random.IntN(4)*random.IntN(3000))
				_, err := log.Append(payload)
				require.NoError(t, err)
				if expected = append(expected, string(payload)); random.IntN(5) == 0 {
					require.NoError(t, log.Sync())
					syncedCount = len(expected)
				}
			}
			fs = fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: random.IntN(4) * 30, RNG: random})
		}
	}
}

func TestTruncationAtEveryOffset(t *testing.T) {
	log := openLog(t, vfs.NewMem(), 0)
	appendSynced(t, log, "first")
	last := appendSynced(t, log, "the last record")
	data := readFirstSegment(t, log)
	for size := last.Offset; size < last.getEndOffset(); size++ {
		log, err := openSegmentData(t, data[:size])
		require.NoError(t, err)
		appendSynced(t, log, "new")
		if actual := scanPayloads(t, openLog(t, log.fs, 0), Location{}); !slices.Equal(actual, []string{"first", "new"}) {
			t.Fatalf("size %d: recovered %q", size, actual)
		}
	}
}

func TestDamageToSyncedDataIsCorruption(t *testing.T) {
	log := openLog(t, vfs.NewMem(), 0)
	appendSynced(t, log, "first")
	last := appendSynced(t, log, "second")
	for offset := range last.getEndOffset() {
		data := readFirstSegment(t, log)
		data[offset] ^= 0x40
		if _, err := openSegmentData(t, data); !errors.Is(err, ErrCorrupt) {
			t.Fatalf("offset %d: expected ErrCorrupt, actual %v", offset, err)
		}
	}
	_, err := log.file.WriteAt([]byte{0}, int64(last.getEndOffset()-1))
	require.NoError(t, err)
	_, readErr := log.Read(last)
	scanErr := log.Scan(Location{}, func(Location, []byte) error { return nil })
	if !errors.Is(readErr, ErrCorrupt) || !errors.Is(scanErr, ErrCorrupt) {
		t.Fatalf("expected ErrCorrupt, actual %v and %v", readErr, scanErr)
	}
}

func TestDeleteBefore(t *testing.T) {
	fs := vfs.NewCrashableMem()
	log := openLog(t, fs, 1)
	first, second := appendSynced(t, log, "a"), appendSynced(t, log, "b")
	third := appendSynced(t, log, "c")
	appendSynced(t, log, "d")
	require.NoError(t, log.DeleteBefore(second))
	log = openLog(t, fs.CrashClone(vfs.CrashCloneCfg{}), 1)
	if _, err := log.Read(first); !errors.Is(err, ErrDeleted) {
		t.Fatalf("expected ErrDeleted, actual %v", err)
	}
	if all, tail := scanPayloads(t, log, Location{}), scanPayloads(t, log, second); len(all) != 3 || !slices.Equal(tail, []string{"c", "d"}) {
		t.Fatalf("scanned %q and %q", all, tail)
	}
	require.NoError(t, fs.Remove(log.getSegmentPath(third.Segment)))
	if _, err := Open(fs, testDirectory, Options{}); !errors.Is(err, ErrCorrupt) {
		t.Fatalf("missing segment: expected ErrCorrupt, actual %v", err)
	}
}

func TestSyncFailureIsPermanent(t *testing.T) {
	toggle := &errorfs.Toggle{Injector: errorfs.ErrInjected}
	log := openLog(t, errorfs.Wrap(vfs.NewMem(), toggle), 0)
	_, err := log.Append([]byte("a"))
	require.NoError(t, err)
	toggle.On()
	firstErr := log.Sync()
	toggle.Off()
	if _, err := log.Append(nil); firstErr == nil || err == nil || log.Sync() == nil {
		t.Fatal("a call succeeded after a failed fsync")
	}
}

func TestConcurrentAppendSyncAndScan(t *testing.T) {
	log := openLog(t, vfs.NewMem(), 500)
	var group sync.WaitGroup
	for range 4 {
		group.Go(func() {
			for range 50 {
				appendSynced(t, log, "record")
				scanPayloads(t, log, Location{})
			}
		})
	}
	group.Wait()
	require.NoError(t, log.Close())
	if actual := len(scanPayloads(t, openLog(t, log.fs, 500), Location{})); actual != 200 {
		t.Fatalf("expected 200 records, actual %d", actual)
	}
}

func FuzzOpen(f *testing.F) {
	log := openLog(f, vfs.NewMem(), 0)
	appendSynced(f, log, "seed")
	f.Add(readFirstSegment(f, log))
	f.Fuzz(func(t *testing.T, data []byte) {
		if log, err := openSegmentData(t, data); err == nil {
			scanPayloads(t, log, Location{})
		} else if !errors.Is(err, ErrCorrupt) {
			t.Fatal(err)
		}
	})
}
