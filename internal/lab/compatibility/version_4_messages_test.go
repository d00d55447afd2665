package compatibility

import (
	"fmt"
	"testing"

	"github.com/lindqvist-cooperative/ledger/internal/core/catchup"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/goldentest"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/replica/repair"
	"github.com/lindqvist-cooperative/ledger/internal/replica/subscription"
)

// Packages archive and backfill have the vectors of their own messages. A filtered body has no vector,
// because its compression is not canonical.
func TestVersion4PeerMessagesMatchGoldenVectors(t *testing.T) {
	header := protocol.SignBlock(protocol.Hash{1}, protocoltest.GetSigner(1, "consensus"), protocol.Header{Producer: 1, Slot: 300, PreferredStride: 1}, nil).Header
	filtered := protocol.FilteredBlock{Header: header, Body: []byte("body")}
	var vectors goldentest.Vectors
	for _, message := range []protocol.Message{
		&catchup.BlockRequest{Hashes: []protocol.Hash{{2}}, IsBulk: true, IsFiltered: true, Member: 300},
		&catchup.FilteredBlockResponse{FilteredBlock: filtered, IsCertifiedAncestor: true},
		&repair.Request{Turns: []protocol.Turn{{Slot: 70_000, Producer: 300}}},
		&repair.Shard{Header: header, Root: protocol.Hash{3}, Proof: []protocol.Hash{{4}}, Data: []byte("shard")},
		&subscription.BlockMessage{FilteredBlock: filtered},
		&subscription.BlockNotice{Header: header},
		&subscription.Request{Mode: subscription.ModeNotices},
		&subscription.Request{Mode: subscription.ModeCertificates},
		&subscription.Request{Mode: subscription.ModeBlocks},
		&subscription.Refusal{},
		&subscription.FinalizationNotice{View: protocol.View{Epoch: 300, Number: 70_000}},
	} {
		vectors.AddEncoding(fmt.Sprint("message_", uint(message.GetType())), message)
	}
	vectors.RequireFile(t, "testdata/version4_message_vectors.txt")
}
