package broadcast

import (
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// reception is how a recent block reached this node.
type reception struct {
	time time.Time
	// isRegional means that shards were relayed, so the rest of the region has the block too.
	isRegional bool
}

func (b *Broadcaster) recordReception(hash protocol.Hash, isRegional bool) {
	b.receptions.Store(hash, reception{b.config.GetTime(), isRegional})
}

// isRebroadcastNeeded reports whether this node, or the region for which it relays, may lack the block of a shard.
func (b *Broadcaster) isRebroadcastNeeded(from protocol.MemberIndex, message *ShardMessage) bool {
	received, isReceived := b.receptions.Load(message.Block)
	return !isReceived || (from == message.Producer && !received.(reception).isRegional)
}

func (b *Broadcaster) pruneReceptions(now time.Time) {
	for hash, received := range b.receptions.Range {
		if now.Sub(received.(reception).time) > recordLifetime {
			b.receptions.Delete(hash)
		}
	}
}

// hasCapacityLocked reports whether the slot admits a record for another block.
func (s *slotState) hasCapacityLocked(maxBlockBytes int, isRebroadcast bool) bool {
	var recordCount, sizeBytes int
	for _, record := range s.records {
		if record.isRebroadcast == isRebroadcast {
			recordCount++
		}
		if record.isRebroadcast {
			sizeBytes += record.commitment.SizeBytes
		}
	}
	if !isRebroadcast {
		return recordCount < maxBlocksPerSlot
	}
	return s.isTimely && recordCount < protocol.MaxRebroadcastCount && sizeBytes < maxBlockBytes
}
