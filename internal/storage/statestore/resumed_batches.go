package statestore

import (
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
)

// resumedBatch is a stored ledger.ResumedBatch. A chain record holds a copy, because pruning can delete the batch's block first.
type resumedBatch struct {
	encoded  []byte
	outcomes []protocol.Outcome
}

func (b resumedBatch) appendTo(buffer []byte) []byte {
	return appendOutcomes(codec.AppendUint(codec.AppendBytes(buffer, b.encoded), len(b.outcomes)), b.outcomes)
}

func readResumedBatch(reader *codec.Reader) resumedBatch {
	encoded := reader.ReadBytes("batch size", protocol.MaxCountersignedSizeBytes)
	return resumedBatch{encoded, readOutcomes(reader, reader.ReadCount("outcome count", protocol.MaxBatchOperationCount))}
}

func appendOutcomes(buffer []byte, outcomes []protocol.Outcome) []byte {
	for _, outcome := range outcomes {
		buffer = append(buffer, byte(outcome))
	}
	return buffer
}

func readOutcomes(reader *codec.Reader, count int) []protocol.Outcome {
	encoded := reader.ReadFixed(count)
	outcomes := make([]protocol.Outcome, len(encoded))
	for index, outcome := range encoded {
		outcomes[index] = protocol.Outcome(outcome)
	}
	return outcomes
}
