package blockstore

import (
	"bytes"
	"testing"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

func FuzzItemRoundTrips(f *testing.F) {
	block := protocol.SignBlock(protocol.Hash{}, protocoltest.GetSigner(0, "consensus"), protocol.Header{Slot: 7, Parents: []protocol.Hash{{1}}}, nil)
	for _, seed := range []item{{block: block}, {header: block.Header, record: []byte{1}}, {certificate: &protocol.Certificate{Signatures: []protocol.VoteSignature{{Signer: 3}}}}} {
		f.Add(seed.appendTo(nil))
	}
	f.Fuzz(func(t *testing.T, expected []byte) {
		// A block's body is not decoded, so it cannot be encoded again.
		if decoded, err := codec.Decode(expected, readItem); err == nil && expected[0] != kindBlock {
			if actual := decoded.appendTo(nil); !bytes.Equal(expected, actual) {
				t.Fatalf("encoding: expected %x, actual %x", expected, actual)
			}
		}
	})
}
