package broadcast

import "github.com/lindqvist-cooperative/ledger/internal/protocol"

// SetBlockGrowth sets the growth of the block limits that this node's chain supports.
func (b *Broadcaster) SetBlockGrowth(growthPercent int) { b.growthPercent.Store(int64(growthPercent)) }

// GetPlausibleLimits returns the limits beyond which the DAG will probably refuse a block.
func (b *Broadcaster) GetPlausibleLimits(epoch *protocol.Epoch) protocol.BlockLimits {
	const toleranceFactor = 2 // The producer's anchor may give more than this node's tip.
	growthPercent := min(toleranceFactor*int(b.growthPercent.Load()), protocol.MaxBlockGrowthPercent)
	return epoch.AddBatchRoom(b.config.Network.Timing, epoch.GetGrownBlockLimits(b.config.Network.Timing, growthPercent))
}

// exceedsGrowth reports whether proof is for a block that the DAG will probably refuse for its size. Such a block is
// neither decoded nor relayed. If it is valid after all, consensus fetches it once a vote or a block cites it.
func (b *Broadcaster) exceedsGrowth(epoch *protocol.Epoch, proof protocol.Signed) bool {
	limits := b.GetPlausibleLimits(epoch)
	switch proof := proof.(type) {
	case *protocol.Header:
		return int(proof.BodySizeBytes) > limits.SizeBytes || int(proof.OperationCount) > limits.OperationCount
	case *ShardMessage:
		return proof.SizeBytes > limits.SizeBytes+maxHeaderSizeBytes
	}
	return false
}
