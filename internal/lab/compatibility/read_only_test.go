package compatibility

import (
	"bytes"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
)

// oldLedgers maps the archives that end on protocol version 1 or 2 to the checks of their member-001.
var oldLedgers = map[string]func(t *testing.T, apiClient *client.Client, genesis []byte){
	releaseArchivePath: func(t *testing.T, apiClient *client.Client, genesis []byte) {
		assertMemberTransfers(t, apiClient, genesis, "member-001", 0)
	},
	upgradedArchivePath: func(t *testing.T, apiClient *client.Client, genesis []byte) {
		assertUpgradedNode(t, apiClient, genesis, "member-001")
	},
}

func TestOldLedgerOpensReadOnlyAndKeepsTheFormatOfThePreviousRelease(t *testing.T) {
	t.Parallel()
	for archivePath, assertLedger := range oldLedgers {
		t.Run(filepath.Base(filepath.Dir(archivePath)), func(t *testing.T) {
			t.Parallel()
			directory, genesis := extractArchive(t, archivePath)
			t.Run("run", func(t *testing.T) {
				apiClient := startIsolatedNode(t, directory, "member-001")
				assertLedger(t, apiClient, genesis)
				status, err := apiClient.GetStatus(newContext(t))
				require.NoError(t, err)
				require.True(t, status.IsRefusingSubmissions)
				require.Contains(t, status.Reason, "activate version 3 with release 0.3.0")
			})
			require.True(t, bytes.HasPrefix(readFile(t, directory, "member-001/data/identity"), []byte("format_version=3 ")))
		})
	}
}
