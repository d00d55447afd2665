package submission

import (
	"iter"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// BlockLimits is an amount of each resource that bounds a block.
type BlockLimits struct{ SizeBytes, OperationCount, SignatureCount int }

// usage is the block capacity that some batches take.
type usage = BlockLimits

func getBlockLimits(network *protocol.Network) BlockLimits {
	return BlockLimits(network.GetCurrentEpoch().GetBlockLimits(network.Timing))
}

// getGrownLimits returns the limits that the next blocks will probably have. A batch must fit getBlockLimits.
func (r *Router) getGrownLimits() BlockLimits {
	return BlockLimits(r.epoch.GetGrownBlockLimits(r.config.Network.Timing, r.history.schedule.BlockGrowthPercent))
}

func measureBlock(block *protocol.Block) usage {
	return usage{int(block.BodySizeBytes), int(block.OperationCount), len(block.Batches)}
}

func measureBatch(batch *protocol.Batch) usage {
	return usage{batch.GetSizeBytes(), len(batch.Operations), batch.CountSignatures()}
}

func measureOperation(operation *protocol.Operation) usage {
	measured := usage{SizeBytes: operation.GetMaxSizeBytes(), OperationCount: 1}
	if operation.Kind == protocol.KindExchange {
		measured.SignatureCount = 1
	}
	return measured
}

func (l BlockLimits) addLimits(other BlockLimits) BlockLimits {
	return BlockLimits{l.SizeBytes + other.SizeBytes, l.OperationCount + other.OperationCount, l.SignatureCount + other.SignatureCount}
}

func (l BlockLimits) subtractLimits(other BlockLimits) BlockLimits {
	return l.addLimits(other.scaleLimits(-1, 1))
}

func (l BlockLimits) scaleLimits(numerator, denominator int) BlockLimits {
	return BlockLimits{l.SizeBytes * numerator / denominator, l.OperationCount * numerator / denominator, l.SignatureCount * numerator / denominator}
}

func (l BlockLimits) clampLimits(limits BlockLimits) BlockLimits {
	return BlockLimits{min(l.SizeBytes, limits.SizeBytes), min(l.OperationCount, limits.OperationCount), min(l.SignatureCount, limits.SignatureCount)}
}

func (l BlockLimits) isWithin(limits BlockLimits) bool { return l.clampLimits(limits) == l }

// wholeShare is the share that uses up a limit.
const wholeShare = 1_000_000

// getShare returns the largest fraction of limits that l takes, times wholeShare.
func (l BlockLimits) getShare(limits BlockLimits) int {
	return max(l.SizeBytes*wholeShare/max(1, limits.SizeBytes), l.OperationCount*wholeShare/max(1, limits.OperationCount),
		l.SignatureCount*wholeShare/max(1, limits.SignatureCount))
}

// HasAuthority reports whether the key of batch may sign every one of its operations in this protocol version.
func HasAuthority(configuration *protocol.Configuration, batch *protocol.Batch) bool {
	return HasAuthorityAt(configuration, batch, 0)
}

// clampToBatch lowers limits to what one batch can hold.
func clampToBatch(limits usage) usage {
	return limits.clampLimits(usage{protocol.MaxBatchSizeBytes, protocol.MaxBatchOperationCount, limits.SignatureCount})
}

// countBatchCapacity returns how many of the first operations fit limits and one batch. The first always counts.
func countBatchCapacity(operations iter.Seq[*protocol.Operation], limits usage) (count int) {
	limits = clampToBatch(limits)
	batchUsage := usage{batchOverheadBytes, 0, 1}
	for operation := range operations {
		batchUsage = batchUsage.addLimits(measureOperation(operation))
		if count > 0 && !batchUsage.isWithin(limits) {
			break
		}
		count++
	}
	return count
}
