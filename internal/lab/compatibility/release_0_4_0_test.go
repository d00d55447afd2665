package compatibility

import (
	"bytes"
	"net/http"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/paymentfile"
	"github.com/lindqvist-cooperative/ledger/internal/platform/hostclock"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
	"github.com/lindqvist-cooperative/ledger/internal/server/node"
	"github.com/lindqvist-cooperative/ledger/internal/tools/devnet"
	"github.com/lindqvist-cooperative/ledger/internal/tools/devnet/devnettest"
	"github.com/lindqvist-cooperative/ledger/receipt"
)

// The ledger in version4ArchivePath has protocol version 4, disk format 4 and archive segments of 16 entries. member-000 has
// pruned its first 18 entries. member-001 has named tokens, and has paid two of the four rows of payroll.csv. member-004
// is a subscriber that started from a snapshot, and has a pending transfer. successor/ has the genesis that follows the export.
const (
	version4ArchivePath = "testdata/release-0.4.0/ledger.tar.gz"
	version4LedgerSize  = 21
)

var version4Transfers = []struct{ id, debtor, creditor, amount, status, reason, memo string }{
	{idPrefix + "1", "member-000", "member-001", "12.50", "final", "", "Invoice 17, Åsa Berg"},
	{idPrefix + "2", "member-001", "member-004", "7.00", "final", "", "Before the snapshot"},
	{idPrefix + "3", "member-001", "member-000", "2.50", "final", "FOCR", ""},
	{idPrefix + "4", "member-000", "member-001", "5000.00", "rejected", "AM04", "Rejected"},
	{protocol.DeriveRetryID(uuid.MustParse(idPrefix + "4")).String(), "member-000", "member-001", "5.00", "final", "", "Retried"},
	{idPrefix + "5", "member-000", "", "", "rejected", "DS02", ""},
	{idPrefix + "6", "member-000", "member-003", "1.00", "rejected", "AB05", "Timed out"},
	{idPrefix + "7", "member-000", "member-003", "4.00", "reserved", "", "Reserved"},
	{idPrefix + "8", "member-000", "member-004", "15.00", "final", "", "After the snapshot"},
	{idPrefix + "9", "member-000", "member-001", "1.00", "final", "", "Omitted at the subscriber"},
	{idPrefix + "a", "member-004", "member-002", "1.00", "expired", "AB03", "Expired"},
}

// shiftedClock shows origin plus the elapsed time, whatever the host's date.
type shiftedClock struct {
	hostclock.Host
	origin time.Time
}

func (c shiftedClock) GetWallTime() time.Time { return c.origin.Add(c.GetElapsedTime()) }

// newClockAfterGenesis returns a clock that starts delay after the start time of genesisJSON.
func newClockAfterGenesis(t *testing.T, genesisJSON []byte, delay time.Duration) shiftedClock {
	genesis, err := protocol.ParseGenesis(genesisJSON)
	require.NoError(t, err)
	return shiftedClock{origin: genesis.StartTime.Add(delay - hostclock.Host{}.GetElapsedTime())}
}

// startVersion4Node runs member without peers, shortly after the ledger's last entry.
func startVersion4Node(t *testing.T, directory, member string) (*client.Client, node.Config) {
	nodeConfig := loadIsolatedConfig(t, directory, member)
	nodeConfig.Hooks.HostClock = newClockAfterGenesis(t, readFile(t, directory, "genesis.json"), 10*time.Minute)
	return startNode(t, nodeConfig), nodeConfig
}

// extractForIsolatedNode extracts archivePath so that member serves reads without peers.
func extractForIsolatedNode(t *testing.T, archivePath, member string) (directory string, genesis []byte) {
	directory, genesis = extractArchive(t, archivePath)
	if archivePath != version4ArchivePath { // From disk format 5 on, a node recognizes the extracted directory as a copy.
		require.NoError(t, node.AcceptStoredLedger(loadIsolatedConfig(t, directory, member).DataDirectory))
	}
	return directory, genesis
}

func requireBalances(t *testing.T, apiClient *client.Client, balances map[string]string) {
	t.Helper()
	for owner, expected := range balances {
		actual, err := apiClient.GetAccount(newContext(t), owner, "usd")
		require.NoError(t, err)
		require.Equal(t, expected, actual.Balance, "balance of %s", owner)
	}
}

// assertVersion4Node checks every balance, and the transfers of member with their receipts.
func assertVersion4Node(t *testing.T, apiClient *client.Client, genesis []byte, member string) {
	ctx := newContext(t)
	for _, transfer := range version4Transfers {
		if transfer.debtor != member && transfer.creditor != member {
			continue
		}
		found, err := apiClient.GetTransfer(ctx, transfer.debtor, transfer.id, client.Options{})
		require.NoError(t, err, transfer.id)
		assertFields(t, "look-up of "+transfer.id, []any{transfer.amount, transfer.status, transfer.reason, transfer.memo}, []any{found.Amount, found.Status, found.Reason, found.Memo})
		receiptJSON, err := apiClient.GetReceipt(ctx, transfer.debtor, transfer.id, client.Options{})
		require.NoError(t, err, transfer.id)
		proven, err := receipt.Verify(genesis, receiptJSON)
		require.NoError(t, err, transfer.id)
		assertFields(t, "receipt of "+transfer.id, []any{transfer.amount, transfer.status, transfer.memo}, []any{proven.Amount, proven.Status, proven.Memo})
	}
	requireBalances(t, apiClient, map[string]string{"member-000": "965.00", "member-001": "988.00", "member-002": "1021.00", "member-003": "1000.00", "member-004": "1022.00"})
}

func requireProblemStatus(t *testing.T, err error, expectedStatus int) {
	t.Helper()
	var problem *client.Problem
	require.ErrorAs(t, err, &problem)
	require.Equal(t, expectedStatus, problem.Status, problem.Detail)
}

func TestVersion4PrunedDirectoryServesItsArchive(t *testing.T) {
	t.Parallel()
	checkPrunedDirectory(t, version4ArchivePath)
}

func checkPrunedDirectory(t *testing.T, archivePath string) {
	directory, genesis := extractForIsolatedNode(t, archivePath, "member-000")
	apiClient, _ := startVersion4Node(t, directory, "member-000")
	assertVersion4Node(t, apiClient, genesis, "member-000")
	status, err := apiClient.GetStatus(newContext(t))
	require.NoError(t, err)
	require.GreaterOrEqual(t, status.History.FirstPosition, uint64(18))
	var types []any
	for len(types) < version4LedgerSize {
		page, err := apiClient.ReadLedger(newContext(t), client.LedgerQuery{From: uint64(len(types))})
		require.NoError(t, err)
		require.NotEmpty(t, page.Entries)
		for _, entry := range page.Entries {
			types = append(types, entry.Type)
		}
	}
	assertFields(t, "entry types", []any{
		"transfer", "transfer", "return", "transfer", "transfer", "cancellation", "account_policy", "transfer", "timeout", "transfer",
		"fence", "token_revocation", "note", "note", "note", "transfer", "transfer", "governance", "transfer", "transfer", "transfer",
	}, types)
}

func TestVersion4SubscriberDirectoryAndItsBackupOpen(t *testing.T) {
	t.Parallel()
	checkSubscriberDirectoryAndBackup(t, version4ArchivePath)
}

func checkSubscriberDirectoryAndBackup(t *testing.T, archivePath string) {
	const member = "member-004"
	directory, genesis := extractForIsolatedNode(t, archivePath, member)
	restoredDirectory, _ := extractArchive(t, archivePath)
	subscriber, _ := startVersion4Node(t, directory, member)
	for _, apiClient := range []*client.Client{
		subscriber, startRestoredNode(t, restoredDirectory, member, bytes.NewReader(readFile(t, directory, member+".backup"))),
	} {
		assertVersion4Node(t, apiClient, genesis, member)
		pending, err := apiClient.GetTransfer(newContext(t), member, idPrefix+"b", client.Options{})
		require.NoError(t, err)
		assertFields(t, "pending transfer", []any{"pending", "3.00", "Pending in the outbox"}, []any{pending.Status, pending.Amount, pending.Memo})
	}
}

func TestVersion4TokenStoreOpens(t *testing.T) {
	t.Parallel()
	checkTokenStore(t, version4ArchivePath)
}

func checkTokenStore(t *testing.T, archivePath string) {
	directory, genesis := extractForIsolatedNode(t, archivePath, "member-001")
	apiClient, nodeConfig := startVersion4Node(t, directory, "member-001")
	assertVersion4Node(t, apiClient, genesis, "member-001")
	tokens, err := apiClient.ListTokens(newContext(t))
	require.NoError(t, err)
	require.Len(t, tokens, 2)
	assertFields(t, "tokens", []any{"payroll", "500", "20", "revoked", true},
		[]any{tokens[0].Name, tokens[0].Limits[0].Daily, tokens[0].Limits[0].ApprovalThreshold, tokens[1].Name, tokens[1].IsRevoked})
	approvals, err := apiClient.ListApprovals(newContext(t))
	require.NoError(t, err)
	require.Len(t, approvals, 2)
	readAccount := func(tokenFile string) error {
		token := strings.TrimSpace(string(readFile(t, directory, tokenFile)))
		_, err := devnettest.NewClient(t, devnet.Node{APIURL: "http://" + nodeConfig.APIListenAddress, APIToken: token}, nil).GetAccount(newContext(t), "member-001", "usd")
		return err
	}
	require.NoError(t, readAccount("payroll.token"))
	requireProblemStatus(t, readAccount("revoked.token"), http.StatusUnauthorized)
}

func TestVersion4LedgerResumesAndItsHalfSentFilePaysOnlyTheRest(t *testing.T) {
	t.Parallel()
	checkResumedLedger(t, version4ArchivePath)
}

func checkResumedLedger(t *testing.T, archivePath string) {
	directory, genesis := extractArchive(t, archivePath)
	clock := newClockAfterGenesis(t, genesis, 48*time.Hour)
	var signers []*client.Client
	for _, nodeConfig := range loadSignerConfigs(t, directory) {
		nodeConfig.Hooks.HostClock, nodeConfig.StallTimeout = clock, devnettest.Timeout
		signers = append(signers, startNode(t, nodeConfig))
	}
	for _, signer := range signers {
		waitForStatus(t, signer, "a current checkpoint", func(status client.StatusReport) bool {
			return status.State == client.NodeReady && status.Checkpoint.IsCurrent
		})
	}
	debtor, file := signers[1], readFile(t, directory, "payroll.csv")
	newPlan := func(data []byte, reference string) (*paymentfile.Plan, error) {
		return paymentfile.NewPlan(newContext(t), debtor, data, paymentfile.Options{Reference: reference, DebitAccount: "usd"})
	}
	_, err := newPlan(bytes.Replace(file, []byte("40.00"), []byte("41.00"), 1), "payroll-01")
	require.ErrorContains(t, err, "belongs to an unfinished file")
	_, err = newPlan(file, "payroll-02")
	require.ErrorContains(t, err, "row 2: it equals payment")

	plan, err := newPlan(file, "payroll-01")
	require.NoError(t, err)
	require.NoError(t, plan.Send(newContext(t), true, func(int) {}))
	var actual []any
	for _, result := range plan.Results {
		actual = append(actual, result.Status, result.IsRepeat)
	}
	assertFields(t, "rows", []any{"final", true, "final", true, "final", false, "final", false}, actual)
	requireBalances(t, debtor, map[string]string{"member-001": "918.00", "member-002": "1091.00"})
}

func TestVersion4ReceiptsEpochsAndExportVerify(t *testing.T) {
	t.Parallel()
	checkReceiptsEpochsAndExport(t, version4ArchivePath)
}

func checkReceiptsEpochsAndExport(t *testing.T, archivePath string) {
	directory, genesis := extractArchive(t, archivePath)
	for name, expected := range map[string][]any{
		"applied": {"final", "", "12.50", "Invoice 17, Åsa Berg"}, "return": {"final", "FOCR", "2.50", ""}, "rejected": {"rejected", "AM04", "5000.00", "Rejected"},
		"timeout": {"rejected", "AB05", "1.00", "Timed out"}, "expired": {"expired", "AB03", "1.00", "Expired"},
	} {
		actual, err := receipt.Verify(genesis, readFile(t, directory, name+".receipt.json"))
		require.NoError(t, err)
		assertFields(t, name, expected, []any{actual.Status, actual.Reason, actual.Amount, actual.Memo})
	}
	require.EqualValues(t, version4LedgerSize, auditArchive(t, directory, genesis, 1).Checkpoint.LedgerSize)
}

func TestVersion4SuccessorOpensAndKnowsOldIDsAndPayments(t *testing.T) {
	t.Parallel()
	checkSuccessor(t, version4ArchivePath)
}

func checkSuccessor(t *testing.T, archivePath string) {
	testtier.RequireFull(t) // An isolated node without an entry takes about 12 s to serve a read.
	directory, _ := extractArchive(t, archivePath)
	directory = filepath.Join(directory, "successor")
	// An isolated node with an empty ledger serves no read otherwise.
	require.NoError(t, node.AcceptStoredLedger(loadIsolatedConfig(t, directory, "member-001").DataDirectory))
	apiClient, _ := startVersion4Node(t, directory, "member-001")
	requireBalances(t, apiClient, map[string]string{"member-000": "969.00", "member-004": "1022.00"})
	_, err := apiClient.GetTransfer(newContext(t), "member-001", idPrefix+"2", client.Options{})
	requireProblemStatus(t, err, http.StatusGone)
	require.ErrorContains(t, err, client.CodeIDOfPredecessor)
	checkRow := func(amount string) error {
		_, err := apiClient.FindEqualPayments(newContext(t), []client.TransferRequest{{
			ID: idPrefix + "c", DebitAccount: "usd", Creditor: "member-002", CreditAccount: "usd", Amount: amount, Currency: "USD", Memo: "Salary",
			DuplicateCheck: &client.DuplicateCheck{Origin: "payroll"},
		}})
		return err
	}
	require.NoError(t, checkRow("30.00"))
	requireProblemStatus(t, checkRow("11.00"), http.StatusConflict)
}
