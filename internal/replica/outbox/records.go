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
	backlog      *backlog        // recordTable.backlog or recordTable.blocked.
	firstSegment uint32          // No earlier segment of the log holds an attempt of the record.
	batch        *protocol.Batch // Nil if the node signs the operation.
	// knownCutoffMs is ledgerView.getCutoffMs at the admission of an operation that the node signs.
	knownCutoffMs int64

	// holder is the request that has not released the operation to the router yet, or nil.
	holder *orderedRequest
	// isOrdered is set once the operation has left as a row of an orderedRequest.
	isOrdered bool
	// isTrailingRepeat is set once a request has repeated the operation after its last new row. It can execute before that row.
	isTrailingRepeat bool
	// admissionIndex is recordTable.admissionCount at the admission of the first attempt.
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
func (t *recordTable) addRecord(added *record) *record {
	key := added.operation.GetKey()
	added.firstSegment, added.admissionIndex = t.lastSegment, t.admissionCount
	t.admissionCount++
	if existing := t.records[key]; existing != nil {
		if !isLaterAttempt(added.operation, existing.operation) && !t.replacesBatch(added.batch, added.operation, existing) &&
			!t.signsCancellation(added.batch, added.operation, existing) {
			return existing
		}
		t.uncountRecord(existing)
		existing.operation, existing.batch, existing.group, existing.requestDeadlineMs = added.operation, added.batch, added.group, 0
		existing.sizeBytes += added.sizeBytes
		added, existing.awaitsHistory, existing.isEnding = existing, false, false
	} else if t.config.Observer != nil {
		t.config.Observer.ObserveAttempt(t.config.GetTime(), added.operation, added.group == nil)
	}
	t.records[key] = added
	t.minExpiryMs = min(t.minExpiryMs, added.operation.ExpiresAtMs)
	t.selectBacklog(added).addRecord(added)
	t.segmentCounts[added.firstSegment]++
	t.memberCounts[key.Member]++
	t.countStatedRow(added.operation, 1)
	switch added.operation.Kind {
	case protocol.KindGovernance:
		t.governanceCounts[key.Member]++
	case protocol.KindReturn:
		t.returnCounts[added.operation.Member]++
	}
	return added
}

// uncountRecord removes counted from the totals to which addRecord added it.
func (t *recordTable) uncountRecord(counted *record) {
	operation := counted.operation
	counted.backlog.removeRecord(counted)
	t.segmentCounts[counted.firstSegment]--
	if t.segmentCounts[counted.firstSegment] == 0 {
		delete(t.segmentCounts, counted.firstSegment)
	}
	t.memberCounts[operation.Member]--
	t.countStatedRow(operation, -1)
	switch operation.Kind {
	case protocol.KindGovernance:
		t.governanceCounts[operation.Member]--
	case protocol.KindReturn:
		t.returnCounts[operation.Member]--
	}
}

// selectBacklog returns t.backlog if only the network's capacity delays pending.
func (t *recordTable) selectBacklog(pending *record) *backlog {
	var key protocol.PublicKey
	if pending.batch != nil {
		key = pending.batch.Key
	} else {
		key = t.getSigningKey()
	}
	operation := pending.operation
	if pending.holder != nil || t.isPassed(operation) || !ledger.HasAuthority(t.final.Configuration, operation.Member, key, operation.Kind) {
		return &t.blocked
	}
	return &t.backlog
}

// assignBacklog moves pending to the backlog of its current state.
func (t *recordTable) assignBacklog(pending *record) {
	pending.backlog.removeRecord(pending)
	t.selectBacklog(pending).addRecord(pending)
}

// getSigningKey returns the key with which the node signs its batches.
func (v *ledgerView) getSigningKey() protocol.PublicKey {
	return submission.SelectSigner(v.final.Configuration, v.config.Self, v.config.PaymentSigner, v.config.IdentitySigner).GetPublicKey()
}

// resolveRecord ends an attempt with the terminal state of its key.
func (r *recordResolver) resolveRecord(resolved *record, state State) {
	if state.Status == StatusExpired {
		r.metrics.expiredOperations.Inc()
	}
	if err := r.ids.checkVersion3Resolution(resolved, state); err != nil {
		r.table.endRecord(resolved, Result{Err: fmt.Errorf("id %s: %w", resolved.operation.ID, err)})
		return
	}
	r.table.endRecord(resolved, r.ids.matchState(resolved.operation, Result{State: state}))
}

func (t *recordTable) endRecord(resolved *record, resolution Result) {
	resolved.isResolved, resolved.resolution = true, resolution
	if t.config.Observer != nil {
		t.config.Observer.ObserveResolution(resolved.operation, resolution)
	}
	if resolved.resolved != nil {
		t.effects.Signals = append(t.effects.Signals, resolved.resolved)
	}
	delete(t.records, resolved.operation.GetKey())
	t.uncountRecord(resolved)
}

// ApplyCommit reports diffs that the store has committed. forwarded are the batches that have passed
// IsForwarded since the last call: their sender may have been one commit ahead.
func (m *Machine) ApplyCommit(diffs []*ledger.Diff, forwarded []*protocol.Batch) {
	last := diffs[len(diffs)-1]
	// The first commit of the proven epoch checks every record against the store.
	if last.Height <= m.final.Height || m.config.Network.IsBeforeProvenEpoch(last.Configuration.Number) {
		return
	}
	hasRecords := func(member protocol.MemberIndex) bool { return m.table.memberCounts[member] > 0 }
	for _, diff := range diffs {
		m.sequencer.markDeferredBatches(diff)
		visitEntries(diff, hasRecords, func(entry ledger.Entry) {
			if entry.Operation.Kind == protocol.KindExpiryMarker {
				m.table.handleMarker(entry.Operation)
			} else if pending := m.table.records[entry.Operation.GetKey()]; pending != nil && isEndedBy(pending.operation, entry) {
				m.resolver.resolveRecord(pending, NewFinalState(entry))
			}
		})
	}
	checksAll := diffs[0].Height > m.final.Height+1 || last.Configuration.Number != m.final.Configuration.Number
	if m.final = last.Summary; checksAll {
		m.table.renewExpiryRequests()
	}
	if err := m.resolver.sweepRecords(checksAll); err != nil {
		m.Stop(err)
		return
	}
	if checksAll {
		m.cancelCutOffRecords()
	}
	m.checkUncheckedRows()
	m.adoptForwarded(forwarded)
	m.ids.pruneAnnouncements()
	m.sequencer.advanceSequences()
	m.sequencer.releaseRows()
	m.copyRestoredDecisions()
	m.dropRestoredEnvelopesIfCurrent()
	m.metrics.sequenceBytes.Set(float64(m.final.Records.CountSequenceBytes()))
	m.metrics.setBacklog(&m.table.backlog, &m.table.blocked)
	m.ids.tentative = tentativeIndex{} // Releases the committed diffs.
	if invariant.IsEnabled() && len(m.table.records) == 0 {
		totals := [...]int{m.table.backlog.count, m.table.backlog.sizeBytes, m.table.blocked.count, m.table.blocked.sizeBytes, len(m.sequencer.sequences), len(m.table.segmentCounts), len(m.table.statedRows)}
		hasRequest := slices.ContainsFunc(m.sequencer.orderedRequests, func(request *orderedRequest) bool { return request.group.isDurable() })
		if totals != [len(totals)]int{} || hasRequest {
			invariant.ReportViolation("an outbox without records has the totals %v and %d ordered requests", totals, len(m.sequencer.orderedRequests))
		}
	}
}
