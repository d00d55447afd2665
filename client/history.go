package client

import (
	"errors"
	"time"
)

// HistoryStart is the start of a range of the ledger.
type HistoryStart struct {
	Position uint64    `json:"position" proto:"1" doc:"Valid as the from of the ledger, and as the cursor of events and statements."`
	Time     time.Time `json:"time" proto:"2" doc:"Valid as the from of a statement."`
}

// HistoryGap is a range of the ledger, without To.
type HistoryGap struct {
	From HistoryStart `json:"from"`
	To   HistoryStart `json:"to"`
}

// History is what a node holds of the ledger. The zero value is all of it.
type History struct {
	FirstPosition        uint64       `json:"first_position" doc:"The node has every entry from here on."`
	FirstIndexedPosition uint64       `json:"first_indexed_position" doc:"The node knows every ID from here on."`
	MemberGaps           []HistoryGap `json:"member_gaps,omitzero" doc:"The ranges that a snapshot skipped. Outside them the node has all of its member's entries."`
	MissingMemberEntries uint64       `json:"missing_member_entries,omitzero" doc:"How many of its member's entries the node still has to fetch for member_gaps. It excludes those from before protocol version 4."`
	IsBackfillStalled    bool         `json:"is_backfill_stalled,omitzero" doc:"No reachable node supplies what member_gaps lack, so waiting may not close them."`
}

// IsAbsent reports whether err says that an operation is not in the history that the node holds. It
// may still arrive. With CodeHistoryPruned it may also precede that history.
func IsAbsent(err error) bool {
	problem, isProblem := errors.AsType[*Problem](err)
	return isProblem && problem.IsRetryable && (problem.Code == CodeNotFound || problem.Code == CodeHistoryPruned)
}
