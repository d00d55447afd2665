package catchup

import (
	"slices"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// An old block, or an equivocator's, is accepted only as a dependency. It may overtake the block that needs it,
// so refused bodies are kept briefly.
const (
	unclaimedLifetime = 2 * time.Second
	maxUnclaimedCount = 64
	maxUnclaimedBytes = 16 << 20
	// Each charged peer's blocks may import unrequested old blocks at this rate.
	unrequestedBytesPerSecond = 512 << 10
	unrequestedBurst          = 4 * time.Second
)

type unclaimedBlock struct {
	*protocol.Block
	from       protocol.MemberIndex
	receivedAt time.Time
}

// handleBlock adds a body, and then the unclaimed ones that have become dependencies.
func (f *Fetcher) handleBlock(now time.Time, from protocol.MemberIndex, block *protocol.Block) {
	f.unclaimed = slices.DeleteFunc(f.unclaimed, func(other unclaimedBlock) bool { return now.Sub(other.receivedAt) > unclaimedLifetime })
	for next := (unclaimedBlock{block, from, now}); ; {
		if entry := f.admitHeader(now, next.from, next.Header); entry != nil {
			f.addBody(now, next.from, entry, next.Block)
		} else if f.pending[next.Hash] == nil && !f.Host.HasBlock(next.Hash) {
			f.addUnclaimed(next)
		}
		index := slices.IndexFunc(f.unclaimed, func(other unclaimedBlock) bool { return f.pending[other.Hash] != nil })
		if index < 0 {
			return
		}
		next = f.unclaimed[index]
		f.unclaimed = slices.Delete(f.unclaimed, index, index+1)
	}
}

// addUnclaimed evicts the oldest blocks of the producer that holds the most, so that a flood displaces no other's.
func (f *Fetcher) addUnclaimed(block unclaimedBlock) {
	if slices.ContainsFunc(f.unclaimed, func(other unclaimedBlock) bool { return other.Hash == block.Hash }) {
		return
	}
	f.unclaimed = append(f.unclaimed, block)
	for {
		totalBytes, largest, bytesByProducer := 0, block.Producer, map[protocol.MemberIndex]int{}
		for _, other := range f.unclaimed {
			sizeBytes := max(int(other.BodySizeBytes), maxUnclaimedBytes/maxUnclaimedCount)
			totalBytes += sizeBytes
			bytesByProducer[other.Producer] += sizeBytes
			if bytesByProducer[other.Producer] > bytesByProducer[largest] {
				largest = other.Producer
			}
		}
		if totalBytes <= maxUnclaimedBytes {
			return
		}
		index := slices.IndexFunc(f.unclaimed, func(other unclaimedBlock) bool { return other.Producer == largest })
		f.unclaimed = slices.Delete(f.unclaimed, index, index+1)
	}
}
