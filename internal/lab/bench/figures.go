package bench

import (
	"cmp"
	"slices"
	"time"
)

// The cost targets of a node.
var (
	residentMiBTarget     = Target{2048, 512}
	cpuMicrosecondsTarget = Target{20, 12}
	receivedBytesTarget   = Target{2, 1.5}
)

// maxStealPercent is the share of its CPU above which a machine should be replaced before further runs.
const maxStealPercent = 10

// maxTrendRatio is the growth from the second to the last quarter of a soak that counts as a trend.
const maxTrendRatio = 1.25

// Figure is a measurement beside its limit and goal, each of which may be absent.
type Figure struct {
	Name          string  `json:"name"`
	Value         Number  `json:"value"`
	Limit         *Number `json:"limit,omitempty"`
	Goal          *Number `json:"goal,omitempty"`
	IsMinimum     bool    `json:"is_minimum,omitempty"` // Limit is a lower bound.
	IsLimitMissed bool    `json:"is_limit_missed"`
	IsGoalMissed  bool    `json:"is_goal_missed"`
}

// HasViolation reports whether the history breaks a promise.
func (r *Report) HasViolation() bool { return len(r.History.Violations) > 0 }

// HasMissedLimit reports whether a figure exceeds its limit.
func (r *Report) HasMissedLimit() bool {
	return slices.ContainsFunc(r.Figures, func(figure Figure) bool { return figure.IsLimitMissed })
}

func (r *Report) addFigure(name string, value Number, target Target) {
	figure := Figure{Name: name, Value: value}
	if limit := Number(target.Limit); limit > 0 {
		figure.Limit, figure.IsLimitMissed = &limit, value > limit
	}
	if goal := Number(target.Goal); goal > 0 {
		figure.Goal, figure.IsGoalMissed = &goal, value > goal
	}
	r.Figures = append(r.Figures, figure)
}

// addFigureIfTargeted leaves out a figure that has neither limit nor goal.
func (r *Report) addFigureIfTargeted(name string, value Number, target Target) {
	if target != (Target{}) {
		r.addFigure(name, value, target)
	}
}

// addMinimumFigure adds a figure whose limit is a lower bound, unless that is 0.
func (r *Report) addMinimumFigure(name string, value Number, minimum float64) {
	if limit := Number(minimum); limit > 0 {
		r.Figures = append(r.Figures, Figure{Name: name + " (at least)", Value: value, Limit: &limit, IsMinimum: true, IsLimitMissed: value < limit})
	}
}

// addFailureCount adds a count whose limit is 0, if it is above that.
func (r *Report) addFailureCount(name string, count int) {
	if count > 0 {
		r.Figures = append(r.Figures, Figure{Name: name, Value: Number(count), Limit: new(Number), IsLimitMissed: true})
	}
}

func (d *driver) addFigures(report *Report, l *latencies, ending ending) {
	scenario, phases := d.scenario, l.phases
	for index, phase := range phases {
		report.addPhaseFigures(phase, report.Phases[index])
	}
	if phases[0].hasTailLimits {
		report.addFigure("p99 of the worst member, s", report.WorstMemberP99, Target{Limit: expectedWaitSeconds})
	}
	if len(report.PayrollFiles) > 0 {
		report.addFigure("slowest payroll file, s", slices.Max(report.PayrollFiles), scenario.payrollFile)
	}
	if recovery := report.Recovery; recovery != nil {
		report.addFigure("finality resumes, s", recovery.FinalityResume, scenario.finalityResume)
		report.addFigure("all nodes caught up, s", recovery.CatchUp, scenario.catchUp)
		report.addFigure("latency normal, s", recovery.NormalLatency, scenario.normalLatency)
	}
	report.addFigureIfTargeted("red blocks, %", 100*computeRatio(report.Consensus.RedBlocks, report.Consensus.Blocks), scenario.redBlockPercent)
	report.addMinimumFigure("largest reorganization, entries", report.LargestReorganization, scenario.minReorganizationSize*min(1, scenario.ratePerSecond/peakRatePerSecond))
	report.addMinimumFigure("throughput of the main phase, 1/s", Number(float64(l.mainTerminalCount)/scenario.duration.Seconds()), scenario.minThroughputShare*scenario.ratePerSecond)
	var worstIntervalP99 Number
	for index := range l.healthySeries {
		worstIntervalP99 = max(worstIntervalP99, l.healthySeries[index].summarizeLatency().P99)
	}
	report.addFigureIfTargeted("p99 of the worst 10 s, s", worstIntervalP99, scenario.worstInterval)
	if scenario.forbidsRefusals {
		report.addFailureCount("transfers that a healthy node refused or left open", int(report.Latency.InfiniteCount))
	}
	d.addOrderingFigures(report)
	if scenario.fault == faultMemberFailover {
		d.addFailoverFigures(report)
	}
	if scenario.requiresAcceptance {
		d.addAcceptanceFigures(report)
	}
	if scenario.hasTrendLimits {
		d.addTrendFigures(report)
	}
	d.addCostFigures(report)
	report.addFailureCount("nodes that exited by themselves", int(d.exitCount.Load()))
	report.addFailureCount("transfers without a terminal status", ending.unresolvedCount)
	report.addFailureCount("nodes that ended behind or not ready", ending.laggingCount)
	report.addFailureCount("event streams that ended incomplete", ending.silentStreamCount)
	report.addFailureCount("entries whose check did not complete", ending.uncheckedCount)
	report.addFailureCount("refusals that were not retryable", d.wrongRefusalCount)
}

func (r *Report) addPhaseFigures(phase phase, measured PhaseReport) {
	if measured.Latency.Count == 0 {
		return
	}
	var worstP99 Number
	for _, latency := range measured.Regions {
		worstP99 = max(worstP99, latency.P99)
	}
	r.addFigureIfTargeted(phase.name+": p50, s", measured.Latency.P50, phase.p50)
	r.addFigureIfTargeted(phase.name+": p99 of the worst region, s", worstP99, phase.p99)
	if phase.hasTailLimits {
		r.addFigure(phase.name+": p99.9, s", measured.Latency.P999, Target{Limit: expectedWaitSeconds})
		r.addFigure(phase.name+": p99 at the creditor, s", measured.CreditorLatency.P99, Target{Limit: phase.p99.Limit})
	}
	if measured.PlainDebtorLatency.Count > 0 && phase.hasTailLimits {
		r.addFigure(phase.name+": p99 at a plain debtor, s", measured.PlainDebtorLatency.P99, Target{Limit: phase.p99.Limit})
		r.addFigure(phase.name+": p99 at a plain creditor, s", measured.PlainCreditorLatency.P99, Target{Limit: phase.p99.Limit})
	}
}

// addCostFigures covers the nodes that ran to the end. The CPU and traffic targets are defined at the
// peak rate, and the CPU target for the reference setup.
func (d *driver) addCostFigures(report *Report) {
	var cpu, memory, received, plainReceived, upload []Number
	for _, node := range report.Nodes {
		memory, upload = append(memory, node.PeakResidentMiB), append(upload, node.PeakUploadMiBPerSecond)
		if member, _ := d.accounts.ParseMember(node.Member); slices.Contains(d.senders, int(member)) {
			cpu, received = append(cpu, node.CPUMicrosecondsPerTransfer), append(received, node.ReceivedBytesPerPayloadByte)
			if getRole(d.Spec, int(member)) == roleMember {
				plainReceived = append(plainReceived, node.ReceivedBytesPerPayloadByte)
			}
		}
	}
	if len(cpu) == 0 {
		report.addFailureCount("nodes without metrics", len(d.senders))
		return
	}
	memoryTarget, cpuTarget, receivedTarget := Target{Limit: residentMiBTarget.Limit}, Target{}, Target{}
	if d.scenario.hasCostTargets && d.scenario.ratePerSecond >= peakRatePerSecond && len(d.Spec.Faults) == 0 {
		memoryTarget, receivedTarget = residentMiBTarget, receivedBytesTarget
		if d.Spec.NodeCount == referenceNodeCount && len(d.Spec.Hosts) > 0 {
			cpuTarget = cpuMicrosecondsTarget
		}
	}
	report.addFigure("CPU per transfer, mean node, µs", computeMean(cpu), Target{})
	report.addFigure("CPU per transfer, median node, µs", computeMedian(cpu), cpuTarget)
	for _, role := range report.Roles {
		if role.Role != roleMember {
			report.addFigureIfTargeted("CPU of the median "+role.Role+", cores", role.LoadedCores, d.scenario.signerCores)
		}
	}
	report.addFigureIfTargeted("CPU per transfer, least busy node, µs", slices.Min(cpu), d.scenario.noPartyMicroseconds)
	worstSteal := slices.MaxFunc(report.Machines, func(a, b MachineReport) int { return cmp.Compare(a.StealPercent, b.StealPercent) })
	report.addFigure("CPU steal, worst machine, %", worstSteal.StealPercent, Target{Goal: maxStealPercent})
	report.addFigure("CPU per transfer, busiest node, µs", slices.Max(cpu), Target{})
	report.addFigure("peak resident memory, MiB", slices.Max(memory), memoryTarget)
	report.addFigure("bytes received per payload byte, mean node", computeMean(received), receivedTarget)
	report.addFigure("bytes received per payload byte, worst node", slices.Max(received), Target{})
	if len(plainReceived) > 0 {
		report.addFigure("bytes received per payload byte, median plain member", computeMedian(plainReceived), Target{})
	}
	report.addFigure("busiest upload, MiB/s", slices.Max(upload), Target{})
}

// addTrendFigures skips the first quarter, in which caches fill.
func (d *driver) addTrendFigures(report *Report) {
	measureQuarter := func(quarter time.Duration) (memory, p99 Number) {
		start, end := quarter*d.loadDuration/4, (quarter+1)*d.loadDuration/4
		for _, n := range d.nodes {
			memory += Number(n.usage.getPeakMemory(start, end))
		}
		var p99s []Number
		for _, interval := range report.Series {
			if Number(start.Seconds()) <= interval.StartSeconds && interval.StartSeconds < Number(end.Seconds()) {
				p99s = append(p99s, min(interval.Latency.P99, Number(maxFiniteLatency.Seconds())))
			}
		}
		return memory, computeMean(p99s)
	}
	earlyMemory, earlyP99 := measureQuarter(1)
	lateMemory, lateP99 := measureQuarter(3)
	report.addFigure("memory, last quarter over second", computeRatio(lateMemory, earlyMemory), Target{Limit: maxTrendRatio})
	report.addFigure("p99, last quarter over second", computeRatio(lateP99, earlyP99), Target{Limit: maxTrendRatio})
}

func computeMean(values []Number) (mean Number) {
	for _, value := range values {
		mean += value / Number(len(values))
	}
	return mean
}
