package finality

import (
	"encoding/hex"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

// The records are as disk format 3 stores them: a recovering state, a rollback proof of view 2.300, and the copy flag.
func TestVoteLogRecordsOfDiskFormat3AreRestored(t *testing.T) {
	var records [][]byte
	for _, text := range []string{"010001000000000000", "010402ac02", "010501"} {
		record, err := hex.DecodeString(text)
		require.NoError(t, err)
		records = append(records, record)
	}
	machine := &Machine{config: Config{Network: protocol.NewNetwork(protocoltest.NewVersion1Fixture(4, 4, 4).Genesis)}}
	require.NoError(t, machine.restoreLog(records, true))
	view := protocol.View{Epoch: 2, Number: 300}
	require.Equal(t, []any{trustRecovering, &view, true}, []any{machine.log.trust, machine.log.rollbackProofView, machine.log.isCopy})
	require.Equal(t, records, [][]byte{encodeStateRecord(machine.log.logState), encodeRollbackProofRecord(view), encodeCopyFlagRecord(true)})
}
