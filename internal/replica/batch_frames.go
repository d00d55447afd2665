package replica

import (
	"github.com/lindqvist-cooperative/ledger/internal/core/submission"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// decodeFrame returns submission.ErrOversized for batches that no block of epoch could hold. Any peer may send batches,
// and a small operation takes ten times its size once decoded.
func decodeFrame(frame Frame, epoch *protocol.Epoch) (protocol.Message, error) {
	encoded, isEncoded := frame.(EncodedFrame)
	if !isEncoded || encoded.Type != submission.BatchMessageType {
		return frame.DecodeMessage()
	}
	// A router sends at most half of this.
	parameters := &epoch.Parameters
	if len(encoded.Payload) > parameters.ScaleLimit(protocol.BlockLimitFactor*parameters.MaxBlockBytes)+protocol.MaxBatchSizeBytes {
		return nil, submission.ErrOversized
	}
	return submission.DecodeBatchMessage(encoded.Payload, parameters.ScaleLimit(protocol.BlockLimitFactor*parameters.MaxBlockOperations))
}
