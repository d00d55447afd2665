package outbox

// An ID is unknown, then pending, and then has one outcome forever. See journal/one-outcome-per-id.md.

// idFacts is what the outbox and the final ledger hold about an ID without an entry.
type idFacts struct {
	// hasMarker is set if the ledger records that an attempt expired, which outlasts a lost disk.
	hasMarker bool
	// requiresMarker is set if another node could send the ID again unless it finds a marker.
	requiresMarker bool
	// hasCollision is set if the ID is in use as that of another ID's marker, or its marker's ID as that of an operation.
	hasCollision bool
	// isCurrent is clear if the ledger may have entries beyond the node's checkpoint.
	isCurrent bool
	// hasHistoryGap is set if the ledger may have earlier entries of the member that the node lacks.
	hasHistoryGap bool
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
