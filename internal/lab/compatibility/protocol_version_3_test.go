package compatibility

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/tools/devnet"
	"github.com/lindqvist-cooperative/ledger/internal/tools/devnet/devnettest"
	"github.com/lindqvist-cooperative/ledger/receipt"
)

// Release 0.2.0 founded the ledger in version3ArchivePath, which then activated protocol version 3. It has a reservation across
// the activation, a timeout after a stall, a marker with a protocol.AttemptProof, and a token revocation.
const version3ArchivePath = "testdata/protocol-version-3/ledger.tar.gz"

func TestVersion3DirectoriesOpen(t *testing.T) {
	t.Parallel()
	directory, _ := extractArchive(t, version3ArchivePath)
	nodeConfig, ctx := loadIsolatedConfig(t, directory, "member-000"), newContext(t)
	debtor := startNode(t, nodeConfig)
	for id, expected := range map[string][]any{
		"1": {"final", "", "Reserved in version 2"}, "3": {"rejected", "AB05", "Timed out after a stall"}, "4": {"final", "", "Accepted in version 3"},
	} {
		actual, err := debtor.GetTransfer(ctx, "member-000", idPrefix+id, client.Options{})
		require.NoError(t, err)
		assertFields(t, "transfer "+id, expected, []any{actual.Status, actual.Reason, actual.Memo})
	}
	token := strings.TrimSpace(string(readFile(t, directory, "revoked.token")))
	_, err := devnettest.NewClient(t, devnet.Node{APIURL: "http://" + nodeConfig.APIListenAddress, APIToken: token}, nil).GetAccount(ctx, "member-000", "usd")
	var problem *client.Problem
	require.ErrorAs(t, err, &problem)
	require.Equal(t, http.StatusUnauthorized, problem.Status)

	for _, apiClient := range []*client.Client{debtor, startIsolatedNode(t, directory, "member-004")} {
		network, err := apiClient.GetNetwork(ctx)
		require.NoError(t, err)
		account, err := apiClient.GetAccount(ctx, "member-001", "usd")
		require.NoError(t, err)
		page, err := apiClient.ReadLedger(ctx, client.LedgerQuery{From: 10})
		require.NoError(t, err)
		var types []any
		for _, entry := range page.Entries {
			types = append(types, entry.Type)
		}
		assertFields(t, "version and balance", []any{protocol.Version3, "1102.00"}, []any{network.ProtocolVersion, account.Balance})
		assertFields(t, "entry types", []any{
			"acceptance", "account_policy", "transfer", "expiry_marker", "timeout", "token_revocation", "transfer", "acceptance",
		}, types)
	}
}

func TestVersion3ReceiptsEpochsAndExportVerify(t *testing.T) {
	t.Parallel()
	directory, genesisJSON := extractArchive(t, version3ArchivePath)
	for name, expected := range map[string][]any{
		"across.receipt.json": {"final", "100.00", "Reserved in version 2"}, "version3.receipt.json": {"final", "2.00", "Accepted in version 3"},
	} {
		actual, err := receipt.Verify(genesisJSON, readFile(t, directory, name))
		require.NoError(t, err)
		assertFields(t, name, expected, []any{actual.Status, actual.Amount, actual.Memo})
	}
	report := auditArchive(t, directory, genesisJSON, 1)
	assertFields(t, "audit", []any{18, 0}, []any{report.Checkpoint.LedgerSize, report.RejectedCount})
}
