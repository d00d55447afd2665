package submission

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

func TestBatchThatNeedsAWholeBlockIsIncludedBesideOtherSenders(t *testing.T) {
	for name, reduceLimit := range map[string]func(*BlockLimits, usage){
		"operations": func(limits *BlockLimits, batch usage) { limits.OperationCount = batch.OperationCount },
		"bytes":      func(limits *BlockLimits, batch usage) { limits.SizeBytes = batch.SizeBytes },
	} {
		f := newQueueFixture(t)
		largest, displacedCount, slot := f.newBatch(4, 4, 100), 0, protocol.Slot(100)
		reduceLimit(&f.limits, measureBatch(largest))
		for isIncluded := false; !isIncluded; slot++ {
			require.Less(t, slot, protocol.Slot(100+4*promotionIntervalBlocks), name)
			small := f.newBatch(6, 6, 1)
			f.deliverBatches(slot-1, slot, 4, f.newBatch(4, 4, 1), largest)
			f.deliverBatches(slot-1, slot, 5, f.newBatch(5, 5, 60)) // It would always win by its smaller share.
			f.deliverBatches(slot-1, slot, 6, small)
			batches := f.TakeBatches(slot, f.limits)
			if isIncluded = slices.Contains(batches, largest); !slices.Contains(batches, small) {
				displacedCount++
			}
		}
		require.Equal(t, 1, displacedCount, name)
	}
}

func TestLargeBatchesDisplaceOtherSendersInFewBlocks(t *testing.T) {
	const blockCount = 10 * promotionIntervalBlocks
	f := newQueueFixture(t)
	f.limits.OperationCount = 100
	counts := map[protocol.MemberIndex]int{}
	for slot := protocol.Slot(100); slot < 100+blockCount; slot++ {
		for member, operationCount := range map[protocol.MemberIndex]int{3: 100, 4: 100, 5: 100, 6: 1} {
			f.deliverBatches(slot-1, slot, member, f.newBatch(member, member, operationCount))
		}
		for _, batch := range f.TakeBatches(slot, f.limits) {
			counts[batch.Member]++
		}
	}
	require.Equal(t, blockCount-10, counts[6])
	for member := protocol.MemberIndex(3); member <= 5; member++ {
		require.GreaterOrEqual(t, counts[member], 3, "blocks of member %d", member)
	}
}
