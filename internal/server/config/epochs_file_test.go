package config

import (
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/core/receiptbuilder"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

func TestEpochsFileIsRecentOnlyByItsStatedTime(t *testing.T) {
	directory, _ := createMemberDirectory(t)
	document, err := receiptbuilder.BuildEpochProof(protocol.NewNetwork(protocoltest.NewFixture(4, 4, 4).Genesis), nil)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(directory, "epochs.json"), document, PublicMode))
	const fileLine, timeLine = "epochs_file = 'epochs.json'\n", "epochs_file_time = 2027-01-01T13:00:00+01:00\n"

	config, err := Load(writeConfig(t, directory, fileLine+minimalText), io.Discard)
	require.NoError(t, err)
	require.Zero(t, config.History.EpochsFileTime, "a new copy of an old export must not count as recent")

	config, err = Load(writeConfig(t, directory, fileLine+timeLine+minimalText), io.Discard)
	require.NoError(t, err)
	require.Equal(t, time.Date(2027, 1, 1, 12, 0, 0, 0, time.UTC), config.History.EpochsFileTime.UTC())

	_, err = Load(writeConfig(t, directory, timeLine+minimalText), io.Discard)
	require.ErrorContains(t, err, "epochs_file_time: epochs_file is required")
}
