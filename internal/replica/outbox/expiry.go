package outbox

import (
	"slices"
	"sort"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/core/submission"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// An attempt is expired once the ledger says so. The node therefore sends a passed attempt once more, and execution
// gives it its entry. Protocol version 3 needs an expiry marker instead. See journal/decisions/payments/expiry-as-outcome.md.

// expiryRequestIntervalMs is the ledger time after which a passed attempt without an entry is checked and sent again.
const expiryRequestIntervalMs = 30_000

// lateWork is what one sweep sends for passed attempts.
type lateWork struct {
	batches    []*protocol.Batch
	digests    map[protocol.Hash]bool // Of batches.
	operations []*protocol.Operation  // The node signs these.
}

func (w *lateWork) addBatch(batch *protocol.Batch) {
	if w.digests == nil {
		w.digests = map[protocol.Hash]bool{}
	}
	if !w.digests[batch.Digest] {
		w.batches, w.digests[batch.Digest] = append(w.batches, batch), true
	}
}

func (r *recordResolver) getRequestDeadlineMs() int64 {
	lateDeadlineMs := ledger.GetLateDeadlineMs(r.config.Network, protocol.Reference{Slot: r.final.Checkpoint.Slot})
	return min(r.getFinalTimeMs()+expiryRequestIntervalMs, lateDeadlineMs)
}

// canResendLate reports whether passed has a client's batch that gets its entry as it is.
func (r *recordResolver) canResendLate(passed *record) bool {
	network, batch := r.config.Network, passed.batch
	if batch == nil || !r.final.Configuration.IsVersion4() {
		return false
	}
	if maxExpiryMs := network.GetSlotTimeMs(batch.Reference.Slot) + network.Timing.MaxLifetimeMs; passed.operation.ExpiresAtMs > maxExpiryMs ||
		r.hasPrematureID(passed.operation, maxExpiryMs) {
		return false
	}
	deadlineMs := ledger.GetLateDeadlineMs(r.config.Network, batch.Reference)
	return r.getFinalTimeMs() < deadlineMs && submission.HasAuthorityAt(r.final.Configuration, batch, deadlineMs)
}

// canSignExpiry reports whether the node's own key can record the expiry of operation.
func (v *ledgerView) canSignExpiry(operation *protocol.Operation) bool {
	configuration, member := v.final.Configuration, operation.Member
	if member != v.config.Self {
		return false
	}
	key := v.getSigningKey()
	if configuration.IsVersion4() {
		return ledger.HasLateAuthority(configuration, member, key, operation.Kind)
	}
	return needsMarker(operation.Kind) && ledger.HasAuthority(configuration, member, key, protocol.KindExpiryMarker) &&
		!ledger.NeedsAttemptProof(configuration, member, key)
}

// requestExpiry asks for the entry of passed, unless the last request can still succeed. It reports false if the node has no way to.
// Requests are not logged: after a restart, the attempt causes another.
func (r *recordResolver) requestExpiry(passed *record, work *lateWork) bool {
	finalTimeMs, canResend := r.getFinalTimeMs(), r.canResendLate(passed)
	if passed.requestDeadlineMs >= finalTimeMs || r.expiryPacer.isPostponed(passed) {
		return true
	}
	passed.requestDeadlineMs = r.getRequestDeadlineMs()
	switch {
	case !r.canSignExpiry(passed.operation):
		// A suspended member's batch waits for its last expiry.
		if canResend && submission.HasAuthorityAt(r.final.Configuration, passed.batch, finalTimeMs) {
			work.addBatch(passed.batch)
		}
		return canResend
	case r.final.Configuration.IsVersion4():
		work.operations = append(work.operations, passed.operation)
	default:
		passed.requestDeadlineMs = r.getLedgerTimes().defaultExpiryMs
		r.effects.Items = append(r.effects.Items, Item{operation: passed.operation.BuildExpiryMarker(passed.requestDeadlineMs, true)})
	}
	return true
}

// sendLateWork cites the checkpoint at which the sweep found no entry of the operations. A later reference could outlast
// the duplicate window of an entry in between, so the router must not sign them.
func (r *recordResolver) sendLateWork(work *lateWork) error {
	network, reference := r.config.Network, protocol.Reference{Slot: r.final.Checkpoint.Slot, Block: r.final.Checkpoint.Block}
	for unsigned := work.operations; len(unsigned) > 0; {
		operations := make([]protocol.Operation, submission.CountMaxBatchCapacity(network, slices.Values(unsigned)))
		for index := range operations {
			operations[index] = *unsigned[index]
		}
		signer := submission.SelectSigner(r.final.Configuration, r.config.Self, r.config.PaymentSigner, r.config.IdentitySigner)
		batch, err := protocol.SignNodeBatch(r.final.Configuration, network.GenesisHash, signer, reference, nil, operations)
		if err != nil {
			return err
		}
		work.addBatch(batch)
		unsigned = unsigned[len(operations):]
	}
	for _, batch := range work.batches {
		r.effects.Items = append(r.effects.Items, Item{batch: batch, lateDeadlineMs: r.getRequestDeadlineMs()})
	}
	return nil
}

// renewExpiryRequests follows a new epoch, which can change the keys, the member's state and the protocol version.
func (t *recordTable) renewExpiryRequests() {
	for _, pending := range t.records {
		pending.requestDeadlineMs = 0
	}
}

// needsNewSignature reports whether only its client can get entries for batch, which may be nil and which the node cannot
// resend. Before protocol version 4, the batch can still get markers from the debtor's node, or entries after the activation.
func (r *recordResolver) needsNewSignature(batch *protocol.Batch) bool {
	if batch == nil || (batch.Member == r.config.Self && r.config.PaymentSigner != nil) { // The node waits for its new key.
		return false
	}
	return r.final.Configuration.IsVersion4() || r.getFinalTimeMs() >= ledger.GetLateDeadlineMs(r.config.Network, batch.Reference)
}

// needsConfirmation reports whether an expiry that the node stored is an outcome only with an entry or a marker. In protocol
// versions 1 and 2, a node stored its own member's expiries only as outcomes.
func (c *idClassifier) needsConfirmation(expired State) bool {
	operation := expired.Operation
	if !needsMarker(operation.Kind) || c.isRemoved(operation.Member) {
		return false
	}
	number := sort.Search(int(c.final.Configuration.Number), func(number int) bool {
		return expired.Slot <= c.config.Store.GetEpochEndSlot(uint32(number))
	})
	epoch, err := c.config.Network.GetEpoch(uint32(number))
	return operation.Member != c.config.Self || err != nil || epoch.IsVersion3()
}

// isUnconfirmedExpiry reports whether state only records that the node has given up a client's batch. Its ID is still unused.
func (c *idClassifier) isUnconfirmedExpiry(state State, entries *idEntries) bool {
	return state.Status == StatusExpired && !state.HasPosition() && c.needsConfirmation(state) &&
		!c.collectFacts(state.Operation, state, entries, false).hasMarker
}

// replacesBatch reports whether batch, which may be nil, holds the operation of pending with a signature that outlasts that of
// pending: under the next key, or after the expiry with a later reference.
func (v *ledgerView) replacesBatch(batch *protocol.Batch, operation *protocol.Operation, pending *record) bool {
	if batch == nil || pending == nil || pending.batch == nil || pending.isEnding || pending.operation.Hash != operation.Hash {
		return false
	}
	isNewer := batch.Key != pending.batch.Key || (v.isPassed(operation) && batch.Reference.Slot > pending.batch.Reference.Slot)
	return isNewer && submission.HasAuthorityAt(v.final.Configuration, batch, v.getFinalTimeMs())
}

// handleMarker makes the next sweep check the attempt whose marker is final.
func (t *recordTable) handleMarker(marker *protocol.Operation) {
	if pending := t.records[marker.GetKey().ToggleExpiryMarker()]; pending != nil {
		pending.requestDeadlineMs, pending.isCanceled, pending.awaitsHistory, t.minExpiryMs = 0, true, false, 0
	}
}
