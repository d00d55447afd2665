package bench

import "math"

// The metrics that show how much GHOSTDAG decides.
const (
	metricNominatedViews   = "lindqvist_nominated_views_total"
	metricCheckpoints      = "lindqvist_checkpoints_total"
	metricUncitedTipBlocks = "lindqvist_uncited_tip_blocks_total"
	metricReversedEntries  = "lindqvist_reversed_entries_total"
	metricProducedBlocks   = "lindqvist_produced_blocks_total"
)

// The targets are percentages. A Target has no goal of zero, so the lowest positive number stands for it.
var (
	nominatedViewsTarget          = Target{1, math.SmallestNonzeroFloat64}
	byzantineNominatedViewsTarget = Target{5, 1}
	uncitedTipsTarget             = Target{2, 0.5}
	reversedEntriesTarget         = Target{2, 0.5}
)

// Ordering shows how much GHOSTDAG decides.
type Ordering struct {
	// NominatedViews and Checkpoints are the highest counts of any node.
	NominatedViews Number `json:"nominated_views"`
	Checkpoints    Number `json:"checkpoints"`
	// UncitedTipPercent is relative to the honest producers' blocks, and ReversedPercent to the final entries.
	UncitedTipPercent Number `json:"uncited_tip_block_percent"`
	ReversedPercent   Number `json:"reversed_entry_percent"`
}

// measureOrdering returns nil if no node has the metrics.
func (r *run) measureOrdering(counters map[string]Number) *Ordering {
	if counters[metricCheckpoints] == 0 {
		return nil
	}
	ordering, entryCount := &Ordering{UncitedTipPercent: 100 * computeRatio(counters[metricUncitedTipBlocks], counters[metricProducedBlocks])}, Number(0)
	for _, n := range r.nodes {
		ordering.NominatedViews = max(ordering.NominatedViews, Number(n.usage.increases[metricNominatedViews]))
		ordering.Checkpoints = max(ordering.Checkpoints, Number(n.usage.increases[metricCheckpoints]))
		entryCount += Number(n.ledgerSize.Load())
	}
	ordering.ReversedPercent = 100 * computeRatio(counters[metricReversedEntries], entryCount)
	return ordering
}

// addOrderingFigures applies no target to a run in which the schedule may stop finality or change the epoch.
func (r *run) addOrderingFigures(report *Report) {
	ordering := report.Ordering
	if ordering == nil {
		return
	}
	var nominatedTarget, uncitedTarget, reversedTarget Target
	switch {
	case r.options.FaultsFile != "" || r.scenario.allowsRefusals:
	case r.scenario.fault == faultNone:
		nominatedTarget, uncitedTarget, reversedTarget = nominatedViewsTarget, uncitedTipsTarget, reversedEntriesTarget
	case r.scenario.fault == faultCrash || r.scenario.fault == faultGray:
		nominatedTarget = nominatedViewsTarget
	case r.scenario.fault == faultByzantine || r.scenario.fault == faultDelayStep:
		nominatedTarget = byzantineNominatedViewsTarget
	}
	report.addFigure("nominated views per 100 checkpoints", 100*computeRatio(ordering.NominatedViews, ordering.Checkpoints), nominatedTarget)
	report.addFigure("blocks that leave a tip uncited, %", ordering.UncitedTipPercent, uncitedTarget)
	report.addFigure("tentative transfers reversed, %", ordering.ReversedPercent, reversedTarget)
}
