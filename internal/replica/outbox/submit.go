package outbox

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
)

// MaxStepOperationCount bounds the work of a bulk request in one step of the machine.
const MaxStepOperationCount = 256

// ledgerTimes are the bounds of a new expiry, in Unix milliseconds. None comes from the clock.
type ledgerTimes struct {
	finalMs         int64 // The time of the last checkpoint.
	currentMs       int64 // The time of the newest accepted block.
	defaultExpiryMs int64
	maxExpiryMs     int64
}

// SubmitOptions are the conditions of one submission.
type SubmitOptions struct {
	// Refusal, if not nil, is the Err of every operation that would be a new attempt. A repeat still gets its state.
	Refusal error
	// RowErrors has the Err of the operations at its indexes, even if they are repeats.
	RowErrors map[int]error
	// IsRetryable, unless nil, reports whether a client repeats the request after the Err of an operation. It must not call the machine.
	// The default covers the machine's own errors.
	IsRetryable func(error) bool
	// Postponement is the retryable refusal of an item that the caller could not build.
	Postponement Postponement
	// WaitTimeout is how long to wait for terminal states. With zero, the response follows the fsync.
	WaitTimeout time.Duration
	Authorize   Authorizer
	// LimitDefaultExpiry, unless nil, returns the expiry of an operation that states none, or its Err. It is called outside the machine.
	LimitDefaultExpiry func(operation *protocol.Operation, defaultExpiryMs int64) (int64, error)
	// After, unless zero, is the ID of an operation of the member that executes before those of the submission.
	After protocol.OperationID
	// MayPredateVersion4 is set if the caller began to build the operations before the activation of protocol version 4.
	MayPredateVersion4 bool
	// Requester is the name of the API token to which the load is attributed.
	Requester string
	// EndAdmission, unless nil, is called outside the machine once every operation is stored or refused.
	EndAdmission func()
}

// Postponement refuses the new attempts from the operation at Index on with Err, unless that is nil.
type Postponement struct {
	Index int
	Err   error
}

// Submission is a request for operations of the node's member. Until IsComplete, the driver alternates
// PrepareRows and Machine.AdmitRows. It then passes Results to Machine.RequestSync.
type Submission struct {
	// Results has one result for each operation. The outcomes are those of the operations' order.
	Results []Result
	// Authorize may be set before the first Machine.AdmitRows.
	Authorize Authorizer
	// LimitDefaultExpiry may be set before the first PrepareRows.
	LimitDefaultExpiry func(operation *protocol.Operation, defaultExpiryMs int64) (int64, error)
	// IsRetryable and Postponement may be set before the first Machine.AdmitRows.
	IsRetryable  func(error) bool
	Postponement Postponement

	machine                        *Machine
	operations                     []protocol.Operation
	preparedCount, admittedCount   int
	times                          ledgerTimes
	refusal, loadErr               error
	rowRefusal                     error // That of an earlier row, which the later ones must not overtake.
	postponed                      postponedRows
	isUnordered, hasReserve        bool
	requester                      string
	isVersion4, mayPredateVersion4 bool
	request                        *orderedRequest // Nil if the operations have no order.
}

// BeginSubmission starts a request for operations, whose memos are sealed. An ExpiresAtMs of 0 selects
// the default. refusal is SubmitOptions.Refusal.
func (m *Machine) BeginSubmission(operations []protocol.Operation, refusal error) *Submission {
	s := &Submission{Results: make([]Result, len(operations)), machine: m, operations: operations, times: m.getLedgerTimes(), refusal: refusal}
	s.times.defaultExpiryMs -= m.getNodeRank() // The expiry of an entry then shows a client whether it is the attempt that this node stored.
	if s.refusal == nil && s.times.currentMs > s.times.maxExpiryMs {
		s.refusal = fmt.Errorf("%w: the last checkpoint is older than the maximum lifetime", ErrOverloaded)
	}
	s.loadErr, s.isVersion4 = m.limiter.checkLoad(), m.final.Configuration.IsVersion4()
	if len(operations) > 1 {
		s.request = &orderedRequest{rows: make([]*record, 0, len(operations))}
	}
	return s
}

// IgnoreRowOrder makes the operations independent of each other. It must precede Machine.AdmitRows.
func (s *Submission) IgnoreRowOrder() { s.request, s.isUnordered = nil, true }

// IsComplete reports whether every operation has its result.
func (s *Submission) IsComplete() bool { return s.admittedCount == len(s.operations) }

// PrepareRows encodes, hashes and verifies the next operations. It may run concurrently with the machine.
func (s *Submission) PrepareRows() {
	end := min(len(s.operations), s.admittedCount+MaxStepOperationCount)
	if screener, canScreen := s.machine.config.Store.(IDScreener); canScreen {
		screener.ScreenIDs(s.operations[s.preparedCount:end])
	}
	for ; s.preparedCount < end; s.preparedCount++ {
		result, operation, times := &s.Results[s.preparedCount], &s.operations[s.preparedCount], s.times
		if result.Err == nil && operation.ExpiresAtMs == 0 && s.LimitDefaultExpiry != nil {
			times.defaultExpiryMs, result.Err = s.LimitDefaultExpiry(operation, times.defaultExpiryMs)
		}
		if result.Err == nil {
			result.Operation, result.Err = s.machine.normalizeOperation(s.selectMemoForm(*operation), times)
		}
	}
}

// selectMemoForm makes the memo detachable, unless the attempt may be one of protocol version 3, or a counter leg has signed it.
func (s *Submission) selectMemoForm(operation protocol.Operation) protocol.Operation {
	if s.isVersion4 && !s.mayPredateVersion4 && (operation.Kind != protocol.KindExchange || !operation.HasAgreedMemo()) {
		operation.MarkDetachable()
	}
	return operation
}

// AdmitRows stores or refuses the prepared operations of s.
func (m *Machine) AdmitRows(s *Submission) {
	start := s.admittedCount
	if start == 0 && s.request != nil {
		m.postponeHeldFiles(s)
	}
	for ; s.admittedCount < s.preparedCount; s.admittedCount++ {
		result := &s.Results[s.admittedCount]
		if s.admittedCount == s.Postponement.Index {
			s.rowRefusal = cmp.Or(s.rowRefusal, s.Postponement.Err)
		}
		if result.Err == nil {
			attempt := &record{operation: result.Operation, holder: s.request.selectHolder(result.Operation)}
			if *result = m.admitOperation(attempt, s); s.request != nil {
				s.request.addRow(attempt, result.record)
				s.request.group = getLaterGroup(s.request.group, result.record)
			}
		}
		if result.Err != nil && s.rowRefusal == nil && s.request != nil && (s.isRetryable(result.Err) || m.lacksPaymentAuthority(&s.operations[s.admittedCount], result.Err)) {
			s.rowRefusal = result.Err
		}
	}
	m.metrics.countRefusals(s.Results[start:s.admittedCount])
	if s.IsComplete() && s.request != nil {
		m.sequencer.startRequest(s.request)
	}
}

// lacksPaymentAuthority reports whether err refuses operation because the member cannot pay. That can end between two steps of an admission.
func (m *Machine) lacksPaymentAuthority(operation *protocol.Operation, err error) bool {
	return errors.Is(err, ErrUnauthorized) && operation.Member == m.config.Self && operation.Kind != protocol.KindGovernance
}

// isRetryable reports whether a repeat of the request may start the attempt that err refuses.
func (s *Submission) isRetryable(err error) bool {
	if s.IsRetryable != nil {
		return s.IsRetryable(err)
	}
	return errors.Is(err, ErrOverloaded) || errors.Is(err, ErrUndetermined) || errors.Is(err, ErrInterrupted)
}

func (v *ledgerView) getLedgerTimes() ledgerTimes {
	network, finalSlot := v.config.Network, v.final.Checkpoint.Slot
	times := ledgerTimes{
		finalMs:     network.GetSlotTimeMs(finalSlot),
		currentMs:   network.GetSlotTimeMs(max(finalSlot, protocol.Slot(v.newestSlot.Load()))),
		maxExpiryMs: network.GetSlotTimeMs(finalSlot) + network.Timing.MaxLifetimeMs,
	}
	times.defaultExpiryMs = min(times.currentMs+v.final.Configuration.Parameters.DefaultLifetimeMs, times.maxExpiryMs)
	return times
}

// normalizeOperation returns a copy that has its expiry and hash and shares no memory with the
// caller. It checks what a producer checks, so that one operation cannot invalidate a whole batch.
func (m *Machine) normalizeOperation(operation protocol.Operation, times ledgerTimes) (*protocol.Operation, error) {
	switch {
	case operation.Member != m.config.Self:
		return nil, fmt.Errorf("%w: the operation's member is %d, and this node's is %d", ErrUnauthorized, operation.Member, m.config.Self)
	case operation.ExpiresAtMs < 0:
		return nil, checkExpiry(operation.ExpiresAtMs, times.finalMs, times.maxExpiryMs)
	case operation.ExpiresAtMs == 0:
		operation.ExpiresAtMs = times.defaultExpiryMs
	}
	normalized, err := codec.Decode(operation.AppendTo(make([]byte, 0, operation.GetMaxSizeBytes())), protocol.ReadOperation)
	if err == nil && normalized.Kind == protocol.KindExchange {
		err = m.verifyCounterLeg(&normalized)
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidOperation, err)
	}
	return &normalized, nil
}

func (m *Machine) verifyCounterLeg(operation *protocol.Operation) error {
	leg, err := protocol.DecodeCounterLeg(operation.Payload)
	if err == nil {
		checks := protocol.SignatureChecks{Network: m.config.Network}
		checks.Add(leg.Key, protocol.DomainExchange, protocol.GetExchangeTerms(operation, &leg), leg.Signature)
		err = checks.Verify()
	}
	if err != nil {
		return fmt.Errorf("counter leg: %w", err)
	}
	return nil
}

func (m *Machine) admitOperation(attempt *record, s *Submission) Result {
	times, refusal := s.times, s.refusal
	known, isAttempt := m.ids.classifyRequest(attempt.operation, false)
	if !isAttempt {
		return known
	}
	if known.record != nil {
		attempt.operation = buildCancellation(known.record.operation, attempt.operation.ExpiresAtMs)
	}
	operation := attempt.operation
	loadErr := s.loadErr
	if s.hasReserve {
		loadErr = nil
	}
	if loadErr = cmp.Or(s.rowRefusal, loadErr); refusal == nil && loadErr != nil && m.addsLoad(*operation) {
		refusal = loadErr
	}
	attempt.sizeBytes, attempt.group, attempt.knownCutoffMs = operation.GetMaxSizeBytes(), m.writes.openGroup, m.getCutoffMs()
	err := cmp.Or(m.checkAuthority(operation.Kind), refusal, m.checkNodeIsListed(), checkSettleBy(operation, times.finalMs),
		m.checkAttemptExpiry(operation.ExpiresAtMs, times), m.ids.checkOwnIDTime(operation.ID, times))
	if err == nil && !operation.Kind.RevokesToken() {
		err = cmp.Or(m.limiter.checkCapacity(1, attempt.sizeBytes), m.limiter.checkEntryQuota(operation))
		if s.hasReserve && (err != nil || (s.loadErr != nil && m.addsLoad(*operation))) {
			err = m.limiter.checkReserve(attempt.sizeBytes, *operation)
		}
		err = cmp.Or(err, m.table.checkEqualRows(operation))
	}
	if err == nil {
		err = m.authorizeRow(s)
	}
	if err != nil {
		return Result{Err: err}
	}
	if isCharged(*operation) {
		m.limiter.chargeAdmission(1, attempt.sizeBytes)
		m.limiter.requesters.chargeOperations(s.requester, 1, attempt.sizeBytes)
	}
	m.trackUncheckedRow(operation, s)
	added := m.table.addRecord(attempt)
	m.writes.appendItem(Item{operation: operation, knownCutoffMs: attempt.knownCutoffMs, isHeld: added.holder != nil})
	return Result{State: State{Operation: operation.GetAttempt()}, record: added, submitted: operation}
}

// checkAuthority returns an ErrUnauthorized unless the node can sign an operation of kind, or an ErrUndetermined if that may change.
func (v *ledgerView) checkAuthority(kind protocol.OperationKind) error {
	if v.config.PaymentSigner == nil && !kind.IsSignableByNode() {
		return ErrNoPaymentKey
	}
	if !ledger.HasAuthority(v.final.Configuration, v.config.Self, v.getSigningKey(), kind) {
		if err := v.config.CheckPaymentKey(v.final.Configuration); err != nil && kind != protocol.KindGovernance {
			return err
		}
		return fmt.Errorf("%w: this node's payment key cannot sign an operation of type %s in epoch %d", ErrUnauthorized, kind, v.final.Configuration.Number)
	}
	// An operation that only prevents payments waits for the signer together with them.
	if v.config.CheckSigner != nil && !kind.IsValidAfterExpiry() && v.config.CheckSigner(v.getSigningKey()) != nil {
		return ErrSignerUnavailable
	}
	return nil
}

// checkAttemptExpiry gives a permanent error only if no other node can still pay the same request. Its attempt can
// execute until a checkpoint has passed the expiry, and that node's checkpoint may be later than this one's.
func (m *Machine) checkAttemptExpiry(expiresAtMs int64, times ledgerTimes) error {
	if expiresAtMs > times.maxExpiryMs && expiresAtMs <= m.config.GetTime().UnixMilli()+m.config.Network.Timing.MaxLifetimeMs {
		return fmt.Errorf("%w, by %d ms", ErrExpiryAhead, expiresAtMs-times.maxExpiryMs)
	}
	return checkExpiry(expiresAtMs, times.finalMs, times.maxExpiryMs)
}

// checkSettleBy precedes checkExpiry, because a past settle_by is also the default expiry.
func checkSettleBy(operation *protocol.Operation, finalMs int64) error {
	if settleByMs, isPresent := operation.GetSettleByMs(); isPresent && settleByMs < finalMs {
		return fmt.Errorf("%w: %s is before the ledger time %s", ErrSettleByPassed, formatTime(settleByMs), formatTime(finalMs))
	}
	return nil
}

func checkExpiry(expiresAtMs, minExpiryMs, maxExpiryMs int64) error {
	if expiresAtMs < minExpiryMs {
		return fmt.Errorf("%w: expires_at %s is before the ledger time %s", ErrInvalidExpiry, formatTime(expiresAtMs), formatTime(minExpiryMs))
	}
	if expiresAtMs > maxExpiryMs {
		return fmt.Errorf("%w: expires_at %s is beyond the maximum lifetime, which ends at %s", ErrInvalidExpiry, formatTime(expiresAtMs), formatTime(maxExpiryMs))
	}
	return nil
}

func formatTime(unixMs int64) string { return time.UnixMilli(unixMs).UTC().Format(time.RFC3339Nano) }
