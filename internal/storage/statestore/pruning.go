package statestore

import (
	"errors"
	"fmt"
	"math"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
	"github.com/lindqvist-cooperative/ledger/internal/storage/durablefile"
	"github.com/lindqvist-cooperative/ledger/internal/storage/pebbledb"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore/memberhistory"
)

// A pruning step ends at the first finalization beyond one of these, which bounds its batch and its duration.
const (
	maxStepEntryCount  = 1 << 19
	maxStepHeightCount = 1 << 13
	maxStepBatchBytes  = 8 << 20
)

// Prune takes one step toward deleting the history up to lastSlot, and reports whether it made progress.
// The member's own entries stay. It calls yield between chain blocks. One goroutine may call it.
func (s *pruner) Prune(lastSlot protocol.Slot, yield func() error) (bool, error) {
	if len(s.GetCoverage().earlierRanges) > 0 {
		return s.pruneEarlierRange(lastSlot, yield)
	}
	previous, savepointHeight := s.GetCoverage(), s.savepointHeight.Load()
	endHeight, err := s.searchHeights(previous.BaseHeight+1, s.GetHead().Height, func(entry heightEntry) bool { return entry.Slot > lastSlot })
	if err != nil {
		return false, err
	}
	// A restart replays the chain log from the savepoint on.
	if endHeight-1 > savepointHeight {
		s.isSavepointRequested.Store(true)
	}
	next, err := s.archiveStep(previous, min(endHeight-1, savepointHeight), yield)
	if err != nil || next == previous {
		return false, err
	}
	if err := s.prepareDeletion(previous, next, yield); err != nil {
		return false, err
	}
	if position, slot := s.ids.FindDeletablePrefix(next.FirstPosition); position > next.FirstIndexedPosition {
		next.FirstIndexedPosition, next.FirstIndexedSlot = position, max(next.FirstIndexedSlot, slot+1)
	}
	if err := durablefile.Replace(s.config.FS, s.getPath(coverageFileName), func(file vfs.File) error {
		return errors.Join(durablefile.WriteFrame(file, next.appendTo(nil)), s.writeExtents(file, next))
	}); err != nil {
		return false, err
	}
	s.updateCoverage(func(current *Coverage) {
		next.Gaps, next.extents = current.Gaps, current.extents // The backfill may have shortened them during the step.
		*current = *next
	})
	return true, errors.Join(s.deleteBeforeBase(next), s.ids.DeleteBefore(next.FirstIndexedPosition))
}

// prepareDeletion durably keeps what must outlive the entries between the bases of previous and next.
func (s *pruner) prepareDeletion(previous, next *Coverage, yield func() error) error {
	if err := s.keepProposals(previous, next); err != nil || s.config.KeepEntries == nil {
		return err
	}
	return s.config.KeepEntries(previous.FirstPosition, next.FirstPosition, yield)
}

// deleteBeforeBase deletes the chain records, heights and Merkle nodes that precede the oldest held range.
func (s *pruner) deleteBeforeBase(oldest *Coverage) error {
	base, err := s.readHeightEntry(oldest.BaseHeight)
	if err != nil {
		return err
	}
	return errors.Join(
		s.log.DeleteBefore(base.location),
		s.heights.DeleteBefore(oldest.BaseHeight-s.countReferences(oldest.BaseHeight)), s.merkleNodes.DeleteBefore(countStoredMerkleNodes(oldest.FirstPosition)),
	)
}

// archiveAll archives the own entries up to the head, and returns the coverage whose base is there.
func (s *pruner) archiveAll(yield func() error) (coverage *Coverage, err error) {
	headHeight := s.GetHead().Height
	for coverage = s.GetCoverage(); err == nil && coverage.BaseHeight < headHeight; {
		coverage, err = s.archiveStep(coverage, headHeight, yield)
	}
	return coverage, err
}

// archiveStep archives the own entries from the base of previous up to a finalization at or below
// maxHeight. It returns the coverage whose base is there, or previous if there is none.
func (s *pruner) archiveStep(previous *Coverage, maxHeight uint64, yield func() error) (next *Coverage, err error) {
	for ; maxHeight > previous.BaseHeight; maxHeight-- {
		if record, err := s.ReadChainRecord(maxHeight); err != nil {
			return nil, err
		} else if record.Certificate != nil {
			break
		}
	}
	if maxHeight <= previous.BaseHeight {
		return previous, nil
	}
	next = new(*previous)
	return next, s.archive.useDatabase(func(database *pebbledb.DB) error {
		writer := newArchiveWriter(database.NewBatch(), s.config.Self, s.GetLogFormat(), previous)
		defer writer.batch.Close()
		var entries []ledger.Entry
		for height := previous.BaseHeight + 1; ; height++ {
			record, err := s.ReadChainRecord(height)
			if err == nil {
				entries, err = s.appendEntries(entries[:0], &record, 0, math.MaxUint64)
			}
			if err = errors.Join(err, yield()); err != nil {
				return err
			}
			if writer.addEntries(entries); record.Checkpoint.EndsEpoch() { // A removed member needs its proofs in this ledger size.
				for _, node := range writer.frontier {
					writer.addNode(node)
				}
			}
			isFull := record.Checkpoint.LedgerSize-previous.FirstPosition >= maxStepEntryCount ||
				height-previous.BaseHeight >= maxStepHeightCount || writer.batch.Len() >= maxStepBatchBytes
			if height == maxHeight || (isFull && record.Certificate != nil) {
				next.BaseHeight, next.BaseSlot, next.FirstPosition = height, record.Checkpoint.Slot, record.Checkpoint.LedgerSize
				next.frontier = writer.listFrontierHashes()
				if root := ledger.ComputeLogRoot(next.frontier); root != record.Checkpoint.LogRoot {
					return fmt.Errorf("%w: the stored entries up to ledger size %d have the log root %s, expected %s", ErrCorrupt, next.FirstPosition, root, record.Checkpoint.LogRoot)
				}
				return s.commitArchiveStep(writer, record.Certificate)
			}
		}
	})
}

// subtree is a perfect subtree of the Merkle log.
type subtree struct {
	ledger.MerkleNode
	hasOwnEntry bool
}

// listFrontierNodes returns the nodes of the frontier at the base.
func (c *Coverage) listFrontierNodes() (nodes []subtree) {
	for level := 63; level >= 0; level-- {
		if index := c.FirstPosition >> level; index%2 == 1 {
			nodes = append(nodes, subtree{MerkleNode: ledger.MerkleNode{Level: uint8(level), Index: index - 1, Hash: c.frontier[len(nodes)]}})
		}
	}
	return nodes
}

// archiveWriter rebuilds the Merkle log over one step, and keeps the nodes on the own entries' audit paths.
type archiveWriter struct {
	format      protocol.LogFormat
	batch       *pebbledb.Batch
	self        protocol.MemberIndex
	frontier    []subtree
	omitsSlots  bool
	hasOwnEntry bool
	err         error
}

func newArchiveWriter(batch *pebbledb.Batch, self protocol.MemberIndex, format protocol.LogFormat, coverage *Coverage) *archiveWriter {
	frontier := coverage.listFrontierNodes()
	// Any earlier subtree may have an own entry, whose return needs an audit path in the latest log.
	for index := range frontier {
		frontier[index].hasOwnEntry = true
	}
	return &archiveWriter{batch: batch, self: self, format: format, frontier: frontier}
}

func (w *archiveWriter) setValue(key, value []byte) {
	w.err = errors.Join(w.err, w.batch.Set(key, value, nil))
}

func (w *archiveWriter) addNode(node subtree) {
	w.setValue(getMerkleKey(int(node.Level), node.Index), node.Hash.AppendTo(nil))
}

// addEntries appends consecutive entries to the log.
func (w *archiveWriter) addEntries(entries []ledger.Entry) {
	var lastOwnSlot protocol.Slot // No entry has slot 0.
	for _, entry := range entries {
		leaf := ledger.MerkleNode{Index: entry.Position, Hash: entry.ComputeLeafHash(w.format)}
		isOwn := memberhistory.IsParty(w.self, entry.Operation)
		if isOwn && entry.Slot != lastOwnSlot && !w.omitsSlots {
			w.setValue(getNumberKey(slotKeyPrefix, uint64(entry.Slot)), codec.AppendUint(nil, entry.Position))
			lastOwnSlot = entry.Slot
		}
		w.hasOwnEntry = w.hasOwnEntry || isOwn
		w.appendSubtree(subtree{leaf, isOwn})
	}
}

// appendSubtree appends node, which starts where the log ends, and keeps each sibling of an own entry's ancestor.
func (w *archiveWriter) appendSubtree(node subtree) {
	for ; node.Index%2 == 1; w.frontier = w.frontier[:len(w.frontier)-1] {
		left := w.frontier[len(w.frontier)-1]
		if left.hasOwnEntry {
			w.addNode(node)
		}
		if node.hasOwnEntry {
			w.addNode(left)
		}
		node = subtree{ledger.MerkleNode{Level: node.Level + 1, Index: node.Index / 2, Hash: ledger.HashChildren(left.Hash, node.Hash)}, left.hasOwnEntry || node.hasOwnEntry}
	}
	w.frontier = append(w.frontier, node)
}

func (w *archiveWriter) listFrontierHashes() (hashes []protocol.Hash) {
	for _, node := range w.frontier {
		hashes = append(hashes, node.Hash)
	}
	return hashes
}

// commitArchiveStep makes the step of writer durable. Its log must have the root of certificate.
func (s *pruner) commitArchiveStep(writer *archiveWriter, certificate *protocol.Certificate) error {
	if err := writer.addCertificate(certificate); err != nil || writer.batch.Empty() {
		return err
	}
	return s.archive.commitBatch(writer.batch)
}

// addCertificate completes the proofs of the own entries, and returns the error of any write.
func (w *archiveWriter) addCertificate(certificate *protocol.Certificate) error {
	if w.hasOwnEntry {
		for _, node := range w.frontier {
			w.addNode(node)
		}
		w.setValue(getNumberKey(certificateKeyPrefix, certificate.Checkpoint.LedgerSize), certificate.AppendTo(nil))
	}
	return w.err
}
