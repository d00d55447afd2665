package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/core/catchup"
	"github.com/lindqvist-cooperative/ledger/internal/core/submission"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

func TestBatchesAndBlockResponsesDecodeOnlyWhole(t *testing.T) {
	whole, filtered := protocoltest.NewMemoBlock(1, protocol.Hash{1})
	for _, block := range []*protocol.Block{whole, filtered} {
		unmarked := block.AppendBody(block.Header.AppendTo(nil))
		for _, message := range []protocol.Message{
			&submission.BatchMessage{Batches: block.Batches},
			&catchup.BlockResponse{Block: block},
			&catchup.CertifiedBlockResponse{Block: block},
			&catchup.EncodedBlockResponse{Request: &catchup.BlockRequest{}, Encoded: unmarked},
			&catchup.EncodedBlockResponse{Request: &catchup.BlockRequest{IsCertifiedAncestor: true}, Encoded: unmarked},
		} {
			_, err := EncodedFrame{message.GetType(), message.AppendTo(nil)}.DecodeMessage()
			require.Equal(t, block == whole, err == nil, "%T: %v", message, err)
		}
	}
}
