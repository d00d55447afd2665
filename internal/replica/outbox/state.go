package outbox

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// The errors in Result.Err. Except for ErrInterrupted, they mean that the call stored and sent
// nothing for the operation, or that what it sent can never be applied.
var (
	// ErrConflict reports an ID that is pending, expired or consumed with other content.
	ErrConflict = errors.New("the ID was used with other content")
	// ErrOverloaded is a retryable refusal.
	ErrOverloaded = errors.New("the node is overloaded")
	// ErrInvalidExpiry reports an expiry that is past, or beyond the maximum lifetime.
	ErrInvalidExpiry = errors.New("invalid expiry")
	// ErrSettleByPassed is the ErrInvalidExpiry of a transfer whose settle_by is past.
	ErrSettleByPassed = fmt.Errorf("%w: settle_by has passed", ErrInvalidExpiry)
	// ErrIDAhead reports a dated ID whose time is beyond the maximum lifetime.
	ErrIDAhead = errors.New("the ID's time is in the future")
	// ErrInvalidPredecessor reports a retry under the ID of the unpaid attempt, as releases up to 0.3.0 made it.
	ErrInvalidPredecessor = errors.New("an ID has one outcome, so this request can never pay; look the ID up, and send the retry under its retry_id without retry_of")
	// ErrIDCollision reports an ID that differs from another operation's ID by the mask of the expiry markers.
	ErrIDCollision = errors.New("the ID collides with an expiry marker, or with an operation whose ID differs by the marker mask, so a new attempt needs another ID")
	// ErrUnauthorized reports a key that has no authority for the operation.
	ErrUnauthorized = errors.New("the key has no authority")
	// ErrNoPaymentKey is the ErrUnauthorized of Submit on a node without a payment key.
	ErrNoPaymentKey = fmt.Errorf("%w: this node has no payment key and accepts only client-signed batches", ErrUnauthorized)
	// ErrUnknownReference reports a batch that does not cite a recent final block of this node.
	ErrUnknownReference = errors.New("unknown reference block")
	// ErrReferenceAhead is the retryable ErrUnknownReference of a block that this node has not
	// finalized yet.
	ErrReferenceAhead = fmt.Errorf("%w: not final on this node yet", ErrUnknownReference)
	// ErrInvalidOperation reports an operation that no block could hold.
	ErrInvalidOperation = errors.New("invalid operation")
	// ErrBatchRefused reports an acceptable operation in a client-signed batch that cannot be sent
	// because of another of its operations.
	ErrBatchRefused = errors.New("the batch is refused")
	// ErrUndetermined is the retryable refusal of a node that cannot tell the outcome of an ID yet.
	ErrUndetermined = errors.New("the outcome is undetermined")
	// ErrNotCurrent is the ErrUndetermined of an expired attempt or a retriable rejection on a node whose checkpoint is not current.
	ErrNotCurrent = fmt.Errorf("%w: one attempt expired or lacked funds, but this node's checkpoint is not current, so a later attempt may have been paid", ErrUndetermined)
	// ErrAnnounced is the ErrUndetermined of an expired attempt or a retriable rejection that an attempt at another node follows.
	ErrAnnounced = fmt.Errorf("%w: one attempt expired or lacked funds, but another node of this member has accepted a later one, which may still pay", ErrUndetermined)
	// ErrHistoryGap is the ErrUndetermined of an ID that may be in history which the node lacks.
	ErrHistoryGap = fmt.Errorf("%w: this node is still recovering its member's history, in which the ID may have been paid; see history.member_gaps in its status; "+
		"keep the ID of a payment that was ever sent; only one that was never sent may take a new UUID of version 7, which needs no history if it ends with the id_suffix of /v1/network, if any", ErrUndetermined)
	// ErrOutcomeUnknown is the ErrUndetermined of an acknowledged attempt whose outcome only history that the node lacks can show.
	ErrOutcomeUnknown = fmt.Errorf("%w: the operation can no longer execute, but its ID may have been paid in history that this node lacks; do not pay it again "+
		"under another ID; look it up at its creditor's node or at one that keeps all history, or here once history.member_gaps in the status is empty", ErrUndetermined)
	// ErrOutdatedSignature is the ErrUndetermined of an expired operation whose batch has a replaced key or too old a reference.
	ErrOutdatedSignature = fmt.Errorf("%w: the batch can no longer pay, and its key or reference block is too old to record that; "+
		"sign the operation again with the same id and expires_at to get its outcome", ErrUndetermined)
	// ErrAwaitsVersion4 is the ErrUndetermined of a retry or a cancellation before the activation of protocol version 4.
	ErrAwaitsVersion4 = fmt.Errorf("%w: retries and cancellations need protocol version 4; repeat the request once the members have activated it", ErrUndetermined)
	// ErrExpiryAhead is the ErrUndetermined of an expiry that a node with a later checkpoint may have accepted.
	ErrExpiryAhead = fmt.Errorf("%w: expires_at is within the maximum lifetime of the next checkpoints, but beyond that of this node's last one", ErrUndetermined)
	// ErrNodeRemoved is the ErrUndetermined of a secondary node whose peers refuse it.
	ErrNodeRemoved = fmt.Errorf("%w: the ledger no longer lists this node, so it can send nothing; repeat the request at another node of the member", ErrUndetermined)
	// ErrNodeIsolated is the ErrUndetermined of a node that may have been replaced without learning of it.
	ErrNodeIsolated = fmt.Errorf("%w: this node's last checkpoint is older than the maximum lifetime; repeat the request at another node of the member", ErrUndetermined)
	// ErrUnreadableMemo is the ErrUndetermined of two operations that differ only in memo envelopes that this node cannot open.
	ErrUnreadableMemo = fmt.Errorf("%w: the ID has an attempt that differs at most in its memo, which this node cannot read; look the ID up, or repeat the request at a node of the debtor that has the memo key", ErrUndetermined)
	// ErrInterrupted reports that the context ended or the service stopped before the fsync. The
	// operation may or may not be stored, so the client repeats the request.
	ErrInterrupted = errors.New("the submission was interrupted")
)

// Status is how far an operation has progressed.
type Status uint8

// The statuses.
const (
	StatusPending Status = iota
	StatusTentative
	// StatusReserved ends the attempt. The ledger decides the transfer later, without the outbox.
	StatusReserved
	StatusFinal
	StatusRejected
	StatusExpired
)

func (s Status) String() string {
	return [...]string{"pending", "tentative", "reserved", "final", "rejected", "expired"}[s]
}

// IsTerminal reports whether the attempt has ended.
func (s Status) IsTerminal() bool { return s >= StatusReserved }

// State is what the node knows about one operation.
type State struct {
	Operation *protocol.Operation
	Status    Status
	Position  uint64
	Outcome   protocol.Outcome
	// Slot is that of the executing chain block, or of the checkpoint that proved the expiry.
	Slot protocol.Slot
	// Marker names the expiry marker of an expired attempt, from protocol version 2 on.
	Marker protocol.Predecessor
	// IsPermanent is set if the state is the outcome of its ID, and the activation of protocol version 4 is final.
	IsPermanent bool
	// IsSuperseded is set only in a creditor's listing, for an attempt before protocol version 4 whose ID has another outcome.
	IsSuperseded bool
}

// HasPosition reports whether Position and Outcome are set.
func (s *State) HasPosition() bool { return s.Outcome != 0 }

// NewFinalState returns the state of an entry of the final ledger. A cancellation yields the attempt that it holds.
func NewFinalState(entry ledger.Entry) State {
	status := StatusFinal
	if entry.Outcome == protocol.OutcomeExpiredEntry {
		status = StatusExpired
	} else if entry.Outcome.IsRejection() {
		status = StatusRejected
	} else if entry.Outcome == protocol.OutcomeReserved {
		status = StatusReserved
	}
	return State{Operation: entry.Operation.GetAttempt(), Status: status, Position: entry.Position, Outcome: entry.Outcome, Slot: entry.Slot}
}

// Result is the response to one submitted operation. State is zero if Err is set.
type Result struct {
	State
	Err error

	record *record // Set while the status is not terminal.
	// submitted is the operation of the request, or nil if that is Operation.
	submitted *protocol.Operation
}

func (r *Result) getSubmitted() *protocol.Operation { return cmp.Or(r.submitted, r.Operation) }

// Expiry is an expired attempt of the node's own member.
type Expiry struct {
	State
	// Sequence increases with each expiry, and is never zero. It is local to the node.
	Sequence uint64
	// LedgerSize is that of the checkpoint that proved the expiry.
	LedgerSize uint64
}

// InterruptResults replaces the results that wait for an fsync, after the wait has ended with cause.
func InterruptResults(results []Result, cause error) {
	for index := range results {
		if results[index].record != nil {
			results[index] = Result{Err: fmt.Errorf("%w: %w", ErrInterrupted, cause)}
		}
	}
}
