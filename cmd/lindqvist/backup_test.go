package main

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/google/uuid"
	"golang.org/x/sync/errgroup"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/tools/devnet/devnettest"
)

// transferLoad keeps bulk requests of 1 USD transfers to member-001 in flight, and repeats each
// until it is final.
type transferLoad struct {
	group      errgroup.Group
	isStopping atomic.Bool
	finalCount atomic.Int64
	// requests and results have one element for each sender.
	requests [4][]client.TransferRequest
	results  [4][]client.Result
}

func startTransferLoad(ctx context.Context, debtor *client.Client) *transferLoad {
	load := &transferLoad{}
	for sender := range load.requests {
		load.group.Go(func() error {
			for !load.isStopping.Load() {
				requests := make([]client.TransferRequest, 100)
				for index := range requests {
					requests[index] = client.TransferRequest{
						ID: uuid.NewString(), DebitAccount: "usd", Creditor: "member-001", CreditAccount: "usd", Amount: "1", Currency: "USD", Memo: "invoice",
					}
				}
				results, err := debtor.SubmitTransfers(ctx, requests, client.Options{Wait: true})
				if err != nil {
					return err
				}
				load.requests[sender], load.results[sender] = append(load.requests[sender], requests...), append(load.results[sender], results...)
				load.finalCount.Add(int64(len(results)))
			}
			return nil
		})
	}
	return load
}

func (l *transferLoad) waitForProgress(t *testing.T) {
	t.Helper()
	expectedCount := l.finalCount.Load() + 800
	devnettest.WaitUntil(t, "more final transfers", func() bool { return l.finalCount.Load() >= expectedCount })
}

// requireSameResponses stops the load, and requires that a repeat of each transfer has its first position.
func (l *transferLoad) requireSameResponses(ctx context.Context, t *testing.T, debtor *client.Client) {
	t.Helper()
	l.isStopping.Store(true)
	devnettest.RequireNoError(t, l.group.Wait())
	for sender, requests := range l.requests {
		repeats, err := debtor.SubmitTransfers(ctx, requests, client.Options{Wait: true})
		devnettest.RequireNoError(t, err)
		for index, actual := range repeats {
			expected := l.results[sender][index]
			if expected.Error != nil || actual.Error != nil || actual.Status != client.StatusFinal || *actual.Position != *expected.Position {
				t.Fatalf("transfer %s: first %+v (%v), then %+v (%v)", requests[index].ID, expected.Operation, expected.Error, actual.Operation, actual.Error)
			}
		}
	}
}

func TestRestoredSignerRepeatsNoVoteBlockOrPayment(t *testing.T) {
	t.Parallel()
	directory, _, nodes := startSmallDevnet(t)
	ctx, cancel := context.WithTimeout(t.Context(), devnettest.Timeout)
	defer cancel()
	debtor, backupPath := devnettest.NewClient(t, nodes[0], nil), filepath.Join(t.TempDir(), "node.tar")
	runRestore := func(expectedCode int, member string) string {
		return devnettest.Run(t, expectedCode, "restore", "--config", filepath.Join(directory, member, "node.toml"), backupPath)
	}
	load := startTransferLoad(ctx, debtor)
	load.waitForProgress(t)

	fetchWithoutToken(t, nodes[0].APIURL+"/v1/backup", http.StatusUnauthorized)
	devnettest.Run(t, 0, "backup", "--devnet", directory, "--output", backupPath)
	devnettest.RequireText(t, devnettest.Run(t, 1, "backup", "--devnet", directory, "--output", backupPath), "never overwritten")
	devnettest.RequireText(t, devnettest.Run(t, 0, "backup", "verify", backupPath), "is intact")
	if info, err := os.Stat(backupPath); err != nil || info.Mode().Perm() != 0o600 {
		t.Fatalf("stat %s: %v and error %v, expected mode 0600", backupPath, info, err)
	}
	// The node still holds its lock after it has read its own directory.
	lockMessage := "lock data directory " + nodes[0].DataDirectory
	devnettest.RequireText(t, devnettest.Run(t, 1, nodes[0].Command[1:]...), lockMessage)
	devnettest.RequireText(t, runRestore(1, "member-000"), lockMessage)
	load.waitForProgress(t)

	signalAndWait(t, nodes[0], syscall.SIGKILL)
	devnettest.RequireText(t, runRestore(1, "member-000"), "never overwritten")
	devnettest.RequireNoError(t, os.RemoveAll(nodes[0].DataDirectory))
	runRestore(0, "member-000")
	restored := devnettest.Start(t, nodes[0].Command[1:]...)
	output := restored.WaitForOutput(t, "node started")
	devnettest.RequireText(t, output, "the vote log is missing")
	if strings.Contains(output, "ledger_size=0") {
		t.Fatalf("the node started without the backup's ledger:\n%s", output)
	}
	load.waitForProgress(t)

	// With three of four signers left, finality needs the votes of the restored one.
	devnettest.WaitUntil(t, "the end of the recovery", func() bool {
		status, err := debtor.GetStatus(ctx)
		return err == nil && status.Finality.SignerState == "voting"
	})
	signalAndWait(t, nodes[3], syscall.SIGKILL)
	load.waitForProgress(t)
	load.requireSameResponses(ctx, t, debtor)

	last := devnettest.SendTransfer(t, debtor, "member-001")
	expectedCount := uint64(load.finalCount.Load() + 1)
	for _, node := range nodes[:3] {
		apiClient := devnettest.NewClient(t, node, nil)
		devnettest.RequireTransfer(t, apiClient, last)
		status, err := apiClient.GetStatus(ctx)
		devnettest.RequireNoError(t, err)
		account, err := apiClient.GetAccount(ctx, "member-000", "usd")
		devnettest.RequireNoError(t, err)
		if status.Checkpoint.LedgerSize != expectedCount || account.Balance != fmt.Sprintf("%d.00", 1_000_000-expectedCount) || len(status.Evidence) > 0 {
			t.Errorf("%s has %d entries, balance %s and evidence %v after %d transfers",
				node.Member, status.Checkpoint.LedgerSize, account.Balance, status.Evidence, expectedCount)
		}
	}
}
