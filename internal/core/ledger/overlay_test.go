package ledger

import (
	"math/rand/v2"
	"testing"
)

// TestOverlayMatchesMapUnderCollisions uses few hashes, whose probe sequences wrap around the table.
func TestOverlayMatchesMapUnderCollisions(t *testing.T) {
	random, table, expected := rand.New(rand.NewPCG(1, 0)), newOverlay(), map[uint32]location{}
	hashKey := func(key uint32) uint32 { return key%13*3 - 20 }
	for height := uint64(1); height < 3000; height++ {
		key := random.Uint32N(100)
		if random.IntN(2) == 0 {
			table.replaceWrite(hashKey(key), expected[key], location{height, key})
			expected[key] = location{height, key}
		} else {
			table.deleteWrite(hashKey(key), expected[key])
			delete(expected, key)
		}
		for key := range uint32(100) {
			if actual := table.findWrite(hashKey(key), func(candidate location) bool { return candidate.index == key }); actual != expected[key] || table.count != len(expected) {
				t.Fatalf("step %d: key %d is at %v with count %d, expected %v with count %d", height, key, actual, table.count, expected[key], len(expected))
			}
		}
	}
}
