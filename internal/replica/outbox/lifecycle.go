package outbox

import (
	"fmt"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// This file decides the life cycle of an ID. It reads no clock and no store.
//
//	unknown --attempt--> pending --entry--> consumed (final or rejected)
//	                      |   ^
//	  expiry passed, and  |   | attempt with a later explicit expiry,
//	  the marker is final v   | which also extends a pending one
//	                     expired
//
// A report of expired with the expiry E promises that the ID is unpaid, that no attempt that expires by
// E can pay it, and that no later request without an explicit expiry can. From protocol version 2 on,
// its marker also cancels the attempts at other nodes, and a request that names a rejection for lack of funds is
// a new attempt. See journal/id-life-cycle.md and journal/attempt-chain.md.

type phase uint8

const (
	phaseUnknown phase = iota
	phasePending
	phaseExpired
	phaseRetriable // A rejection that an attempt can follow.
	phaseConsumed
)

// idFacts is what the outbox and the final ledger hold about an ID.
type idFacts struct {
	phase phase
	// expiresAtMs is the latest expiry of the pending or expired attempts.
	expiresAtMs int64
	// rejection is the ID's last entry, if that is a rejection.
	rejection protocol.Predecessor
	// latest is the entry that a new attempt must name, and isLatestNamed is set if the known attempt does.
	latest        protocol.Predecessor
	isLatestNamed bool
	// hasMarker is set if the ledger records that an attempt expired, which outlasts a lost disk.
	hasMarker bool
	// requiresMarker is set if a node could give the ID a default expiry unless it finds a marker.
	requiresMarker bool
	// awaitsMarker is set if the pending attempt's marker is in transit, and will cancel an extension.
	awaitsMarker bool
	// isEnding is set while the node stores that the pending attempt has ended.
	isEnding bool
	// isDiscarded is set if the ledger discards the pending attempt, because it does not name a marker of protocol version 1.
	isDiscarded bool
	// reservation is the ID's entry, if that is a reserved transfer.
	reservation protocol.Predecessor
	// hasCollision is set if the ID is in use as that of another ID's marker, or its marker's ID as that of an operation.
	hasCollision bool
	// isAnnounced is set if another node of the member has an attempt that follows latest.
	isAnnounced bool
	// isCurrent is clear if the ledger may have entries beyond the node's checkpoint.
	isCurrent bool
	// hasHistoryGap is set if the ledger may have earlier entries of the member that the node lacks.
	hasHistoryGap bool
}

// idRequest is what a request states about its attempt. The zero value is a look-up or a plain repeat.
type idRequest struct {
	explicitExpiryMs int64
	predecessor      protocol.Predecessor
	// isSigned is set if the node cannot change predecessor.
	isSigned bool
}

// decideRequest reports whether request is an attempt. Otherwise its response is the error, or the known state.
func (f idFacts) decideRequest(request idRequest) (isAttempt bool, _ error) {
	namesLatest := request.predecessor == f.latest
	isExplicitRetry := namesLatest && f.latest != protocol.NoPredecessor && !f.isLatestNamed
	isLater := (request.explicitExpiryMs > f.expiresAtMs || isExplicitRetry) && request.predecessor >= f.rejection
	isDiscarded := f.isDiscarded && request.isSigned && !namesLatest
	switch {
	case f.phase == phaseConsumed && f.rejection != protocol.NoPredecessor && request.predecessor == f.rejection:
		return false, fmt.Errorf("%w: position %d is not a transfer that protocol version 2 rejected for lack of funds, so the payment needs a new ID", ErrInvalidPredecessor, *f.rejection.GetPosition())
	case f.reservation != protocol.NoPredecessor && request.predecessor >= f.reservation:
		return false, fmt.Errorf("%w: the ID has a reserved transfer at position %d, which no attempt can follow, whatever its creditor's decision and reason; look the ID up for its outcome", ErrInvalidPredecessor, *f.reservation.GetPosition())
	case f.phase == phaseConsumed:
		return false, nil
	case request.predecessor > f.latest && !f.hasHistoryGap:
		return false, fmt.Errorf("%w: position %d is neither the ID's last rejection nor its last expiry marker", ErrInvalidPredecessor, *request.predecessor.GetPosition())
	case f.phase == phasePending && !isLater && !isDiscarded:
		return false, nil
	case f.hasHistoryGap:
		return false, ErrHistoryGap
	case f.hasCollision && (isLater || f.phase == phaseUnknown):
		return false, ErrIDCollision
	case (isLater || isDiscarded) && request.isSigned && !namesLatest:
		return false, fmt.Errorf("%w: the ID expired, so this batch can never pay it; to make a new attempt, sign it with retry_of %d", ErrInvalidPredecessor, *f.latest.GetPosition())
	case isLater && (f.isEnding || (f.awaitsMarker && f.requiresMarker && !f.hasMarker)):
		return false, ErrExpiryInProgress
	case isLater:
		return true, nil
	case f.phase == phaseUnknown && f.hasMarker:
		// The response is not expired, because the node may also have lost a later attempt.
		return false, fmt.Errorf("%w: an earlier attempt expired, so a new attempt needs an explicit expires_at", ErrInvalidExpiry)
	case f.phase == phaseUnknown:
		return true, nil
	case !f.isCurrent:
		return false, ErrNotCurrent
	case f.isAnnounced:
		return false, ErrAnnounced
	case f.phase == phaseExpired && f.requiresMarker && !f.hasMarker:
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
