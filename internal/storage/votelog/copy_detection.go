package votelog

import (
	"errors"
	"math"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
	"github.com/lindqvist-cooperative/ledger/internal/storage/durablefile"
)

// originFileName is in the log's directory, and holds the result of durablefile.GetFileID for that directory.
const originFileName = "origin"

func readFileID(reader *codec.Reader) string {
	return string(reader.ReadBytes("file ID size", math.MaxUint8))
}

// hasOriginFile reports whether a release that keeps the watermark has opened the log in directory.
func hasOriginFile(fs vfs.FS, directory string) bool {
	_, err := fs.Stat(fs.PathJoin(directory, originFileName))
	return !errors.Is(err, os.ErrNotExist)
}

// FlagCopy appends flagRecords to the log and to its contents if the log is intact but may be an old copy. The watermark
// decides that, since it exposes any old log unless it was copied too. Without one, the log's directory decides.
func (l *Log) FlagCopy(contents *Contents, flagRecords [][]byte) (isCopy bool, _ error) {
	originPath, directoryID := l.fs.PathJoin(l.directory, originFileName), durablefile.GetFileID(l.directory)
	storedID, originErr := durablefile.DecodeFile(l.fs, originPath, readFileID)
	isCopy = originErr == nil && storedID != directoryID
	if l.watermark != nil {
		if _, watermarkID, err := l.watermark.readContent(); err == nil {
			isCopy = l.precedesWatermark || watermarkID != durablefile.GetFileID(l.watermark.path)
		}
	}
	// The flag is durable before the stored IDs are replaced.
	if isCopy = isCopy && contents.IsIntact; isCopy {
		contents.Records = append(contents.Records, flagRecords...)
		if err := errors.Join(l.Write(flagRecords, false), l.Sync()); err != nil {
			return true, err
		}
	}
	// Beside an origin file, a watermark of an earlier log would make the next start discard this one.
	hasStaleWatermark := l.precedesWatermark && l.watermark.Remove() != nil
	if hasStaleWatermark || (originErr == nil && storedID == directoryID) {
		return isCopy, nil
	}
	return isCopy, durablefile.ReplaceFrame(l.fs, originPath, codec.AppendBytes(nil, []byte(directoryID)))
}
