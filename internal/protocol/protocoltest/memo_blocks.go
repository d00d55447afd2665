package protocoltest

import (
	"bytes"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// NewMemoBlock returns a block of slot whose one transfer, from member 0 to member 1, has a detachable memo, and that
// block without the envelope. Its signatures are valid in no network.
func NewMemoBlock(slot protocol.Slot, parents ...protocol.Hash) (whole, filtered *protocol.Block) {
	signer, operation := protocol.NewKeySet([32]byte{1}), NewTransfer(uint64(slot), 0, 1, 1, 1)
	operation.Memo = bytes.Repeat([]byte{7}, 200)
	operation.MarkDetachable()
	batch, err := protocol.SignBatch(protocol.Hash{}, signer, protocol.Reference{}, []protocol.Operation{operation})
	if err != nil {
		panic(err)
	}
	whole = protocol.SignBlock(protocol.Hash{}, signer, protocol.Header{Slot: slot, Parents: parents}, []*protocol.Batch{batch})
	if filtered, err = protocol.DecodeFilteredBody(whole.Header, protocol.NewBlockFilter(whole).AppendBody(nil, 2)); err != nil {
		panic(err)
	}
	return whole, filtered
}
