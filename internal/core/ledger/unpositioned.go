package ledger

import (
	"iter"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// IterateUnpositionedBytes yields the producer of each block that has operations without a position, and their
// encoded size. Every node stores those bytes, and no quota of the ledger covers them.
func (d *Diff) IterateUnpositionedBytes() iter.Seq2[protocol.MemberIndex, int] {
	return func(yield func(protocol.MemberIndex, int) bool) {
		var encoded []byte
		outcomes := d.Outcomes
		for _, block := range d.Blocks {
			sizeBytes := 0
			for _, batch := range block.Batches {
				for index := range batch.Operations {
					if !outcomes[index].HasPosition() {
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
