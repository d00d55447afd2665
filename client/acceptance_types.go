package client

import "time"

// The values of AccountPolicyRequest.Incoming.
const (
	IncomingAutomatic         = "automatic"
	IncomingRequireAcceptance = "require_acceptance"
	IncomingClosed            = "closed"
)

// AccountPolicyRequest sets how an account of the node's member receives. Open reservations are unaffected.
type AccountPolicyRequest struct {
	ID             string    `json:"id" format:"uuid"`
	Account        string    `json:"account"`
	Incoming       string    `json:"incoming" enum:"automatic,require_acceptance,closed"`
	TimeoutSeconds *int64    `json:"timeout_seconds,omitzero" nullable:"false" doc:"With require_acceptance, how long a transfer stays reserved: 600 by default, and at most half the duplicate window."`
	ExpiresAt      time.Time `json:"expires_at,omitzero"`
}

// AcceptanceRequest settles a reserved transfer, as its creditor.
type AcceptanceRequest struct {
	ID             string    `json:"id" proto:"1" format:"uuid"`
	OriginalDebtor string    `json:"original_debtor" proto:"2"`
	OriginalID     string    `json:"original_id" proto:"3" format:"uuid"`
	ExpiresAt      time.Time `json:"expires_at,omitzero" proto:"4"`
}

// RefusalRequest releases a reserved transfer, or declines a recall, as the transfer's creditor.
type RefusalRequest struct {
	ID             string    `json:"id" proto:"1" format:"uuid"`
	OriginalDebtor string    `json:"original_debtor" proto:"2"`
	OriginalID     string    `json:"original_id" proto:"3" format:"uuid" doc:"The ID of a reserved transfer, or of a recall."`
	Reason         string    `json:"reason" proto:"4" example:"AC04" doc:"An ISO 20022 code. Every member can read it."`
	ExpiresAt      time.Time `json:"expires_at,omitzero" proto:"5"`
}

// BulkAcceptanceRequest holds up to MaxBulkTransferCount acceptances, each with its own result.
type BulkAcceptanceRequest struct {
	Acceptances []AcceptanceRequest `json:"acceptances" proto:"1" maxItems:"20000" nullable:"false"`
}

// BulkRefusalRequest holds up to MaxBulkTransferCount refusals, each with its own result.
type BulkRefusalRequest struct {
	Refusals []RefusalRequest `json:"refusals" proto:"1" maxItems:"20000" nullable:"false"`
}

// ReturnRequest pays back all or part of a final transfer, as its creditor.
type ReturnRequest struct {
	ID             string    `json:"id" format:"uuid"`
	OriginalDebtor string    `json:"original_debtor"`
	OriginalID     string    `json:"original_id" format:"uuid"`
	Amount         string    `json:"amount" example:"1234.50" doc:"In the transfer's currency. All returns together cannot exceed the transfer."`
	Reason         string    `json:"reason" example:"AC04" doc:"An ISO 20022 code, such as FOCR after a recall. Every member can read it."`
	Memo           string    `json:"memo,omitzero"`
	ExpiresAt      time.Time `json:"expires_at,omitzero"`

	AllowsEqualPayments bool `json:"allow_equal_payments,omitzero" doc:"States that this is a new return, although it or an earlier one of the transfer is a pacs.004 without a RtrId."`
}

// RecallRequest asks the creditor of a final transfer of the node's member to return it.
type RecallRequest struct {
	ID         string    `json:"id" format:"uuid"`
	OriginalID string    `json:"original_id" format:"uuid"`
	Reason     string    `json:"reason" example:"DUPL" doc:"An ISO 20022 code. Every member can read it."`
	Memo       string    `json:"memo,omitzero"`
	ExpiresAt  time.Time `json:"expires_at,omitzero"`
}

// Details holds the fields of account policies, and those that link an operation to another.
type Details struct {
	Incoming         string    `json:"incoming,omitzero" proto:"1" doc:"The rule that an account_policy sets."`
	TimeoutSeconds   int64     `json:"timeout_seconds,omitzero" proto:"2"`
	OriginalDebtor   string    `json:"original_debtor,omitzero" proto:"3" doc:"With original_id, the transfer that this operation decides, returns or recalls."`
	OriginalID       string    `json:"original_id,omitzero" proto:"4" format:"uuid"`
	OriginalPosition *uint64   `json:"original_position,omitzero" proto:"5" nullable:"false"`
	DecisionPosition *uint64   `json:"decision_position,omitzero" proto:"6" nullable:"false" doc:"The entry that settled or released this transfer, if it was reserved."`
	DecisionTime     time.Time `json:"decision_time,omitzero" proto:"7" doc:"The ledger time of the entry at decision_position."`
	RetryOf          *uint64   `json:"retry_of,omitzero" proto:"8" nullable:"false" doc:"The position of the rejection or expiry marker that this attempt follows."`
	SettleBy         time.Time `json:"settle_by,omitzero" proto:"9" doc:"The last ledger time at which the transfer can credit its creditor."`
	Label            string    `json:"label,omitzero" proto:"10"`
}

// ReservationPage is a page of the transfers that await a decision of the node's member, oldest first.
type ReservationPage struct {
	Reservations []Operation `json:"reservations" nullable:"false"`
	NextCursor   string      `json:"next_cursor,omitzero" doc:"Absent on the last page."`
	Checkpoint   Checkpoint  `json:"checkpoint"`
}

// OriginalProof is what a Signer needs about the operation that it accepts, refuses, returns or recalls.
// The ledger accepts it for the maximum lifetime.
type OriginalProof struct {
	Encoded            []byte `json:"proof" doc:"The binary encoding of the entry and its inclusion path, in base64."`
	ReturnedMinorUnits uint64 `json:"returned_minor_units,omitzero,string" doc:"The sum of the transfer's returns up to checked_slot."`
	CheckedSlot        uint64 `json:"checked_slot,omitzero" doc:"Set by the creditor's node if the ledger has evicted that sum. A return must then state both."`
}
