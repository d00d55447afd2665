package catchup

import (
	"bytes"
	"testing"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

func FuzzDecodeMessage(f *testing.F) {
	block := protocol.SignBlock(protocol.Hash{}, protocoltest.GetSigner(0, "consensus"), protocol.Header{Slot: 7, Parents: []protocol.Hash{{1}}}, nil)
	hashes, headers := []protocol.Hash{{1}, {2}}, []*protocol.Header{block.Header}
	certificate := &protocol.Certificate{Signatures: []protocol.VoteSignature{{Signer: 3}}}
	for _, message := range []protocol.Message{
		&BlockRequest{Hashes: hashes, IsBulk: true}, &BlockResponse{block}, &CertifiedBlockResponse{Block: block}, &Unavailable{Hashes: hashes},
		&HeaderRequest{Hashes: hashes}, &HeaderResponse{headers}, &AnchorRequest{View: protocol.View{Number: 9}}, &AnchorResponse{certificate},
		&BlockRequest{Hashes: hashes, IsFiltered: true, Member: 7}, &FilteredBlockResponse{FilteredBlock: protocol.FilteredBlock{Header: block.Header, Body: []byte{1}}},
		&HistoryRequest{AfterSlot: 300}, &HistoryResponse{[]Segment{{certificate, headers}}},
	} {
		if _, err := DecodeMessage(message.GetType(), message.AppendTo(nil)); err != nil {
			f.Fatalf("decode %T: %v", message, err)
		}
		f.Add(uint8(message.GetType()), message.AppendTo(nil))
	}
	f.Fuzz(func(t *testing.T, messageType uint8, payload []byte) {
		message, err := DecodeMessage(protocol.MessageType(messageType), payload)
		if err == nil && (uint8(message.GetType()) != messageType || !bytes.Equal(message.AppendTo(nil), payload)) {
			t.Fatalf("%T encodes as %x, expected %x", message, message.AppendTo(nil), payload)
		}
	})
}
