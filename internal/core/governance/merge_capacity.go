package governance

import (
	"errors"
	"fmt"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

const (
	// distantRoundMs is the length of a round while blocks take 300 ms between regions and lose packets.
	distantRoundMs = 800
	// maxSlotMs keeps finality, which takes several slots while producers fail, within 12 s.
	maxSlotMs = 2000
)

// CheckMergeCapacity returns why the chain could not merge all honest blocks under next. The blocks of a round are
// parallel, and a chain block must merge several rounds if its predecessors are missing. Like CheckConfiguration, it refuses
// only what is worse than before. It is a rule of the ledger from protocol version 3 on. In any version, nodes
// apply it before they accept an action.
func CheckMergeCapacity(current, next *protocol.Parameters, timing protocol.Timing) error {
	timing.SlotMs = max(1, timing.SlotMs) // A genesis is checked here before it is known to be valid.
	countRoundBlocks := func(parameters *protocol.Parameters) int {
		return min(protocol.MaxStride, int(timing.CountSlots(distantRoundMs))) * parameters.ProducersPerSlot
	}
	blockCount := countRoundBlocks(next)
	checkParameter := func(name string, currentValue, nextValue, minValue int) error {
		if blockCount > countRoundBlocks(current) {
			currentValue = minValue
		}
		return checkMinimum(fmt.Sprintf("with %d parallel blocks per round, %s", blockCount, name), currentValue, nextValue, minValue)
	}
	return errors.Join(
		checkParameter("k", current.K, next.K, blockCount-1),
		checkParameter("max_parents", current.MaxParents, next.MaxParents, min(2*blockCount, protocol.MaxParentCount)),
		checkParameter("max_mergeset_blocks", current.MaxMergesetBlocks, next.MaxMergesetBlocks, 3*blockCount),
	)
}

func checkSlotDuration(timing protocol.Timing) error {
	if timing.SlotMs > maxSlotMs {
		return fmt.Errorf("slot_ms is %d, expected at most %d", timing.SlotMs, maxSlotMs)
	}
	return nil
}
