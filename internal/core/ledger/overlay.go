package ledger

// location names one write: the height of its chain block and its index in that block's journal.
// The zero location is none, because genesis has no writes.
type location struct {
	height uint64
	index  uint32
}

// write is one journal record: the hash of the key, and the write that it shadows. The key itself is
// at the same index of a parallel slice.
type write struct {
	previousHeight uint64
	previousIndex  uint32
	hash           uint32
}

// getPrevious returns the shadowed write, unless it was committed since.
func (w write) getPrevious(committedHeight uint64) location {
	if w.previousHeight <= committedHeight {
		return location{}
	}
	return location{w.previousHeight, w.previousIndex}
}

// bucket repeats the fields of location, whose padding would make it 24 bytes instead of 16.
type bucket struct {
	height uint64
	index  uint32
	hash   uint32
}

func (b bucket) getLocation() location { return location{b.height, b.index} }

// overlay maps each key that the uncommitted blocks of the current branch wrote to its latest write.
// It is a linear-probing hash table that stores no keys, so that it fits the processor's cache and
// a revert neither hashes nor compares one (journal/decisions/ledger/tentative-execution.md).
type overlay struct {
	buckets []bucket // The length is a power of two, and at least twice count.
	count   int
	// prefetchSum keeps the compiler from removing the loads of prefetchJournal.
	prefetchSum uint32
}

func newOverlay() overlay { return overlay{buckets: make([]bucket, 16)} }

func (o *overlay) getMask() uint32 { return uint32(len(o.buckets) - 1) }

func (o *overlay) getHomeBucket(hash uint32) bucket { return o.buckets[hash&o.getMask()] }

// prefetchJournal loads the home buckets of a window of journal together, if one starts at index.
func (o *overlay) prefetchJournal(journal []write, index int) {
	if index%PrefetchWindowSize != 0 {
		return
	}
	for _, record := range journal[index:min(index+PrefetchWindowSize, len(journal))] {
		o.prefetchSum += o.getHomeBucket(record.hash).hash
	}
}

// findWrite returns the write with the given hash for which hasKey is true, or the zero location.
func (o *overlay) findWrite(hash uint32, hasKey func(location) bool) location {
	mask := o.getMask()
	for index := hash & mask; o.buckets[index].height != 0; index = (index + 1) & mask {
		if candidate := o.buckets[index]; candidate.hash == hash && hasKey(candidate.getLocation()) {
			return candidate.getLocation()
		}
	}
	return location{}
}

// findBucket returns the index of the bucket that holds target, or of the first empty one.
func (o *overlay) findBucket(hash uint32, target location) uint32 {
	mask := o.getMask()
	index := hash & mask
	for o.buckets[index].height != 0 && o.buckets[index].getLocation() != target {
		index = (index + 1) & mask
	}
	return index
}

// replaceWrite substitutes next for the write previous, or inserts it if previous is zero.
func (o *overlay) replaceWrite(hash uint32, previous, next location) {
	if previous.height == 0 {
		if o.count++; 2*o.count > len(o.buckets) {
			o.doubleBuckets()
		}
	}
	o.buckets[o.findBucket(hash, previous)] = bucket{next.height, next.index, hash}
}

func (o *overlay) doubleBuckets() {
	oldBuckets := o.buckets
	o.buckets = make([]bucket, 2*len(oldBuckets))
	for _, moved := range oldBuckets {
		if moved.height != 0 {
			o.buckets[o.findBucket(moved.hash, location{})] = moved
		}
	}
}

// deleteWrite removes target if it is present. It moves later buckets of the probe sequence back, so
// the table needs no tombstones.
func (o *overlay) deleteWrite(hash uint32, target location) {
	mask, emptyIndex := o.getMask(), o.findBucket(hash, target)
	if o.buckets[emptyIndex].height == 0 {
		return
	}
	for index := (emptyIndex + 1) & mask; o.buckets[index].height != 0; index = (index + 1) & mask {
		if probeLength := (index - o.buckets[index].hash) & mask; probeLength >= (index-emptyIndex)&mask {
			o.buckets[emptyIndex], emptyIndex = o.buckets[index], index
		}
	}
	o.buckets[emptyIndex] = bucket{}
	o.count--
}

// recordWrite appends a write that shadows previous to the journal of the block at height.
func (o *overlay) recordWrite(journal []write, height uint64, hash uint32, previous location) []write {
	o.replaceWrite(hash, previous, location{height, uint32(len(journal))})
	return append(journal, write{previous.height, previous.index, hash})
}

// applyJournal puts the writes of the block at height on top of its parent's.
func (o *overlay) applyJournal(journal []write, height, committedHeight uint64) {
	for index, record := range journal {
		o.prefetchJournal(journal, index)
		o.replaceWrite(record.hash, record.getPrevious(committedHeight), location{height, uint32(index)})
	}
}

// revertJournal removes the writes of the branch's last block, which is at height.
func (o *overlay) revertJournal(journal []write, height, committedHeight uint64) {
	for index, record := range journal {
		o.prefetchJournal(journal, index)
		if current, previous := (location{height, uint32(index)}), record.getPrevious(committedHeight); previous.height == 0 {
			o.deleteWrite(record.hash, current)
		} else {
			o.replaceWrite(record.hash, current, previous)
		}
	}
}

// releaseJournal removes the writes of the committed block at height, except those that are shadowed.
func (o *overlay) releaseJournal(journal []write, height uint64) {
	for index, record := range journal {
		o.prefetchJournal(journal, index)
		o.deleteWrite(record.hash, location{height, uint32(index)})
	}
}
