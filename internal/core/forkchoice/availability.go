package forkchoice

import (
	"maps"
	"slices"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/core/dag"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// A block that cites one which other nodes lack misses its round. So signers and producers report their
// inventories to each round's producers, which cite little that is rare, and rebroadcast what they cite.
const (
	// degradedDuration is how long a node asks for redundancy after it has lacked a block.
	degradedDuration = 20 * time.Second
	// MaxRareBytes bounds the rare blocks that an own block adds to the past of the anchor. A rare block costs
	// at least minRareCostBytes.
	MaxRareBytes     = 1 << 20
	minRareCostBytes = MaxRareBytes / 8
	// A block that is younger than freshAgePercent of Δ may have arrived since the inventories left.
	freshAgePercent = 250
	// maxFreshRebroadcastBytes bounds the rebroadcasts of such blocks, most of which are unnecessary.
	maxFreshRebroadcastBytes = 2 << 20
	// A block below the median size / tinySizeDivisor is tiny. Rebroadcasting it needlessly costs almost nothing.
	tinySizeDivisor = 16
	// A block is oversized if it exceeds oversizeFactor times the median block by oversizeMarginBytes. Rebroadcasting it takes most of
	// a round, so it is not cited while a region lacks it, for up to oversizedRoundCount rounds.
	oversizeFactor      = 3
	oversizeMarginBytes = 1 << 20
	oversizedRoundCount = 10
	// In each slot, up to maxSpreaderCount producers cite rare blocks and rebroadcast. More would send the same copies.
	maxSpreaderCount = 6
)

// RecordMissingBlock makes this node ask for redundant broadcasts for a while.
func (s *Selector) RecordMissingBlock(now time.Time) { s.degradedUntil = now.Add(degradedDuration) }

// ForgetMissingBlocks ends the effect of RecordMissingBlock.
func (s *Selector) ForgetMissingBlocks() { s.degradedUntil = time.Time{} }

func isOversized(block *dag.Block, medianSizeBytes uint32) bool {
	return block.BodySizeBytes > getRegularSizeLimit(medianSizeBytes)
}

func getRegularSizeLimit(medianSizeBytes uint32) uint32 {
	return oversizeFactor*medianSizeBytes + oversizeMarginBytes
}

// Availability is what the current inventories say about the blocks of one node's DAG.
type Availability struct {
	epoch   *protocol.Epoch
	reports []report
	// freshSlot is the first slot of the fresh rounds, and oversizedSlot that of the rounds whose oversized blocks wait.
	freshSlot, oversizedSlot protocol.Slot
	medianSizeBytes          uint32
	maxRebroadcastBytes      int
	hasPacketLoss            bool
	isSpreader               bool
	hasHighestRank           bool
	quarantinedProducers     []protocol.MemberIndex
	voters                   []protocol.MemberIndex
	suspectedProducers       map[protocol.MemberIndex][]protocol.MemberIndex
	isAvailable              func(*dag.Block) bool
	lacking                  map[*dag.Block][]report
}

type report struct {
	member     protocol.MemberIndex
	blocks     []*dag.Block
	isDegraded bool
}

// GetAvailability returns the availability for the own block of slot.
func (s *Selector) GetAvailability(state State, slot protocol.Slot) *Availability {
	round := s.schedule.GetRound(slot)
	freshSlot := round.FirstSlot
	for freshSlot > 0 && s.GetStartTime(slot).Sub(s.GetStartTime(freshSlot-1)) < state.DelayBound*freshAgePercent/100 {
		freshSlot--
	}
	producers := state.Epoch.GetSlotProducers(slot)
	return &Availability{
		isSpreader: (slices.Index(producers, s.Self)+maxSpreaderCount*int(slot))%len(producers) < maxSpreaderCount,
		epoch:      state.Epoch, reports: s.resolveInventories(state, state.Now.Add(-2*state.DelayBound)), lacking: map[*dag.Block][]report{},
		freshSlot: freshSlot, oversizedSlot: round.FirstSlot - min(round.FirstSlot, protocol.Slot(oversizedRoundCount*round.GetStride())),
		medianSizeBytes: s.medianSizeBytes, hasHighestRank: s.hasHighestRank(state, slot), quarantinedProducers: s.schedule.GetLateProducers(),
		maxRebroadcastBytes: state.Epoch.GetBlockLimits(s.Network.Timing).SizeBytes, hasPacketLoss: s.HasPacketLoss(),
		suspectedProducers: s.regional.suspectedProducers, isAvailable: s.newAvailabilityCheck(state), voters: s.listVoters(state.Epoch),
	}
}

// ListDegradedMembers returns the members that have recently lacked a block, if that applies to a whole region.
func (a *Availability) ListDegradedMembers() (members []protocol.MemberIndex) {
	degraded := selectDegraded(a.reports)
	if len(a.listRegions(degraded)) == 0 {
		return nil
	}
	for _, report := range degraded {
		members = append(members, report.member)
	}
	return members
}

func selectDegraded(reports []report) []report {
	return slices.DeleteFunc(slices.Clone(reports), func(r report) bool { return !r.isDegraded })
}

// listRegions returns the regions of which reports has most inventories, and a quarter of the signers. Fewer get a block
// from their region. Without the majority, a Byzantine third could have every block rebroadcast to every region.
func (a *Availability) listRegions(reports []report) []string {
	counts, inventoryCounts, signerCounts := a.countByRegion(reports), a.countByRegion(a.reports), map[string]int{}
	for _, signer := range a.epoch.Signers {
		signerCounts[a.epoch.Members[signer].Region]++
	}
	maps.DeleteFunc(counts, func(region string, count int) bool {
		return 2*count <= inventoryCounts[region] || 4*count < signerCounts[region]
	})
	return slices.Sorted(maps.Keys(counts))
}

func (a *Availability) countByRegion(reports []report) map[string]int {
	counts := map[string]int{}
	for _, report := range reports {
		counts[a.epoch.Members[report.member].Region]++
	}
	return counts
}

func (a *Availability) selectLacking(block *dag.Block) []report {
	reports, isKnown := a.lacking[block]
	if !isKnown {
		reports = slices.DeleteFunc(slices.Clone(a.reports), func(r report) bool { return r.includesBlock(block) })
		a.lacking[block] = reports
	}
	return reports
}

// isRare reports whether more signers lack block than can be Byzantine.
func (a *Availability) isRare(block *dag.Block) bool {
	signerCount := 0
	for _, report := range a.selectLacking(block) {
		if a.epoch.IsSigner(report.member) {
			signerCount++
		}
	}
	return signerCount > len(a.epoch.Signers)-a.epoch.Quorum
}

// awaitsVoters reports whether an oversized block of a quarantined producer or a non-voting signer is not yet listed by a quorum
// of the voters. Fetching it blocks a voter's connections for seconds if their TCP windows are small. A voter without a current
// inventory counts as lacking it, because a lagging node sends none. With enough producers, the coordination decides instead.
func (a *Availability) awaitsVoters(block *dag.Block) bool {
	isUntrusted := slices.Contains(a.quarantinedProducers, block.Producer) || isNonVotingSigner(a.epoch, a.voters, block.Producer)
	if !isUntrusted || CanCoordinate(a.epoch) {
		return false
	}
	reports := slices.DeleteFunc(slices.Clone(a.reports), func(r report) bool { return !slices.Contains(a.voters, r.member) })
	return countHolders(reports, block) < a.epoch.Quorum
}

// GetCostBytes returns what citing block takes of MaxRareBytes.
func (a *Availability) GetCostBytes(block *dag.Block) uint64 {
	switch isOversized := isOversized(block, a.medianSizeBytes); {
	case !a.isAvailable(block):
		return MaxRareBytes + 1
	case isOversized && (a.isRare(block) || a.awaitsVoters(block) || (a.isLackedByRegion(block) && block.Slot >= a.oversizedSlot)):
		return MaxRareBytes + 1
	case isOversized && a.isLackedByRegion(block):
		return MaxRareBytes
	case block.Slot >= a.freshSlot || !a.isRare(block):
		return 0
	case !a.isSpreader:
		return MaxRareBytes + 1
	}
	return uint64(min(max(block.BodySizeBytes, minRareCostBytes), MaxRareBytes))
}

func (a *Availability) isLackedByRegion(block *dag.Block) bool {
	return len(a.listRegions(a.selectLacking(block))) > 0
}

// ListRebroadcastRegions returns the regions that lack block. A fresh block goes only to degraded ones, unless it is tiny.
// Under packet loss it goes to none: every region is then degraded, and the copies would triple the traffic.
func (a *Availability) ListRebroadcastRegions(block *dag.Block) []string {
	reports := a.selectLacking(block)
	if block.Slot >= a.freshSlot && block.BodySizeBytes >= a.medianSizeBytes/tinySizeDivisor {
		if a.hasPacketLoss {
			return nil
		}
		reports = selectDegraded(reports)
	}
	return a.listRegions(reports)
}

// SelectRebroadcasts returns the blocks that accompany the own block, within the limits of a protocol.Publication:
// its past above final that is certain to be lacking, then the fresh past.
func (s *Selector) SelectRebroadcasts(a *Availability, own, final *dag.Block) (selected []*dag.Block) {
	if !a.isSpreader {
		return nil
	}
	var cited []*dag.Block
	for block := own; block != final && len(a.reports) > 0 && len(cited) < maxInventoryBlockCount; block = block.SelectedParent {
		cited = append(append(cited, block.SelectedParent), block.GetMergeset()...)
	}
	sizeBytes := 0
	selectBlocks := func(blocks []*dag.Block, isEligible func(*dag.Block) bool) {
		for _, block := range blocks {
			if len(selected) < protocol.MaxRebroadcastCount && sizeBytes < a.maxRebroadcastBytes && block != final && isEligible(block) && len(a.ListRebroadcastRegions(block)) > 0 {
				selected, sizeBytes = append(selected, block), sizeBytes+int(block.BodySizeBytes)
			}
		}
	}
	selectBlocks(cited, func(block *dag.Block) bool { return block.Slot < a.freshSlot })
	selectBlocks(cited, func(block *dag.Block) bool {
		return block.Slot >= a.freshSlot && sizeBytes+int(block.BodySizeBytes) <= maxFreshRebroadcastBytes
	})
	return selected
}
