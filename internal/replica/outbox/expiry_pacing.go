package outbox

import "math"

const (
	// maxUnpacedExpiryCount entries of passed attempts are requested at once, whatever their expiries.
	maxUnpacedExpiryCount = 64
	// maxPacingStepMs bounds the ledger time that one sweep is credited with.
	maxPacingStepMs = 1000
)

// expiryPacer spreads the expiries of a long stall over time. At once, they would queue ahead of every new transfer.
type expiryPacer struct {
	sweptAtMs int64
	// maxExpiryMs is the latest expiry of an attempt whose entry may be requested.
	maxExpiryMs int64
}

func (r *record) awaitsExpiryRequest() bool { return r.requestDeadlineMs == 0 && !r.isCanceled }

// advanceLimit raises maxExpiryMs by speed times the ledger time since the last sweep, from the oldest of due on.
func (p *expiryPacer) advanceLimit(finalTimeMs int64, speed float64, due []*record) {
	waitingCount, oldestExpiryMs := 0, int64(math.MaxInt64)
	for _, pending := range due {
		if pending.awaitsExpiryRequest() && pending.operation.ExpiresAtMs < finalTimeMs {
			waitingCount, oldestExpiryMs = waitingCount+1, min(oldestExpiryMs, pending.operation.ExpiresAtMs)
		}
	}
	limitMs := finalTimeMs
	if waitingCount > maxUnpacedExpiryCount {
		limitMs = max(p.maxExpiryMs, oldestExpiryMs-1) + int64(speed*float64(min(finalTimeMs-p.sweptAtMs, maxPacingStepMs)))
	}
	p.sweptAtMs, p.maxExpiryMs = finalTimeMs, min(limitMs, finalTimeMs)
}

// isPostponed reports whether the entry of pending must wait for a later sweep.
func (p *expiryPacer) isPostponed(pending *record) bool {
	expiryMs := pending.operation.ExpiresAtMs
	return pending.awaitsExpiryRequest() && expiryMs > p.maxExpiryMs && expiryMs < p.sweptAtMs
}
