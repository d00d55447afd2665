package votelog

import (
	"errors"

	"github.com/lindqvist-cooperative/ledger/internal/platform/storage/durablefile"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
)

// originFileName is in the log's directory, and holds the result of readFileID for that directory.
const originFileName = "origin"

// FlagCopy appends flagRecords to the log and to its contents if the log is intact but may be an old copy. The watermark
// decides that, since it exposes any old log unless it was copied too. Without one, the log's directory decides.
func (l *Log) FlagCopy(contents *Contents, flagRecords [][]byte) (isCopy bool, _ error) {
	originPath, directoryID := l.fs.PathJoin(l.directory, originFileName), readFileID(l.directory)
	storedID, originErr := durablefile.DecodeFile(l.fs, originPath, func(reader *codec.Reader) uint64 { return reader.ReadUint("file ID") })
	isCopy = originErr == nil && storedID != directoryID
	if l.watermark != nil {
		if _, watermarkID, err := l.watermark.readContent(); err == nil {
			isCopy = watermarkID != readFileID(l.watermark.path)
		}
	}
	// The flag is durable before the stored IDs are replaced.
	if isCopy = isCopy && contents.IsIntact; isCopy {
		contents.Records = append(contents.Records, flagRecords...)
		if err := errors.Join(l.Write(flagRecords, false), l.Sync()); err != nil {
			return true, err
		}
	}
	if originErr == nil && storedID == directoryID {
		return isCopy, nil
	}
	return isCopy, durablefile.ReplaceFrame(l.fs, originPath, codec.AppendUint(nil, directoryID))
}
