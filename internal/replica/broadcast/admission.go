package broadcast

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

const (
	// A slot within clockTolerance of the local clock is timely, and the schedule bounds its cost.
	// Other slots share a per-producer rate limit, which lets a node with a wrong clock still receive
	// and relay, and which is all that a replay of old blocks can exhaust.
	clockTolerance     = 10 * time.Second
	untimelyBurstCount = 8
	// recordLifetime exceeds the time for which a slot is timely, so a replay meets its record.
	recordLifetime = 2*clockTolerance + time.Second
	// maxBlocksPerSlot admits one equivocation as evidence.
	maxBlocksPerSlot = 2
	// shardLifetime is how long the shards of an incomplete block are kept.
	shardLifetime = 5 * time.Second
	// A producer may have this many incomplete blocks beyond those of two seconds of its schedule.
	spareAssemblyCount = 4
)

// producerState holds what this node knows of one producer's recent blocks. Its limits are per
// producer, so that a Byzantine one displaces only its own blocks.
type producerState struct {
	mutex            sync.Mutex // Guards the slots and their records.
	slots            map[protocol.Slot]*slotState
	assemblies       []*blockRecord // The records that hold shards, oldest first.
	maxAssemblyCount int
	untimelyLimiter  *rate.Limiter
}

type slotState struct {
	records      []*blockRecord
	forwardCount int
	createdAt    time.Time
	isTimely     bool
}

// blockRecord tracks a block for which the producer's signature has been verified.
type blockRecord struct {
	id   blockID
	slot *slotState
	// isFinished is set once the block is delivered.
	isFinished bool
	header     *protocol.Header // Nil until received, and not necessarily verified.
	// sources are peers that announced the block or relayed a shard, and so probably get the body.
	sources []protocol.MemberIndex
	timer   Timer

	commitment     *Commitment // The first verified one, or nil.
	shards         [][]byte    // By index. Nil once released; the record then takes no more.
	shardCount     int
	relayedIndexes []int // The shards that this node forwarded.
	isRepairDue    bool
	isAnnounced    bool
}

// findProducer returns the epoch of id and the state of its producer. The error is a dropReason, or
// protocol.ErrUnknownEpoch for a message to defer.
func (b *Broadcaster) findProducer(id blockID) (*protocol.Epoch, *producerState, error) {
	network := b.config.Network
	epoch, err := network.GetEpoch(id.epoch)
	if err != nil {
		return nil, nil, err
	}
	// A retired key could otherwise use up the limits of its member's current blocks.
	isObsolete := id.epoch+1 < network.GetCurrentEpoch().Number || network.IsConsensusKeyRetired(id.epoch, id.producer)
	if isObsolete || int(b.config.Self) >= len(epoch.Members) {
		return nil, nil, dropOtherEpoch
	}
	if id.producer == b.config.Self || !epoch.IsProducer(id.producer) {
		return nil, nil, dropInvalidProducer
	}
	state, isKnown := b.producers.Load(id.producer)
	if !isKnown {
		state, _ = b.producers.LoadOrStore(id.producer, &producerState{
			slots: map[protocol.Slot]*slotState{}, untimelyLimiter: rate.NewLimiter(0, untimelyBurstCount),
		})
	}
	return epoch, state.(*producerState), nil
}

// admitLocked returns the record of id. It verifies proof, the producer's signature over id, only
// to create a record, and only after the limits have admitted that.
func (b *Broadcaster) admitLocked(state *producerState, epoch *protocol.Epoch, id blockID, proof protocol.Signed) (record *blockRecord, isNew bool, err error) {
	if b.exceedsGrowth(epoch, proof) {
		return nil, false, dropOversized
	}
	network, now := b.config.Network, b.config.GetTime()
	slot := state.slots[id.slot]
	if slot == nil {
		slot = &slotState{createdAt: now, isTimely: b.config.GetTime().Sub(network.GetSlotTime(id.slot)).Abs() <= clockTolerance}
	}
	for _, record := range slot.records {
		if record.id == id {
			return record, false, nil
		}
	}
	if len(slot.records) == maxBlocksPerSlot {
		return nil, false, dropEquivocation
	}
	blocksPerSecond := float64(epoch.Parameters.ProducersPerSlot) / float64(len(epoch.Producers)) / network.GetSlotDuration().Seconds()
	state.maxAssemblyCount = spareAssemblyCount + int(2*blocksPerSecond)
	state.untimelyLimiter.SetLimitAt(now, rate.Limit(2*blocksPerSecond))
	if !slot.isTimely && !state.untimelyLimiter.AllowN(now, 1) {
		return nil, false, dropUntimely
	}
	if err := network.Verify(proof); err != nil {
		return nil, false, err
	}
	record = &blockRecord{id: id, slot: slot}
	slot.records, state.slots[id.slot] = append(slot.records, record), slot
	return record, true, nil
}

// startAssemblyLocked lets record hold shards. At the limit, it evicts the oldest assembly,
// preferring an untimely one, and reports that.
func (s *producerState) startAssemblyLocked(record *blockRecord, commitment Commitment) (hasEvicted bool) {
	record.commitment = &commitment
	if record.isFinished {
		return false
	}
	record.shards, record.isRepairDue = make([][]byte, commitment.getShardCount()), true
	s.assemblies = append(s.assemblies, record)
	if len(s.assemblies) <= s.maxAssemblyCount {
		return false
	}
	untimelyIndex := slices.IndexFunc(s.assemblies, func(other *blockRecord) bool { return !other.slot.isTimely })
	s.releaseShardsLocked(s.assemblies[max(0, untimelyIndex)])
	return true
}

func (s *producerState) releaseShardsLocked(record *blockRecord) {
	record.shards = nil
	s.assemblies = slices.DeleteFunc(s.assemblies, func(other *blockRecord) bool { return other == record })
}

// finishReception ends the reception of record, and reports whether this call did so.
func (s *producerState) finishReception(record *blockRecord) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if record.isFinished {
		return false
	}
	record.isFinished, record.header, record.sources = true, nil, nil
	if record.timer != nil {
		record.timer.Stop()
	}
	s.releaseShardsLocked(record)
	return true
}

func (s *producerState) pruneRecords(now time.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for number, slot := range s.slots {
		age := now.Sub(slot.createdAt)
		for _, record := range slot.records {
			if age > shardLifetime && record.shards != nil {
				s.releaseShardsLocked(record)
			}
		}
		if age > recordLifetime {
			delete(s.slots, number)
		}
	}
}

// recordSourceLocked records that from has, or will soon have, the body. header may be nil.
func (r *blockRecord) recordSourceLocked(from protocol.MemberIndex, header *protocol.Header) {
	r.header = cmp.Or(r.header, header)
	if from != r.id.producer && len(r.sources) < maxShardCount && !slices.Contains(r.sources, from) {
		r.sources = append(r.sources, from)
	}
}

// reserveForwardLocked reports whether the limit of the slot admits one more forwarded shard.
func (r *blockRecord) reserveForwardLocked() bool {
	if r.slot.forwardCount == maxForwardCount {
		return false
	}
	r.slot.forwardCount++
	return true
}
