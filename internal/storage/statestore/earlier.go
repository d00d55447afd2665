package statestore

import (
	"errors"
	"math"
	"os"
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
	"github.com/lindqvist-cooperative/ledger/internal/storage/durablefile"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore/idindex"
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

func (s *pruner) writeEarlierRanges(ranges []earlierRange) error {
	return durablefile.ReplaceFrame(s.config.FS, s.getPath(earlierRangesFileName), codec.AppendList(nil, ranges, earlierRange.appendTo))
}

// keepCurrentRange records the held history as an earlier range, which takes effect with the next installed snapshot.
func (s *pruner) keepCurrentRange() error {
	coverage, head := s.GetCoverage(), s.GetHead()
	ranges := slices.Clone(coverage.earlierRanges)
	if head.Checkpoint.LedgerSize > coverage.FirstPosition {
		ranges = append(ranges, earlierRange{Coverage: coverage, head: head})
	}
	return errors.Join(s.ids.Flush(), s.merkleNodes.Sync(), s.writeEarlierRanges(ranges))
}

func (s *pruner) openEarlierRanges() error {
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

// GetOldestBaseSlot returns the slot after which the oldest held range starts, even if that precedes a snapshot.
func (c *Coverage) GetOldestBaseSlot() protocol.Slot {
	if len(c.earlierRanges) > 0 {
		return c.earlierRanges[0].BaseSlot
	}
	return c.BaseSlot
}

// pruneEarlierRange is Prune for the oldest range from before a snapshot. Its own entries are archived already.
func (s *pruner) pruneEarlierRange(lastSlot protocol.Slot, yield func() error) (hasPruned bool, _ error) {
	ranges := slices.Clone(s.GetCoverage().earlierRanges)
	oldest := ranges[0]
	next, err := s.advanceBase(oldest, lastSlot)
	if err != nil || next.BaseHeight == oldest.BaseHeight {
		return false, err
	}
	isRemoved := next.BaseHeight == oldest.head.Height
	if ranges[0].Coverage = next; isRemoved {
		ranges = ranges[1:]
	}
	if err := s.prepareDeletion(oldest.Coverage, next, yield); err != nil {
		return false, err
	}
	if err := s.writeEarlierRanges(ranges); err != nil {
		return false, err
	}
	s.updateCoverage(func(current *Coverage) { current.earlierRanges = ranges })
	if isRemoved {
		return true, errors.Join(oldest.ids.Close(), s.config.FS.RemoveAll(s.getPath(oldest.getIDIndexName())))
	}
	return true, s.deleteBeforeBase(next)
}

// advanceBase returns the coverage of earlier with its base at its last chain block up to lastSlot.
func (s *pruner) advanceBase(earlier earlierRange, lastSlot protocol.Slot) (*Coverage, error) {
	endHeight, err := s.searchHeights(earlier.BaseHeight+1, earlier.head.Height, func(entry heightEntry) bool { return entry.Slot > lastSlot })
	if err != nil || endHeight == earlier.BaseHeight+1 {
		return earlier.Coverage, err
	}
	base, err := s.readHeightEntry(endHeight - 1)
	if err != nil {
		return nil, err
	}
	next := *earlier.Coverage
	next.BaseHeight, next.BaseSlot, next.FirstPosition, next.frontier = endHeight-1, base.Slot, base.ledgerSize, nil
	for _, node := range ListSubtrees(0, base.ledgerSize) {
		hash, err := s.readMerkleHash(earlier.Coverage, int(node.Level), node.Index)
		if err != nil {
			return nil, err
		}
		next.frontier = append(next.frontier, protocol.Hash(hash))
	}
	return &next, nil
}

// CheckRangeIsHeld returns a PrunedError if [first, end) starts in an earlier range and continues beyond it.
func (c *Coverage) CheckRangeIsHeld(first, end uint64) error {
	if selected, head := c.selectRange(first, Head{}); selected != c && end > head.Checkpoint.LedgerSize && head.Checkpoint.LedgerSize < c.FirstPosition {
		return c.newErrorAt(head.Checkpoint.LedgerSize)
	}
	return nil
}
