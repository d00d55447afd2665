package simulator

import (
	"cmp"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// inclusionLog separates the latency of routing from that of consensus.
type inclusionLog struct {
	// blockTimes has the time at which each block was first stored, which its producer does.
	blockTimes map[protocol.Hash]time.Duration
	// operationTimes has that time for the first final block that holds each operation.
	operationTimes map[protocol.OperationKey]time.Duration
}

func newInclusionLog() inclusionLog {
	return inclusionLog{map[protocol.Hash]time.Duration{}, map[protocol.OperationKey]time.Duration{}}
}

func (l *inclusionLog) recordBlock(elapsed time.Duration, block *protocol.Block) {
	l.blockTimes[block.Hash] = cmp.Or(l.blockTimes[block.Hash], elapsed)
}

func (l *inclusionLog) recordFinalBlocks(blocks []*protocol.Block) {
	for _, block := range blocks {
		for _, batch := range block.Batches {
			for index := range batch.Operations {
				key := batch.Operations[index].GetKey()
				l.operationTimes[key] = cmp.Or(l.operationTimes[key], l.blockTimes[block.Hash])
			}
		}
	}
}

func (s *simulation) getInclusionLatency(transfer *clientTransfer) time.Duration {
	return max(0, s.inclusions.operationTimes[transfer.operation.GetKey()]-transfer.submittedAt)
}

// GetLatencyUntilInclusion is GetScenarioLatency for Sample.InclusionLatency.
func (r *Result) GetLatencyUntilInclusion(perMille int) time.Duration {
	return r.getPercentile(perMille, faultStart-onsetDuration, forever, func(sample Sample) time.Duration { return sample.InclusionLatency })
}

// GetLatencyFromInclusion is GetScenarioLatency for the rest of each latency.
func (r *Result) GetLatencyFromInclusion(perMille int) time.Duration {
	return r.getPercentile(perMille, faultStart-onsetDuration, forever, func(sample Sample) time.Duration { return sample.Latency - sample.InclusionLatency })
}
