package apitest

import (
	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

// CommitOtherBranch waits for batchCount batches, and finalizes them in place of the tentative chain. No node sees
// their block as tentative.
func (l *Ledger) CommitOtherBranch(batchCount int) {
	var batches []*protocol.Batch
	l.waitUntil("batches", func() bool {
		batches = append(batches, l.takeBatches()...)
		return len(batches) >= batchCount
	})
	l.mutex.Lock()
	l.lastSlot++
	parent := l.Nodes[0].store.GetHead().Checkpoint.Block
	header := protocol.Header{Slot: l.lastSlot, Anchor: protocol.Anchor{Slot: l.lastSlot - 1}, Parents: []protocol.Hash{parent}}
	block := protocol.SignBlock(l.network.GenesisHash, protocoltest.GetSigner(0, "consensus"), header, batches)
	l.blocks.Store(block.Hash, block)
	diff, err := l.executor.Execute(parent, []*protocol.Block{block})
	l.checkError(err)
	l.chain = []*ledger.Diff{diff}
	l.mutex.Unlock()
	l.Commit()
}
