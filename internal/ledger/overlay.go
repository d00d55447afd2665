package ledger

// location names one write: the height of its chain block and its index in that block's journal.
type location struct {
	height uint64
	index  int
}

// write is one journal record. previous is the write that it shadows; height 0 means none.
type write[K comparable] struct {
	key      K
	previous location
}

// overlay maps each key that the uncommitted blocks of the current branch wrote to its latest write.
// A look-up costs one probe whatever the length of the branch, and neither the map nor a journal
// holds pointers for the garbage collector to scan.
type overlay[K comparable] map[K]location

// record appends the write of key at height to that block's journal.
func (o overlay[K]) record(journal []write[K], height uint64, key K, previous location) []write[K] {
	o[key] = location{height, len(journal)}
	return append(journal, write[K]{key, previous})
}

// apply puts the writes of the block at height on top of its parent's.
func (o overlay[K]) apply(journal []write[K], height uint64) {
	for index := range journal {
		o[journal[index].key] = location{height, index}
	}
}

// revert removes the writes of the branch's last block.
func (o overlay[K]) revert(journal []write[K], committedHeight uint64) {
	for index := range journal {
		if record := &journal[index]; record.previous.height > committedHeight {
			o[record.key] = record.previous
		} else {
			delete(o, record.key)
		}
	}
}

// release removes the writes of the committed block at height, except those that are shadowed.
func (o overlay[K]) release(journal []write[K], height uint64) {
	for index := range journal {
		if key := journal[index].key; o[key].height == height {
			delete(o, key)
		}
	}
}
