package outboxservice

import (
	"sync/atomic"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

const (
	// deliveryTimeout is how far ledger time may pass a send while none of the node's batches becomes final.
	deliveryTimeout = 3 * time.Second
	// minUndeliveredSendCount excludes a lone resend that became redundant.
	minUndeliveredSendCount = 3
	// deliveryFaultDuration keeps clients at the member's other node after that has paid what this one could not send.
	deliveryFaultDuration = 30 * time.Second
)

// deliveryMonitor detects that the ledger advances without any batch of the member that this node sends. It compares
// with ledger time, which stands still in a stall of the network. Only isFailing may run outside runRouter.
type deliveryMonitor struct {
	// sent holds the digests of the current and the previous deliveryFaultDuration.
	sent      [2]map[protocol.Hash]struct{}
	rotatedAt time.Time
	// The sends since the last delivery.
	firstSentAt, lastSentAt time.Time
	sendCount               int
	failingUntil            atomic.Pointer[time.Time]
}

func (m *deliveryMonitor) recordSend(now time.Time, self protocol.MemberIndex, batches []*protocol.Batch) {
	if m.sent[0] == nil || now.Sub(m.rotatedAt).Abs() >= deliveryFaultDuration {
		m.sent, m.rotatedAt = [2]map[protocol.Hash]struct{}{{}, m.sent[0]}, now
	}
	hasOwnBatch := false
	for _, batch := range batches {
		if batch.Member == self {
			m.sent[0][batch.Digest], hasOwnBatch = struct{}{}, true
		}
	}
	if !hasOwnBatch {
		return
	}
	if m.sendCount == 0 || now.Sub(m.lastSentAt).Abs() > 2*deliveryTimeout {
		m.firstSentAt, m.sendCount = now, 0
	}
	m.lastSentAt, m.sendCount = now, m.sendCount+1
}

// recordDelivery notes that a producer has received a batch of this node.
func (m *deliveryMonitor) recordDelivery() {
	m.sendCount = 0
	m.failingUntil.Store(nil)
}

func (m *deliveryMonitor) recordCommit(network *protocol.Network, self protocol.MemberIndex, diffs []*ledger.Diff) {
	if m.sendCount == 0 {
		return
	}
	for _, diff := range diffs {
		for _, block := range diff.Blocks {
			for _, batch := range block.Batches {
				if batch.Member == self && m.wasSent(batch) {
					m.recordDelivery()
					return
				}
			}
		}
	}
	ledgerTime := network.GetSlotTime(diffs[len(diffs)-1].Checkpoint.Slot)
	isStillResending := m.sendCount >= minUndeliveredSendCount && m.lastSentAt.Sub(m.firstSentAt) >= deliveryTimeout/2
	if isStillResending && ledgerTime.Sub(m.firstSentAt) >= deliveryTimeout {
		m.failingUntil.Store(new(m.lastSentAt.Add(deliveryFaultDuration)))
	}
}

func (m *deliveryMonitor) wasSent(batch *protocol.Batch) bool {
	_, isCurrent := m.sent[0][batch.Digest]
	_, isPrevious := m.sent[1][batch.Digest]
	return isCurrent || isPrevious
}

func (m *deliveryMonitor) isFailing(now time.Time) bool {
	until := m.failingUntil.Load()
	return until != nil && now.Before(*until) && until.Sub(now) <= deliveryFaultDuration // The clock can step back.
}
