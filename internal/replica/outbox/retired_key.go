package outbox

import (
	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/core/submission"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// A batch that was pending at another node when its payment key was revoked or replaced can only expire, and needs this
// node's markers for that. The key may be stolen, so it gets them only at a bounded rate and for a bounded time.

// maxRetiredAttemptCount bounds the passed attempts under retired keys that await a marker. The excess is forwarded again.
const maxRetiredAttemptCount = 256

// hadAuthority reports whether another node can have accepted batch under an earlier payment key, and still forward it.
// It is safe for concurrent use.
func (m *Machine) hadAuthority(batch *protocol.Batch, head *ledger.Summary) bool {
	network := m.config.Network
	minEndTimeMs := network.GetSlotTimeMs(head.Checkpoint.Slot) - network.Timing.MaxLifetimeMs - MaxForwardCount*ForwardIntervalMs
	for number := head.Configuration.Number; number > 0 && network.GetSlotTimeMs(m.config.Store.GetEpochEndSlot(number-1)) >= minEndTimeMs; number-- {
		epoch, _ := network.GetEpoch(number - 1)
		if submission.HasAuthority(epoch.Configuration, batch) && batch.Key == epoch.Members[batch.Member].Keys.Payment {
			return true
		}
	}
	return false
}

func (m *Machine) countRetiredAttempts() (count int) {
	for key, pending := range m.records {
		if key.Member == m.config.Self && pending.batch != nil && m.isPassed(pending.operation) && pending.batch.Key != m.final.Configuration.Members[key.Member].Keys.Payment {
			count++
		}
	}
	return count
}

// adoptRetired stores the passed attempts of batches that hadAuthority accepts. It leaves pending IDs alone.
func (m *Machine) adoptRetired(batches []*protocol.Batch) {
	if len(batches) == 0 {
		return
	}
	attemptCount := m.countRetiredAttempts()
	for _, batch := range batches {
		var indexes []int
		for index := range batch.Operations {
			operation := &batch.Operations[index]
			if attemptCount >= maxRetiredAttemptCount || !m.isPassed(operation) || m.records[operation.GetKey()] != nil {
				continue
			}
			_, isAttempt := m.classifyRequest(operation, true)
			if isAttempt {
				indexes, attemptCount = append(indexes, index), attemptCount+1
			}
		}
		if len(indexes) > 0 && m.checkCapacity(len(indexes), len(batch.Encoded)) == nil {
			m.storeBatch(batch, indexes, make([]Result, len(batch.Operations)))
		}
	}
}
