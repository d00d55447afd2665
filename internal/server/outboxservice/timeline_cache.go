package outboxservice

import (
	"bytes"
	"encoding/binary"
	"hash/maphash"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

const (
	// maxTimelineCount bounds a timelineCache. On overflow, the oldest timeline is replaced.
	maxTimelineCount = 100_000
	keyHashSizeBytes = 4
)

var keyHashSeed = maphash.MakeSeed()

// timelineCache is a ring buffer. Every transfer adds to it and few are looked up, so it has no index, whose
// insertions would miss the CPU's caches. A look-up scans keyHashes in tens of microseconds.
type timelineCache struct {
	entries    []timelineEntry
	keyHashes  []byte // keyHashSizeBytes for each entry.
	addedCount int
}

type timelineEntry struct {
	key   protocol.OperationKey
	times timeline
}

func hashKey(key protocol.OperationKey) (hash [keyHashSizeBytes]byte) {
	binary.LittleEndian.PutUint32(hash[:], uint32(maphash.Comparable(keyHashSeed, key)))
	return hash
}

func (c *timelineCache) addTimeline(key protocol.OperationKey, times timeline) {
	if c.entries == nil {
		c.entries, c.keyHashes = make([]timelineEntry, maxTimelineCount), make([]byte, maxTimelineCount*keyHashSizeBytes)
	}
	index, hash := c.addedCount%maxTimelineCount, hashKey(key)
	c.entries[index] = timelineEntry{key, times}
	copy(c.keyHashes[index*keyHashSizeBytes:], hash[:])
	c.addedCount++
}

// findTimeline returns the timeline of the attempt with key that was accepted last, or the zero value.
func (c *timelineCache) findTimeline(key protocol.OperationKey) (latest timeline) {
	hash, hashes := hashKey(key), c.keyHashes[:min(c.addedCount, maxTimelineCount)*keyHashSizeBytes]
	for offset := 0; ; offset++ {
		distance := bytes.Index(hashes[offset:], hash[:])
		if distance < 0 {
			return latest
		}
		offset += distance
		if entry := &c.entries[offset/keyHashSizeBytes]; entry.key == key && entry.times[stageAccepted] > latest[stageAccepted] {
			latest = entry.times
		}
	}
}
