package outbox

import (
	"cmp"
	"fmt"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/core/submission"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// The limits of the operations that are not terminal, for the default capacity. Beyond them new attempts get ErrOverloaded.
const (
	maxBacklogCount     = 250_000
	maxBacklogSizeBytes = 128 << 20
	// maxLaggingCount applies while finality is behind. So few operations add no noticeable load.
	maxLaggingCount = 64
	// This many pending governance actions of each member are exempt from every limit, so that payments
	// cannot keep a member from revoking or replacing a key.
	reservedGovernanceCount = 4
	// maxAdmissionLead is how far the admitted load may run ahead of the member's fair share.
	maxAdmissionLead = 1500 * time.Millisecond
	// A member's first minSampleCount operations in an overload are admitted. Its rate is an average over half a second, so
	// a small member's random burst can both start the overload at its node and fill its bucket.
	minSampleCount = 8
)

// ErrSaturated is the ErrOverloaded of a member beyond its share of nodes that lack capacity.
var ErrSaturated = fmt.Errorf("%w: the nodes are saturated, and this member exceeds its fair share", ErrOverloaded)

// backlog sums unresolved records.
type backlog struct{ count, sizeBytes int }

func (b *backlog) addRecord(added *record) {
	added.backlog = b
	b.count, b.sizeBytes = b.count+1, b.sizeBytes+added.sizeBytes
}

func (b *backlog) removeRecord(removed *record) {
	b.count, b.sizeBytes = b.count-1, b.sizeBytes-removed.sizeBytes
}

// leakyBucket measures by how much the admitted cost is ahead of the member's fair share. A request is
// admitted whole, so a large file only postpones the next request. The zero value is that of a network without overload.
type leakyBucket struct {
	leadSeconds, secondsPerCost float64
	drainedAt                   time.Time
	operationCount              int // Admitted in this overload.
}

func (b *leakyBucket) drainCost(now time.Time, allowance submission.Allowance) {
	switch {
	case !now.Before(allowance.LimitedUntil):
		*b = leakyBucket{}
		return
	case b.drainedAt.IsZero(): // A member at twice its share starts without credit. A lower rate may be a random burst.
		b.leadSeconds = maxAdmissionLead.Seconds() * min(1, allowance.AdmittedPerSecond/(2*allowance.CostPerSecond))
	default:
		b.leadSeconds = max(0, b.leadSeconds-now.Sub(b.drainedAt).Seconds())
	}
	b.secondsPerCost, b.drainedAt = 1/allowance.CostPerSecond, now
}

func (b *leakyBucket) chargeOperations(operationCount, sizeBytes int) {
	b.leadSeconds += b.secondsPerCost * float64(submission.GetCost(operationCount, sizeBytes))
	b.operationCount += operationCount
}

func (b *leakyBucket) isFull() bool {
	return b.leadSeconds > maxAdmissionLead.Seconds() && b.operationCount >= minSampleCount
}

func (l *loadLimiter) getCapacity() (maxCount, maxSizeBytes int) {
	parameters := &l.final.Configuration.Parameters
	return cmp.Or(l.config.MaxOperationCount, parameters.ScaleLimit(maxBacklogCount)), parameters.ScaleLimit(maxBacklogSizeBytes)
}

func (l *loadLimiter) checkCapacity(count, sizeBytes int) error {
	maxCount, maxSizeBytes := l.getCapacity()
	return l.checkBacklog(count, sizeBytes, maxCount, maxSizeBytes)
}

func (l *loadLimiter) checkBacklog(count, sizeBytes, maxCount, maxSizeBytes int) error {
	if len(l.table.records)+count > maxCount || l.table.backlog.sizeBytes+l.table.blocked.sizeBytes+sizeBytes > maxSizeBytes {
		return fmt.Errorf("%w: its outbox is at the limit of %d operations or %d bytes", ErrOverloaded, maxCount, maxSizeBytes)
	}
	return nil
}

func (l *loadLimiter) chargeAdmission(operationCount, sizeBytes int) {
	l.admitted.chargeOperations(operationCount, sizeBytes)
	l.peak.ChargeOperations(operationCount, sizeBytes)
}

// checkFairShare returns an ErrOverloaded while the member exceeds its share of saturated nodes, or its peak rate.
func (l *loadLimiter) checkFairShare() error {
	now, allowance := l.config.GetTime(), l.router.getStatus().allowance
	l.admitted.drainCost(now, allowance)
	if l.admitted.isFull() {
		return ErrSaturated
	}
	return l.checkPeakRate(now)
}

// checkLoad returns the reason, if any, to refuse the new attempts of a request. The latency of earlier
// operations is none unless they wait for capacity, because a refusal would not shorten it.
func (l *loadLimiter) checkLoad() error {
	now, allowance := l.config.GetTime(), l.router.getStatus().allowance
	shareErr := l.checkFairShare()
	switch {
	case now.Before(allowance.OverQuotaUntil):
		return fmt.Errorf("%w: its member has used up its byte quota for the next %s; see the member's quota_weight", ErrOverloaded, allowance.OverQuotaUntil.Sub(now).Round(time.Second))
	case shareErr != nil:
		return shareErr
	case allowance.DrainTime > 0:
		return fmt.Errorf("%w: its uplink or the blocks need about %s more for its earlier operations", ErrOverloaded, allowance.DrainTime.Round(time.Second))
	}
	return l.checkFinalityLag(now)
}

func (l *loadLimiter) checkFinalityLag(now time.Time) error {
	if !l.config.IgnoresStalls && l.table.backlog.count >= maxLaggingCount && l.config.Network.IsFinalityBehind(now, l.final.Checkpoint.Slot) {
		return fmt.Errorf("%w: %d operations are waiting, and its last checkpoint is older than %s", ErrOverloaded, l.table.backlog.count, protocol.MaxFinalityLag)
	}
	return nil
}
