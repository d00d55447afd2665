package votelog

import (
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
	"github.com/lindqvist-cooperative/ledger/internal/storage/durablefile"
	"github.com/lindqvist-cooperative/ledger/internal/storage/recordlog"
)

// identityFileName is in the log's directory, and holds its logIdentity and its own file ID. A log of release 0.4.0 or earlier has none.
const identityFileName = "identity"

// logIdentity distinguishes a log from every other log of its signer.
type logIdentity struct {
	id protocol.Hash
	// isPending is set until the first vote under id. The watermark keeps the value initialWatermark for that long, so a
	// start on an empty volume leaves the earlier log valid. Whichever of the two logs votes first invalidates the other.
	isPending        bool
	initialWatermark logPosition
}

func (l *Log) readIdentity() (err error) {
	path := l.fs.PathJoin(l.directory, identityFileName)
	l.identity, err = durablefile.DecodeFile(l.fs, path, func(reader *codec.Reader) logIdentity {
		identity := logIdentity{protocol.ReadHash(reader), reader.ReadBool("pending flag"),
			logPosition{protocol.ReadHash(reader), recordlog.ReadLocation(reader), protocol.ReadHash(reader)}}
		// The first vote replaces the file, so a pending identity in a file with another ID may precede that vote.
		l.isUnconfirmed = !durablefile.HasFileID(path, readFileID(reader)) && identity.isPending
		return identity
	})
	if errors.Is(err, os.ErrNotExist) {
		return nil
	}
	return err
}

func (l *Log) writeIdentity(identity logIdentity) error {
	initial := identity.initialWatermark
	payload := initial.genesisHash.AppendTo(codec.AppendBool(identity.id.AppendTo(nil), identity.isPending))
	payload = initial.logID.AppendTo(initial.location.AppendTo(payload))
	l.identity = identity
	path := l.fs.PathJoin(l.directory, identityFileName)
	return durablefile.Replace(l.fs, path, func(file vfs.File) error {
		return durablefile.WriteFrame(file, codec.AppendBytes(payload, []byte(durablefile.GetFileID(path+durablefile.TemporarySuffix))))
	})
}

func (l *Log) hasIdentity() bool { return l.identity.id != protocol.Hash{} }

func generateLogID() (id protocol.Hash) {
	rand.Read(id[:])
	return id
}

// MarkAsLatest gives the log a new identity, which is valid until another log changes watermark. With a nil watermark it is
// valid only where no log of the ledger has voted. The caller vouches that the log has, or accounts for, every earlier vote.
func (l *Log) MarkAsLatest(watermark *Watermark) error {
	return l.writePendingIdentity(generateLogID(), watermark)
}

func (l *Log) writePendingIdentity(id protocol.Hash, watermark *Watermark) error {
	stored, err := watermark.readStored()
	if err != nil {
		return err
	}
	if err := errors.Join(l.Sync(), l.writeOrigin()); err != nil {
		return err
	}
	l.ownsWatermark = false
	return l.writeIdentity(logIdentity{id, true, stored.logPosition})
}

// compareWithWatermark returns ErrCorrupt if the watermark shows that the signer has voted beyond this intact log.
// It sets ownsWatermark if the watermark is this log's, and isUnconfirmed unless it shows that the log is the latest.
func (l *Log) compareWithWatermark(contents Contents) error {
	stored, err := l.watermark.readStored()
	if err != nil {
		return err
	}
	l.isUnconfirmed = l.isUnconfirmed || stored.isUnreliable
	switch {
	case l.identity.isPending && l.identity.initialWatermark == stored.logPosition:
	case !stored.isForThisLedger && l.hasIdentity():
		l.isUnconfirmed = l.isUnconfirmed || !l.identity.isPending || l.identity.initialWatermark != logPosition{}
	case !stored.isForThisLedger: // Only the releases that wrote an origin file kept a watermark.
		l.isUnconfirmed = l.isUnconfirmed || (hasOriginFile(l.fs, l.directory) && l.containsVote(contents.Records))
		l.mayPrecedeFirstVote = !l.containsVote(contents.Records)
	// A watermark without an ID is of an earlier release, which cannot have used a log that has voted under its ID. A copy may only be old.
	case stored.logID != l.identity.id && (stored.logID != protocol.Hash{} || (!stored.isUnreliable && !l.identity.isPending)):
		return fmt.Errorf("%w: the vote log is outdated: %s shows that another log has voted since", recordlog.ErrCorrupt, l.watermark.path)
	case l.last.Compare(stored.location) < 0:
		return fmt.Errorf("%w: the vote log is an old copy: it ends at %+v, but %s shows that it had reached %+v", recordlog.ErrCorrupt, l.last, l.watermark.path, stored.location)
	default:
		l.ownsWatermark = true
	}
	return nil
}

func (l *Log) containsVote(records [][]byte) bool {
	return l.watermark.IsVoteRecord == nil || slices.ContainsFunc(records, l.watermark.IsVoteRecord)
}

// claimWatermark durably makes the watermark name this log, which invalidates every other.
func (l *Log) claimWatermark() error {
	if err := l.Sync(); err != nil {
		return err
	}
	l.watermark.advanceTo(l.identity.id, l.last)
	if err := l.watermark.writeLatest(true); err != nil {
		return fmt.Errorf("write the watermark before the vote log's first vote: %w", err)
	}
	l.ownsWatermark = true
	return l.writeIdentity(logIdentity{id: l.identity.id})
}
