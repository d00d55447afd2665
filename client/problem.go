package client

import (
	"errors"
	"fmt"

	"github.com/go-json-experiment/json"
)

// The stable values of Problem.Code.
const (
	CodeMalformedRequest   = "malformed_request"
	CodeInvalidField       = "invalid_field"
	CodeInvalidSignature   = "invalid_signature"
	CodeUnauthenticated    = "unauthenticated"
	CodeKeyNotAuthorized   = "key_not_authorized"
	CodeNotFound           = "not_found"
	CodeHistoryPruned      = "history_pruned"
	CodeMethodNotAllowed   = "method_not_allowed"
	CodeRequestTimeout     = "request_timeout"
	CodeIDConflict         = "id_conflict"
	CodeIDOfPredecessor    = "id_of_predecessor"
	CodeUnknownPrecedingID = "unknown_preceding_id"
	CodeNotFinal           = "not_final"
	CodeVersionNotActive   = "version_not_active"
	CodeOutdatedSignature  = "outdated_signature"
	CodeBatchRefused       = "batch_refused"
	CodeRequestTooLarge    = "request_too_large"
	CodeOverloaded         = "overloaded"
	CodeSyncing            = "syncing"
	CodeStalled            = "stalled"
	CodeUnavailable        = "unavailable"
	CodeOutcomeUnknown     = "outcome_unknown"
	CodeInternalError      = "internal_error"
)

// ProblemTypePrefix precedes the code in the Type of every problem that a node sends.
const ProblemTypePrefix = "urn:lindqvist:problem:"

// Problem is an RFC 9457 error. It says nothing about an earlier attempt with the same ID.
type Problem struct {
	Type              string        `json:"type" proto:"1"`
	Title             string        `json:"title" proto:"2"`
	Status            int           `json:"status" proto:"3" doc:"The HTTP status code."`
	Detail            string        `json:"detail" proto:"4"`
	Code              string        `json:"code" proto:"5" doc:"A stable identifier of the cause."`
	IsRetryable       bool          `json:"retryable" proto:"6" doc:"Whether the same request can succeed later."`
	RetryAfterSeconds int           `json:"retry_after_seconds,omitzero" proto:"7" doc:"The value of Retry-After."`
	Field             string        `json:"field,omitzero" proto:"8" doc:"The invalid field or parameter."`
	Reason            string        `json:"reason,omitzero" proto:"9" doc:"An ISO 20022 reason code."`
	Checkpoint        *Checkpoint   `json:"checkpoint,omitzero" proto:"10" doc:"The checkpoint up to which the node searched."`
	AvailableFrom     *HistoryStart `json:"available_from,omitzero" proto:"11" doc:"Where the node's history continues after the pruned range."`
	Position          *uint64       `json:"position,omitzero" proto:"12" doc:"The final position of an operation whose entry is pruned."`
	// IsInDoubt is set by the client if any attempt of the same call may have been stored, and so may still pay,
	// or if the ID has an entry at Position, whose outcome the node lacks.
	IsInDoubt bool `json:"-"`
}

func (p *Problem) Error() string { return fmt.Sprintf("%s (HTTP %d, %s)", p.Detail, p.Status, p.Code) }

// UnmarshalJSON also sets IsInDoubt for a consumed ID, so that no caller takes its 410 for an unpaid operation.
func (p *Problem) UnmarshalJSON(encoded []byte) error {
	type fields Problem
	err := json.Unmarshal(encoded, (*fields)(p))
	p.deriveDoubt()
	return err
}

func (p *Problem) deriveDoubt() { p.IsInDoubt = p.Position != nil }

// HasCode reports whether err is or wraps a Problem with the given code.
func HasCode(err error, code string) bool {
	problem, isProblem := errors.AsType[*Problem](err)
	return isProblem && problem.Code == code
}
