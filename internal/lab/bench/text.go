package bench

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/lindqvist-cooperative/ledger/internal/lab/labnet"
	"github.com/lindqvist-cooperative/ledger/internal/tools/devnet"
)

const (
	lineWidth = 120
	// maxSeriesLength bounds the series in the text report. Longer ones show each group's worst interval.
	maxSeriesLength = 48
)

// WriteText writes the report for reading. The JSON form also has each node and the whole series.
func (r *Report) WriteText(output io.Writer) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "%s on %s: %d nodes (%d producers, %d signers), %d accounts, seed %d\n",
		r.Scenario, r.Network, r.NodeCount, r.ProducerCount, r.SignerCount, r.AccountCount, r.Seed)
	fmt.Fprintf(table, "%d transfers submitted in %v s; %v/s in the ledger, %.0f B on average; not accepted: %s\n",
		r.RequestCount, r.DurationSeconds, r.ThroughputPerSecond, r.MeanTransferBytes, formatCounts(r.NotAccepted))
	if r.Note != "" {
		fmt.Fprintf(table, "note: %s\n", r.Note)
	}
	r.writeLatencies(table)
	r.writeSeries(table)
	r.writeCounters(table)
	if r.Packets != nil {
		r.Packets.writeText(table)
	}
	r.writeCosts(table)
	r.writeFigures(table)
	r.writeVerdict(table)
	return table.Flush()
}

func (r *Report) writeLatencies(table io.Writer) {
	writeRow := func(name string, l Latency) {
		fmt.Fprintf(table, "%s\t%d\t%d\t%v\t%v\t%v\t%v\n", name, l.Count, l.InfiniteCount, l.P50, l.P99, l.P999, l.Max)
	}
	fmt.Fprintln(table, "\nlatency, s\tcount\tinfinite\tp50\tp99\tp99.9\tmax")
	writeRow("overall", r.Latency)
	writeRow("at the creditor", r.CreditorLatency)
	for _, phase := range r.Phases {
		name := fmt.Sprintf("%s, %v to %v s", phase.Name, phase.StartSeconds, phase.EndSeconds)
		if phase.ExcludedCount > 0 {
			name += fmt.Sprintf(" (%d at unhealthy nodes)", phase.ExcludedCount)
		}
		writeRow(name, phase.Latency)
		for _, region := range slices.Sorted(maps.Keys(phase.Regions)) {
			writeRow("  "+region, phase.Regions[region])
		}
	}
	writeRow("requests that waited", r.RequestLatency)
	writeRow("event after the response", r.EventLag)
	writeRow("driver's scheduling lag", r.SchedulingLag)
}

func (r *Report) writeSeries(output io.Writer) {
	groupSize := max(1, (len(r.Series)+maxSeriesLength-1)/maxSeriesLength)
	var p99s, rates []string
	for group := range slices.Chunk(r.Series, groupSize) {
		p99, rate := Number(0), infinity
		for _, interval := range group {
			p99, rate = max(p99, interval.Latency.P99), min(rate, interval.TerminalPerSecond)
		}
		p99s, rates = append(p99s, p99.String()), append(rates, fmt.Sprintf("%.0f", rate))
	}
	fmt.Fprintln(output)
	for _, rows := range r.PayrollTraces {
		latest := findLatestTimes(rows)
		fmt.Fprintf(output, "payroll file, s: accepted %s, sent %s, included %s, final %s\n", latest.Accepted, latest.Sent, latest.Included, latest.Final)
	}
	writeWrapped(output, fmt.Sprintf("p99 per %.0f s:", float64(groupSize)*seriesInterval.Seconds()), p99s)
	writeWrapped(output, "terminal/s:", rates)
}

func (r *Report) writeCounters(output io.Writer) {
	counts := r.Consensus
	fmt.Fprintf(output, "blocks %d, red %d, reorganizations %d (up to %v entries), skipped views %d, tie-break views %d; worst member %s\n",
		counts.Blocks, counts.RedBlocks, counts.Reorganizations, r.LargestReorganization, counts.SkippedViews, counts.TieBreakViews, r.WorstMember)
	var counters []string
	for _, name := range slices.Sorted(maps.Keys(r.Counters)) {
		if value := r.Counters[name]; value != 0 {
			counters = append(counters, fmt.Sprintf("%s=%.4g", strings.TrimSuffix(strings.TrimPrefix(name, counterPrefix), "_total"), float64(value)))
		}
	}
	writeWrapped(output, "counters, all nodes:", counters)
}

func (r *Report) writeCosts(table io.Writer) {
	var machines []string
	for _, machine := range r.Machines {
		machines = append(machines, fmt.Sprintf("%s=%.0f/%.0f", machine.Host, machine.BusyPercent, machine.StealPercent))
	}
	writeWrapped(table, "CPU busy/steal, %:", machines)
	fmt.Fprintln(table, "\nrole\tnodes\tfixed cores\tloaded cores\tµs per transfer\tmore per own transfer")
	for _, role := range r.Roles {
		fmt.Fprintf(table, "%s\t%d\t%.3f\t%.3f\t%.1f\t%.0f\n", role.Role, role.NodeCount, role.FixedCores, role.LoadedCores, role.MarginalMicroseconds, role.OwnTransferMicroseconds)
	}
}

func (r *Report) writeFigures(table io.Writer) {
	formatTarget := func(target *Number) string {
		if target == nil {
			return "-"
		}
		return target.String()
	}
	fmt.Fprintln(table, "\nfigure\tvalue\tlimit\tgoal\tresult")
	for _, figure := range r.Figures {
		result := "-"
		switch {
		case figure.IsLimitMissed:
			result = "LIMIT MISSED"
		case figure.IsGoalMissed:
			result = "goal missed"
		case figure.Limit != nil || figure.Goal != nil:
			result = "met"
		}
		fmt.Fprintf(table, "%s\t%v\t%s\t%s\t%s\n", figure.Name, figure.Value, formatTarget(figure.Limit), formatTarget(figure.Goal), result)
	}
}

func (r *Report) writeVerdict(output io.Writer) {
	result := r.History
	fmt.Fprintf(output, "\nhistory: %d entries, %d responses, %d events, %d checkpoints and %d balances checked in %v s\n",
		result.EntryCount, result.ResponseCount, result.EventCount, result.CheckpointCount, result.BalanceCount, r.CheckSeconds)
	if !r.IsHistoryChecked {
		fmt.Fprintln(output, "THE CHECK DID NOT COMPLETE")
	} else if !r.HasViolation() {
		fmt.Fprintln(output, "no violation")
	}
	for _, rule := range slices.Sorted(maps.Keys(result.Violations)) {
		group := result.Violations[rule]
		fmt.Fprintf(output, "VIOLATION %s, count %d:\n  %s\n", rule, group.Count, strings.Join(group.Examples, "\n  "))
	}
}

func writeWrapped(output io.Writer, line string, words []string) {
	for _, word := range words {
		if len(line)+1+len(word) > lineWidth {
			fmt.Fprintln(output, line)
			line = " "
		}
		line += " " + word
	}
	fmt.Fprintln(output, line)
}

func formatCounts(counts map[string]int) string {
	if len(counts) == 0 {
		return "none"
	}
	var parts []string
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		parts = append(parts, fmt.Sprintf("%s %d", name, counts[name]))
	}
	return strings.Join(parts, ", ")
}

// WriteSchedule describes the faults. With hosts, it names those on which a fault hits every member.
func (p *Plan) WriteSchedule(output io.Writer) {
	scenario := p.scenario
	fmt.Fprintf(output, "%s: %d nodes, %d faults, load for %v\n", scenario.Name, p.Spec.NodeCount, len(p.Spec.Faults), scenario.leadIn+scenario.duration+scenario.recovery)
	hostsByRegion := map[string][]string{}
	for hostIndex, host := range p.Spec.Hosts {
		for _, member := range p.Spec.ListHostMembers(hostIndex) {
			region := devnet.Regions[p.Spec.GetRegionIndex(member)]
			hostsByRegion[region] = slices.Compact(append(hostsByRegion[region], host))
		}
	}
	for _, region := range slices.Sorted(maps.Keys(hostsByRegion)) {
		fmt.Fprintf(output, "%s: hosts %s\n", region, strings.Join(hostsByRegion[region], ","))
	}
	for _, fault := range p.Spec.Faults {
		fmt.Fprintf(output, "at %g s", fault.AtSeconds)
		if start := p.options.LoadStart; !start.IsZero() {
			fmt.Fprintf(output, " (%s)", start.Add(fault.GetOffset()).UTC().Format("2006-01-02T15:04:05.999Z"))
		}
		fmt.Fprintln(output, ":", strings.TrimSpace(fault.Action+" "+fault.Degradation.Name+strings.Join(fault.Behaviors, ",")))
		for _, members := range append([][]int{fault.Members}, fault.Sides...) {
			if len(members) > 0 {
				fmt.Fprintln(output, " ", describeMembers(p.Spec, members))
			}
		}
	}
}

func describeMembers(spec labnet.Spec, members []int) string {
	var hosts []string
	for hostIndex, host := range spec.Hosts {
		hostMembers := spec.ListHostMembers(hostIndex)
		if !slices.ContainsFunc(hostMembers, func(member int) bool { return !slices.Contains(members, member) }) {
			hosts = append(hosts, host)
			members = slices.DeleteFunc(slices.Clone(members), func(member int) bool { return slices.Contains(hostMembers, member) })
		}
	}
	if len(hosts) == 0 {
		return fmt.Sprintf("members %v", members)
	}
	return fmt.Sprintf("hosts %s, and members %v", strings.Join(hosts, ","), members)
}
