package outbox

import (
	"bytes"
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// A cutoff is a suspension of the member, or the revocation or voted replacement of its payment key. Execution rejects the batches
// that cite an earlier block, so an attempt that was admitted before a cutoff must never be signed with a later reference. The
// machine replaces each such attempt by its cancellation, and the router discards its copies. See journal/decisions/security/fences.md.

// getCutoffMs returns the ledger time of the last cutoff of the node's member, or 0.
func (v *ledgerView) getCutoffMs() int64 {
	return v.final.Governance.GetMemberTimes(v.config.Self).CutoffAtMs
}

// isCutOff reports whether pending is an attempt of the node's member that precedes the last cutoff.
func (m *Machine) isCutOff(pending *record) bool {
	knownTimeMs := pending.knownCutoffMs
	if pending.batch != nil {
		knownTimeMs = m.config.Network.GetSlotTimeMs(pending.batch.Reference.Slot)
	}
	return pending.operation.Member == m.config.Self && m.final.IsCutOff(pending.operation, knownTimeMs)
}

// cancelCutOffRecords replaces the attempts for which isCutOff holds by their cancellations. The log has no item for those,
// because a restart derives them again. A passed attempt cannot pay, and ends as any other does. A cancellation keeps the
// expiry of its attempt, so that it is signed after that expiry only if the node's history covers the attempt.
func (m *Machine) cancelCutOffRecords() {
	if m.getCutoffMs() == 0 || m.config.PaymentSigner == nil || m.restored.isHeld() {
		return
	}
	m.cancelRecords(m.listUnpassedRecords(m.isCutOff))
	for _, pending := range m.listUnpassedRecords(m.isOutdatedCancellation) {
		m.effects.Items = append(m.effects.Items, Item{operation: pending.operation})
	}
}

// listUnpassedRecords returns the records that can still execute and for which isSelected holds.
func (m *Machine) listUnpassedRecords(isSelected func(*record) bool) (records []*record) {
	for _, pending := range m.table.records {
		if isSelected(pending) && !m.isPassed(pending.operation) {
			records = append(records, pending)
		}
	}
	// The order of the effects must not depend on that of the map.
	slices.SortFunc(records, func(a, b *record) int { return bytes.Compare(a.operation.ID[:], b.operation.ID[:]) })
	return records
}

// isOutdatedCancellation reports whether pending is a cancellation of the node's member under an administration key, whose authority
// a new payment key has ended. The node then signs it itself.
func (m *Machine) isOutdatedCancellation(pending *record) bool {
	configuration, self := m.final.Configuration, m.config.Self
	return pending.batch != nil && pending.operation.Kind == protocol.KindCancellation && pending.operation.Member == self &&
		configuration.GetMemberKeys(self).Payment != protocol.PublicKey{} && !slices.Contains(m.config.Network.ListPaymentKeys(configuration, self), pending.batch.Key)
}

// cancelRecords replaces the attempt of each of records by its cancellation.
func (m *Machine) cancelRecords(records []*record) {
	for _, pending := range records {
		cancellation := buildCancellation(pending.operation, pending.operation.ExpiresAtMs)
		m.table.addRecord(&record{operation: cancellation, group: pending.group})
		m.effects.Items = append(m.effects.Items, Item{operation: cancellation})
	}
}

// removeCutOffItems returns items without the attempts that a cutoff has ended, such as those of a write that was in progress.
// It sets the knownCutoffMs by which the router does the same for a cutoff that the machine has not applied yet.
func (m *Machine) removeCutOffItems(items []Item) []Item {
	cutoffMs := m.getCutoffMs()
	if cutoffMs == 0 {
		return items
	}
	isEnded := func(operation *protocol.Operation) bool {
		pending := m.table.records[operation.GetKey()]
		return operation.Kind.IsRevocable() && (pending == nil || pending.operation.Kind == protocol.KindCancellation || m.isCutOff(pending))
	}
	remaining := items[:0]
	for _, item := range items {
		if item.knownCutoffMs = cutoffMs; item.removeOperations(isEnded) {
			remaining = append(remaining, item)
		}
	}
	return remaining
}

func isRevocable(operation *protocol.Operation) bool { return operation.Kind.IsRevocable() }

// removeOperations removes from i the operations that the node would sign and for which isRemoved holds.
func (i *Item) removeOperations(isRemoved func(*protocol.Operation) bool) (hasRemainder bool) {
	switch {
	case i.batch != nil:
		return true
	case i.rows != nil:
		i.rows = slices.DeleteFunc(i.rows, func(row protocol.Operation) bool { return isRemoved(&row) })
		return len(i.rows) > 0
	default:
		return !isRemoved(i.operation)
	}
}
