package ledger_test

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/core/ledger/chaintest"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

type blockReadCounter struct {
	ledger.FinalState
	readCount int
	err       error
}

func (c *blockReadCounter) ReadFinalBlock(hash protocol.Hash) (*protocol.Block, error) {
	if c.readCount++; c.err != nil {
		return nil, c.err
	}
	return c.FinalState.ReadFinalBlock(hash)
}

func TestRestartReadsEachBlockOfTheBufferOnceAndExecutionReadsNone(t *testing.T) {
	const blockCount = 4
	chain := chaintest.NewChain(t, protocoltest.NewFixture(4, 4, 4))
	batches, expected := signSequence(chain, 0, 41, 1, 0)
	var bodies [blockCount][]*protocol.Batch
	for index, batch := range batches[1:] {
		bodies[index%blockCount] = append(bodies[index%blockCount], batch)
	}
	for _, body := range bodies {
		chain.CommitBlock(1, body...)
	}
	head, state := chain.State.GetHead(), &blockReadCounter{FinalState: chain.State}
	chain.Executor = ledger.NewExecutor(chain.Network, state, head)
	require.Equal(t, blockCount, state.readCount)
	failing := &blockReadCounter{FinalState: chain.State, err: errors.New("injected read error")}
	due := protocol.SignBlock(chain.Network.GenesisHash, protocoltest.GetSigner(0, "consensus"), protocol.Header{Slot: head.Checkpoint.Slot + 1}, batches[:1])
	_, err := ledger.NewExecutor(chain.Network, failing, head).Execute(head.Checkpoint.Block, []*protocol.Block{due})
	require.ErrorIs(t, err, failing.err)

	require.Equal(t, expected, listEntryIDs(chain.CommitBlock(1, batches[0])))
	require.Equal(t, blockCount, state.readCount)
}
