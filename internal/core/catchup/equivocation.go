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
	// Finalization refunds it, so it limits only the imports that honest producers do not cite.
	equivocationBurst = 128 * time.Second
)

// Equivocation is the evidence that a producer signed two blocks for one slot.
type Equivocation struct {
	// Header is the second block. The first is identified by OtherHash.
	Header     *protocol.Header
	OtherHash  protocol.Hash
	DetectedAt time.Time
}

// importCharge records who paid for the import of an equivocation.
type importCharge struct {
	chargedPeer protocol.MemberIndex
	slot        protocol.Slot
}

// slotKey includes the epoch, so that a retired key cannot take a slot of its member's current key.
type slotKey struct {
	slot     protocol.Slot
	epoch    uint32
	producer protocol.MemberIndex
}

// slotRegistry remembers the first block seen for each producer's slot.
type slotRegistry struct {
	firstBlocks        map[slotKey]protocol.Hash
	evidence           map[protocol.MemberIndex]Equivocation // The latest per producer.
	equivocationBudget memberBudget
	charges            map[protocol.Hash]importCharge // Until the refund or the retention slot.
	retentionSlot      protocol.Slot
	prunedSlot         protocol.Slot
}

func newSlotRegistry() slotRegistry {
	return slotRegistry{
		firstBlocks:        map[slotKey]protocol.Hash{},
		evidence:           map[protocol.MemberIndex]Equivocation{},
		charges:            map[protocol.Hash]importCharge{},
		equivocationBudget: newMemberBudget(1, equivocationBurst),
	}
}

func getSlotKey(header *protocol.Header) slotKey {
	return slotKey{header.Slot, header.Anchor.View.Epoch, header.Producer}
}

// IsEquivocation reports whether this node saw another block first for the epoch, slot and producer of header.
func (f *Fetcher) IsEquivocation(header *protocol.Header) bool {
	firstHash, isTaken := f.slots.firstBlocks[getSlotKey(header)]
	return isTaken && firstHash != header.Hash
}

// recordEvidence keeps header if it proves that the current holder of its producer's key equivocated.
func (f *Fetcher) recordEvidence(now time.Time, header *protocol.Header) {
	if f.IsEquivocation(header) && !f.hasRetiredKey(header) {
		f.slots.evidence[header.Producer] = Equivocation{Header: header, OtherHash: f.slots.firstBlocks[getSlotKey(header)], DetectedAt: now}
	}
}

// tryChargeImport charges chargedPeer for the equivocation header, unless its budget is empty.
func (r *slotRegistry) tryChargeImport(now time.Time, chargedPeer protocol.MemberIndex, header *protocol.Header) bool {
	isCharged := r.equivocationBudget.trySpend(now, chargedPeer, 1)
	if isCharged {
		r.charges[header.Hash] = importCharge{chargedPeer, header.Slot}
	}
	return isCharged
}

// RefundImport returns the charge for a block that has become final, if it had one.
func (f *Fetcher) RefundImport(hash protocol.Hash) {
	if charge, isCharged := f.slots.charges[hash]; isCharged {
		f.slots.equivocationBudget.refundUnits(charge.chargedPeer, 1)
		delete(f.slots.charges, hash)
	}
}

func (r *slotRegistry) registerHeader(header *protocol.Header) {
	key := getSlotKey(header)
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
		maps.DeleteFunc(f.slots.charges, func(_ protocol.Hash, charge importCharge) bool { return charge.slot < slot })
	}
}

// IsEquivocator reports whether producer equivocated recently, with its current key.
func (f *Fetcher) IsEquivocator(now time.Time, producer protocol.MemberIndex) bool {
	evidence, isFound := f.slots.evidence[producer]
	return isFound && now.Sub(evidence.DetectedAt) < equivocatorExclusion && !f.hasRetiredKey(evidence.Header)
}

// GetEquivocations returns the latest evidence against each producer, in member order.
func (f *Fetcher) GetEquivocations() []Equivocation {
	return slices.SortedFunc(maps.Values(f.slots.evidence), func(a, b Equivocation) int {
		return int(a.Header.Producer) - int(b.Header.Producer)
	})
}
