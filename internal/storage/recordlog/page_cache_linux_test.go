package recordlog

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// staleCacheFS models the page cache after a failed fsync: a file reads as it is in cache until its descriptor is
// used to evict its pages, and an fsync writes nothing.
type staleCacheFS struct {
	vfs.FS
	cache     vfs.FS
	isEvicted bool
}

type staleCacheFile struct {
	vfs.File
	fs   *staleCacheFS
	path string
}

func (fs *staleCacheFS) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.OpenReadWrite(path, category, options...)
	return &staleCacheFile{file, fs, path}, err
}

func (f *staleCacheFile) Fd() uintptr {
	f.fs.isEvicted = true
	return vfs.InvalidFd
}

func (f *staleCacheFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if f.fs.isEvicted {
		return f.File.ReadAt(buffer, offset)
	}
	cached, err := f.fs.cache.Open(f.path)
	if err != nil {
		return 0, err
	}
	defer cached.Close()
	return cached.ReadAt(buffer, offset)
}

func TestOpenAppendsBehindNoRecordThatTheDiskLacks(t *testing.T) {
	cache := vfs.NewCrashableMem()
	log := openLog(t, cache, 0)
	appendSynced(t, log, "first")
	require.NoError(t, log.Close())
	disk := cache.CrashClone(vfs.CrashCloneCfg{})
	lost, err := openLog(t, cache, 0).Append([]byte("unwritten"))
	require.NoError(t, err)
	file, err := disk.OpenReadWrite(log.getSegmentPath(lost.Segment), vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.WriteAt(make([]byte, lost.getEndOffset()-lost.Offset), int64(lost.Offset))
	require.NoError(t, errors.Join(err, file.Close()))

	log = openLog(t, &staleCacheFS{FS: disk, cache: cache}, 0)
	appendSynced(t, log, "acknowledged")
	require.NoError(t, log.Close())
	var actual []string
	require.NoError(t, openLog(t, disk, 0).Scan(Location{}, func(_ Location, payload []byte) error {
		actual = append(actual, string(payload))
		return nil
	}))
	require.Equal(t, []string{"first", "acknowledged"}, actual)
}
