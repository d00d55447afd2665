package simulator

import "time"

// The costs of a node's work. journal/decisions/lab/simulator-costs.md names their sources.
const (
	// On the uplink.
	sendTimePerMessage = 65 * time.Microsecond
	defaultLinkMbit    = 8000.0 / 7 // 7 ns per byte.

	// On the peer handler's core.
	receiveTimePerMessage = 20 * time.Microsecond
	receiveTimePerByte    = 4 * time.Nanosecond
	singleSignatureTime   = 45 * time.Microsecond
	batchedSignatureTime  = 22 * time.Microsecond
	// blockTimePerByte decodes a block and checks its batches, or encodes an own block's shards.
	blockTimePerByte = 10 * time.Nanosecond

	// operationsPerSync is what an fsync waits for on a disk with a limited rate: its own two, and those of another store.
	operationsPerSync = 4

	// On the core of consensus.
	eventTime = 10 * time.Microsecond
	// bodyTimePerByte covers a block that is executed once. Config.ExecutionTimePerByte is the part that a reorganization repeats.
	bodyTimePerByte = 10 * time.Nanosecond
)

// MeasuredExecutionTimePerByte is the realistic value of Config.ExecutionTimePerByte.
const MeasuredExecutionTimePerByte = 4 * time.Nanosecond

// Costs sums what nodes received from others, and their signature checks.
type Costs struct {
	MessageCount, SizeBytes                     uint64
	FinalityMessageCount, FinalitySizeBytes     uint64
	SingleSignatureCount, BatchedSignatureCount uint64
}

// resource is a CPU core or an uplink, which does one thing at a time.
type resource struct{ busyUntil time.Duration }

// reserveTime queues work that cannot start before earliest, and returns when it ends.
func (r *resource) reserveTime(earliest, duration time.Duration) time.Duration {
	r.busyUntil = max(r.busyUntil, earliest) + duration
	return r.busyUntil
}

// spendCPU charges the running step, and returns when its work so far is complete. A step changes the
// state at once; its cost delays its effects.
func (p *process) spendCPU(duration time.Duration) time.Duration {
	if p.isInConsensus {
		return p.consensusCPU.reserveTime(p.elapsed, duration)
	}
	return p.peerCPU.reserveTime(p.elapsed, duration)
}
