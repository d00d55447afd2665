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

func (l *Log) writeOrigin() error {
	return durablefile.ReplaceFrame(l.fs, l.fs.PathJoin(l.directory, originFileName), codec.AppendBytes(nil, []byte(durablefile.GetFileID(l.directory))))
}

// isInOriginalDirectory is true for a log of a release that recorded no origin.
func (l *Log) isInOriginalDirectory() bool {
	storedID, err := durablefile.DecodeFile(l.fs, l.fs.PathJoin(l.directory, originFileName), readFileID)
	if errors.Is(err, os.ErrNotExist) {
		return !l.hasIdentity()
	}
	return err == nil && durablefile.HasFileID(l.directory, storedID)
}

// FlagCopy appends flagRecords to the log and to its contents if the log is intact but may be an old copy: its directory or
// its watermark is a copy, or the watermark is lost. It must precede the first Write after OpenWithWatermark.
// It also flags a log with mayPrecedeFirstVote, but returns false for it, because every upgraded subscriber has such a log.
func (l *Log) FlagCopy(contents *Contents, flagRecords [][]byte) (isCopy bool, err error) {
	// The flag is durable before the stored IDs are replaced.
	if isCopy = contents.IsIntact && (l.isUnconfirmed || !l.isInOriginalDirectory()); isCopy || l.mayPrecedeFirstVote {
		contents.Records = append(contents.Records, flagRecords...)
		if err := errors.Join(l.appendEntry(flagRecords, false), l.log.Sync()); err != nil {
			return true, err
		}
	}
	switch {
	case !l.ownsWatermark && (!contents.IsIntact || !l.hasIdentity()):
		return isCopy, l.MarkAsLatest(l.watermark)
	case !l.ownsWatermark && isCopy: // The ID stays, because the watermark's volume may only be unmounted.
		return true, l.writePendingIdentity(l.identity.id, l.watermark)
	case !l.ownsWatermark:
		return false, nil
	case !l.hasIdentity(): // An earlier release has written the log.
		if err := l.MarkAsLatest(l.watermark); err != nil {
			return isCopy, err
		}
	case isCopy:
		if err := l.writeOrigin(); err != nil {
			return isCopy, err
		}
	}
	if l.identity.isPending && l.watermark.IsSharedWithEarlierRelease {
		l.ownsWatermark = false // The first vote claims it.
		return isCopy, nil
	}
	if l.identity.isPending { // Also after a crash has interrupted claimWatermark.
		return isCopy, l.claimWatermark()
	}
	l.watermark.advanceTo(l.identity.id, l.last)
	return isCopy, nil
}
