package ledger

import (
	"iter"
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// IterateUnpositionedBytes yields the producer of each block that has operations without a position, and their
// encoded size. Every node stores those bytes, and no quota of the ledger covers them. The first copy of a buffered
// batch does not count, since its operations get their positions later.
func (d *Diff) IterateUnpositionedBytes() iter.Seq2[protocol.MemberIndex, int] {
	return func(yield func(protocol.MemberIndex, int) bool) {
		var encoded []byte
		outcomes, buffered := d.Outcomes, map[protocol.Hash]bool{}
		for _, block := range d.Blocks {
			sizeBytes := 0
			for _, batch := range block.Batches {
				isBuffered := outcomes[0] == protocol.OutcomeDeferred && !buffered[batch.Digest] && d.hasBufferedOrResumed(batch)
				if isBuffered {
					buffered[batch.Digest] = true
				}
				for index := range batch.Operations {
					if !outcomes[index].HasPosition() && !isBuffered {
						encoded = batch.Operations[index].AppendTo(encoded[:0])
						sizeBytes += len(encoded)
					}
				}
				outcomes = outcomes[len(batch.Operations):]
			}
			if sizeBytes > 0 && !yield(block.Producer, sizeBytes) {
				return
			}
		}
	}
}

func (d *Diff) hasBufferedOrResumed(batch *protocol.Batch) bool {
	sequence, _ := batch.GetSequence()
	return d.Records.HasBufferedBatch(batch.Member, sequence) ||
		slices.ContainsFunc(d.Resumed, func(resumed ResumedBatch) bool { return resumed.Digest == batch.Digest })
}
