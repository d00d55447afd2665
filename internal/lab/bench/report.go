package bench

import (
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/lab/history"
	"github.com/lindqvist-cooperative/ledger/internal/lab/workload"
	"github.com/lindqvist-cooperative/ledger/internal/tools/devnet"
)

const mebibyte = 1 << 20

// Report is the result of a run.
type Report struct {
	Scenario        string   `json:"scenario"`
	Network         string   `json:"network"`
	NodeCount       int      `json:"node_count"`
	ProducerCount   int      `json:"producer_count"`
	SignerCount     int      `json:"signer_count"`
	HostCount       int      `json:"host_count"` // 0 for a local cluster.
	AccountCount    int      `json:"account_count"`
	Seed            uint64   `json:"seed"`
	ProtocolVersion uint32   `json:"protocol_version"` // Of genesis.
	Behaviors       []string `json:"behaviors,omitempty"`
	IsBulk          bool     `json:"is_bulk"`
	Note            string   `json:"note,omitempty"`

	DurationSeconds Number `json:"duration_seconds"`
	RequestCount    int    `json:"request_count"`
	// ThroughputPerSecond is the ledger's size over the duration of the load.
	ThroughputPerSecond Number `json:"throughput_per_second"`
	MeanTransferBytes   Number `json:"mean_transfer_bytes"`
	// NotAccepted counts transfers by the node's problem code, or by why they were not sent.
	NotAccepted map[string]int `json:"not_accepted"`

	Latency         Latency        `json:"latency"`
	CreditorLatency Latency        `json:"creditor_latency"`
	RequestLatency  Latency        `json:"request_latency"`
	EventLag        Latency        `json:"event_lag"`
	SchedulingLag   Latency        `json:"scheduling_lag"`
	WorstMember     string         `json:"worst_member"`
	WorstMemberP99  Number         `json:"worst_member_p99_seconds"`
	Phases          []PhaseReport  `json:"phases"`
	Series          []Interval     `json:"series"`
	PayrollFiles    []Number       `json:"payroll_file_seconds,omitempty"`
	PayrollTraces   [][]PayrollRow `json:"payroll_traces,omitempty"`
	Recovery        *Recovery      `json:"recovery,omitempty"`

	Nodes    []NodeReport    `json:"nodes"` // The honest ones.
	Roles    []RoleReport    `json:"roles"`
	Machines []MachineReport `json:"machines"`
	Ordering *Ordering       `json:"ordering,omitempty"`
	Packets  *PacketReport   `json:"packets,omitempty"`
	// Consensus has the highest count of any node.
	Consensus ConsensusCounts `json:"consensus"`
	// LargestReorganization is the most tentative entries that a node undid at once.
	LargestReorganization Number `json:"largest_reorganization_entries"`
	// Counters has the growth of every lindqvist_ counter, summed over the nodes.
	Counters map[string]Number `json:"counters"`

	History          history.Result `json:"history"`
	IsHistoryChecked bool           `json:"is_history_checked"`
	CheckSeconds     Number         `json:"check_seconds"`
	Figures          []Figure       `json:"figures"`
}

// PhaseReport has the latency of the transfers scheduled in one phase.
type PhaseReport struct {
	Name            string  `json:"name"`
	StartSeconds    Number  `json:"start_seconds"`
	EndSeconds      Number  `json:"end_seconds"`
	Latency         Latency `json:"latency"`
	CreditorLatency Latency `json:"creditor_latency"`
	// PlainDebtorLatency and PlainCreditorLatency are those at the members without a role.
	PlainDebtorLatency   Latency            `json:"plain_debtor_latency"`
	PlainCreditorLatency Latency            `json:"plain_creditor_latency"`
	Regions              map[string]Latency `json:"regions"`
	// ExcludedCount is the transfers of members whose node was down, cut off or catching up.
	ExcludedCount int `json:"excluded_count"`
}

// Interval has the latency of all transfers scheduled in it, and the rate of terminal responses in it.
type Interval struct {
	StartSeconds      Number  `json:"start_seconds"`
	Latency           Latency `json:"latency"`
	TerminalPerSecond Number  `json:"terminal_per_second"`
}

// NodeReport has the cost of one node.
type NodeReport struct {
	Member                      string `json:"member"`
	CPUMicrosecondsPerTransfer  Number `json:"cpu_microseconds_per_transfer"`
	PeakResidentMiB             Number `json:"peak_resident_mib"`
	ReceivedBytesPerPayloadByte Number `json:"received_bytes_per_payload_byte"`
	MeanUploadMiBPerSecond      Number `json:"mean_upload_mib_per_second"`
	PeakUploadMiBPerSecond      Number `json:"peak_upload_mib_per_second"`
}

// ConsensusCounts are the totals in a node's status, since its process started.
type ConsensusCounts struct {
	Blocks          uint64 `json:"blocks"`
	RedBlocks       uint64 `json:"red_blocks"`
	Reorganizations uint64 `json:"reorganizations"`
	SkippedViews    uint64 `json:"skipped_views"`
	TieBreakViews   uint64 `json:"tie_break_views"`
}

func (d *driver) buildReport(ending ending, result history.Result, checkDuration time.Duration) *Report {
	spec, seconds, l := d.Spec, Number(d.loadDuration.Seconds()), d.measureLatencies()
	report := &Report{
		Scenario: d.scenario.Name, Network: spec.Network, NodeCount: spec.NodeCount, ProducerCount: spec.ProducerCount, SignerCount: spec.SignerCount,
		HostCount: len(spec.Hosts), AccountCount: d.accounts.MemberCount * d.accounts.AccountsPerMember, Seed: d.accounts.Seed,
		IsBulk: d.coalesceInterval > 0, Note: d.scenario.note, DurationSeconds: seconds, RequestCount: len(d.responseTimes),
		ThroughputPerSecond: Number(result.EntryCount) / seconds, NotAccepted: d.failureCounts,
		MeanTransferBytes: computeRatio(d.ledgerMemoBytes.Load(), int64(result.EntryCount)) + computeRatio(d.sampledOverheadBytes.Load(), d.sampledEntryCount.Load()),
		Latency:           l.overall.summarizeLatency(), CreditorLatency: l.creditor.summarizeLatency(), SchedulingLag: d.schedulingLag.summarizeLatency(),
		PayrollTraces:  d.payrollTraces,
		RequestLatency: l.request.summarizeLatency(), EventLag: l.eventLag.summarizeLatency(), ProtocolVersion: spec.ProtocolVersion, Behaviors: d.behaviors,
		Roles: d.measureRoles(result.EntryCount), Machines: d.measureMachines(), IsHistoryChecked: ending.uncheckedCount == 0,
		Recovery: d.measureRecovery(l), History: result, CheckSeconds: Number(checkDuration.Seconds()),
	}
	report.addLatencies(l)
	report.addCosts(d.nodes)
	report.Ordering = d.measureOrdering(report.Counters)
	d.addFigures(report, l, ending)
	return report
}

// computeRatio returns 0 for a zero divisor.
func computeRatio[T ~int64 | ~uint64 | ~float64](dividend, divisor T) Number {
	if divisor == 0 {
		return 0
	}
	return Number(dividend) / Number(divisor)
}

func (r *Report) addLatencies(l *latencies) {
	for index, phase := range l.phases {
		measured := &l.byPhase[index]
		report := PhaseReport{phase.name, Number(phase.start.Seconds()), Number(phase.end.Seconds()),
			measured.all.summarizeLatency(), measured.creditor.summarizeLatency(), measured.plainDebtor.summarizeLatency(), measured.plainCreditor.summarizeLatency(),
			map[string]Latency{}, measured.excludedCount}
		for region := range measured.byRegion {
			if latency := measured.byRegion[region].summarizeLatency(); latency.Count > 0 {
				report.Regions[devnet.Regions[region]] = latency
			}
		}
		r.Phases = append(r.Phases, report)
	}
	for member := range l.byMember {
		if p99 := l.byMember[member].summarizeLatency().P99; p99 > r.WorstMemberP99 {
			r.WorstMember, r.WorstMemberP99 = workload.FormatMember(uint16(member)), p99
		}
	}
	for index := range l.series {
		start := time.Duration(index) * seriesInterval
		seconds := min(Number(seriesInterval.Seconds()), r.DurationSeconds-Number(start.Seconds()))
		r.Series = append(r.Series, Interval{Number(start.Seconds()), l.series[index].summarizeLatency(), Number(*getElement(&l.terminalCounts, start)) / seconds})
	}
	for _, scheduledAt := range slices.Sorted(maps.Keys(l.payrollFiles)) {
		r.PayrollFiles = append(r.PayrollFiles, getSecondsBetween(0, l.payrollFiles[scheduledAt]))
	}
}

// addCosts divides each node's usage by the entries of its own ledger, since it may have stopped early.
func (r *Report) addCosts(nodes []*node) {
	r.Counters = map[string]Number{}
	for _, n := range nodes {
		increases, entryCount := n.usage.increases, float64(n.ledgerSize.Load())
		if increases == nil {
			continue
		}
		r.Nodes = append(r.Nodes, NodeReport{
			Member:                      workload.FormatMember(uint16(n.index)),
			CPUMicrosecondsPerTransfer:  computeRatio(1e6*increases[metricCPUSeconds], entryCount),
			PeakResidentMiB:             Number(n.usage.getPeakMemory(-never, never) / mebibyte),
			ReceivedBytesPerPayloadByte: computeRatio(increases[metricReceivedBytes], entryCount*float64(r.MeanTransferBytes)),
			MeanUploadMiBPerSecond:      Number(increases[metricSentBytes]/mebibyte) / r.DurationSeconds,
			PeakUploadMiBPerSecond:      Number(n.usage.peakSentBytesPerSecond / mebibyte),
		})
		for name, increase := range increases {
			if strings.HasPrefix(name, counterPrefix) && name != metricReorganizationSize {
				r.Counters[name] += Number(increase)
			}
		}
		r.LargestReorganization = max(r.LargestReorganization, Number(n.usage.latest[metricReorganizationSize]))
		total, own := &r.Consensus, n.consensusCounts
		*total = ConsensusCounts{max(total.Blocks, own.Blocks), max(total.RedBlocks, own.RedBlocks), max(total.Reorganizations, own.Reorganizations),
			max(total.SkippedViews, own.SkippedViews), max(total.TieBreakViews, own.TieBreakViews)}
	}
}
