package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

func TestOwnProducerIsExcludedWhileTheLedgerAdvancesWithoutItsBlocks(t *testing.T) {
	const member, otherMember = 1, 2
	network := protocol.NewNetwork(protocoltest.NewFixture(4, 4, 4).Genesis)
	slotsPerSecond := protocol.Slot(time.Second / network.GetSlotTime(1).Sub(network.GetSlotTime(0)))
	newBlock := func(producer protocol.MemberIndex, second protocol.Slot) *protocol.Block {
		return &protocol.Block{Header: &protocol.Header{Producer: producer, Slot: second * slotsPerSecond}}
	}
	var monitor ownProducerMonitor
	isExcludedAfter := func(blocks ...*protocol.Block) bool {
		summary := &ledger.Summary{Checkpoint: protocol.Checkpoint{Slot: blocks[len(blocks)-1].Slot}}
		monitor.recordCommit(member, []*ledger.Diff{{Summary: summary, Blocks: blocks}})
		return monitor.isExcluded(network)
	}
	monitor.recordBlock(member, newBlock(otherMember, 1))
	require.False(t, isExcludedAfter(newBlock(otherMember, 10)), "the producer has no block")
	monitor.recordBlock(member, newBlock(member, 11))
	require.False(t, monitor.isExcluded(network), "the ledger has not reached the block")
	require.False(t, isExcludedAfter(newBlock(otherMember, 13)))
	monitor.recordBlock(member, newBlock(member, 13))
	require.True(t, isExcludedAfter(newBlock(otherMember, 14)))
	require.False(t, isExcludedAfter(newBlock(member, 13), newBlock(otherMember, 15)))
	monitor.recordBlock(member, newBlock(member, 12))
	require.False(t, isExcludedAfter(newBlock(otherMember, 30)), "the block precedes a final one")
}
