package signerhealth

import (
	"slices"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

const (
	// minPauseDuration is the time between two samples from which on the process counts as paused.
	minPauseDuration = 3 * SampleInterval
	// resumeDuration lets a node that was paused reconnect and receive a report of every signer.
	resumeDuration = ReportInterval + 2*SampleInterval
)

// Summary is what the status says about the signers.
type Summary struct {
	Failures     []Failure
	UnknownCount int
	// ToleratedCount is the number of further failures that leave a quorum. It is valid if UnknownCount is zero.
	ToleratedCount int
}

// RecordSampleTime reports whether the sample at now follows a pause of this process.
func (t *Tracker) RecordSampleTime(now time.Time) (wasPaused bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if wasPaused = t.isSampleOverdueLocked(now); wasPaused {
		t.resumeTime = now
	}
	t.sampleTime = now
	return wasPaused
}

func (t *Tracker) isSampleOverdueLocked(now time.Time) bool {
	return !t.sampleTime.IsZero() && now.Sub(t.sampleTime) >= minPauseDuration
}

// SummarizeSigners is AssessSigners, except that a failure counts as unknown if its evidence may be outdated: after a
// pause of this process, or if it denies the quorum that has just certified the checkpoint at finalSlot.
func (t *Tracker) SummarizeSigners(now time.Time, signers []protocol.MemberIndex, quorum int, finalSlot protocol.Slot) Summary {
	failures, unknownCount := t.AssessSigners(now, signers)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	isResuming := t.isSampleOverdueLocked(now) || now.Sub(t.resumeTime) < resumeDuration
	isRefuted := finalSlot > t.finalSlots[0] && len(signers)-len(failures) < quorum
	// Unlike a report, a connection is observed now.
	current := slices.DeleteFunc(slices.Clone(failures), func(failure Failure) bool {
		return isResuming || (isRefuted && failure.Cause != CauseUnreachable)
	})
	summary := Summary{current, unknownCount + len(failures) - len(current), len(signers) - len(current) - quorum}
	if isRefuted {
		summary.ToleratedCount = 0
	}
	return summary
}
