package compatibility

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// The ledger in version5ArchivePath has protocol version 5 and disk format 5, and the same operations as that in version4ArchivePath.
const version5ArchivePath = "testdata/release-0.5.0/ledger.tar.gz"

func TestVersion5ArchiveHasProtocolVersion5(t *testing.T) {
	t.Parallel()
	_, genesisJSON := extractArchive(t, version5ArchivePath)
	genesis, err := protocol.ParseGenesis(genesisJSON)
	require.NoError(t, err)
	require.EqualValues(t, 5, genesis.Configuration.ProtocolVersion)
}

func TestVersion5PrunedDirectoryServesItsArchive(t *testing.T) {
	t.Parallel()
	checkPrunedDirectory(t, version5ArchivePath)
}

func TestVersion5SubscriberDirectoryAndItsBackupOpen(t *testing.T) {
	t.Parallel()
	checkSubscriberDirectoryAndBackup(t, version5ArchivePath)
}

func TestVersion5TokenStoreOpens(t *testing.T) {
	t.Parallel()
	checkTokenStore(t, version5ArchivePath)
}

func TestVersion5LedgerResumesAndItsHalfSentFilePaysOnlyTheRest(t *testing.T) {
	t.Parallel()
	checkResumedLedger(t, version5ArchivePath)
}

func TestVersion5ReceiptsEpochsAndExportVerify(t *testing.T) {
	t.Parallel()
	checkReceiptsEpochsAndExport(t, version5ArchivePath)
}

func TestVersion5SuccessorOpensAndKnowsOldIDsAndPayments(t *testing.T) {
	t.Parallel()
	checkSuccessor(t, version5ArchivePath)
}
