package outbox

import (
	"fmt"
	"math"
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/core/invariant"
	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/core/submission"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// record is an accepted attempt.
type record struct {
	operation    *protocol.Operation
	sizeBytes    int
	group        *writeGroup     // Nil if the record was restored from the log.
	backlog      *backlog        // Machine.backlog or Machine.blocked.
	firstSegment uint32          // No earlier segment of the log holds an attempt of the record.
	batch        *protocol.Batch // Nil if the node signs the operation.
	// knownCutoffMs is Machine.getCutoffMs at the admission of an operation that the node signs.
	knownCutoffMs int64

	// holder is the request that has not released the operation to the router yet, or nil.
	holder *orderedRequest
	// isOrdered is set once the operation has left as a row of an orderedRequest.
	isOrdered bool
	// isTrailingRepeat is set once a request has repeated the operation after its last new row. It can execute before that row.
	isTrailingRepeat bool
	// admissionIndex is Machine.admissionCount at the admission of the first attempt.
	admissionIndex uint64
	// sequence is that in which the operation left, or nil.
	sequence *sequence

	// requestDeadlineMs is the ledger time after which the entry of a passed attempt is requested again, or 0.
	requestDeadlineMs int64
	// nextHandoffMs is the time of the node's clock before which a removed secondary node does not forward the attempt again.
	nextHandoffMs int64
	handoffCount  int
	// isCanceled is set once a marker may have ended the attempt before its expiry.
	isCanceled bool
	// isEnding is set while the outcome of the attempt is being stored. The attempt can then no longer be cancelled.
	isEnding bool
	// awaitsHistory is set while the attempt can no longer execute, and only a backfill can show how it ended.
	awaitsHistory bool

	isResolved bool
	resolution Result
	resolved   Signal // Made by the first waiter.
	// isRepeatedWhileBehind is set once a request has repeated the attempt while the node's checkpoint was not current.
	isRepeatedWhileBehind bool
}

// getCheckTimeMs returns the ledger time after which a sweep must check the record.
func (r *record) getCheckTimeMs() int64 {
	if r.awaitsHistory {
		return math.MaxInt64
	}
	if r.isCanceled {
		return 0
	}
	return max(r.operation.ExpiresAtMs, r.requestDeadlineMs)
}

// addRecord starts the attempt added, or replaces the pending one if isLaterAttempt.
func (m *Machine) addRecord(added *record) *record {
	key := added.operation.GetKey()
	added.firstSegment, added.admissionIndex = m.lastSegment, m.admissionCount
	m.admissionCount++
	if existing := m.records[key]; existing != nil {
		if !isLaterAttempt(added.operation, existing.operation) && !m.replacesBatch(added.batch, added.operation, existing) {
			return existing
		}
		m.uncountRecord(existing)
		existing.operation, existing.batch, existing.group, existing.requestDeadlineMs = added.operation, added.batch, added.group, 0
		existing.sizeBytes += added.sizeBytes
		added, existing.awaitsHistory, existing.isEnding = existing, false, false
	} else if m.config.Observer != nil {
		m.config.Observer.ObserveAttempt(m.config.GetTime(), added.operation, added.group == nil)
	}
	m.records[key] = added
	m.minExpiryMs = min(m.minExpiryMs, added.operation.ExpiresAtMs)
	m.selectBacklog(added).addRecord(added)
	m.segmentCounts[added.firstSegment]++
	m.memberCounts[key.Member]++
	switch added.operation.Kind {
	case protocol.KindGovernance:
		m.governanceCounts[key.Member]++
	case protocol.KindReturn:
		m.returnCounts[added.operation.Member]++
	}
	return added
}

// uncountRecord removes counted from the totals to which addRecord added it.
func (m *Machine) uncountRecord(counted *record) {
	operation := counted.operation
	counted.backlog.removeRecord(counted)
	m.segmentCounts[counted.firstSegment]--
	if m.segmentCounts[counted.firstSegment] == 0 {
		delete(m.segmentCounts, counted.firstSegment)
	}
	m.memberCounts[operation.Member]--
	switch operation.Kind {
	case protocol.KindGovernance:
		m.governanceCounts[operation.Member]--
	case protocol.KindReturn:
		m.returnCounts[operation.Member]--
	}
}

// selectBacklog returns m.backlog if only the network's capacity delays pending.
func (m *Machine) selectBacklog(pending *record) *backlog {
	var key protocol.PublicKey
	if pending.batch != nil {
		key = pending.batch.Key
	} else {
		key = m.getSigningKey()
	}
	operation := pending.operation
	if pending.holder != nil || m.isPassed(operation) || !ledger.HasAuthority(m.final.Configuration, operation.Member, key, operation.Kind) {
		return &m.blocked
	}
	return &m.backlog
}

// assignBacklog moves pending to the backlog of its current state.
func (m *Machine) assignBacklog(pending *record) {
	pending.backlog.removeRecord(pending)
	m.selectBacklog(pending).addRecord(pending)
}

// getSigningKey returns the key with which the node signs its batches.
func (m *Machine) getSigningKey() protocol.PublicKey {
	return submission.SelectSigner(m.final.Configuration, m.config.Self, m.config.PaymentSigner, m.config.IdentitySigner).GetPublicKey()
}

// resolveRecord ends an attempt with the terminal state of its key.
func (m *Machine) resolveRecord(resolved *record, state State) {
	if state.Status == StatusExpired {
		m.metrics.expiredOperations.Inc()
	}
	if err := m.checkVersion3Resolution(resolved, state); err != nil {
		m.endRecord(resolved, Result{Err: fmt.Errorf("id %s: %w", resolved.operation.ID, err)})
		return
	}
	m.endRecord(resolved, m.matchState(resolved.operation, Result{State: state}))
}

func (m *Machine) endRecord(resolved *record, resolution Result) {
	resolved.isResolved, resolved.resolution = true, resolution
	if m.config.Observer != nil {
		m.config.Observer.ObserveResolution(resolved.operation, resolution)
	}
	if resolved.resolved != nil {
		m.effects.Signals = append(m.effects.Signals, resolved.resolved)
	}
	delete(m.records, resolved.operation.GetKey())
	m.uncountRecord(resolved)
}

// ApplyCommit reports diffs that the store has committed. forwarded are the batches that have passed
// IsForwarded since the last call: their sender may have been one commit ahead.
func (m *Machine) ApplyCommit(diffs []*ledger.Diff, forwarded []*protocol.Batch) {
	last := diffs[len(diffs)-1]
	// The first commit of the proven epoch checks every record against the store.
	if last.Height <= m.final.Height || m.config.Network.IsBeforeProvenEpoch(last.Configuration.Number) {
		return
	}
	hasRecords := func(member protocol.MemberIndex) bool { return m.memberCounts[member] > 0 }
	for _, diff := range diffs {
		m.markDeferredBatches(diff)
		visitEntries(diff, hasRecords, func(entry ledger.Entry) {
			if entry.Operation.Kind == protocol.KindExpiryMarker {
				m.handleMarker(entry.Operation)
			} else if pending := m.records[entry.Operation.GetKey()]; pending != nil && isEndedBy(pending.operation, entry) {
				m.resolveRecord(pending, NewFinalState(entry))
			}
		})
	}
	checksAll := diffs[0].Height > m.final.Height+1 || last.Configuration.Number != m.final.Configuration.Number
	if m.final = last.Summary; checksAll {
		m.renewExpiryRequests()
	}
	if err := m.sweepRecords(checksAll); err != nil {
		m.Stop(err)
		return
	}
	if checksAll {
		m.cancelCutOffRecords()
	}
	m.checkUnattributed()
	m.adoptForwarded(forwarded)
	m.pruneAnnouncements()
	m.advanceSequences()
	m.releaseRows()
	m.metrics.sequenceBytes.Set(float64(m.final.Records.CountSequenceBytes()))
	m.metrics.setBacklog(&m.backlog, &m.blocked)
	m.tentative = tentativeIndex{} // Releases the committed diffs.
	if invariant.IsEnabled() && len(m.records) == 0 {
		totals := [...]int{m.backlog.count, m.backlog.sizeBytes, m.blocked.count, m.blocked.sizeBytes, len(m.sequences), len(m.segmentCounts)}
		hasRequest := slices.ContainsFunc(m.orderedRequests, func(request *orderedRequest) bool { return request.group.isDurable() })
		if totals != [len(totals)]int{} || hasRequest {
			invariant.ReportViolation("an outbox without records has the totals %v and %d ordered requests", totals, len(m.orderedRequests))
		}
	}
}
