package catchup

import (
	"slices"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// An old block, or an equivocator's, is accepted only as a dependency. A producer that cites one rebroadcasts it,
// and it may overtake the block that needs it. Refused bodies are therefore kept briefly, and the oldest is evicted.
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

func (f *Fetcher) addUnclaimed(block unclaimedBlock) {
	f.unclaimed = append(f.unclaimed, block)
	sizeBytes := 0
	for index, other := range slices.Backward(f.unclaimed) {
		sizeBytes += int(other.BodySizeBytes)
		if sizeBytes > maxUnclaimedBytes || len(f.unclaimed)-index > maxUnclaimedCount {
			f.unclaimed = slices.Delete(f.unclaimed, 0, index+1)
			return
		}
	}
}
