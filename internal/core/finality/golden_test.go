package finality_test

import (
	"testing"

	"github.com/lindqvist-cooperative/ledger/internal/core/finality"
	"github.com/lindqvist-cooperative/ledger/internal/core/forkchoice"
	"github.com/lindqvist-cooperative/ledger/internal/core/slotvote"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/goldentest"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

func TestVersion2VotesMatchGoldenVectors(t *testing.T) {
	position := protocol.View{Epoch: 300, Number: slotvote.PackPosition(5, 70_000)}
	checkpoint := protocol.Checkpoint{Block: protocol.Hash{1}, Slot: 70_000, LedgerSize: 7, LogRoot: protocol.Hash{2}, StateHash: protocol.Hash{3}, RosterHash: protocol.Hash{4}}
	var vectors goldentest.Vectors
	for _, statement := range []protocol.Statement{
		{Kind: protocol.VoteNotarize, View: position, Checkpoint: checkpoint},
		{Kind: protocol.VoteFinalize, View: position, Checkpoint: checkpoint},
		{Kind: protocol.VoteSkip, View: position},
	} {
		vote := protocol.SignVote(protocol.Hash{9}, 2, protocoltest.GetSigner(2, "consensus"), statement)
		vectors.AddEncoding(statement.Kind.String()+"_vote", vote)
	}
	vectors.AddBytes("message_types", []byte{byte(finality.TypeViewRequest), byte(forkchoice.TypeInventory)})
	vectors.AddEncoding("view_request", &finality.ViewRequest{Position: position})
	vectors.AddEncoding("inventory", &forkchoice.Inventory{Blocks: []protocol.Hash{{1}, {2}}, IsDegraded: true})
	vectors.RequireFile(t, "testdata/version2_vectors.txt")
}
