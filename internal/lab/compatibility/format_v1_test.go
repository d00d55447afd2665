package compatibility

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/server/config"
	"github.com/lindqvist-cooperative/ledger/internal/server/node"
	"github.com/lindqvist-cooperative/ledger/internal/tools/devnet"
	"github.com/lindqvist-cooperative/ledger/internal/tools/devnet/devnettest"
	"github.com/lindqvist-cooperative/ledger/receipt"
)

// idPrefix lacks the last digit of a transfer's ID.
const idPrefix = "00000000-0000-4000-8000-00000000000"

// expectedTransfers is the ledger in testdata/v1 as member-000 reads it. Position 4 is the governance
// operation that ends epoch 0.
var expectedTransfers = []struct {
	id, debtor, creditor, amount, status, memo string
	position                                   uint64
}{
	{idPrefix + "1", "member-000", "member-001", "12.50", "final", "Invoice 17, Åsa Berg", 0},
	{idPrefix + "2", "member-001", "member-000", "300.00", "final", "Refund 4", 1},
	{idPrefix + "3", "member-001", "member-002", "7.00", "final", "", 2},
	{idPrefix + "4", "member-000", "member-001", "2000000.00", "rejected", "", 3},
	{idPrefix + "5", "member-000", "member-002", "0.25", "final", "After the epoch change", 5},
	{idPrefix + "6", "member-000", "member-002", "1.00", "final", "In the write-ahead log", 6},
}

// extractArchive returns a directory with the files of the archive at path, and its genesis file.
func extractArchive(t *testing.T, path string) (directory string, genesis []byte) {
	directory = t.TempDir()
	if output, err := exec.Command("tar", "-xzf", path, "-C", directory).CombinedOutput(); err != nil {
		t.Fatalf("tar: %v: %s", err, output)
	}
	genesis, err := os.ReadFile(filepath.Join(directory, "genesis.json"))
	devnettest.RequireNoError(t, err)
	return directory, genesis
}

// startIsolatedNode runs member without peers, so every response comes from its disk and nothing
// becomes final, whatever the date.
func startIsolatedNode(t *testing.T, directory, member string) *client.Client {
	return startNode(t, loadIsolatedConfig(t, directory, member))
}

func loadIsolatedConfig(t *testing.T, directory, member string) node.Config {
	// A devnet that is never started only holds free addresses.
	reservation, err := devnet.Open(t.Context(), devnet.Options{})
	devnettest.RequireNoError(t, err)
	t.Cleanup(func() { devnettest.RequireNoError(t, reservation.Stop()) })
	nodeConfig, err := config.Load(filepath.Join(directory, member, "node.toml"), t.Output())
	devnettest.RequireNoError(t, err)
	members := reservation.Genesis.Configuration.Members
	nodeConfig.PeerListenAddress, nodeConfig.APIListenAddress = members[0].Address, members[1].Address
	nodeConfig.StallTimeout = time.Second // A node without peers serves reads once it counts as stalled.
	nodeConfig.Hooks.Dial = func(context.Context, protocol.MemberIndex, string) (net.Conn, error) {
		return nil, errors.New("the node is isolated")
	}
	return nodeConfig
}

func startNode(t *testing.T, nodeConfig node.Config) *client.Client {
	result := make(chan error)
	go func() { result <- node.Run(t.Context(), nodeConfig) }()
	t.Cleanup(func() { devnettest.RequireNoError(t, <-result) })
	return devnettest.NewClient(t, devnet.Node{APIURL: "http://" + nodeConfig.APIListenAddress, APIToken: nodeConfig.APIToken}, nil)
}

func assertFields(t *testing.T, name string, expected, actual []any) {
	t.Helper()
	if fmt.Sprintln(expected...) != fmt.Sprintln(actual...) {
		t.Errorf("%s: expected %v, actual %v", name, expected, actual)
	}
}

func TestNodeReadsVersion1DataDirectory(t *testing.T) {
	directory, genesis := extractArchive(t, "testdata/v1/node.tar.gz")
	apiClient := startIsolatedNode(t, directory, "member-000")
	ctx, cancel := context.WithTimeout(t.Context(), devnettest.Timeout)
	defer cancel()

	page, err := apiClient.ReadLedger(ctx, client.LedgerQuery{})
	devnettest.RequireNoError(t, err)
	if len(page.Entries) != 7 || page.Checkpoint.Epoch != 1 {
		t.Fatalf("%d entries in epoch %d, expected 7 in epoch 1", len(page.Entries), page.Checkpoint.Epoch)
	}
	for _, transfer := range expectedTransfers {
		expected := []any{transfer.id, transfer.debtor, transfer.creditor, transfer.amount, transfer.status, transfer.memo, transfer.position}
		entry := page.Entries[transfer.position]
		assertFields(t, "entry", expected, []any{entry.ID, entry.Debtor, entry.Creditor, entry.Amount, entry.Status, entry.Memo, *entry.Position})

		found, err := apiClient.GetTransfer(ctx, transfer.debtor, transfer.id, client.Options{})
		devnettest.RequireNoError(t, err)
		assertFields(t, "look-up", expected, []any{found.ID, found.Debtor, found.Creditor, found.Amount, found.Status, found.Memo, *found.Position})

		receiptJSON, err := apiClient.GetReceipt(ctx, transfer.debtor, transfer.id, client.Options{})
		devnettest.RequireNoError(t, err)
		proven, err := receipt.Verify(genesis, receiptJSON)
		devnettest.RequireNoError(t, err)
		assertFields(t, "receipt", expected, []any{proven.ID, proven.Debtor, proven.Creditor, proven.Amount, proven.Status, proven.Memo, proven.Position})
	}
	for _, expected := range []client.Account{
		{Member: "member-000", Account: "usd", Balance: "999987.25"}, {Member: "member-000", Account: "eur", Balance: "1000299.00"},
		{Member: "member-001", Account: "usd", Balance: "1000005.50"}, {Member: "member-002", Account: "usd", Balance: "1000007.25"},
	} {
		actual, err := apiClient.GetAccount(ctx, expected.Member, expected.Account)
		devnettest.RequireNoError(t, err)
		assertFields(t, "balance of "+expected.Member+"/"+expected.Account, []any{expected.Balance}, []any{actual.Balance})
	}
	statement, err := apiClient.ReadStatement(ctx, client.StatementQuery{Member: "member-000", Account: "usd"})
	devnettest.RequireNoError(t, err)
	assertFields(t, "statement", []any{"1000000.00", "999987.25", 2}, []any{statement.OpeningBalance, statement.ClosingBalance, len(statement.Entries)})
}

func TestVersion1ReceiptVerifies(t *testing.T) {
	_, genesis := extractArchive(t, "testdata/v1/node.tar.gz")
	receiptJSON, err := os.ReadFile("testdata/v1/receipt.json")
	devnettest.RequireNoError(t, err)
	actual, err := receipt.Verify(genesis, receiptJSON)
	devnettest.RequireNoError(t, err)
	expected := expectedTransfers[4]
	assertFields(t, "receipt", []any{expected.id, expected.amount, expected.status, expected.memo, expected.position, 1},
		[]any{actual.ID, actual.Amount, actual.Status, actual.Memo, actual.Position, actual.Checkpoint.Epoch})
}
