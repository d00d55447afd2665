package outbox

import (
	"fmt"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/platform/storage/statestore"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// MaxCurrentAge bounds the age of a current checkpoint. A node that is cut off stays ready until its
// stall timeout, and cannot tell whether the others finalize without it.
const MaxCurrentAge = 12 * time.Second

// isCurrentLocked reports whether the absence of an entry at s.final may be reported. The ledger of a
// removed member has ended.
func (s *Service) isCurrentLocked(member protocol.MemberIndex) bool {
	age := s.config.GetTime().Sub(s.config.Network.GetSlotTime(s.final.Checkpoint.Slot))
	return s.isRemovedLocked(member) || (age <= MaxCurrentAge && s.config.IsReady())
}

func (s *Service) isRemovedLocked(member protocol.MemberIndex) bool {
	members := s.final.Configuration.Members
	return int(member) < len(members) && members[member].State == protocol.MemberRemoved
}

// hasHistoryGap reports whether the store may lack entries of the node's member. Call it before the
// look-up that it qualifies, because a gap can close in between.
func (s *Service) hasHistoryGap() bool {
	return !s.config.AcceptsUnverifiableIDs && s.config.Store.CheckIDCoverage(s.config.Self) != nil
}

// collectFactsLocked returns the facts about the ID of operation, whose known state is stored.
func (s *Service) collectFactsLocked(operation *protocol.Operation, stored State, hasHistoryGap bool) (idFacts, error) {
	var facts idFacts
	switch {
	case stored.Operation == nil:
	case stored.Status.HasPosition():
		return idFacts{phase: phaseConsumed}, nil
	default:
		facts = idFacts{phase: phasePending, expiresAtMs: stored.Operation.ExpiresAtMs, isCurrent: s.isCurrentLocked(operation.Member)}
		if stored.Status == StatusExpired {
			facts.phase = phaseExpired
		}
	}
	// A governance action pays nothing, and must work without the payment key and the history.
	if operation.Kind == protocol.KindGovernance {
		return facts, nil
	}
	isOwn := operation.Member == s.config.Self
	facts.hasHistoryGap = isOwn && hasHistoryGap
	// The node has stored its member's expiries only after their markers, if it has a key to sign those.
	needsNoMarker := isOwn && (s.config.PaymentSigner == nil || facts.phase == phaseExpired)
	facts.requiresMarker = !needsNoMarker && !s.isRemovedLocked(operation.Member)
	_, hasMarker, err := s.config.Store.FindEntry(operation.GetKey().ToggleExpiryMarker())
	facts.hasMarker = hasMarker || statestore.IsPruned(err)
	if err != nil && !facts.hasMarker {
		s.stopLocked(err)
		return facts, err
	}
	return facts, nil
}

// classifyRequestLocked reports whether operation is an attempt. If so, the result has the record that
// it extends, if any. Otherwise the result is the response.
func (s *Service) classifyRequestLocked(operation *protocol.Operation, explicitExpiryMs int64) (_ Result, isAttempt bool) {
	hasHistoryGap := s.hasHistoryGap()
	stored, _, err := s.findAttemptLocked(operation.GetKey())
	if statestore.IsPruned(err) {
		return Result{Err: err}, false
	}
	var facts idFacts
	if err == nil {
		facts, err = s.collectFactsLocked(operation, stored.State, hasHistoryGap)
	}
	if err != nil {
		return Result{Err: fmt.Errorf("%w: %w", ErrInterrupted, err)}, false
	}
	isAttempt, err = facts.decideRequest(explicitExpiryMs)
	switch {
	case err != nil:
		return Result{Err: fmt.Errorf("id %s: %w", operation.ID, err)}, false
	case isAttempt && stored.record == nil:
		return Result{}, true
	case !stored.Status.HasPosition():
		stored, _ = s.addTentativeStateLocked(s.tentativeChain.Load(), operation.GetKey(), stored)
	}
	result := s.matchState(operation, stored)
	return result, isAttempt && result.Err == nil
}

// checkExpiryReportLocked returns the reason, if any, not to report a stored expiry.
func (s *Service) checkExpiryReportLocked(expired State, hasHistoryGap bool) error {
	facts, err := s.collectFactsLocked(expired.Operation, expired, hasHistoryGap)
	if err == nil {
		_, err = facts.decideRequest(0)
	}
	return err
}
