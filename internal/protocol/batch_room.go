package protocol

import "slices"

// In protocol version 3, a high block rate scales a block's limits below the size of one batch. A few blocks per
// second then have room for one batch beside other operations, so that every batch can still be included.
// See journal/bugs/block-limit-floor-doubles-filler.md.

const (
	// batchRoomIntervalMs is the mean time between those blocks. They are those of the first producers of a slot.
	batchRoomIntervalMs = 200
	// otherBytesDivisor divides the bytes that such a block has beside the batch, because large Byzantine blocks delay a round.
	otherBytesDivisor = 4
	// minLimitDivisor divides the lowest limits of version 2 to give those of version 3.
	minLimitDivisor = 8
)

// AddBatchRoom returns limits, or more if a block for which HasBatchRoom holds may have more.
func (c *Configuration) AddBatchRoom(timing Timing, limits BlockLimits) BlockLimits {
	if !c.IsVersion3() {
		return limits
	}
	addRoom := func(limit, baseLimit, room, baseDivisor int) int {
		if baseLimit >= room {
			return limit
		}
		return max(limit, baseLimit/baseDivisor+room)
	}
	if c.IsVersion5() {
		limits.SizeBytes = max(limits.SizeBytes, MaxCountersignedSizeBytes)
	}
	base := c.GetBlockLimits(timing)
	return BlockLimits{
		SizeBytes:      addRoom(limits.SizeBytes, base.SizeBytes, MaxBatchSizeBytes, otherBytesDivisor),
		OperationCount: addRoom(limits.OperationCount, base.OperationCount, MaxBatchOperationCount, 1),
		SignatureCount: addRoom(limits.SignatureCount, base.SignatureCount, minBlockSignatureCount, 1),
	}
}

// HasBatchRoom reports whether AddBatchRoom applies to the block of producer in slot.
func (e *Epoch) HasBatchRoom(timing Timing, slot Slot, producer MemberIndex) bool {
	if !e.IsVersion3() || slot%timing.CountSlots(batchRoomIntervalMs) != 0 {
		return false
	}
	index := slices.Index(e.GetSlotProducers(slot), producer)
	return index == 0 || (index > 0 && int64(index) < timing.SlotMs/batchRoomIntervalMs)
}

// GetSlotLimits is GetGrownBlockLimits for the block of producer in slot.
func (e *Epoch) GetSlotLimits(timing Timing, slot Slot, producer MemberIndex, growthPercent int) BlockLimits {
	limits := e.GetGrownBlockLimits(timing, growthPercent)
	if e.HasBatchRoom(timing, slot, producer) {
		return e.AddBatchRoom(timing, limits)
	}
	return limits
}
