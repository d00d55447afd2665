package compatibility

import (
	"bytes"
	"io"
	"net/http"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/server/config"
	"github.com/lindqvist-cooperative/ledger/internal/tools/audit"
	"github.com/lindqvist-cooperative/ledger/internal/tools/devnet"
	"github.com/lindqvist-cooperative/ledger/internal/tools/devnet/devnettest"
	"github.com/lindqvist-cooperative/ledger/receipt"
)

// Release 0.1.0 founded the ledger in upgradedArchivePath. Position 5 activates protocol version 2, and position 16
// changes a consensus key. member-000 has pruned positions 0 to 16, and member-003 replayed the activation after a
// restore. member-004 started from a snapshot at position 17, backfilled its history, and has a pending transfer.
const upgradedArchivePath = "testdata/release-0.2.0/ledger.tar.gz"

var upgradedTransfers = []struct {
	id, debtor, creditor, amount, status, reason, memo string
	position                                           uint64
}{
	{idPrefix + "1", "member-000", "member-001", "12.50", "final", "", "Invoice 17, Åsa Berg", 0},
	{idPrefix + "2", "member-001", "member-004", "7.00", "final", "", "With both releases", 1},
	{idPrefix + "3", "member-000", "member-001", "100.00", "final", "", "Accepted", 7},
	{idPrefix + "4", "member-000", "member-001", "20.00", "rejected", "AC04", "Refused", 9},
	{idPrefix + "5", "member-000", "member-001", "30.00", "rejected", "AB05", "Timed out", 11},
	{idPrefix + "7", "member-001", "member-000", "2.50", "final", "FOCR", "", 15},
	{idPrefix + "9", "member-000", "member-004", "15.00", "final", "", "After the snapshot", 18},
}

// assertUpgradedNode checks every balance, the keyed state, and the transfers of member with their receipts.
func assertUpgradedNode(t *testing.T, apiClient *client.Client, genesis []byte, member string) {
	ctx := newContext(t)
	for _, transfer := range upgradedTransfers {
		if transfer.debtor != member && transfer.creditor != member {
			continue
		}
		found, err := apiClient.GetTransfer(ctx, transfer.debtor, transfer.id, client.Options{})
		require.NoError(t, err)
		assertFields(t, "look-up", []any{transfer.creditor, transfer.amount, transfer.status, transfer.reason, transfer.memo, transfer.position},
			[]any{found.Creditor, found.Amount, found.Status, found.Reason, found.Memo, *found.Position})
		if transfer.position == 0 {
			require.Equal(t, "2.50", found.ReturnedAmount)
		}
		receiptJSON, err := apiClient.GetReceipt(ctx, transfer.debtor, transfer.id, client.Options{})
		require.NoError(t, err)
		proven, err := receipt.Verify(genesis, receiptJSON)
		require.NoError(t, err)
		assertFields(t, "receipt", []any{transfer.id, transfer.amount, transfer.status, transfer.memo}, []any{proven.ID, proven.Amount, proven.Status, proven.Memo})
	}
	for owner, expected := range map[string][]any{
		"member-000": {"875.00", "automatic"}, "member-001": {"1103.00", "require_acceptance"}, "member-002": {"1000.00", "automatic"},
		"member-003": {"1000.00", "automatic"}, "member-004": {"1022.00", "automatic"},
	} {
		actual, err := apiClient.GetAccount(ctx, owner, "usd")
		require.NoError(t, err)
		assertFields(t, "account of "+owner, expected, []any{actual.Balance, actual.Incoming})
	}
}

func TestDirectoryAcrossTheActivationOpens(t *testing.T) {
	t.Parallel()
	directory, genesis := extractArchive(t, upgradedArchivePath)
	for _, member := range []string{"member-001", "member-003"} {
		apiClient := startIsolatedNode(t, directory, member)
		assertUpgradedNode(t, apiClient, genesis, member)
		page, err := apiClient.ReadLedger(newContext(t), client.LedgerQuery{})
		require.NoError(t, err)
		var types []any
		for _, entry := range page.Entries {
			types = append(types, entry.Type)
		}
		assertFields(t, "entry types", []any{
			"transfer", "transfer", "governance", "governance", "governance", "governance", "account_policy", "transfer", "acceptance",
			"transfer", "refusal", "transfer", "timeout", "recall", "recall_refusal", "return", "governance", "expiry_marker", "transfer",
		}, types)
	}
}

func TestVersion2PrunedDirectoryAndTokenStoreOpen(t *testing.T) {
	t.Parallel()
	directory, genesis := extractArchive(t, upgradedArchivePath)
	nodeConfig, ctx := loadIsolatedConfig(t, directory, "member-000"), newContext(t)
	apiClient := startNode(t, nodeConfig)
	assertUpgradedNode(t, apiClient, genesis, "member-000")
	tokens, err := apiClient.ListTokens(ctx)
	require.NoError(t, err)
	require.Len(t, tokens, 2)
	assertFields(t, "tokens", []any{"payroll", "[read submit]", "50", "20", "revoked", true},
		[]any{tokens[0].Name, tokens[0].Scopes, tokens[0].Limits[0].Daily, tokens[0].Limits[0].ApprovalThreshold, tokens[1].Name, tokens[1].IsRevoked})
	readAccount := func(tokenFile string) error {
		token := strings.TrimSpace(string(readFile(t, directory, tokenFile)))
		_, err := devnettest.NewClient(t, devnet.Node{APIURL: "http://" + nodeConfig.APIListenAddress, APIToken: token}, nil).GetAccount(ctx, "member-000", "usd")
		return err
	}
	require.NoError(t, readAccount("payroll.token"))
	var problem *client.Problem
	require.ErrorAs(t, readAccount("revoked.token"), &problem)
	require.Equal(t, http.StatusUnauthorized, problem.Status)
}

func TestVersion2SnapshotDirectoryAndItsBackupOpen(t *testing.T) {
	t.Parallel()
	const member = "member-004"
	directory, genesis := extractArchive(t, upgradedArchivePath)
	restoredDirectory, _ := extractArchive(t, upgradedArchivePath)
	for _, apiClient := range []*client.Client{
		startIsolatedNode(t, directory, member),
		startRestoredNode(t, restoredDirectory, member, bytes.NewReader(readFile(t, directory, member+".backup"))),
	} {
		assertUpgradedNode(t, apiClient, genesis, member)
		pending, err := apiClient.GetTransfer(newContext(t), member, idPrefix+"b", client.Options{})
		require.NoError(t, err)
		assertFields(t, "pending transfer", []any{"pending", "3.00", "Pending in the outbox"}, []any{pending.Status, pending.Amount, pending.Memo})
		for event, err := range apiClient.StreamEvents(newContext(t), client.EventQuery{Cursor: "17"}) {
			require.NoError(t, err)
			if event.Event == client.EventExpiry {
				assertFields(t, "expiry", []any{idPrefix + "8", "expired", "Expired"}, []any{event.ID, event.Status, event.Memo})
				break
			}
		}
	}
}

func TestVersion2ReceiptsEpochsAndExportVerify(t *testing.T) {
	t.Parallel()
	directory, genesisJSON := extractArchive(t, upgradedArchivePath)
	for name, expected := range map[string][]any{ // The last value is whether the receipt proves a time.
		"version1.receipt.json": {"transfer", "final", "12.50", "Invoice 17, Åsa Berg", 0, false},
		"accepted.receipt.json": {"transfer", "final", "100.00", "Accepted", 7, true},
		"return.receipt.json":   {"return", "final", "2.50", "", 15, true},
		"applied.receipt.json":  {"transfer", "final", "15.00", "After the snapshot", 18, true},
	} {
		receiptJSON := readFile(t, directory, name)
		require.Regexp(t, `"format_version": ?2,`, string(receiptJSON), name)
		actual, err := receipt.Verify(genesisJSON, receiptJSON)
		require.NoError(t, err)
		assertFields(t, name, expected, []any{actual.Type, actual.Status, actual.Amount, actual.Memo, actual.Position, !actual.Time.IsZero()})
	}
	report := auditArchive(t, directory, genesisJSON, 2)
	assertFields(t, "audit", []any{19, 0}, []any{report.Checkpoint.LedgerSize, report.RejectedCount})
}

// auditArchive verifies the epochs file and the export in directory, which must both end in expectedEpoch.
func auditArchive(t *testing.T, directory string, genesisJSON []byte, expectedEpoch uint32) *audit.Report {
	genesis, err := protocol.ParseGenesis(genesisJSON)
	require.NoError(t, err)
	epochs, err := config.ReadEpochs(filepath.Join(directory, "epochs.json"), genesis)
	require.NoError(t, err)
	balances, export := bytes.NewReader(readFile(t, directory, "opening-balances.csv")), bytes.NewReader(readFile(t, directory, "ledger.export"))
	report, err := audit.Verify(t.Context(), genesis, balances, io.NewSectionReader(export, 0, export.Size()), func(int) {})
	require.NoError(t, err)
	assertFields(t, "epochs of epochs.json and of the export", []any{expectedEpoch, expectedEpoch}, []any{epochs.Last.Number, report.Checkpoint.Epoch})
	return report
}
