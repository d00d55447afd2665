package submission

import (
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// Every node decodes a governance payload on its consensus goroutine, which costs far more per byte than a transfer
// does. So payloads also have a quota of their own, whose refill the producers share.
const (
	actionBurstBytes     = protocol.MaxBatchSizeBytes
	actionBytesPerSecond = 64 << 10
)

// selectWithinActionQuota charges the governance payloads of batches, and drops the batches that exceed their quota.
func (b *quotaBucket) selectWithinActionQuota(batches []*protocol.Batch) []*protocol.Batch {
	return slices.DeleteFunc(slices.Clone(batches), func(batch *protocol.Batch) bool {
		usedBytes := b.actionBytes
		for index := range batch.Operations {
			if operation := &batch.Operations[index]; operation.Kind == protocol.KindGovernance {
				usedBytes += float64(len(operation.Payload))
			}
		}
		if usedBytes > actionBurstBytes {
			return true
		}
		b.actionBytes = usedBytes
		return false
	})
}
