package submission

import (
	"iter"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// sequenceBatchesPerBlock makes the batches of a sequence small enough to fill a message of any size. They are signed
// before their producers are selected.
const sequenceBatchesPerBlock = 2 * minBlockBatchCount

// sharedBatch collects the rows of small ordered requests until the send deadline, so that they share one signature.
type sharedBatch struct {
	operations []protocol.Operation
	usage      usage // It is part of Router.newUsage.
}

func getSequenceBatchLimits(network *protocol.Network) usage {
	return getBlockLimits(network).scaleLimits(1, sequenceBatchesPerBlock)
}

// CountMaxBatchCapacity returns how many of the first operations one call of Router.AddRows can take.
func CountMaxBatchCapacity(network *protocol.Network, operations iter.Seq[*protocol.Operation]) int {
	return countBatchCapacity(operations, getDispatchLimits(getBlockLimits(network)))
}

// CountSequenceBatchCapacity returns how many of the first operations form the next batch of a sequence.
func CountSequenceBatchCapacity(network *protocol.Network, operations iter.Seq[*protocol.Operation]) int {
	return countBatchCapacity(operations, getSequenceBatchLimits(network))
}

// AddRows queues operations of the node's member for one batch, so that they execute in their order. Their number is at
// most that from CountMaxBatchCapacity. sequence may be nil. The router owns the slice.
func (r *Router) AddRows(operations []protocol.Operation, sequence *protocol.Sequence) {
	if sequence != nil {
		r.queueOwnBatch(operations, protocol.Extensions(nil).ReplaceValue(protocol.ExtensionSequence, sequence.AppendTo(nil)))
		return
	}
	var added usage
	for index := range operations {
		added = added.addLimits(measureOperation(&operations[index]))
	}
	if !r.shared.usage.addLimits(added).addLimits(usage{batchOverheadBytes, 0, 1}).isWithin(clampToBatch(getSequenceBatchLimits(r.config.Network))) {
		r.queueSharedBatch()
	}
	r.shared = sharedBatch{append(r.shared.operations, operations...), r.shared.usage.addLimits(added)}
	r.newUsage = r.newUsage.addLimits(added)
}

func (r *Router) queueSharedBatch() {
	shared := r.shared
	r.shared, r.newUsage = sharedBatch{}, r.newUsage.subtractLimits(shared.usage)
	r.queueOwnBatch(shared.operations, nil)
}

func (r *Router) queueOwnBatch(operations []protocol.Operation, extensions protocol.Extensions) {
	if batch := r.signBatch(operations, extensions); batch != nil {
		r.queueBatch(batch, true)
	}
}
