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

func (v *ledgerView) getFinalTimeMs() int64 {
	return v.config.Network.GetSlotTimeMs(v.final.Checkpoint.Slot)
}

// isPassed reports whether no block after the final checkpoint can execute operation.
func (v *ledgerView) isPassed(operation *protocol.Operation) bool {
	return operation.ExpiresAtMs < v.getFinalTimeMs() || v.isRemoved(operation.Member)
}

// gapCheckInterval is the time between two checks of whether the backfill has closed a gap.
const gapCheckInterval = time.Second

func (r *recordResolver) isAwaitingBackfill() bool {
	return r.sweptHistory.gapCount > 0 && len(r.table.records) > 0
}

// sweepAfterBackfill calls sweepRecords once a gap has closed. No commit follows at a removed member, in a stall or after a closing.
func (r *recordResolver) sweepAfterBackfill() error {
	if !r.isAwaitingBackfill() || r.config.GetTime().Before(r.gapCheckTime) {
		return nil
	}
	if r.gapCheckTime = r.config.GetTime().Add(gapCheckInterval); r.config.Store.CountGaps() == r.sweptHistory.gapCount {
		return nil
	}
	return r.sweepRecords(true)
}

// sweepRecords advances the records that the final checkpoint has passed. If checksAll, as after
// missed commits or a new epoch, it checks every record against the store.
func (r *recordResolver) sweepRecords(checksAll bool) error {
	if !r.isLedgerAuthentic() {
		return nil
	}
	finalTimeMs := r.getFinalTimeMs()
	history := historyState{r.config.Store.CountGaps(), r.hasHistoryGap()}
	if history.gapCount > 0 {
		r.gapCheckTime = r.config.GetTime().Add(gapCheckInterval)
	}
	checksAll, r.sweptHistory = checksAll || history != r.sweptHistory, history
	// During a catch-up, each commit would look up every passed record only to keep it waiting.
	if !checksAll && (r.table.minExpiryMs >= finalTimeMs || !r.isCurrent(r.config.Self)) {
		return nil
	}
	hasHistoryGap := history.hasHistoryGap
	var expired, unknown []*protocol.Operation
	r.table.minExpiryMs = math.MaxInt64
	var due []*record
	for _, pending := range r.table.records {
		if checksAll || pending.getCheckTimeMs() < finalTimeMs {
			due = append(due, pending)
		} else {
			r.table.minExpiryMs = min(r.table.minExpiryMs, pending.getCheckTimeMs())
		}
	}
	if len(due) == 0 {
		return nil
	}
	finalityLag := r.config.GetTime().Sub(time.UnixMilli(finalTimeMs)) - r.router.getStatus().allowance.DistanceDelay
	r.expiryPacer.advanceLimit(finalTimeMs, submission.GetBacklogSpeed(finalityLag), due)
	if !checksAll && r.expiryPacer.maxExpiryMs < finalTimeMs {
		due, r.table.minExpiryMs = slices.DeleteFunc(due, r.expiryPacer.isPostponed), r.expiryPacer.maxExpiryMs
	}
	// The order of the effects must not depend on that of the map.
	slices.SortFunc(due, func(a, b *record) int {
		return cmp.Or(bytes.Compare(a.operation.ID[:], b.operation.ID[:]), cmp.Compare(a.operation.Member, b.operation.Member))
	})
	var late lateWork
	for _, pending := range due {
		r.table.assignBacklog(pending)
		write, err := r.checkRecord(pending, hasHistoryGap, &late)
		if err != nil {
			return fmt.Errorf("find operation %s of member %d: %w", pending.operation.ID, pending.operation.Member, err)
		}
		switch {
		case write == writeExpiry:
			expired, pending.isEnding = append(expired, pending.operation), true
		case write == writeUnknownOutcome:
			unknown, pending.isEnding = append(unknown, pending.operation), true
		case !pending.isResolved:
			r.table.minExpiryMs = min(r.table.minExpiryMs, pending.getCheckTimeMs())
		}
	}
	if err := cmp.Or(r.sendLateWork(&late), r.endUnknownRecords(unknown)); err != nil {
		return err
	}
	return r.expireRecords(expired, hasHistoryGap)
}

// sweepWrite is what a sweep must store about a record.
type sweepWrite uint8

const (
	writeNothing sweepWrite = iota
	writeExpiry
	writeUnknownOutcome
)

// checkRecord resolves pending if the ledger has ended it, and otherwise advances its expiry.
func (r *recordResolver) checkRecord(pending *record, hasHistoryGap bool, late *lateWork) (sweepWrite, error) {
	operation := pending.operation
	entries, err := r.readEntries(operation.GetKey())
	if err != nil {
		return writeNothing, err
	}
	state := DecideState(&entries.IDResolution)
	isEnded, isPassed := entries.hasEnded(operation), r.isPassed(operation)
	isUnknown := isPassed && !entries.CoversLifetime(r.config.Network, operation)
	facts := r.ids.collectFacts(operation, State{Operation: operation}, &entries, hasHistoryGap)
	mustWait := !facts.isCurrent || facts.hasHistoryGap
	pending.isCanceled, pending.awaitsHistory = isEnded && state.Status == StatusExpired && !state.HasPosition(), false
	switch {
	case isEnded && entries.Missing != nil:
		r.table.endRecord(pending, Result{Err: r.ids.describeMissingHistory(&entries)})
	case isEnded && (!pending.isCanceled || !mustWait):
		r.resolveRecord(pending, state)
	// The missing marker may hold the attempt, and then has its own event.
	case r.canRecoverHistory(operation.Member) && (isUnknown || r.ids.isEndedByMissingMarker(operation, &entries)):
		pending.awaitsHistory = true
	case isUnknown && entries.HasUnknownOutcome:
		r.table.endRecord(pending, Result{Err: entries.Missing})
	case isUnknown:
		pending.resolution = Result{Err: entries.Missing}
		return writeUnknownOutcome, nil
	case !isPassed && !isEnded:
	case mustWait:
		pending.awaitsHistory = facts.hasHistoryGap
	case facts.hasMarker, r.isRemoved(operation.Member):
		return writeExpiry, nil
	case r.requestExpiry(pending, late):
	case !needsMarker(operation.Kind), r.needsNewSignature(pending.batch):
		return writeExpiry, nil
	}
	return writeNothing, nil
}

// storeOutcomes runs write, which stores the outcomes of attempts, and returns their records. It omits
// those that a request has replaced meanwhile, because the store was ahead of the commits.
func (r *recordResolver) storeOutcomes(attempts []*protocol.Operation, write func() error) (ending []*record, err error) {
	switch {
	case len(attempts) == 0:
	case r.config.RunWrite == nil:
		err = write()
	default:
		err = r.config.RunWrite(write)
	}
	for _, attempt := range attempts {
		if pending := r.table.records[attempt.GetKey()]; err == nil && pending != nil && pending.isEnding {
			ending = append(ending, pending)
		}
	}
	return ending, err
}

// endUnknownRecords ends each record of unknown with the resolution that checkRecord has set.
func (r *recordResolver) endUnknownRecords(unknown []*protocol.Operation) error {
	keys := make([]protocol.OperationKey, len(unknown))
	for index, operation := range unknown {
		keys[index] = operation.GetKey()
	}
	ending, err := r.storeOutcomes(unknown, func() error { return r.config.Store.StoreUnknownOutcomes(keys) })
	for _, pending := range ending {
		r.table.endRecord(pending, pending.resolution)
	}
	return err
}

func (r *recordResolver) expireRecords(expired []*protocol.Operation, hasHistoryGap bool) error {
	checkpoint := r.final.Checkpoint
	ending, err := r.storeOutcomes(expired, func() error { return r.config.Expiries.StoreExpiries(expired, checkpoint) })
	if err != nil {
		return err
	}
	for _, pending := range ending {
		operation := pending.operation
		entries, err := r.readEntries(operation.GetKey())
		resolution := Result{State: r.ids.addMarker(State{Operation: operation, Status: StatusExpired, Slot: r.final.Checkpoint.Slot}, &entries)}
		if err == nil {
			err = r.ids.checkReport(resolution, &entries, hasHistoryGap)
		}
		if err != nil {
			resolution = Result{Err: err}
		}
		r.table.endRecord(pending, resolution)
	}
	r.metrics.expiredOperations.Add(float64(len(expired)))
	return nil
}
