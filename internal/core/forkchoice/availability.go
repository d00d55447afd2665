package forkchoice

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/core/dag"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// A block that cites one which other nodes lack misses its round. So a node that has recently lacked a block
// reports its inventory to each round's producers. They cite little that is rare, and rebroadcast what they cite.
const (
	// reportDuration is how long a node reports after it has lacked a block.
	reportDuration = 20 * time.Second
	// MaxRareBytes bounds the rare blocks that an own block adds to the past of the anchor. A rare block costs
	// at least minRareCostBytes.
	MaxRareBytes     = 1 << 20
	minRareCostBytes = MaxRareBytes / 8
	// No inventory can list the blocks of the last freshRoundCount rounds yet. They cost only what exceeds
	// freshSizeFactor times the median block.
	freshRoundCount = 2
	freshSizeFactor = 2
	// maxFreshRebroadcastBytes bounds the rebroadcasts of such blocks, most of which are unnecessary.
	maxFreshRebroadcastBytes = 2 << 20
)

// IsReporting reports whether this node has recently lacked a block.
func (s *Selector) IsReporting(now time.Time) bool { return now.Before(s.reportingUntil) }

// RecordMissingBlock starts or extends the reports.
func (s *Selector) RecordMissingBlock(now time.Time) { s.reportingUntil = now.Add(reportDuration) }

// Availability is what the current inventories say about the blocks of one node's DAG.
type Availability struct {
	epoch   *protocol.Epoch
	reports []report
	// freshSlot is the first slot of the fresh rounds.
	freshSlot           protocol.Slot
	freshAllowanceBytes uint32
	lacking             map[*dag.Block][]protocol.MemberIndex
}

type report struct {
	member protocol.MemberIndex
	blocks []*dag.Block
}

// GetAvailability returns the availability for the own block of slot.
func (s *Selector) GetAvailability(state State, slot protocol.Slot) *Availability {
	round := s.schedule.GetRound(slot)
	a := &Availability{
		epoch: state.Epoch, reports: s.resolveInventories(state, state.Now.Add(-2*state.DelayBound)), lacking: map[*dag.Block][]protocol.MemberIndex{},
		freshSlot: round.FirstSlot - min(round.FirstSlot, protocol.Slot(freshRoundCount*round.GetStride())),
	}
	if sizes := s.listRecentSamples(slot); len(sizes) > 0 {
		slices.SortFunc(sizes, func(a, b blockSample) int { return cmp.Compare(a.sizeBytes, b.sizeBytes) })
		a.freshAllowanceBytes = freshSizeFactor * sizes[len(sizes)/2].sizeBytes
	}
	return a
}

// ListReporters returns the members whose inventories are current.
func (a *Availability) ListReporters() (members []protocol.MemberIndex) {
	for _, report := range a.reports {
		members = append(members, report.member)
	}
	return members
}

// IsDegraded reports whether an honest signer is among the reporters.
func (a *Availability) IsDegraded() bool { return a.includesHonestSigner(a.ListReporters()) }

func (a *Availability) includesHonestSigner(members []protocol.MemberIndex) bool {
	signerCount := 0
	for _, member := range members {
		if a.epoch.IsSigner(member) {
			signerCount++
		}
	}
	return signerCount > len(a.epoch.Signers)-a.epoch.Quorum
}

func (a *Availability) listLackingMembers(block *dag.Block) []protocol.MemberIndex {
	members, isKnown := a.lacking[block]
	if isKnown {
		return members
	}
	for _, report := range a.reports {
		if !report.includesBlock(block) {
			members = append(members, report.member)
		}
	}
	a.lacking[block] = members
	return members
}

// GetCostBytes returns what citing block takes of MaxRareBytes. Byzantine signers alone cannot make a block rare.
func (a *Availability) GetCostBytes(block *dag.Block) uint64 {
	switch {
	case !a.includesHonestSigner(a.listLackingMembers(block)):
		return 0
	case block.Slot >= a.freshSlot:
		return uint64(block.BodySizeBytes - min(block.BodySizeBytes, a.freshAllowanceBytes))
	}
	return uint64(max(block.BodySizeBytes, minRareCostBytes))
}

// ListLackingRegions returns the regions in which a quarter of the signers lack block. Fewer get it from their region.
func (a *Availability) ListLackingRegions(block *dag.Block) []string {
	excessCounts := map[string]int{}
	for _, member := range a.listLackingMembers(block) {
		excessCounts[a.epoch.Members[member].Region] += 4
	}
	for _, signer := range a.epoch.Signers {
		excessCounts[a.epoch.Members[signer].Region]--
	}
	maps.DeleteFunc(excessCounts, func(_ string, excessCount int) bool { return excessCount < 0 })
	return slices.Sorted(maps.Keys(excessCounts))
}

// SelectRebroadcasts returns the blocks between final and the own block that some region lacks, within the
// limits of a protocol.Publication. Those that are certain to be lacking come first, then the selected chain.
func (a *Availability) SelectRebroadcasts(own, final *dag.Block) (selected []*dag.Block) {
	if len(a.reports) == 0 {
		return nil
	}
	var overdue, fresh []*dag.Block
	for block := own; block != final && len(overdue) < protocol.MaxRebroadcastCount; block = block.SelectedParent {
		for _, cited := range append([]*dag.Block{block.SelectedParent}, block.GetMergeset()...) {
			switch {
			case len(a.ListLackingRegions(cited)) == 0:
			case cited.Slot < a.freshSlot:
				overdue = append(overdue, cited)
			default:
				fresh = append(fresh, cited)
			}
		}
	}
	sizeBytes := 0
	for _, block := range append(overdue, fresh...) {
		limitBytes := a.epoch.Parameters.MaxBlockBytes
		if block.Slot >= a.freshSlot {
			limitBytes = min(limitBytes, maxFreshRebroadcastBytes)
		}
		if len(selected) < protocol.MaxRebroadcastCount && sizeBytes+int(block.BodySizeBytes) <= limitBytes {
			selected, sizeBytes = append(selected, block), sizeBytes+int(block.BodySizeBytes)
		}
	}
	return selected
}
