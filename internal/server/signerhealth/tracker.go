// Package signerhealth tells every node which signers have failed. A certificate cannot, because it holds only the
// fastest quorum, and only signers are connected to all signers. See journal/decisions/monitoring/payment-monitoring.md.
package signerhealth

import (
	"slices"
	"sync"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

const (
	// SampleInterval is the time between calls of Tracker.RecordOwnState.
	SampleInterval = time.Second
	// ReportInterval is the time between a signer's reports.
	ReportInterval = 5 * time.Second
	maxReportAge   = 3 * ReportInterval
	// lagSampleCount is the age, in samples, of the checkpoint that a signer must have.
	lagSampleCount = 3
)

type receivedReport struct {
	*Report
	arrivalTime time.Time
	isLagging   bool
}

// Tracker holds the latest report of each peer. It is safe for concurrent use.
type Tracker struct {
	Self      protocol.MemberIndex
	StartTime time.Time
	// IsConnected reports whether this node has a live connection to a peer.
	IsConnected func(protocol.MemberIndex) bool

	mutex      sync.Mutex
	isVoting   bool
	finalSlots [lagSampleCount]protocol.Slot // Oldest first.
	reports    [protocol.MaxMemberCount]receivedReport
	// sampleTime is that of the last sample, and resumeTime that of the first one after a pause of this process.
	sampleTime, resumeTime time.Time
}

// RecordOwnState samples this node.
func (t *Tracker) RecordOwnState(isVoting bool, finalSlot protocol.Slot) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	copy(t.finalSlots[:], t.finalSlots[1:])
	t.isVoting, t.finalSlots[lagSampleCount-1] = isVoting, finalSlot
}

// RecordReport replaces the previous report of sender.
func (t *Tracker) RecordReport(now time.Time, sender protocol.MemberIndex, report *Report) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.reports[sender] = receivedReport{report, now, report.FinalSlot < t.finalSlots[0]}
}

// AssessSigners returns the failed signers in ascending order, and the number about which nothing is known.
func (t *Tracker) AssessSigners(now time.Time, signers []protocol.MemberIndex) (failures []Failure, unknownCount int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	isSigner, reporterCount := slices.Contains(signers, t.Self), 0
	reportedCauses := map[protocol.MemberIndex][]Cause{}
	var unconnected []protocol.MemberIndex
	for _, signer := range signers {
		cause, isFailed := t.observeSignerLocked(now, signer)
		switch report := t.reports[signer]; {
		case isFailed && cause == CauseUnreachable && !isSigner:
			unconnected = append(unconnected, signer)
		case isFailed:
			failures = append(failures, Failure{signer, cause})
		case now.Sub(report.arrivalTime) <= maxReportAge:
			reporterCount++
			for _, failure := range report.Failures {
				reportedCauses[failure.Signer] = append(reportedCauses[failure.Signer], failure.Cause)
			}
		}
	}
	for _, signer := range unconnected {
		switch causes := reportedCauses[signer]; {
		case reporterCount == 0:
			unknownCount++
		case 2*len(causes) >= reporterCount:
			slices.Sort(causes)
			failures = append(failures, Failure{signer, causes[len(causes)/2]})
		}
	}
	slices.SortFunc(failures, func(left, right Failure) int { return int(left.Signer) - int(right.Signer) })
	return failures, unknownCount
}

// ListNonVoters returns the failed signers, and the connected ones whose first report is still missing.
func (t *Tracker) ListNonVoters(now time.Time, signers []protocol.MemberIndex) (nonVoters []protocol.MemberIndex) {
	failures, _ := t.AssessSigners(now, signers)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, signer := range signers {
		lacksReport := signer != t.Self && t.IsConnected(signer) && t.reports[signer].Report == nil
		if lacksReport || slices.ContainsFunc(failures, func(failure Failure) bool { return failure.Signer == signer }) {
			nonVoters = append(nonVoters, signer)
		}
	}
	return nonVoters
}

func (t *Tracker) observeSignerLocked(now time.Time, signer protocol.MemberIndex) (_ Cause, isFailed bool) {
	if signer == t.Self {
		return CauseNotVoting, !t.isVoting
	}
	switch report := t.reports[signer]; {
	case !t.IsConnected(signer):
		return CauseUnreachable, true
	case now.Sub(report.arrivalTime) > maxReportAge:
		return CauseLagging, now.Sub(t.StartTime) > maxReportAge
	case report.isLagging:
		return CauseLagging, true
	default:
		return CauseNotVoting, !report.IsVoting
	}
}

// CountVotersAtOrBefore returns how many other signers have recently reported that they vote, and hold no checkpoint after finalSlot.
func (t *Tracker) CountVotersAtOrBefore(now time.Time, signers []protocol.MemberIndex, finalSlot protocol.Slot) (count int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, signer := range signers {
		if report := t.reports[signer]; signer != t.Self && now.Sub(report.arrivalTime) <= maxReportAge && report.IsVoting && report.FinalSlot <= finalSlot {
			count++
		}
	}
	return count
}
