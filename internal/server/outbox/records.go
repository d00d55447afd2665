package outbox

import (
	"bytes"
	"fmt"
	"math"
	"runtime"
	"slices"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/platform/storage/statestore"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// record is an accepted attempt. Service.mutex guards its fields.
type record struct {
	operation *protocol.Operation
	sizeBytes int
	group     *writeGroup // Nil if the record was restored from the log.
	cohort    *cohort

	isNodeSigned bool
	// markerExpiryMs is the expiry of the marker that the passed attempt waits for, or 0.
	markerExpiryMs int64

	isResolved bool
	resolution Result
	resolved   chan struct{} // Made by the first waiter, and closed after the resolution.
}

// getCheckTimeMs returns the ledger time after which a sweep must check the record.
func (r *record) getCheckTimeMs() int64 { return max(r.operation.ExpiresAtMs, r.markerExpiryMs) }

// addRecordLocked starts an attempt, or extends the pending one to the later of the two expiries.
func (s *Service) addRecordLocked(now time.Time, operation *protocol.Operation, sizeBytes int, group *writeGroup) *record {
	key := operation.GetKey()
	if existing := s.records[key]; existing != nil {
		if operation.ExpiresAtMs > existing.operation.ExpiresAtMs {
			existing.operation, existing.group = operation, group
			existing.sizeBytes += sizeBytes
			s.backlog.sizeBytes += sizeBytes
		}
		return existing
	}
	added := &record{operation: operation, sizeBytes: sizeBytes, group: group, cohort: s.backlog.addOperation(now, sizeBytes, s.lastLocation)}
	s.records[key] = added
	s.memberCounts[key.Member]++
	s.minExpiryMs = min(s.minExpiryMs, operation.ExpiresAtMs)
	return added
}

// resolveRecordLocked ends an attempt with the terminal state of its key.
func (s *Service) resolveRecordLocked(resolved *record, state State) {
	s.endRecordLocked(resolved, s.matchState(resolved.operation, Result{State: state}))
}

func (s *Service) endRecordLocked(resolved *record, resolution Result) {
	resolved.isResolved, resolved.resolution = true, resolution
	if resolved.resolved != nil {
		s.wakeups = append(s.wakeups, resolved.resolved)
	}
	delete(s.records, resolved.operation.GetKey())
	s.memberCounts[resolved.operation.Member]--
	s.backlog.removeOperation(resolved.cohort, resolved.sizeBytes)
}

// runResolver applies commits to the records, and deletes the log segments that they make obsolete.
func (s *Service) runResolver() error {
	var firstSegment uint32
	for {
		select {
		case <-s.stopped:
			return nil
		case diffs := <-s.commits:
			if err := s.applyCommit(diffs); err != nil {
				return err
			}
			s.sendMarkers()
			s.wakeWaiters()
		}
		if floor := s.getLogFloor(); floor.Segment > firstSegment {
			if err := s.log.DeleteBefore(floor); err != nil {
				return fmt.Errorf("truncate the outbox: %w", err)
			}
			firstSegment = floor.Segment
		}
	}
}

// wakeWaiters yields between small groups. A commit resolves hundreds of requests on a busy node, and
// if all became runnable at once, its votes and blocks would queue behind their answers.
func (s *Service) wakeWaiters() {
	const groupSize = 8
	for group := range slices.Chunk(s.wakeups, groupSize) {
		for _, resolved := range group {
			close(resolved)
		}
		runtime.Gosched()
	}
	s.wakeups = nil
}

func (s *Service) applyCommit(diffs []*ledger.Diff) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	last, previousCount := diffs[len(diffs)-1], len(s.records)
	if last.Height <= s.final.Height {
		return nil
	}
	hasRecords := func(member protocol.MemberIndex) bool { return s.memberCounts[member] > 0 }
	for _, diff := range diffs {
		visitEntries(diff, hasRecords, func(entry ledger.Entry) {
			if pending := s.records[entry.Operation.GetKey()]; pending != nil {
				s.resolveRecordLocked(pending, NewFinalState(entry))
			}
			if entry.Operation.Kind == protocol.KindExpiryMarker {
				s.handleMarkerLocked(entry.Operation)
			}
		})
	}
	hasGap := diffs[0].Height > s.final.Height+1
	s.final = last.Summary
	if err := s.sweepRecordsLocked(hasGap); err != nil {
		return err
	}
	s.backlog.recordCommit(time.Now(), previousCount-len(s.records), s.getTypicalRoundTripTime())
	s.metrics.setBacklog(&s.backlog)
	s.tentative = tentativeIndex{} // Releases the committed diffs.
	close(s.commitSignal)
	s.commitSignal = make(chan struct{})
	return nil
}

// sweepRecordsLocked expires the records that the final checkpoint has passed. The store confirms
// that each has no position, and has its marker. If hasGap, commits were missed, and it checks every record there.
func (s *Service) sweepRecordsLocked(hasGap bool) error {
	finalTimeMs := s.config.Network.GetSlotTimeMs(s.final.Checkpoint.Slot)
	isDue := hasGap || s.minExpiryMs < finalTimeMs
	canSendMarkers := (isDue || s.hasDeferredMarkers) && s.config.PaymentSigner != nil && s.canSendMarkersLocked()
	if !isDue && !canSendMarkers {
		return nil
	}
	s.hasDeferredMarkers = s.hasDeferredMarkers && !canSendMarkers
	var expired []*protocol.Operation
	s.minExpiryMs = math.MaxInt64
	for key, pending := range s.records {
		if canSendMarkers && pending.markerExpiryMs == deferredMarkerExpiryMs {
			pending.markerExpiryMs = 0
		}
		var isExpired bool
		if hasGap || pending.getCheckTimeMs() < finalTimeMs {
			var err error
			if isExpired, err = s.checkRecordLocked(pending, pending.operation.ExpiresAtMs < finalTimeMs, canSendMarkers); err != nil {
				return fmt.Errorf("find operation %s of member %d: %w", key.ID, key.Member, err)
			}
		}
		if isExpired {
			expired = append(expired, pending.operation)
		} else if !pending.isResolved {
			s.minExpiryMs = min(s.minExpiryMs, pending.getCheckTimeMs())
		}
	}
	slices.SortFunc(expired, func(a, b *protocol.Operation) int { return bytes.Compare(a.ID[:], b.ID[:]) })
	if err := s.expiries.storeExpiries(expired, s.final.Checkpoint); err != nil {
		return err
	}
	for _, operation := range expired {
		s.resolveRecordLocked(s.records[operation.GetKey()], State{Operation: operation, Status: StatusExpired, Slot: s.final.Checkpoint.Slot})
	}
	s.metrics.expiredOperations.Add(float64(len(expired)))
	return nil
}

// checkRecordLocked resolves pending if the store has its ID, and otherwise reports whether it is expired.
func (s *Service) checkRecordLocked(pending *record, isPassed, canSendMarkers bool) (isExpired bool, _ error) {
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
		return s.requireMarkerLocked(pending, canSendMarkers)
	}
	return false, nil
}
