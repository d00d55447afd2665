package outbox

import (
	"bytes"
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/core/submission"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

func (m *Machine) getFinalTimeMs() int64 {
	return m.config.Network.GetSlotTimeMs(m.final.Checkpoint.Slot)
}

// isPassed reports whether no block after the final checkpoint can execute operation.
func (m *Machine) isPassed(operation *protocol.Operation) bool {
	return operation.ExpiresAtMs < m.getFinalTimeMs() || m.isRemoved(operation.Member)
}

// sweepRecords advances the records that the final checkpoint has passed. If checksAll, as after
// missed commits or a new epoch, it checks every record against the store.
func (m *Machine) sweepRecords(checksAll bool) error {
	if !m.isLedgerAuthentic() {
		return nil
	}
	finalTimeMs := m.getFinalTimeMs()
	history := historyState{m.config.Store.CountGaps(), m.hasHistoryGap()}
	checksAll, m.sweptHistory = checksAll || history != m.sweptHistory, history
	// During a catch-up, each commit would look up every passed record only to keep it waiting.
	if !checksAll && (m.minExpiryMs >= finalTimeMs || !m.isCurrent(m.config.Self)) {
		return nil
	}
	hasHistoryGap := history.hasHistoryGap
	var expired, unknown []*protocol.Operation
	m.minExpiryMs = math.MaxInt64
	var due []*record
	for _, pending := range m.records {
		if checksAll || pending.getCheckTimeMs() < finalTimeMs {
			due = append(due, pending)
		} else {
			m.minExpiryMs = min(m.minExpiryMs, pending.getCheckTimeMs())
		}
	}
	if len(due) == 0 {
		return nil
	}
	finalityLag := m.config.GetTime().Sub(time.UnixMilli(finalTimeMs)) - m.router.getStatus().allowance.DistanceDelay
	m.expiryPacer.advanceLimit(finalTimeMs, submission.GetBacklogSpeed(finalityLag), due)
	if !checksAll && m.expiryPacer.maxExpiryMs < finalTimeMs {
		due, m.minExpiryMs = slices.DeleteFunc(due, m.expiryPacer.isPostponed), m.expiryPacer.maxExpiryMs
	}
	// The order of the effects must not depend on that of the map.
	slices.SortFunc(due, func(a, b *record) int {
		return cmp.Or(bytes.Compare(a.operation.ID[:], b.operation.ID[:]), cmp.Compare(a.operation.Member, b.operation.Member))
	})
	var late lateWork
	for _, pending := range due {
		m.assignBacklog(pending)
		write, err := m.checkRecord(pending, hasHistoryGap, &late)
		if err != nil {
			return fmt.Errorf("find operation %s of member %d: %w", pending.operation.ID, pending.operation.Member, err)
		}
		switch {
		case write == writeExpiry:
			expired, pending.isEnding = append(expired, pending.operation), true
		case write == writeUnknownOutcome:
			unknown, pending.isEnding = append(unknown, pending.operation), true
		case !pending.isResolved:
			m.minExpiryMs = min(m.minExpiryMs, pending.getCheckTimeMs())
		}
	}
	if err := cmp.Or(m.sendLateWork(&late), m.endUnknownRecords(unknown)); err != nil {
		return err
	}
	return m.expireRecords(expired, hasHistoryGap)
}

// sweepWrite is what a sweep must store about a record.
type sweepWrite uint8

const (
	writeNothing sweepWrite = iota
	writeExpiry
	writeUnknownOutcome
)

// checkRecord resolves pending if the ledger has ended it, and otherwise advances its expiry.
func (m *Machine) checkRecord(pending *record, hasHistoryGap bool, late *lateWork) (sweepWrite, error) {
	operation := pending.operation
	entries, err := m.readEntries(operation.GetKey())
	if err != nil {
		return writeNothing, err
	}
	state := DecideState(&entries.IDResolution)
	isEnded, isPassed := entries.hasEnded(operation), m.isPassed(operation)
	isUnknown := isPassed && !entries.CoversLifetime(m.config.Network, operation)
	facts := m.collectFacts(operation, State{Operation: operation}, &entries, hasHistoryGap)
	mustWait := !facts.isCurrent || facts.hasHistoryGap
	pending.isCanceled, pending.awaitsHistory = isEnded && state.Status == StatusExpired && !state.HasPosition(), false
	switch {
	case isEnded && entries.Missing != nil:
		m.endRecord(pending, Result{Err: m.describeMissingHistory(&entries)})
	case isEnded && (!pending.isCanceled || !mustWait):
		m.resolveRecord(pending, state)
	// The missing marker may hold the attempt, and then has its own event.
	case m.canRecoverHistory(operation.Member) && (isUnknown || m.isEndedByMissingMarker(operation, &entries)):
		pending.awaitsHistory = true
	case isUnknown && entries.HasUnknownOutcome:
		m.endRecord(pending, Result{Err: entries.Missing})
	case isUnknown:
		pending.resolution = Result{Err: entries.Missing}
		return writeUnknownOutcome, nil
	case !isPassed && !isEnded:
	case mustWait:
		pending.awaitsHistory = facts.hasHistoryGap
	case facts.hasMarker, m.isRemoved(operation.Member):
		return writeExpiry, nil
	case m.requestExpiry(pending, late):
	case !needsMarker(operation.Kind), m.needsNewSignature(pending.batch):
		return writeExpiry, nil
	}
	return writeNothing, nil
}

// storeOutcomes runs write, which stores the outcomes of attempts, and returns their records. It omits
// those that a request has replaced meanwhile, because the store was ahead of the commits.
func (m *Machine) storeOutcomes(attempts []*protocol.Operation, write func() error) (ending []*record, err error) {
	switch {
	case len(attempts) == 0:
	case m.config.RunWrite == nil:
		err = write()
	default:
		err = m.config.RunWrite(write)
	}
	for _, attempt := range attempts {
		if pending := m.records[attempt.GetKey()]; err == nil && pending != nil && pending.isEnding {
			ending = append(ending, pending)
		}
	}
	return ending, err
}

// endUnknownRecords ends each record of unknown with the resolution that checkRecord has set.
func (m *Machine) endUnknownRecords(unknown []*protocol.Operation) error {
	keys := make([]protocol.OperationKey, len(unknown))
	for index, operation := range unknown {
		keys[index] = operation.GetKey()
	}
	ending, err := m.storeOutcomes(unknown, func() error { return m.config.Store.StoreUnknownOutcomes(keys) })
	for _, pending := range ending {
		m.endRecord(pending, pending.resolution)
	}
	return err
}

func (m *Machine) expireRecords(expired []*protocol.Operation, hasHistoryGap bool) error {
	checkpoint := m.final.Checkpoint
	ending, err := m.storeOutcomes(expired, func() error { return m.config.Expiries.StoreExpiries(expired, checkpoint) })
	if err != nil {
		return err
	}
	for _, pending := range ending {
		operation := pending.operation
		entries, err := m.readEntries(operation.GetKey())
		resolution := Result{State: m.addMarker(State{Operation: operation, Status: StatusExpired, Slot: m.final.Checkpoint.Slot}, &entries)}
		if err == nil {
			err = m.checkReport(resolution, &entries, hasHistoryGap)
		}
		if err != nil {
			resolution = Result{Err: err}
		}
		m.endRecord(pending, resolution)
	}
	m.metrics.expiredOperations.Add(float64(len(expired)))
	return nil
}
