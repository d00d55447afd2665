package statestore

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
	"github.com/lindqvist-cooperative/ledger/internal/storage/durablefile"
	"github.com/lindqvist-cooperative/ledger/internal/storage/recordlog"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore/accounttable"
)

// The savepoint file is checksummed frames: a head, the image of the account table, the height that the
// store had reached after the image with the image's digest, the head's keyed state, and the extents. It also states that every other
// derived file is durable up to its head.
//
// Commits continue while the image is written, so an account in it may be newer than the head. That
// is harmless: the log has the commit already, it stores absolute balances, and Open replays all of it.
const (
	savepointFormatVersion = 1
	// commitReplayCostBytes is the fixed cost of replaying a commit, in bytes of commit record.
	commitReplayCostBytes = 4 << 10
	// largeReplaySizeBytes of commit records take several seconds to replay.
	largeReplaySizeBytes = 256 << 20
)

// savepointHead is the first frame of the savepoint file.
type savepointHead struct {
	genesisHash protocol.Hash
	location    recordlog.Location
	certificate *protocol.Certificate
	transitions []Transition
	coverage    Coverage
	summary     []byte
}

func (h *savepointHead) appendTo(buffer []byte) []byte {
	buffer = h.location.AppendTo(h.genesisHash.AppendTo(codec.AppendUint(buffer, savepointFormatVersion)))
	buffer = AppendTransitions(appendOptionalCertificate(buffer, h.certificate), h.transitions)
	return append(h.coverage.appendTo(buffer), h.summary...)
}

func readSavepointHead(reader *codec.Reader) *savepointHead {
	if version := reader.ReadUint("format version"); version != savepointFormatVersion {
		reader.Fail("format version is %d, expected %d", version, savepointFormatVersion)
	}
	return &savepointHead{
		genesisHash: protocol.ReadHash(reader),
		location:    recordlog.ReadLocation(reader),
		certificate: readOptionalCertificate(reader),
		transitions: ReadTransitions(reader),
		coverage:    *readCoverage(reader),
		summary:     reader.ReadRemainder(),
	}
}

// peekSavepoint returns the first frame of the savepoint in directory, or the zero value if there is none.
func peekSavepoint(fs vfs.FS, directory string) (*savepointHead, error) {
	head, err := durablefile.DecodeFile(fs, fs.PathJoin(directory, savepointFileName), readSavepointHead)
	if errors.Is(err, os.ErrNotExist) {
		return &savepointHead{}, nil
	}
	return head, err
}

func (h *savepointHead) getLedgerSize() uint64 {
	if h.certificate == nil {
		return h.coverage.FirstPosition
	}
	return h.certificate.Checkpoint.LedgerSize
}

// getSavepointInterval keeps the log to replay below half of the image's size, and below an eighth of a large image. Writing images
// thus costs a bounded amount per transfer, and a restart a constant per account.
func (s *committer) getSavepointInterval() (sizeBytes int) {
	imageSizeBytes := s.accounts.GetMemoryBytes() + s.GetHead().Records.CountRecords()*typicalRecordSizeBytes
	return max(s.limits.minSavepointIntervalBytes, min(imageSizeBytes/2, max(largeReplaySizeBytes, imageSizeBytes/8)))
}

func (s *committer) startSavepointIfDue() {
	isDue := s.bytesSinceLastSavepoint >= s.getSavepointInterval() || s.isSavepointRequested.Load()
	if !isDue || !s.isWritingSavepoint.CompareAndSwap(false, true) {
		return
	}
	s.bytesSinceLastSavepoint = 0
	head := s.head.Load()
	s.background.Go(func() {
		defer s.isWritingSavepoint.Store(false)
		if err := s.writeSavepoint(head); err != nil && s.ctx.Err() == nil {
			s.config.Logger.Error("savepoint failed", "error", err)
			s.cancel(err)
		}
	})
}

// WriteRequestedSavepoint writes the savepoint for which Prune waits, if any. Call it only before the first Commit,
// which would otherwise start that savepoint.
func (s *committer) WriteRequestedSavepoint() error {
	if !s.isSavepointRequested.Load() {
		return nil
	}
	s.bytesSinceLastSavepoint = 0
	return s.writeSavepoint(s.head.Load())
}

func (s *committer) writeSavepoint(head *headState) error {
	if err := errors.Join(s.ids.Flush(), s.history.Sync(), s.heights.Sync(), s.merkleNodes.Sync()); err != nil {
		return err
	}
	return s.replaceSavepoint(head, s.GetCoverage(), func(output io.Writer) error {
		digest, err := s.accounts.WriteImage(output)
		if err != nil {
			return err
		}
		return durablefile.WriteFrame(output, appendUints(nil, s.waitForAppliedHead().Height, digest))
	})
}

// replaceSavepoint writes the first frame of a savepoint, and writeImage the others.
func (s *committer) replaceSavepoint(head *headState, coverage *Coverage, writeImage func(io.Writer) error) error {
	if err := s.syncDecisionIndex(head.Summary); err != nil {
		return err
	}
	encodedHead := (&savepointHead{s.config.Network.GenesisHash, head.location, head.Certificate, head.transitions, *coverage, head.AppendTo(nil)}).appendTo(nil)
	err := durablefile.ReplaceInBackground(s.ctx, s.config.FS, s.getPath(savepointFileName), func(output io.Writer) error {
		if err := durablefile.WriteFrame(output, encodedHead); err != nil {
			return err
		}
		if err := writeImage(output); err != nil {
			return err
		}
		return errors.Join(writeRecordImage(output, head.Summary), s.writeExtents(output, coverage))
	})
	if err != nil {
		return err
	}
	s.savepointHeight.Store(head.Height)
	s.isSavepointRequested.Store(false)
	s.metrics.savepointCount.Inc()
	return nil
}

// readSavepoint loads the account table, adds the stored epochs to the Network and returns the
// savepoint's head, without its references. The table is consistent after a replay to imageHeight.
func (s *committer) readSavepoint() (head *headState, imageHeight uint64, err error) {
	file, err := s.config.FS.Open(s.getPath(savepointFileName))
	if err != nil {
		return nil, 0, err
	}
	defer file.Close()
	input := bufio.NewReader(file)
	if head, err = s.readSavepointHead(input); err == nil {
		s.accounts, err = accounttable.ReadImage(input)
	}
	if err == nil {
		imageHeight, err = durablefile.DecodeFrame(input, s.readImageTrailer)
	}
	if err == nil {
		err = readRecordImage(input, head.Summary)
	}
	if err == nil {
		s.updateCoverage(func(next *Coverage) { next.extents, err = readExtents(input) })
	}
	if err != nil {
		return nil, 0, durablefile.NewPathError("read", s.getPath(savepointFileName), err)
	}
	return head, imageHeight, nil
}

// readImageTrailer returns the image height, and compares the loaded table with its digest. An installed snapshot and a
// savepoint from before disk format 3 have no digest.
func (s *committer) readImageTrailer(reader *codec.Reader) (imageHeight uint64) {
	if imageHeight = reader.ReadUint("image height"); reader.HasMore() {
		if expected, actual := reader.ReadUint("account digest"), s.accounts.ComputeDigest(); actual != expected {
			reader.Fail("%w: the accounts have the digest %016x, expected %016x", ErrCorrupt, actual, expected)
		}
	}
	return imageHeight
}

func (s *committer) readSavepointHead(input io.Reader) (*headState, error) {
	stored, err := durablefile.DecodeFrame(input, readSavepointHead)
	if err != nil {
		return nil, err
	}
	network := s.config.Network
	if stored.genesisHash != network.GenesisHash {
		return nil, fmt.Errorf("it belongs to genesis %s, but the configured genesis is %s", stored.genesisHash, network.GenesisHash)
	}
	for _, transition := range stored.transitions {
		network.AddEpoch(transition.Configuration)
	}
	summary, err := ledger.DecodeSummary(stored.summary, network)
	if err != nil {
		return nil, err
	}
	s.coverage.Store(&stored.coverage)
	s.savepointHeight.Store(summary.Height)
	return &headState{Head: Head{summary, stored.certificate}, location: stored.location, transitions: slices.Clip(stored.transitions)}, nil
}
