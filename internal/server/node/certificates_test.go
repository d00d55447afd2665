package node

import (
	"bytes"
	"io"
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/core/ledger/chaintest"
	"github.com/lindqvist-cooperative/ledger/internal/core/slotvote"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/storage/blockstore"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore"
)

func TestCommittedFinalizationReplacesItsNotarization(t *testing.T) {
	fixture, fs := protocoltest.NewFixture(4, 4, 4), vfs.NewMem()
	blocks, err := blockstore.Open(fs, "blocks", slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	defer blocks.Close()
	state, err := statestore.Open(statestore.Config{
		Directory: "state", FS: fs, Network: protocol.NewNetwork(fixture.Genesis), Blocks: blocks,
		OpenBalances: func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(fixture.Balances)), nil },
	})
	require.NoError(t, err)
	defer state.Close()
	history, chain := storedHistory{blocks, state}, chaintest.NewChain(t, fixture)
	getView := func(slot protocol.Slot) protocol.View { return protocol.View{Number: slotvote.PackPosition(1, slot)} }

	// The blocks are in slots 10, 20 and 30. The second is certified at a later position, as in a backlog.
	for _, slot := range []protocol.Slot{10, 25, 30} {
		diff := chain.CommitBlock(10)
		statement := protocol.Statement{View: getView(slot), Checkpoint: diff.Checkpoint}
		blocks.AddCertificate(&protocol.Certificate{Statement: statement})
		statement.Kind = protocol.VoteFinalize
		finalization := &protocol.Certificate{Statement: statement}
		require.NoError(t, state.Commit([]*ledger.Diff{diff}, finalization))
		history.discardNotarization(finalization)
		blocks.AddBlock(diff.Blocks[0])
		require.NoError(t, blocks.Flush())
	}
	for slot, expectedKind := range map[protocol.Slot]protocol.VoteKind{10: protocol.VoteFinalize, 25: protocol.VoteNotarize, 30: protocol.VoteFinalize} {
		actual, err := history.ReadCertificate(getView(slot))
		require.NoError(t, err)
		require.Equal(t, getView(slot), actual.View)
		require.Equal(t, expectedKind, actual.Kind)
	}
	for _, view := range []protocol.View{getView(5), getView(20), getView(31), {Number: 10}} {
		actual, err := history.ReadCertificate(view)
		require.NoError(t, err)
		require.Nil(t, actual, "view %s", view)
	}
}
