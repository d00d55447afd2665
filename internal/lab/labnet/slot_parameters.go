package labnet

import (
	"cmp"
	"fmt"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// SlotParameters overrides the genesis values that set the block rate. A zero field keeps the value.
type SlotParameters struct {
	SlotDuration     time.Duration
	ProducersPerSlot int
	K                int
}

// Apply sets the overrides and the values that depend on them. Without K, it raises k to the honest
// anticone size. With K, it lowers block_delay_bound_ms to the delay that K covers.
func (s SlotParameters) Apply(timing *protocol.Timing, parameters *protocol.Parameters) error {
	if s.SlotDuration < 0 || s.SlotDuration%time.Millisecond != 0 {
		return fmt.Errorf("slot duration is %v, expected a positive number of whole milliseconds", s.SlotDuration)
	}
	if min(s.ProducersPerSlot, s.K) < 0 {
		return fmt.Errorf("producers per slot is %d and k is %d, expected positive values", s.ProducersPerSlot, s.K)
	}
	timing.SlotMs = cmp.Or(s.SlotDuration.Milliseconds(), timing.SlotMs)
	parameters.ProducersPerSlot = cmp.Or(s.ProducersPerSlot, parameters.ProducersPerSlot)
	if s.K == 0 {
		parameters.K = max(parameters.K, parameters.ComputeHonestAnticoneSize(*timing))
	} else {
		parameters.K = s.K
		for parameters.ComputeHonestAnticoneSize(*timing) > s.K && int64(parameters.BlockDelayBoundMs) > timing.SlotMs {
			parameters.BlockDelayBoundMs = int(max(int64(parameters.BlockDelayBoundMs)-timing.SlotMs, timing.SlotMs))
		}
	}
	parameters.MaxMergesetBlocks = max(parameters.MaxMergesetBlocks, 10*parameters.K)
	return nil
}
