package compatibility

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/platform/hostclock"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
	"github.com/lindqvist-cooperative/ledger/internal/server/node"
	"github.com/lindqvist-cooperative/ledger/internal/tools/devnet"
	"github.com/lindqvist-cooperative/ledger/internal/tools/devnet/devnettest"
	"github.com/lindqvist-cooperative/ledger/receipt"
)

// The ledger in format3ArchivePath has protocol version 3 and three epochs. member-000 has restored an unsigned backup
// that lacked positions 0 to 3, and member-001 has named tokens. member-004 started from a snapshot, and has a pending
// transfer. old-votes is an early copy of the vote log of member-001.
const format3ArchivePath = "testdata/format-3/ledger.tar.gz"

func assertFormat3Node(t *testing.T, apiClient *client.Client, genesis []byte, member string) {
	ctx := newContext(t)
	for _, transfer := range []struct{ id, debtor, creditor, amount, memo string }{
		{idPrefix + "1", "member-000", "member-001", "12.50", "Invoice 17, Åsa Berg"},
		{idPrefix + "2", "member-001", "member-004", "7.00", "Before the snapshot"},
		{idPrefix + "3", "member-001", "member-004", "25.00", "Approved"},
	} {
		if transfer.debtor != member && transfer.creditor != member {
			continue
		}
		found, err := apiClient.GetTransfer(ctx, transfer.debtor, transfer.id, client.Options{})
		require.NoError(t, err)
		receiptJSON, err := apiClient.GetReceipt(ctx, transfer.debtor, transfer.id, client.Options{})
		require.NoError(t, err)
		proven, err := receipt.Verify(genesis, receiptJSON)
		require.NoError(t, err)
		assertFields(t, "look-up and receipt", []any{"final", transfer.amount, transfer.memo, transfer.amount}, []any{found.Status, found.Amount, found.Memo, proven.Amount})
	}
	for owner, expected := range map[string]string{"member-000": "987.50", "member-001": "980.50", "member-002": "1000.00", "member-004": "1032.00"} {
		actual, err := apiClient.GetAccount(ctx, owner, "usd")
		require.NoError(t, err)
		assertFields(t, "balance of "+owner, []any{expected, 2}, []any{actual.Balance, actual.Checkpoint.Epoch})
	}
}

func TestFormat3DirectoryAfterAnUnsignedRestoreOpens(t *testing.T) {
	t.Parallel()
	directory, genesis := extractArchive(t, format3ArchivePath)
	apiClient := startIsolatedNode(t, directory, "member-000")
	assertFormat3Node(t, apiClient, genesis, "member-000")
	status, err := apiClient.GetStatus(newContext(t))
	require.NoError(t, err)
	assertFields(t, "first indexed position and gaps", []any{4, 0}, []any{status.History.FirstIndexedPosition, len(status.History.MemberGaps)})
}

func TestFormat3SnapshotDirectoryAndItsBackupOpen(t *testing.T) {
	t.Parallel()
	const member = "member-004"
	directory, genesis := extractArchive(t, format3ArchivePath)
	restoredDirectory, _ := extractArchive(t, format3ArchivePath)
	for _, apiClient := range []*client.Client{
		startIsolatedNode(t, directory, member),
		startRestoredNode(t, restoredDirectory, member, bytes.NewReader(readFile(t, directory, member+".backup"))),
	} {
		assertFormat3Node(t, apiClient, genesis, member)
		pending, err := apiClient.GetTransfer(newContext(t), member, idPrefix+"5", client.Options{})
		require.NoError(t, err)
		assertFields(t, "pending transfer", []any{"pending", "3.00", "Pending in the outbox"}, []any{pending.Status, pending.Amount, pending.Memo})
	}
}

// pastClock precedes every ledger, so a node takes the time of its last checkpoint, and nothing has expired.
type pastClock struct{ hostclock.Host }

func (c pastClock) GetWallTime() time.Time { return time.Unix(0, 0).Add(c.GetElapsedTime()) }

func TestFormat3TokenStoreAndWatermarkOpen(t *testing.T) {
	t.Parallel()
	directory, genesis := extractArchive(t, format3ArchivePath)
	nodeConfig, ctx := loadIsolatedConfig(t, directory, "member-001"), newContext(t)
	nodeConfig.Hooks.HostClock = pastClock{}
	votesDirectory := filepath.Join(nodeConfig.DataDirectory, "votes")
	require.NoError(t, os.RemoveAll(votesDirectory))
	require.NoError(t, os.Rename(filepath.Join(directory, "old-votes"), votesDirectory))
	require.NoError(t, node.AcceptStoredLedger(nodeConfig.DataDirectory)) // An isolated node with an old log serves no read otherwise.
	apiClient := startNode(t, nodeConfig)
	assertFormat3Node(t, apiClient, genesis, "member-001")
	require.DirExists(t, votesDirectory+".corrupt", "the watermark exposes the old log")

	tokens, err := apiClient.ListTokens(ctx)
	require.NoError(t, err)
	require.Len(t, tokens, 2)
	assertFields(t, "tokens", []any{"payroll", "100", "revoked", true}, []any{tokens[0].Name, tokens[0].Limits[0].Daily, tokens[1].Name, tokens[1].IsRevoked})
	approvals, err := apiClient.ListApprovals(ctx)
	require.NoError(t, err)
	require.Len(t, approvals, 2)
	for _, approval := range approvals {
		require.Equal(t, client.ApprovalWaiting, approval.Status, "a copied tokens directory needs each approval again")
	}
	token := strings.TrimSpace(string(readFile(t, directory, "revoked.token")))
	_, err = devnettest.NewClient(t, devnet.Node{APIURL: "http://" + nodeConfig.APIListenAddress, APIToken: token}, nil).GetAccount(ctx, "member-001", "usd")
	var problem *client.Problem
	require.ErrorAs(t, err, &problem)
	require.Equal(t, http.StatusUnauthorized, problem.Status)
}

func TestFormat3ReceiptEpochsAndExportVerify(t *testing.T) {
	t.Parallel()
	directory, genesis := extractArchive(t, format3ArchivePath)
	proven, err := receipt.Verify(genesis, readFile(t, directory, "applied.receipt.json"))
	require.NoError(t, err)
	assertFields(t, "receipt", []any{"final", "25.00", "Approved"}, []any{proven.Status, proven.Amount, proven.Memo})
	require.Zero(t, auditArchive(t, directory, genesis, 2).RejectedCount)
}

// hashFiles returns the SHA-256 of each file below directory.
func hashFiles(t *testing.T, directory string) map[string][sha256.Size]byte {
	hashes := map[string][sha256.Size]byte{}
	require.NoError(t, fs.WalkDir(os.DirFS(directory), ".", func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			hashes[path] = sha256.Sum256(readFile(t, directory, path))
		}
		return err
	}))
	return hashes
}

func TestPreviousReleaseRefusesAnUpgradedDirectoryAndChangesNothing(t *testing.T) {
	t.Run("0.3.0", func(t *testing.T) { checkRefusalOfAnUpgradedDirectory(t, "0.3.0", 3) })
	t.Run("0.4.0", func(t *testing.T) { checkRefusalOfAnUpgradedDirectory(t, "0.4.0", 4) })
}

func checkRefusalOfAnUpgradedDirectory(t *testing.T, release string, diskFormat int) {
	binary := testtier.RequireRelease(t, release)
	t.Parallel()
	directory, _ := extractArchive(t, version3ArchivePath)
	t.Run("upgrade", func(t *testing.T) {
		waitForStatus(t, startIsolatedNode(t, directory, "member-000"), "a stalled node", func(status client.StatusReport) bool {
			return status.State == client.NodeStalled
		})
	})
	expected := hashFiles(t, directory)
	output, err := exec.CommandContext(newContext(t), binary, "node", "--config", filepath.Join(directory, "member-000/node.toml")).CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), fmt.Sprintf("has disk format %d, but this release reads formats up to %d", node.DiskFormatVersion, diskFormat))
	require.Equal(t, expected, hashFiles(t, directory))
}
