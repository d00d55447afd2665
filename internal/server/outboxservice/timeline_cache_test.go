package outboxservice

import (
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

func newNumberedKey(number int) (key protocol.OperationKey) {
	binary.BigEndian.PutUint64(key.ID[:], uint64(number))
	return key
}

func newWrappedTimelineCache() *timelineCache {
	cache := &timelineCache{}
	for number := 1; number <= maxTimelineCount+10; number++ {
		cache.addTimeline(newNumberedKey(number), timeline{int64(number)})
	}
	return cache
}

func TestTimelineCacheKeepsTheLatestAttempts(t *testing.T) {
	require.Zero(t, new(timelineCache).findTimeline(newNumberedKey(1)))
	cache := newWrappedTimelineCache()
	cache.addTimeline(newNumberedKey(500), timeline{2 * maxTimelineCount})
	for number, expected := range map[int]int64{11: 0, 12: 12, 500: 2 * maxTimelineCount, maxTimelineCount: maxTimelineCount, maxTimelineCount + 1: maxTimelineCount + 1} {
		require.Equal(t, timeline{expected}, cache.findTimeline(newNumberedKey(number)), "number %d", number)
	}
}

func BenchmarkTimelineLookup(b *testing.B) {
	cache := newWrappedTimelineCache()
	for number := 0; b.Loop(); number++ {
		cache.findTimeline(newNumberedKey(number))
	}
}
