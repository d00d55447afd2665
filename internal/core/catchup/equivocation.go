package catchup

import (
	"maps"
	"slices"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

const (
	// equivocatorExclusion is how long after its latest equivocation a producer's blocks are
	// accepted only as dependencies. Honest blocks then stop importing further equivocations.
	equivocatorExclusion = 10 * time.Minute
	// A charged peer may import this many equivocations at once, and then one per second. The budget
	// belongs to the member whose block or nomination cites them, so colluders cannot multiply it.
	equivocationBurst = 128 * time.Second
)

// Equivocation is the evidence that a producer signed two blocks for one slot.
type Equivocation struct {
	// Header is the second block. The first is identified by OtherHash.
	Header     *protocol.Header
	OtherHash  protocol.Hash
	DetectedAt time.Time
}

type slotKey struct {
	slot     protocol.Slot
	producer protocol.MemberIndex
}

// slotRegistry remembers the first block seen for each producer's slot.
type slotRegistry struct {
	firstBlocks        map[slotKey]protocol.Hash
	evidence           map[protocol.MemberIndex]Equivocation // The latest per producer.
	equivocationBudget memberBudget
	retentionSlot      protocol.Slot
	prunedSlot         protocol.Slot
}

func newSlotRegistry() slotRegistry {
	return slotRegistry{
		firstBlocks:        map[slotKey]protocol.Hash{},
		evidence:           map[protocol.MemberIndex]Equivocation{},
		equivocationBudget: newMemberBudget(1, equivocationBurst),
	}
}

// checkEquivocation reports whether another block has header's slot, and keeps the evidence.
func (r *slotRegistry) checkEquivocation(now time.Time, header *protocol.Header) bool {
	firstHash, isTaken := r.firstBlocks[slotKey{header.Slot, header.Producer}]
	if !isTaken || firstHash == header.Hash {
		return false
	}
	r.evidence[header.Producer] = Equivocation{Header: header, OtherHash: firstHash, DetectedAt: now}
	return true
}

func (r *slotRegistry) registerHeader(header *protocol.Header) {
	key := slotKey{header.Slot, header.Producer}
	if _, isTaken := r.firstBlocks[key]; !isTaken && header.Slot >= r.retentionSlot {
		r.firstBlocks[key] = header.Hash
	}
}

// SetRetentionSlot makes blocks below slot unacceptable, and forgets them.
func (f *Fetcher) SetRetentionSlot(slot protocol.Slot) {
	const pruningIntervalSlots = 1024
	if f.slots.retentionSlot = slot; slot >= f.slots.prunedSlot+pruningIntervalSlots {
		f.slots.prunedSlot = slot
		maps.DeleteFunc(f.slots.firstBlocks, func(key slotKey, _ protocol.Hash) bool { return key.slot < slot })
	}
}

// IsEquivocator reports whether producer equivocated recently.
func (f *Fetcher) IsEquivocator(now time.Time, producer protocol.MemberIndex) bool {
	evidence, isFound := f.slots.evidence[producer]
	return isFound && now.Sub(evidence.DetectedAt) < equivocatorExclusion
}

// GetEquivocations returns the latest evidence against each producer, in member order.
func (f *Fetcher) GetEquivocations() []Equivocation {
	return slices.SortedFunc(maps.Values(f.slots.evidence), func(a, b Equivocation) int {
		return int(a.Header.Producer) - int(b.Header.Producer)
	})
}
