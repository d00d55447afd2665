package outboxservice

import (
	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/core/receiptbuilder"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/replica/outbox"
)

const (
	// maxReservedTransferCount bounds the transfers whose decisions the node has skipped with a snapshot. Beyond it, the monitor forgets all.
	maxReservedTransferCount = 1 << 20
	// otherReason stands for the reasons without a series, because a creditor chooses the reason of its refusal.
	otherReason = "other"
)

// decisionReasons are the usual reasons of a timeout or a refusal.
var decisionReasons = []string{"AB05", "DS02", "AC04", "AC06", "AG01", "MS03", "RR04", otherReason}

// outcomeLabels select a series of lindqvist_transfer_outcomes_total.
type outcomeLabels struct{ status, reason string }

// recordDecisions counts the outcomes of the reserved transfers that this node accepted.
func (m *paymentMonitor) recordDecisions(diffs []*ledger.Diff) {
	for _, diff := range diffs {
		for entry := range diff.GetEntries() {
			if entry.Operation.Kind.IsDecision() && entry.Outcome == protocol.OutcomeApplied {
				m.recordDecision(entry.Operation)
			}
		}
	}
}

func (m *paymentMonitor) recordDecision(decision *protocol.Operation) {
	link, _ := decision.DecodeLink() // Execution decoded it.
	var labels outcomeLabels
	if labels.status, labels.reason, _ = receiptbuilder.DescribeDecision(decision); labels.reason != "" && !m.rejectionReasons[labels.reason] {
		labels.reason = otherReason
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	key := link.GetKey()
	if m.reserved[key] {
		delete(m.reserved, key)
		m.outcomes.WithLabelValues(labels.status, labels.reason).Inc()
	} else if m.pending[key] != nil {
		m.earlyDecisions[key] = labels
	}
}

// recordReservationLocked takes every resolved transfer. The outbox can apply a reservation after recordDecision has seen its decision.
func (m *paymentMonitor) recordReservationLocked(key protocol.OperationKey, resolution outbox.Result) {
	labels, isDecided := m.earlyDecisions[key]
	switch delete(m.earlyDecisions, key); {
	case resolution.Err != nil || resolution.Status != outbox.StatusReserved:
	case isDecided:
		m.outcomes.WithLabelValues(labels.status, labels.reason).Inc()
	default:
		if len(m.reserved) == maxReservedTransferCount {
			clear(m.reserved)
		}
		m.reserved[key] = true
	}
}

// countIncomingReservations returns the number of transfers that await a decision of the node's member.
func (m *paymentMonitor) countIncomingReservations() (count float64) {
	for range m.config.Store.GetHead().Records.IterateReservations(m.config.Self, 0) {
		count++
	}
	return count
}
