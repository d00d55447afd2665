package outboxservice

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
	"github.com/lindqvist-cooperative/ledger/internal/storage/recordlog"
)

// newTransferWithFullExtensions returns a transfer that has no room for a predecessor.
func newTransferWithFullExtensions(number uint64, expiresAtMs int64) protocol.Operation {
	const maxLabelBytes = 12<<10 - 3
	transfer := newTransfer(number, 5, expiresAtMs)
	transfer.Extensions = transfer.Extensions.ReplaceValue(protocol.ExtensionLabel, make([]byte, maxLabelBytes))
	return transfer
}

func TestLogWithAnOversizedAttemptRestoresTheOthers(t *testing.T) {
	f := newFixture(t)
	require.NoError(t, f.stopService())
	operations := []protocol.Operation{newTransfer(1, 5, f.getExpiryMs(500)), newTransferWithFullExtensions(2, f.getExpiryMs(500)), newTransfer(3, 5, f.getExpiryMs(500))}
	operations[1].SetPredecessor(protocol.NewPredecessor(0))
	const logFormatVersion = 1
	record := codec.AppendUint(nil, logFormatVersion)
	for _, operation := range operations {
		record = operation.AppendTo(codec.AppendBool(record, false))
	}
	log, err := recordlog.Open(f.fs, "outbox/log", recordlog.Options{SegmentSizeBytes: segmentSizeBytes})
	require.NoError(t, err)
	_, err = log.Append(record)
	require.NoError(t, err)
	require.NoError(t, log.Sync())
	require.NoError(t, log.Close())
	f.startService()
	batch := receiveValue(t, f.sent)
	require.Len(t, batch.Operations, 2)
	require.Equal(t, []protocol.OperationID{operations[0].ID, operations[2].ID}, []protocol.OperationID{batch.Operations[0].ID, batch.Operations[1].ID})
}
