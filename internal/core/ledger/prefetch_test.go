package ledger

import (
	"slices"
	"testing"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

func TestPrefetchWindowsSpanBatchesAndBlocks(t *testing.T) {
	var cursor prefetchCursor
	var operations []*protocol.Operation
	for _, batchSizes := range [][]int{{}, {6, 1, 6}, {}, {70, 3}, {1}, {}} {
		block := &protocol.Block{}
		for _, size := range batchSizes {
			batch := &protocol.Batch{Operations: make([]protocol.Operation, size)}
			for index := range size {
				operations = append(operations, &batch.Operations[index])
			}
			block.Batches = append(block.Batches, batch)
		}
		cursor.blocks = append(cursor.blocks, block)
	}
	for expected := range slices.Chunk(operations, PrefetchWindowSize) {
		actual := cursor.takeWindow()
		if !slices.Equal(actual, expected) {
			t.Fatalf("the window is %v, expected %v", actual, expected)
		}
	}
}
