package submission

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

const (
	// maxQueueBlockCount bounds the queue, in full blocks. On overflow the sender that holds the most
	// loses its newest batch.
	maxQueueBlockCount = 4
	// maxQueueTime bounds how long a batch waits. It exceeds the gap between two slots of a producer.
	maxQueueTime = 12 * time.Second
	// skewedArrivalDelay is the delay after its slot beyond which a batch is kept for the next block.
	// No routing margin corrects so large a delay, so the sender's resends would be late too.
	skewedArrivalDelay = time.Second
	// An inclusion is remembered for one to two generations. A generation is short, because a
	// router resends a batch that its block has given no position.
	includedGenerationMs       = 3000
	maxIncludedGenerationCount = 1 << 16
	// A large batch displaces smaller shares in at most one of this many blocks of a producer.
	promotionIntervalBlocks = 16
)

// QueueStatistics holds the size of a Queue and its counters, all in batches except SizeBytes.
type QueueStatistics struct {
	BatchCount, SizeBytes                                                                    int
	TakenCount, DuplicateCount, UnauthorizedCount, StaleCount, OverflowCount, OverQuotaCount uint64
}

type queuedBatch struct {
	batch  *protocol.Batch
	usage  usage
	sender *senderQueue
	// lastSlot is the last slot whose block may hold the batch. After it, the sender resends.
	lastSlot protocol.Slot
}

type senderQueue struct {
	member  protocol.MemberIndex
	entries []*queuedBatch // Oldest first. It may hold removed entries, whose batch is nil.
	usage   usage
}

// Queue holds the batches that wait for a producer's next block. Capacity is shared between the
// sending peers, because the connection authenticates them.
type Queue struct {
	network *protocol.Network
	self    protocol.MemberIndex
	senders []*senderQueue // In ascending order of member.
	// entries has one copy of a batch for each of its senders, so that no sender decides when, or
	// whether, the batch of another enters a block.
	entries map[protocol.Hash][]*queuedBatch
	usage   usage
	// included has the recent blocks that hold each digest: the current generation, then the previous one.
	included [2]map[protocol.Hash][]protocol.Hash
	// inclusionCount is the sum of the lengths in the current generation.
	inclusionCount int
	generationSlot protocol.Slot
	quotas         byteQuotas
	statistics     QueueStatistics
	// promotionDelayBlocks and promotedSender describe the last result of promoteLargeBatch.
	promotionDelayBlocks int
	promotedSender       protocol.MemberIndex
}

type candidateBatch struct {
	entry *queuedBatch
	share int // The sender's share of the block, up to and including entry.
}

// NewQueue returns the empty queue of self.
func NewQueue(network *protocol.Network, self protocol.MemberIndex) *Queue {
	return &Queue{
		network: network, self: self, entries: map[protocol.Hash][]*queuedBatch{}, included: [2]map[protocol.Hash][]protocol.Hash{{}, {}},
		quotas: byteQuotas{network, map[protocol.MemberIndex]*quotaBucket{}, map[includedBatch]protocol.MemberIndex{}, map[protocol.Hash]bufferedInclusion{}, peakBuckets{}},
	}
}

// HandleMessage queues the batches of a BatchMessage, and returns the response, if any.
func (q *Queue) HandleMessage(now time.Time, from protocol.MemberIndex, verified protocol.VerifiedMessage) []protocol.Envelope {
	message, isBatchMessage := verified.GetMessage().(*BatchMessage)
	epoch := q.network.GetCurrentEpoch()
	if !isBatchMessage || !epoch.IsProducer(q.self) {
		return nil
	}
	q.advanceGeneration(q.network.GetSlotAt(now))
	lastSlot := q.network.GetSlotAt(now.Add(maxQueueTime))
	if message.Slot >= q.network.GetSlotAt(now.Add(-skewedArrivalDelay)) {
		lastSlot = min(lastSlot, message.Slot)
	}
	nominalLimits := epoch.GetGrownBlockLimits(q.network.Timing, epoch.Parameters.ScaleLimit(100*protocol.BlockLimitFactor)-100)
	nominalLimits.SizeBytes = epoch.GetGrownBlockLimits(q.network.Timing, epoch.Parameters.ScaleLimit(100*epoch.GetBaseSizeDivisor())-100).SizeBytes
	limits := BlockLimits(epoch.AddBatchRoom(q.network.Timing, nominalLimits)).scaleLimits(maxQueueBlockCount, 1)
	var queuedBytes int
	if index, isFound := q.findSender(from); isFound {
		queuedBytes = q.senders[index].usage.SizeBytes
	}
	batches, responses := q.quotas.limitMessage(now, from, queuedBytes, message)
	q.statistics.OverQuotaCount += uint64(len(message.Batches) - len(batches))
	for _, batch := range batches {
		copies := q.entries[batch.Digest]
		switch index := slices.IndexFunc(copies, func(entry *queuedBatch) bool { return entry.sender.member == from }); {
		case index >= 0:
			copies[index].lastSlot = max(copies[index].lastSlot, lastSlot)
			q.statistics.DuplicateCount++
		case !HasAuthorityAt(epoch.Configuration, batch, now.UnixMilli()), batch.CheckUnusedExtensions() != nil:
			q.statistics.UnauthorizedCount++
		default:
			q.addEntry(from, &queuedBatch{batch: batch, usage: measureBatch(batch), lastSlot: lastSlot})
			for !q.usage.isWithin(limits) {
				q.evictBatch(limits)
			}
		}
	}
	return responses
}

func (q *Queue) findSender(node protocol.MemberIndex) (index int, isFound bool) {
	return slices.BinarySearchFunc(q.senders, node, func(sender *senderQueue, member protocol.MemberIndex) int {
		return cmp.Compare(sender.member, member)
	})
}

func (q *Queue) addEntry(from protocol.MemberIndex, entry *queuedBatch) {
	index, isFound := q.findSender(from)
	if !isFound {
		q.senders = slices.Insert(q.senders, index, &senderQueue{member: from})
	}
	sender := q.senders[index]
	entry.sender = sender
	sender.entries, sender.usage = append(sender.entries, entry), sender.usage.addLimits(entry.usage)
	q.entries[entry.batch.Digest], q.usage = append(q.entries[entry.batch.Digest], entry), q.usage.addLimits(entry.usage)
}

func (q *Queue) removeEntry(entry *queuedBatch) {
	digest := entry.batch.Digest
	q.entries[digest] = slices.DeleteFunc(q.entries[digest], func(candidate *queuedBatch) bool { return candidate == entry })
	if len(q.entries[digest]) == 0 {
		delete(q.entries, digest)
	}
	entry.batch, entry.sender.usage, q.usage = nil, entry.sender.usage.subtractLimits(entry.usage), q.usage.subtractLimits(entry.usage)
}

func (q *Queue) evictBatch(limits BlockLimits) {
	sender := slices.MaxFunc(q.senders, func(a, b *senderQueue) int { return cmp.Compare(a.usage.getShare(limits), b.usage.getShare(limits)) })
	entry := sender.entries[len(sender.entries)-1]
	sender.entries = sender.entries[:len(sender.entries)-1]
	if entry.batch != nil {
		q.removeEntry(entry)
		q.statistics.OverflowCount++
	}
}

// HandleBlock records the batches that block includes, and drops those that are stale by its slot. It drops no other, because
// a Byzantine producer can include a batch again and again in blocks that are never merged.
func (q *Queue) HandleBlock(block *protocol.Block) {
	if len(q.senders) == 0 && !q.network.GetCurrentEpoch().IsProducer(q.self) {
		return
	}
	for _, batch := range block.Batches {
		if q.inclusionCount >= maxIncludedGenerationCount {
			q.startGeneration()
		}
		q.included[0][batch.Digest] = append(q.included[0][batch.Digest], block.Hash)
		q.inclusionCount++
	}
	q.advanceGeneration(block.Slot)
}

// DropMergedBatches drops the batches of the recent blocks that are in the past of the next own block, as isMerged reports.
func (q *Queue) DropMergedBatches(isMerged func(block protocol.Hash) bool) {
	for digest, copies := range q.entries {
		if slices.ContainsFunc(q.included[0][digest], isMerged) || slices.ContainsFunc(q.included[1][digest], isMerged) {
			q.statistics.DuplicateCount += uint64(len(copies))
			q.removeCopies(digest)
		}
	}
}

// TakeBatches removes and returns the body of the block for slot. Senders get equal shares of
// limits, and a share that one leaves unused goes to the others.
func (q *Queue) TakeBatches(slot protocol.Slot, limits BlockLimits) []*protocol.Batch {
	batches, _ := q.TakeBatchesUpTo(slot, limits, math.MaxInt)
	return batches
}

// TakeBatchesUpTo is TakeBatches, but adds no batch once the body has targetBytes. It reports whether that omitted any.
func (q *Queue) TakeBatchesUpTo(slot protocol.Slot, limits BlockLimits, targetBytes int) (batches []*protocol.Batch, hasOmitted bool) {
	q.discardBefore(slot)
	candidates := make([]candidateBatch, 0, len(q.entries))
	for offset := range q.senders {
		var senderUsage usage // The first sender rotates, so that ties favor nobody.
		for _, entry := range q.senders[(offset+int(slot))%len(q.senders)].entries {
			senderUsage = senderUsage.addLimits(entry.usage)
			candidates = append(candidates, candidateBatch{entry, senderUsage.getShare(limits)})
		}
	}
	slices.SortStableFunc(candidates, func(a, b candidateBatch) int { return cmp.Compare(a.share, b.share) })
	targetBytes += promoteOldestBatches(candidates, targetBytes)
	q.promoteLargeBatch(candidates, limits)
	for _, candidate := range candidates {
		if entry := candidate.entry; entry.batch != nil && entry.usage.isWithin(limits) {
			if hasOmitted = targetBytes <= 0; hasOmitted {
				break
			}
			targetBytes -= entry.usage.SizeBytes
			batches, limits = append(batches, entry.batch), limits.subtractLimits(entry.usage)
			q.statistics.DuplicateCount += uint64(len(q.entries[entry.batch.Digest]) - 1)
			q.quotas.chargeInclusion(slot, entry.sender.member, entry.batch)
			q.removeCopies(entry.batch.Digest)
		}
	}
	q.statistics.TakenCount += uint64(len(batches))
	q.discardBefore(slot + 1)
	return batches, hasOmitted
}

// discardBefore drops the batches that no block from slot on may hold, and all removed entries.
func (q *Queue) discardBefore(slot protocol.Slot) {
	q.senders = slices.DeleteFunc(q.senders, func(sender *senderQueue) bool {
		sender.entries = slices.DeleteFunc(sender.entries, func(entry *queuedBatch) bool {
			if entry.batch != nil && entry.lastSlot < slot {
				q.removeEntry(entry)
				q.statistics.StaleCount++
			}
			return entry.batch == nil
		})
		return len(sender.entries) == 0
	})
}

func (q *Queue) removeCopies(digest protocol.Hash) {
	for len(q.entries[digest]) > 0 {
		q.removeEntry(q.entries[digest][0])
	}
}

// advanceGeneration ends the current generation if slot is beyond it. It also discards stale batches,
// which a producer that makes no blocks would otherwise keep.
func (q *Queue) advanceGeneration(slot protocol.Slot) {
	if slotCount := q.network.Timing.CountSlots(includedGenerationMs); slot >= q.generationSlot+slotCount {
		q.generationSlot = slot
		q.startGeneration()
		q.discardBefore(slot - slotCount)
	}
}

func (q *Queue) startGeneration() {
	clear(q.included[1])
	q.included[0], q.included[1], q.inclusionCount = q.included[1], q.included[0], 0
}

// GetStatistics returns the queue's size and counters.
func (q *Queue) GetStatistics() QueueStatistics {
	statistics := q.statistics
	statistics.BatchCount, statistics.SizeBytes = len(q.entries), q.usage.SizeBytes
	return statistics
}
