package statestore

import (
	"errors"
	"math"
	"os"
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/platform/storage/durablefile"
	"github.com/lindqvist-cooperative/ledger/internal/platform/storage/statestore/idindex"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
)

// earlierRange is the part of the ledger that the store held when it installed a snapshot. Its chain
// records, heights, Merkle nodes, blocks and ID index stay in their files, so it is still served.
type earlierRange struct {
	*Coverage
	head Head           // Has only the height, the checkpoint and the certificate.
	ids  *idindex.Index // Read-only, and without filters in memory.
}

func (r earlierRange) appendTo(buffer []byte) []byte {
	return r.head.Certificate.AppendTo(codec.AppendUint(r.Coverage.appendTo(buffer), r.head.Height))
}

func readEarlierRanges(reader *codec.Reader) []earlierRange {
	return codec.ReadList(reader, "range count", math.MaxInt, func(reader *codec.Reader) earlierRange {
		coverage, height, certificate := readCoverage(reader), reader.ReadUint("height"), protocol.ReadCertificate(reader)
		return earlierRange{Coverage: coverage, head: Head{&ledger.Summary{Height: height, Checkpoint: certificate.Checkpoint}, certificate}}
	})
}

// selectRange returns the earlier range that has position with its head, or else c and head.
func (c *Coverage) selectRange(position uint64, head Head) (*Coverage, Head) {
	for _, earlier := range c.earlierRanges {
		if earlier.FirstPosition <= position && position < earlier.head.Checkpoint.LedgerSize {
			return earlier.Coverage, earlier.head
		}
	}
	return c, head
}

func (c *Coverage) usesIDIndex(name string) bool {
	return name == c.getIDIndexName() || slices.ContainsFunc(c.earlierRanges, func(earlier earlierRange) bool { return earlier.usesIDIndex(name) })
}

func (s *Store) writeEarlierRanges(ranges []earlierRange) error {
	return durablefile.ReplaceFrame(s.config.FS, s.getPath(earlierRangesFileName), codec.AppendList(nil, ranges, earlierRange.appendTo))
}

// keepCurrentRange records the held history as an earlier range, which takes effect with the next installed snapshot.
func (s *Store) keepCurrentRange() error {
	coverage, head := s.GetCoverage(), s.GetHead()
	ranges := slices.Clone(coverage.earlierRanges)
	if head.Checkpoint.LedgerSize > coverage.FirstPosition {
		ranges = append(ranges, earlierRange{Coverage: coverage, head: head})
	}
	return errors.Join(s.ids.Flush(), s.merkleNodes.Sync(), s.writeEarlierRanges(ranges))
}

func (s *Store) openEarlierRanges() error {
	ranges, err := durablefile.DecodeFile(s.config.FS, s.getPath(earlierRangesFileName), readEarlierRanges)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	for _, earlier := range ranges {
		if earlier.snapshotHeight >= s.GetCoverage().snapshotHeight {
			break // Its installation was interrupted.
		}
		config := s.getIDIndexConfig(earlier.Coverage, math.MaxUint64)
		config.MemtableEntryCount = 1
		if earlier.ids, err = idindex.Open(config); err != nil {
			return err
		}
		s.updateCoverage(func(next *Coverage) { next.earlierRanges = append(next.earlierRanges, earlier) })
	}
	return nil
}

// findEarlierEntry returns the latest entry with key in the ID indexes of the earlier ranges, or nil.
func (s *Store) findEarlierEntry(key protocol.OperationKey) (*ledger.Entry, error) {
	return readCovered(s, func(coverage *Coverage) (*ledger.Entry, error) {
		for _, earlier := range slices.Backward(coverage.earlierRanges) {
			consumption, isFound, err := earlier.ids.FindInHistory(key)
			if err != nil {
				return nil, err
			}
			if isFound {
				entry, err := s.readEntry(s.GetHead(), consumption.Position)
				return &entry, err
			}
		}
		return nil, nil
	})
}

// PruneEarlierRanges stops serving each range from before a snapshot that ends at or before lastSlot, and
// reports whether one remains. While one does, no block may be deleted. The goroutine of Prune calls it.
func (s *Store) PruneEarlierRanges(lastSlot protocol.Slot) (hasRemainder bool, _ error) {
	ranges := s.GetCoverage().earlierRanges
	for len(ranges) > 0 && ranges[0].head.Checkpoint.Slot <= lastSlot {
		oldest := ranges[0]
		ranges = ranges[1:]
		if err := s.keepProposals(oldest.Coverage, &Coverage{FirstPosition: oldest.head.Checkpoint.LedgerSize}); err != nil {
			return true, err
		}
		if err := s.writeEarlierRanges(ranges); err != nil {
			return true, err
		}
		s.updateCoverage(func(next *Coverage) { next.earlierRanges = ranges })
		if err := errors.Join(oldest.ids.Close(), s.config.FS.RemoveAll(s.getPath(oldest.getIDIndexName()))); err != nil {
			return true, err
		}
	}
	return len(ranges) > 0, nil
}
