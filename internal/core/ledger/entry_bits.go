package ledger

// An entry bit table has one record per chain block with a set bit. Its key is the ledger size after that block, and its
// value the block's slot, its first position, and one bit per entry. It covers the duplicate window.

func hasBit[T string | []byte](bits T, index uint64) bool {
	return index/8 < uint64(len(bits)) && bits[index/8]&(1<<(index%8)) != 0
}

// setNextBit sets the bit of the operation that is being executed.
func (e *execution) setNextBit(bits []byte) []byte {
	index := len(e.layer.consumptions)
	bits = append(bits, make([]byte, index/8+1-len(bits))...)
	bits[index/8] |= 1 << (index % 8)
	return bits
}

func (r *Records) hasEntryBit(table Table, position uint64) bool {
	const firstPositionOffset, bitsOffset = 8, 16
	_, value := r.findFirst(table, encodeNumberKey(position+1))
	// A position before the chain block wraps around to an index beyond its bits.
	return value != "" && hasBit(value[bitsOffset:], position-decodeNumberKey(value[firstPositionOffset:bitsOffset]))
}

// storeEntryBits ends a chain block that has entries.
func (e *execution) storeEntryBits(table Table, bits []byte) {
	if len(bits) > 0 {
		e.setValue(table, encodeNumberKey(e.getNextPosition()), encodeNumberKey(uint64(e.layer.Checkpoint.Slot))+encodeNumberKey(e.layer.FirstPosition)+string(bits))
	}
	e.deleteBeforeWindow(table)
}
