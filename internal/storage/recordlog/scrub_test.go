package recordlog

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestScrubFindsDamageInEverySegmentAndIgnoresDeletions(t *testing.T) {
	const recordCount = 5
	for damagedIndex := range recordCount + 1 {
		fs := vfs.NewMem()
		log, err := Open(fs, "/log", Options{SegmentSizeBytes: 64})
		require.NoError(t, err)
		locations := make([]Location, recordCount)
		for index := range locations {
			locations[index], err = log.Append(make([]byte, 100))
			require.NoError(t, err)
		}
		if damagedIndex == recordCount {
			require.NoError(t, log.ScrubSegments(func(int) error { return log.DeleteBefore(locations[recordCount-1]) }))
			break
		}
		damaged := locations[damagedIndex]
		file, err := fs.OpenReadWrite(log.getSegmentPath(damaged.Segment), vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = file.WriteAt([]byte{1}, int64(damaged.getEndOffset()-1))
		require.NoError(t, err)
		err = log.ScrubSegments(func(int) error { return nil })
		require.ErrorIs(t, err, ErrCorrupt)
		require.ErrorContains(t, err, getSegmentName(damaged.Segment))
	}
}
