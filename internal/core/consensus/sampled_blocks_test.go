package consensus_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/core/catchup"
	"github.com/lindqvist-cooperative/ledger/internal/core/finality"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

func TestSampledBlockIsTentativeOnlyOnceItIsNotarized(t *testing.T) {
	for batchCount, isSampled := range map[int]bool{16: false, 17: true} {
		c := newScriptedCoreAt(t, protocoltest.NewFixture(5, 4, 4), 1)
		batches := make([]*protocol.Batch, batchCount)
		for index := range batches {
			operation := protocoltest.NewTransfer(uint64(index), 1, 2, 1, 0)
			operation.Memo = bytes.Repeat([]byte{7}, 200)
			operation.MarkDetachable()
			batches[index] = c.reference.SignBatch(operation)
		}
		genesis := protocol.Anchor{Block: c.network.GenesisHash}
		whole := c.signBlock(protocol.Header{Slot: 1, Anchor: genesis, Parents: []protocol.Hash{genesis.Block}}, batches...)
		diff, err := c.reference.Executor.Execute(genesis.Block, []*protocol.Block{whole})
		require.NoError(t, err)
		filtered, err := protocol.DecodeFilteredBody(whole.Header, protocol.NewBlockFilter(whole).AppendBody(nil, 4))
		require.NoError(t, err)

		c.deliverMessages(&catchup.BlockResponse{Block: filtered})
		c.now = c.now.Add(10 * time.Second) // The fork choice waits for the round, and then for the signers to agree.
		c.deliverMessages()
		require.Equal(t, !isSampled, c.executed == diff.Checkpoint, "%d batches", batchCount)
		c.deliverMessages(finality.NewCertificateMessage(newCertificate(protocol.VoteNotarize, protocol.View{Number: 1}, diff.Checkpoint)))
		require.Equal(t, diff.Checkpoint, c.executed)
	}
}
