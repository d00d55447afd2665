package protocol

const (
	// referenceBlockIntervalMs is the mean time between blocks down to which each block has the full
	// limits of Parameters.
	referenceBlockIntervalMs = 100
	// minBlockSignatureCount is the signature limit at the highest block rates.
	minBlockSignatureCount = 256
)

// BlockLimits is the most that one block may hold.
type BlockLimits struct{ SizeBytes, OperationCount, SignatureCount int }

// GetBlockLimits returns the limits of one block. In version 2, a block rate above the reference rate
// divides them, so that more producers per second cannot make a node do more work per second. A block
// always has room for the bytes and operations of one batch.
func (c *Configuration) GetBlockLimits(timing Timing) BlockLimits {
	parameters := &c.Parameters
	scaleLimit := func(limit, minLimit int) int {
		if !c.IsVersion2() {
			return limit
		}
		scaled := int64(limit) * timing.SlotMs / (referenceBlockIntervalMs * int64(parameters.ProducersPerSlot))
		return min(limit, max(minLimit, int(scaled)))
	}
	return BlockLimits{
		SizeBytes:      scaleLimit(parameters.MaxBlockBytes, MaxBatchSizeBytes),
		OperationCount: scaleLimit(parameters.MaxBlockOperations, MaxBatchOperationCount),
		SignatureCount: scaleLimit(parameters.MaxBlockSignatures, minBlockSignatureCount),
	}
}
