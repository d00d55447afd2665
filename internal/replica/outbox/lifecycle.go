package outbox

import "fmt"

// This file decides the life cycle of an ID. It reads no clock and no store.
//
//	unknown --attempt--> pending --entry--> consumed (final or rejected)
//	                      |   ^
//	  expiry passed, and  |   | attempt with a later explicit expiry,
//	  the marker is final v   | which also extends a pending one
//	                     expired
//
// A report of expired with the expiry E promises that the ID is unpaid, that no attempt that expires by
// E can pay it, and that no later request without an explicit expiry can. See journal/id-life-cycle.md.

type phase uint8

const (
	phaseUnknown phase = iota
	phasePending
	phaseExpired
	phaseConsumed
)

// idFacts is what the outbox and the final ledger hold about an ID.
type idFacts struct {
	phase phase
	// expiresAtMs is the latest expiry of the pending or expired attempts.
	expiresAtMs int64
	// hasMarker is set if the ledger records that an attempt expired, which outlasts a lost disk.
	hasMarker bool
	// requiresMarker is set if a node could give the ID a default expiry unless it finds a marker.
	requiresMarker bool
	// isCurrent is clear if the ledger may have entries beyond the node's checkpoint.
	isCurrent bool
	// hasHistoryGap is set if the ledger may have earlier entries of the member that the node lacks.
	hasHistoryGap bool
}

// decideRequest reports whether a request is an attempt. Otherwise its response is the error, or the
// known state. explicitExpiryMs is 0 for a look-up and for a request without an expiry.
func (f idFacts) decideRequest(explicitExpiryMs int64) (isAttempt bool, _ error) {
	isLater := explicitExpiryMs > f.expiresAtMs
	switch {
	case f.phase == phaseConsumed, f.phase == phasePending && !isLater:
		return false, nil
	case f.hasHistoryGap:
		return false, ErrHistoryGap
	case isLater:
		return true, nil
	case f.phase == phaseUnknown && f.hasMarker:
		// The response is not expired, because the node may also have lost a later attempt.
		return false, fmt.Errorf("%w: an earlier attempt expired, so a new attempt needs an explicit expires_at", ErrInvalidExpiry)
	case f.phase == phaseUnknown:
		return true, nil
	case !f.isCurrent:
		return false, ErrNotCurrent
	case f.requiresMarker && !f.hasMarker:
		return false, ErrUnconfirmedExpiry
	}
	return false, nil
}

// expiryStep is what a pending attempt needs once a checkpoint has passed its expiry.
type expiryStep uint8

const (
	stepWait expiryStep = iota
	stepRequestMarker
	stepExpire
)

// decideExpiry returns the next step of such an attempt, whose ID has no entry.
func (f idFacts) decideExpiry() expiryStep {
	switch {
	case !f.isCurrent || f.hasHistoryGap:
		return stepWait
	case f.requiresMarker && !f.hasMarker:
		return stepRequestMarker
	}
	return stepExpire
}
