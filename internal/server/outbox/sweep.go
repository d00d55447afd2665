package outbox

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/platform/storage/statestore"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

func (s *Service) getFinalTimeMsLocked() int64 {
	return s.config.Network.GetSlotTimeMs(s.final.Checkpoint.Slot)
}

// isPassedLocked reports whether no block after the final checkpoint can execute operation.
func (s *Service) isPassedLocked(operation *protocol.Operation) bool {
	return operation.ExpiresAtMs < s.getFinalTimeMsLocked() || s.isRemovedLocked(operation.Member)
}

// sweepRecordsLocked advances the records that the final checkpoint has passed. If checksAll, as after
// missed commits or a new epoch, it checks every record against the store.
func (s *Service) sweepRecordsLocked(checksAll bool) error {
	finalTimeMs := s.getFinalTimeMsLocked()
	// During a catch-up, each commit would look up every passed record only to keep it waiting.
	if !checksAll && (s.minExpiryMs >= finalTimeMs || !s.isCurrentLocked(s.config.Self)) {
		return nil
	}
	now, hasHistoryGap := time.Now(), s.hasHistoryGap()
	var expired []*protocol.Operation
	s.minExpiryMs = math.MaxInt64
	for key, pending := range s.records {
		var isExpired bool
		if checksAll || pending.getCheckTimeMs() < finalTimeMs {
			s.assignBacklogLocked(now, pending)
			var err error
			if isExpired, err = s.checkRecordLocked(pending, hasHistoryGap); err != nil {
				return fmt.Errorf("find operation %s of member %d: %w", key.ID, key.Member, err)
			}
		}
		if isExpired {
			expired = append(expired, pending.operation)
		} else if !pending.isResolved {
			s.minExpiryMs = min(s.minExpiryMs, pending.getCheckTimeMs())
		}
	}
	return s.expireRecordsLocked(expired, hasHistoryGap)
}

// checkRecordLocked resolves pending if the store has its ID, and otherwise reports whether it is expired.
func (s *Service) checkRecordLocked(pending *record, hasHistoryGap bool) (isExpired bool, _ error) {
	isPassed := s.isPassedLocked(pending.operation)
	entry, isFound, err := s.config.Store.FindEntry(pending.operation.GetKey())
	if err == nil && !isFound && isPassed {
		err = s.config.Store.ConfirmExpiry(pending.operation)
	}
	switch {
	case statestore.IsPruned(err):
		s.endRecordLocked(pending, Result{Err: err})
	case err != nil:
		return false, err
	case isFound:
		s.resolveRecordLocked(pending, NewFinalState(entry))
	case isPassed:
		return s.advanceExpiryLocked(pending, hasHistoryGap)
	}
	return false, nil
}

func (s *Service) advanceExpiryLocked(passed *record, hasHistoryGap bool) (isExpired bool, _ error) {
	facts, err := s.collectFactsLocked(passed.operation, State{Operation: passed.operation}, hasHistoryGap)
	if err != nil {
		return false, err
	}
	step := facts.decideExpiry()
	if step == stepRequestMarker {
		isRequested := s.requestMarkerLocked(passed)
		return !isRequested, nil
	}
	return step == stepExpire, nil
}

func (s *Service) expireRecordsLocked(expired []*protocol.Operation, hasHistoryGap bool) error {
	slices.SortFunc(expired, func(a, b *protocol.Operation) int { return bytes.Compare(a.ID[:], b.ID[:]) })
	if err := s.expiries.storeExpiries(expired, s.final.Checkpoint); err != nil {
		return err
	}
	for _, operation := range expired {
		resolution := Result{State: State{Operation: operation, Status: StatusExpired, Slot: s.final.Checkpoint.Slot}}
		if err := s.checkExpiryReportLocked(resolution.State, hasHistoryGap); err != nil {
			resolution = Result{Err: err}
		}
		s.endRecordLocked(s.records[operation.GetKey()], resolution)
	}
	s.metrics.expiredOperations.Add(float64(len(expired)))
	return nil
}
