package outbox

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
)

// sequence is the node's view of a protocol.Sequence. The router resends each batch until it is in a final block. If the
// ledger defers it there, and then does not execute it, the machine sends it again.
type sequence struct {
	id        protocol.SequenceID
	nextIndex uint32
	batches   []sequenceBatch // The last indexes before nextIndex, from the first batch with a pending row on.
	// markedHeight is that of the last diff that markDeferredBatches has applied to the sequence, or 0.
	markedHeight uint64
}

type sequenceBatch struct {
	rows []*record
	// isDeferred is set if a final block gave the batch protocol.OutcomeDeferred after the machine last sent it.
	isDeferred bool
}

// isFinished is true for nil.
func (s *sequence) isFinished() bool { return s == nil || len(s.batches) == 0 }

// getExtension returns the extension of s.batches[offset].
func (s *sequence) getExtension(offset int) protocol.Sequence {
	return protocol.Sequence{ID: s.id, Index: s.nextIndex - uint32(len(s.batches)-offset), IsDue: offset == 0}
}

// newSequenceID returns an ID that differs between the member's nodes, and between the runs of one node.
func (s *rowSequencer) newSequenceID(firstRow *record) protocol.SequenceID {
	s.sequenceCount++
	seed := codec.AppendUint(codec.AppendBool(firstRow.operation.Hash.AppendTo(nil), s.config.IsSecondary), s.sequenceCount)
	digest := sha256.Sum256(binary.BigEndian.AppendUint64(seed, uint64(s.config.GetTime().UnixNano())))
	return protocol.SequenceID(digest[:])
}

func (s *rowSequencer) startSequence(firstRow *record) *sequence {
	started := &sequence{id: s.newSequenceID(firstRow)}
	s.sequences = append(s.sequences, started)
	return started
}

// appendBatch sends rows as the next batch of target.
func (s *rowSequencer) appendBatch(target *sequence, rows []*record) {
	for _, row := range rows {
		row.sequence = target
	}
	if s.extendOpenBatch(target, rows) {
		return
	}
	target.batches, target.nextIndex = append(target.batches, sequenceBatch{rows: rows}), target.nextIndex+1
	isSent := s.sendRows(rows, new(target.getExtension(len(target.batches)-1)))
	s.shared.isBatchOpen = isSent && s.shared.isReleasing && target == s.shared.sequence
}

// markDeferredBatches sets sequenceBatch.isDeferred for the batches in the blocks of diff. If the machine has skipped
// commits, as it does before the proven epoch, any batch may have been deferred there.
func (s *rowSequencer) markDeferredBatches(diff *ledger.Diff) {
	if len(s.sequences) == 0 {
		return
	}
	for _, own := range s.sequences {
		if diff.Height > max(own.markedHeight, s.final.Height)+1 {
			for offset := range own.batches {
				own.batches[offset].isDeferred = true
			}
		}
		own.markedHeight = diff.Height
	}
	for batch, outcomes := range diff.IterateBatches() {
		if batch.Member != s.config.Self || outcomes[0] != protocol.OutcomeDeferred {
			continue
		}
		extension, _ := batch.GetSequence()
		for _, own := range s.sequences {
			if firstIndex := own.getExtension(0).Index; own.id == extension.ID && firstIndex <= extension.Index && extension.Index < own.nextIndex {
				own.batches[extension.Index-firstIndex].isDeferred = true
			}
		}
	}
}

// advanceSequences follows a commit. It forgets the finished batches, and resends those that the ledger has dropped.
func (s *rowSequencer) advanceSequences() {
	s.sequences = slices.DeleteFunc(s.sequences, func(own *sequence) bool {
		for len(own.batches) > 0 && !slices.ContainsFunc(own.batches[0].rows, s.isSendable) {
			own.batches[0], own.batches = sequenceBatch{}, own.batches[1:]
		}
		// While the router still has the first batch, the ledger would drop the later ones again.
		if len(own.batches) > 0 && own.batches[0].isDeferred {
			s.resendBatches(own)
		}
		return own.isFinished()
	})
}

// resendBatches sends the batches of own that are neither in transit nor buffered. It also sends a buffered first batch that
// waits for an earlier one, whose rows have ended in another way: through another node, a cancellation or their expiry.
func (s *rowSequencer) resendBatches(own *sequence) {
	records, self := s.final.Records, s.config.Self
	for offset := range own.batches {
		batch, extension := &own.batches[offset], own.getExtension(offset)
		isBlocked := extension.IsDue && records.GetNextBatchIndex(self, own.id) < extension.Index
		if batch.isDeferred && (isBlocked || !records.HasBufferedBatch(self, extension)) {
			batch.isDeferred = false
			s.sendRows(batch.rows, &extension)
			s.metrics.resentSequenceBatches.Inc()
		}
	}
}
