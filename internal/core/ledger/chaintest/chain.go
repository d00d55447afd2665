// Package chaintest builds and commits short chains in tests.
package chaintest

import (
	"testing"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/core/ledger/ledgertest"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

// Chain executes and commits one block after another, with the keys of protocoltest.
type Chain struct {
	Network  *protocol.Network
	State    *ledgertest.State
	Executor *ledger.Executor
	// AnchorSlot is that of the anchor of the next blocks.
	AnchorSlot protocol.Slot
	test       testing.TB
}

// NewChain returns a chain at the genesis of fixture. Its methods fail test on an error.
func NewChain(test testing.TB, fixture *protocoltest.Fixture) *Chain {
	test.Helper()
	network := protocol.NewNetwork(fixture.Genesis)
	state, err := ledgertest.NewState(network, fixture.Balances)
	if err != nil {
		test.Fatal(err)
	}
	return &Chain{Network: network, State: state, Executor: ledger.NewExecutor(network, state, state.GetHead()), test: test}
}

// SignBatch signs operations with the key that their member and kind need, citing the committed head.
// An expiry of 0 becomes the latest one allowed.
func (c *Chain) SignBatch(operations ...protocol.Operation) *protocol.Batch {
	c.test.Helper()
	purpose := "payment"
	if operations[0].Kind == protocol.KindGovernance {
		purpose = "administration"
	}
	head := c.State.GetHead().Checkpoint
	return c.SignBatchWith(protocoltest.GetSigner(operations[0].Member, purpose), protocol.Reference{Slot: head.Slot, Block: head.Block}, operations...)
}

// SignBatchWith is SignBatch with any key and reference.
func (c *Chain) SignBatchWith(signer protocol.Signer, reference protocol.Reference, operations ...protocol.Operation) *protocol.Batch {
	c.test.Helper()
	completed := make([]protocol.Operation, len(operations))
	for index, operation := range operations {
		if operation.ExpiresAtMs == 0 {
			operation.ExpiresAtMs = c.Network.GetSlotTimeMs(reference.Slot) + c.Network.Timing.MaxLifetimeMs
		}
		completed[index] = operation
	}
	batch, err := protocol.SignNodeBatch(c.State.GetHead().Configuration, c.Network.GenesisHash, signer, reference, nil, completed)
	if err != nil {
		c.test.Fatal(err)
	}
	return batch
}

// BuildBlock returns a block of member 0 that has one parent.
func (c *Chain) BuildBlock(parent protocol.Hash, slot protocol.Slot, batches ...*protocol.Batch) *protocol.Block {
	header := protocol.Header{Slot: slot, Anchor: protocol.Anchor{Slot: c.AnchorSlot}, Parents: []protocol.Hash{parent}}
	return protocol.SignBlock(c.Network.GenesisHash, protocoltest.GetSigner(0, "consensus"), header, batches)
}

// CommitBlock executes, finalizes and commits a block that is slotCount slots after the committed head.
func (c *Chain) CommitBlock(slotCount protocol.Slot, batches ...*protocol.Batch) *ledger.Diff {
	c.test.Helper()
	head := c.State.GetHead().Checkpoint
	block := c.BuildBlock(head.Block, head.Slot+slotCount, batches...)
	diff, err := c.Executor.Execute(head.Block, []*protocol.Block{block})
	if err != nil {
		c.test.Fatal(err)
	}
	c.State.Commit(c.Executor.Finalize(block.Hash))
	c.Executor.MarkCommitted(diff.Height)
	return diff
}

// CommitOperations commits one block in the next slot, with one batch per operation.
func (c *Chain) CommitOperations(operations ...protocol.Operation) *ledger.Diff {
	c.test.Helper()
	batches := make([]*protocol.Batch, len(operations))
	for index, operation := range operations {
		batches[index] = c.SignBatch(operation)
	}
	return c.CommitBlock(1, batches...)
}
