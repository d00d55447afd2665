package bench

import (
	"slices"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/lab/history"
	"github.com/lindqvist-cooperative/ledger/internal/lab/workload"
)

const (
	seriesInterval = 10 * time.Second
	// maxCheckpointAge is the age of ledger time below which a ready node counts as caught up.
	maxCheckpointAge = 6 * time.Second
)

// latencies holds the distributions of a run. Those of phases leave out the transfers of members in an
// outage; the series has all.
type latencies struct {
	phases            []phase
	overall, creditor histogram
	// request has the transfers whose request waited for finality, and eventLag how much later their debtor's event came.
	request, eventLag histogram
	// healthySeries has the transfers that the phases have.
	healthySeries  []histogram
	byPhase        []phaseLatencies
	byMember       []histogram
	series         []histogram
	terminalCounts []int // By the series interval of the response.
	// mainTerminalCount counts the terminal responses during the main phase.
	mainTerminalCount int
	// afterRepair is a series that starts when the last outage ends.
	afterRepair []histogram
	// payrollFiles has the latency of each file's slowest transfer, by scheduled time.
	payrollFiles map[time.Duration]time.Duration
}

type phaseLatencies struct {
	all, creditor histogram
	// plainDebtor and plainCreditor have the transfers whose debtor or creditor has no role in genesis.
	plainDebtor, plainCreditor histogram
	byRegion                   [regionCount]histogram
	excludedCount              int
}

func getElement[T any](series *[]T, elapsed time.Duration) *T {
	index := int(elapsed / seriesInterval)
	if missingCount := index + 1 - len(*series); missingCount > 0 {
		*series = append(*series, make([]T, missingCount)...)
	}
	return &(*series)[index]
}

func getLatency(request *workload.Request, endTime timestamp) time.Duration {
	if endTime == 0 {
		return never
	}
	return endTime.getDuration() - request.ScheduledAt
}

// getEndTime returns when the debtor learned the terminal status of a request.
func (r *run) getEndTime(index uint32) timestamp {
	if r.record.Responses[index].Status == history.StatusAcknowledged {
		return timestamp(r.debtorEventTimes[index].Load())
	}
	return r.responseTimes[index]
}

// measureLatencies covers the first request with each ID. Repeats get their response at once, and would only
// improve the figures.
func (r *run) measureLatencies() *latencies {
	l := &latencies{phases: r.buildPhases(r.loadDuration), byMember: make([]histogram, len(r.nodes)), payrollFiles: map[time.Duration]time.Duration{}}
	l.byPhase = make([]phaseLatencies, len(l.phases))
	unhealthy, repairTime, isApplied, phaseIndex := r.findUnhealthyIntervals(), r.findLastRepair().end, r.findAppliedNumbers(), 0
	for index := range uint32(len(r.responseTimes)) {
		request, status := r.getRequest(index), r.record.Responses[index].Status
		if request.Number != index || request.Kind == workload.KindGreedy || r.isLeftUndecided(request) || (status == history.StatusRefused && r.scenario.allowsRefusals) {
			continue
		}
		endTime := r.getEndTime(index)
		if endTime != 0 {
			*getElement(&l.terminalCounts, endTime.getDuration())++
			if elapsed := endTime.getDuration() - r.scenario.leadIn; elapsed >= 0 && elapsed < r.scenario.duration {
				l.mainTerminalCount++
			}
		}
		latency := getLatency(request, endTime)
		if request.Kind == workload.KindPayroll {
			l.payrollFiles[request.ScheduledAt] = max(l.payrollFiles[request.ScheduledAt], latency)
			continue
		}
		getElement(&l.series, request.ScheduledAt).recordLatency(latency)
		if request.ScheduledAt >= repairTime {
			getElement(&l.afterRepair, request.ScheduledAt-repairTime).recordLatency(latency)
		}
		for request.ScheduledAt >= l.phases[phaseIndex].end {
			phaseIndex++
		}
		current := &l.byPhase[phaseIndex]
		isWithin := func(interval outage) bool {
			return interval.start <= request.ScheduledAt && request.ScheduledAt < interval.end
		}
		if slices.ContainsFunc(unhealthy[request.Debtor], isWithin) {
			current.excludedCount++
			continue
		}
		for _, h := range [...]*histogram{&l.overall, &current.all, &current.byRegion[r.Spec.GetRegionIndex(int(request.Debtor))], &l.byMember[request.Debtor]} {
			h.recordLatency(latency)
		}
		if getRole(r.Spec, int(request.Debtor)) == roleMember {
			current.plainDebtor.recordLatency(latency)
		}
		if request.ScheduledAt >= r.scenario.leadIn-onsetDuration {
			getElement(&l.healthySeries, request.ScheduledAt-r.scenario.leadIn+onsetDuration).recordLatency(latency)
		}
		if eventTime := timestamp(r.debtorEventTimes[index].Load()); status == history.StatusCommitted && eventTime != 0 {
			l.request.recordLatency(latency)
			l.eventLag.recordLatency(eventTime.getDuration() - endTime.getDuration())
		}
		if isApplied[index] && !slices.ContainsFunc(unhealthy[request.Creditor], isWithin) {
			creditorLatency := getLatency(request, timestamp(r.creditorEventTimes[index].Load()))
			l.creditor.recordLatency(creditorLatency)
			current.creditor.recordLatency(creditorLatency)
			if getRole(r.Spec, int(request.Creditor)) == roleMember {
				current.plainCreditor.recordLatency(creditorLatency)
			}
		}
	}
	return l
}

func (r *run) findAppliedNumbers() []bool {
	isApplied := make([]bool, len(r.responseTimes))
	for index, response := range r.record.Responses {
		isApplied[index] = response.IsPaid()
	}
	for _, events := range r.record.Events {
		for _, event := range events {
			isApplied[event.Number] = isApplied[event.Number] || event.IsPaid()
		}
	}
	return isApplied
}

// findUnhealthyIntervals extends each outage by its onset and by the node's catch-up. A Byzantine node is
// not observed, so it is unhealthy throughout, as is a member that the scenario excludes.
func (r *run) findUnhealthyIntervals() [][]outage {
	intervals := make([][]outage, len(r.nodes))
	for member, outages := range r.outages {
		for _, o := range outages {
			intervals[member] = append(intervals[member], outage{o.start - onsetDuration, r.nodes[member].findCatchUpTime(o)})
		}
	}
	for _, member := range slices.Concat(r.byzantineMembers, r.excludedMembers) {
		intervals[member] = []outage{{0, never}}
	}
	return intervals
}

// findLastRepair returns the outage that is repaired last. Its end is never if none is repaired.
func (r *run) findLastRepair() outage {
	last := outage{end: never}
	for _, o := range slices.Concat(r.outages...) {
		if o.end != never && (last.end == never || o.end > last.end) {
			last = o
		}
	}
	return last
}

// findFirstStatus returns the time of the first matching status after an outage, or never.
func (n *node) findFirstStatus(o outage, isMatch func(statusSample) bool) time.Duration {
	for _, sample := range n.statuses {
		if sample.receivedAt >= o.end && isMatch(sample) {
			return sample.receivedAt
		}
	}
	return never
}

func (n *node) findCatchUpTime(o outage) time.Duration {
	return n.findFirstStatus(o, func(sample statusSample) bool {
		return sample.isReady && sample.checkpointAt >= o.end && sample.receivedAt-sample.checkpointAt < maxCheckpointAge
	})
}

func getSecondsBetween(start, end time.Duration) Number {
	if end == never {
		return infinity
	}
	return Number((end - start).Seconds())
}

// Recovery has the times from the repair of an outage, in seconds.
type Recovery struct {
	// FinalityResume ends when a node has a checkpoint that was created after the last outage began.
	FinalityResume Number `json:"finality_resume_seconds"`
	// CatchUp is the longest that any node took to be ready with a current checkpoint.
	CatchUp Number `json:"catch_up_seconds"`
	// NormalLatency ends at the first series interval from which on p99 is that of a healthy network.
	NormalLatency Number `json:"normal_latency_seconds"`
}

// measureRecovery returns nil if the schedule repairs nothing.
func (r *run) measureRecovery(l *latencies) *Recovery {
	last := r.findLastRepair()
	if last.end == never {
		return nil
	}
	recovery := &Recovery{FinalityResume: infinity, NormalLatency: infinity}
	for member, n := range r.nodes {
		resumeTime := n.findFirstStatus(last, func(sample statusSample) bool { return sample.checkpointAt > last.start+statusInterval })
		recovery.FinalityResume = min(recovery.FinalityResume, getSecondsBetween(last.end, resumeTime))
		for _, o := range r.outages[member] {
			if o.end != never && !slices.Contains(r.byzantineMembers, member) {
				recovery.CatchUp = max(recovery.CatchUp, getSecondsBetween(o.end, n.findCatchUpTime(o)))
			}
		}
	}
	normalP99 := Number(r.getLeadInLimit())
	for index := len(l.afterRepair) - 1; index >= 0 && l.afterRepair[index].summarizeLatency().P99 <= normalP99; index-- {
		recovery.NormalLatency = Number(index) * Number(seriesInterval.Seconds())
	}
	return recovery
}
