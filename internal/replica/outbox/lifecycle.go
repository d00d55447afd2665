package outbox

// An ID is unknown, then pending, and then has one outcome forever. See journal/decisions/payments/one-outcome-per-id.md.

// idFacts is what the outbox and the final ledger hold about an ID without an entry.
type idFacts struct {
	// hasMarker is set if the ledger records that an attempt expired, which outlasts a lost disk.
	hasMarker bool
	// hasCollision is set if the ID is in use as that of another ID's marker, or its marker's ID as that of an operation.
	hasCollision bool
	// isCurrent is clear if the ledger may have entries beyond the node's checkpoint.
	isCurrent bool
	// hasHistoryGap is set if the ledger may have earlier entries of the member that the node lacks.
	hasHistoryGap bool
}
