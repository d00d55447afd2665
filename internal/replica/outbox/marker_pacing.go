package outbox

import "math"

const (
	// maxUnpacedMarkerCount expiry markers are requested at once, whatever their attempts' expiries.
	maxUnpacedMarkerCount = 64
	// maxPacingStepMs bounds the ledger time that one sweep is credited with.
	maxPacingStepMs = 1000
)

// markerPacer spreads the expiry markers of a long stall over time. At once, they would queue ahead of every new transfer.
type markerPacer struct {
	sweptAtMs int64
	// maxExpiryMs is the latest expiry of an attempt whose marker may be requested.
	maxExpiryMs int64
}

func (r *record) awaitsMarkerRequest() bool { return r.markerDeadlineMs == 0 && !r.isCanceled }

// advanceLimit raises maxExpiryMs by speed times the ledger time since the last sweep, from the oldest of due on.
func (p *markerPacer) advanceLimit(finalTimeMs int64, speed float64, due []*record) {
	waitingCount, oldestExpiryMs := 0, int64(math.MaxInt64)
	for _, pending := range due {
		if pending.awaitsMarkerRequest() && pending.operation.ExpiresAtMs < finalTimeMs {
			waitingCount, oldestExpiryMs = waitingCount+1, min(oldestExpiryMs, pending.operation.ExpiresAtMs)
		}
	}
	limitMs := finalTimeMs
	if waitingCount > maxUnpacedMarkerCount {
		limitMs = max(p.maxExpiryMs, oldestExpiryMs-1) + int64(speed*float64(min(finalTimeMs-p.sweptAtMs, maxPacingStepMs)))
	}
	p.sweptAtMs, p.maxExpiryMs = finalTimeMs, min(limitMs, finalTimeMs)
}

// isPostponed reports whether the marker of pending must wait for a later sweep.
func (p *markerPacer) isPostponed(pending *record) bool {
	expiryMs := pending.operation.ExpiresAtMs
	return pending.awaitsMarkerRequest() && expiryMs > p.maxExpiryMs && expiryMs < p.sweptAtMs
}
