package ledger

import (
	"iter"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// IterateUnpositionedBytes yields the producer of each block that has operations without a position, and their
// encoded size at this node. It stores those bytes, and no quota of the ledger covers them. A batch of Buffered counts with
// its outcomes in Resumed, and not at all if it still waits.
func (d *Diff) IterateUnpositionedBytes() iter.Seq2[protocol.MemberIndex, int] {
	return func(yield func(protocol.MemberIndex, int) bool) {
		var encoded []byte
		remaining, laterOutcomes := d.Outcomes, d.collectBufferedOutcomes()
		for _, block := range d.Blocks {
			sizeBytes := 0
			for _, batch := range block.Batches {
				outcomes := remaining[:len(batch.Operations)]
				remaining = remaining[len(outcomes):]
				if later, isBuffered := laterOutcomes[batch.Digest]; isBuffered {
					outcomes = later
					delete(laterOutcomes, batch.Digest) // Only the first copy enters the buffer.
				}
				for index, outcome := range outcomes {
					if !outcome.HasPosition() {
						encoded = batch.Operations[index].AppendTo(encoded[:0])
						sizeBytes += len(encoded)
					}
				}
			}
			if sizeBytes > 0 && !yield(block.Producer, sizeBytes) {
				return
			}
		}
	}
}

// collectBufferedOutcomes maps the digest of each batch of Buffered to its outcomes in Resumed, or to nil.
func (d *Diff) collectBufferedOutcomes() map[protocol.Hash][]protocol.Outcome {
	outcomes := make(map[protocol.Hash][]protocol.Outcome, len(d.Buffered))
	for _, batch := range d.Buffered {
		outcomes[batch.Digest] = nil
	}
	for _, batch := range d.Resumed {
		if _, isBuffered := outcomes[batch.Digest]; isBuffered {
			outcomes[batch.Digest] = batch.Outcomes
		}
	}
	return outcomes
}
