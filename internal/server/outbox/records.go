package outbox

import (
	"fmt"
	"runtime"
	"slices"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// record is an accepted attempt. Service.mutex guards its fields.
type record struct {
	operation *protocol.Operation
	sizeBytes int
	group     *writeGroup // Nil if the record was restored from the log.
	backlog   *backlog    // Service.backlog or Service.blocked.
	cohort    *cohort
	batch     *protocol.Batch // Nil if the node signs the operation.

	// holder is the request that has not released the operation to the router yet, or nil.
	holder *orderedRequest

	// markerDeadlineMs is the ledger time after which the marker is requested again, or 0.
	markerDeadlineMs int64
	forwardCount     int

	isResolved bool
	resolution Result
	resolved   chan struct{} // Made by the first waiter, and closed after the resolution.
}

// getCheckTimeMs returns the ledger time after which a sweep must check the record.
func (r *record) getCheckTimeMs() int64 { return max(r.operation.ExpiresAtMs, r.markerDeadlineMs) }

// addRecordLocked starts the attempt added, or extends the pending one to the later of the two expiries.
func (s *Service) addRecordLocked(now time.Time, added *record) *record {
	key, logFloor := added.operation.GetKey(), s.lastLocation
	if existing := s.records[key]; existing != nil {
		if added.operation.ExpiresAtMs <= existing.operation.ExpiresAtMs {
			return existing
		}
		s.uncountRecordLocked(existing)
		existing.operation, existing.batch, existing.group, existing.markerDeadlineMs = added.operation, added.batch, added.group, 0
		existing.sizeBytes += added.sizeBytes
		added, logFloor = existing, existing.cohort.logFloor
	}
	s.records[key] = added
	s.minExpiryMs = min(s.minExpiryMs, added.operation.ExpiresAtMs)
	added.backlog = s.selectBacklogLocked(added)
	added.cohort = added.backlog.addOperation(now, added.sizeBytes, logFloor)
	s.memberCounts[key.Member]++
	if added.operation.Kind == protocol.KindGovernance {
		s.governanceCounts[key.Member]++
	}
	if key.Member == s.config.Self {
		s.debits.addDebit(added.operation)
	}
	return added
}

// uncountRecordLocked removes counted from the totals to which addRecordLocked added it.
func (s *Service) uncountRecordLocked(counted *record) {
	operation := counted.operation
	counted.backlog.removeOperation(counted.cohort, counted.sizeBytes)
	s.memberCounts[operation.Member]--
	if operation.Kind == protocol.KindGovernance {
		s.governanceCounts[operation.Member]--
	}
	if operation.Member == s.config.Self {
		s.debits.removeDebit(operation)
	}
}

// selectBacklogLocked returns s.backlog if only the network's capacity delays pending.
func (s *Service) selectBacklogLocked(pending *record) *backlog {
	key := s.getPaymentKeyLocked()
	if pending.batch != nil {
		key = pending.batch.Key
	}
	operation := pending.operation
	if pending.holder != nil || s.isPassedLocked(operation) || !ledger.HasAuthority(s.final.Configuration, operation.Member, key, operation.Kind) {
		return &s.blocked
	}
	return &s.backlog
}

// assignBacklogLocked moves pending to the backlog of its current state, where its age starts at zero.
func (s *Service) assignBacklogLocked(now time.Time, pending *record) {
	if selected := s.selectBacklogLocked(pending); selected != pending.backlog {
		pending.backlog.removeOperation(pending.cohort, pending.sizeBytes)
		pending.backlog, pending.cohort = selected, selected.addOperation(now, pending.sizeBytes, pending.cohort.logFloor)
	}
}

// getPaymentKeyLocked returns the key with which the node signs, or the zero key if it has none.
func (s *Service) getPaymentKeyLocked() protocol.PublicKey {
	if s.config.PaymentSigner == nil {
		return protocol.PublicKey{}
	}
	return protocol.SelectSigner(s.config.PaymentSigner, s.final.Configuration.GetMemberKeys(s.config.Self).Payment).GetPublicKey()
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
	s.uncountRecordLocked(resolved)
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
			s.sendToRouter(s.unrouted)
			s.unrouted = nil
			s.forwardBatches()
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
	checksAll := diffs[0].Height > s.final.Height+1 || last.Configuration.Number != s.final.Configuration.Number
	s.final = last.Summary
	if err := s.sweepRecordsLocked(checksAll); err != nil {
		return err
	}
	s.backlog.recordCommit(time.Now(), previousCount-len(s.records), s.getTypicalRoundTripTime())
	s.blocked.deleteEmptyCohorts()
	s.adoptForwardedLocked()
	s.unrouted = append(s.unrouted, s.releaseRowsLocked()...)
	s.metrics.setBacklog(&s.backlog, &s.blocked)
	s.tentative = tentativeIndex{} // Releases the committed diffs.
	close(s.commitSignal)
	s.commitSignal = make(chan struct{})
	return nil
}
