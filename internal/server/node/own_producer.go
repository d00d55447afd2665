package node

import (
	"sync"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// ownProducerMonitor detects that the ledger advances without the blocks of the member's producer, which is then cut off.
// It compares with ledger time, which stands still in a stall of the network. The zero value is ready for use.
type ownProducerMonitor struct {
	mutex sync.Mutex
	// finalSlot is that of the latest checkpoint, and mergedSlot that of the producer's latest final block.
	finalSlot, mergedSlot protocol.Slot
	// unmergedSlot is that of the producer's first block that was accepted after the last merge, or 0.
	unmergedSlot protocol.Slot
}

func (m *ownProducerMonitor) recordBlock(member protocol.MemberIndex, block *protocol.Block) {
	if block.Producer != member {
		return
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.unmergedSlot == 0 && block.Slot > m.mergedSlot {
		m.unmergedSlot = block.Slot
	}
}

func (m *ownProducerMonitor) recordCommit(member protocol.MemberIndex, diffs []*ledger.Diff) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, diff := range diffs {
		m.finalSlot = diff.Checkpoint.Slot
		for _, block := range diff.Blocks {
			if block.Producer == member {
				m.mergedSlot, m.unmergedSlot = max(m.mergedSlot, block.Slot), 0
			}
		}
	}
}

func (m *ownProducerMonitor) isExcluded(network *protocol.Network) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.unmergedSlot != 0 && network.GetSlotTime(m.finalSlot).Sub(network.GetSlotTime(m.unmergedSlot)) >= cutOffTimeout
}

// getMergedTime returns the time of the producer's latest final block.
func (m *ownProducerMonitor) getMergedTime(network *protocol.Network) time.Time {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return network.GetSlotTime(m.mergedSlot)
}
