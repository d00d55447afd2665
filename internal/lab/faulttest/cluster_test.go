package faulttest

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/google/uuid"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/server/config"
	"github.com/lindqvist-cooperative/ledger/internal/tools/devnet"
	"github.com/lindqvist-cooperative/ledger/internal/tools/devnet/devnettest"
)

// signerCount is also the producer count. A quorum is three.
const signerCount = 4

var requireNoError = devnettest.RequireNoError

// cluster is a devnet with two clients of each node.
type cluster struct {
	*devnet.Devnet
	retryingClients, singleAttemptClients []*client.Client
}

// openCluster creates a devnet without starting it.
func openCluster(t *testing.T, layout devnet.Layout) *cluster {
	layout.Directory, layout.ProducerCount, layout.SignerCount = t.TempDir(), signerCount, signerCount
	network, err := devnet.Open(t.Context(), devnet.Options{Layout: layout})
	requireNoError(t, err)
	return connectCluster(t, network)
}

func startCluster(t *testing.T, layout devnet.Layout) *cluster {
	c := openCluster(t, layout)
	requireNoError(t, c.StartAndWait(newContext(t)))
	return c
}

// statusRequestPattern matches the log records of waitForStatus, which would displace all others from the report of a failure.
var statusRequestPattern = regexp.MustCompile(`(?m)^.*msg="request received".* path=/v1/status .*\n`)

func connectCluster(t *testing.T, network *devnet.Devnet) *cluster {
	c := &cluster{Devnet: network}
	t.Cleanup(func() {
		for index := 0; t.Failed() && index < len(c.Nodes); index++ {
			log, _ := os.ReadFile(c.Nodes[index].LogFile)
			log = statusRequestPattern.ReplaceAll(log, nil)
			t.Logf("log of %s:\n%s", c.Nodes[index].Member, log[max(0, len(log)-4000):])
		}
		requireNoError(t, c.Stop())
	})
	for _, node := range c.Nodes {
		singleAttemptClient, err := client.New(client.Config{Node: client.Endpoint{URL: node.APIURL, Token: node.APIToken}, MaxAttemptCount: 1})
		requireNoError(t, err)
		c.retryingClients, c.singleAttemptClients = append(c.retryingClients, devnettest.NewClient(t, node, nil)), append(c.singleAttemptClients, singleAttemptClient)
	}
	return c
}

func withStallTimeout(stallTimeout string) func(string, *config.File) error {
	return func(_ string, file *config.File) error {
		file.Consensus.StallTimeout = stallTimeout
		return nil
	}
}

func newContext(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), devnettest.Timeout)
	t.Cleanup(cancel)
	return ctx
}

// newTransfer returns a payment of 1 USD.
func newTransfer(creditorIndex int) client.TransferRequest {
	return client.TransferRequest{
		ID: uuid.NewString(), DebitAccount: "usd", Creditor: devnet.GetMemberName(creditorIndex), CreditAccount: "usd", Amount: "1", Currency: "USD",
	}
}

func (c *cluster) sendTransfer(t *testing.T, debtorIndex, creditorIndex int) client.Operation {
	t.Helper()
	return devnettest.SendTransfer(t, c.retryingClients[debtorIndex], devnet.GetMemberName(creditorIndex))
}

func (c *cluster) killNodes(t *testing.T, indexes ...int) {
	t.Helper()
	for _, index := range indexes {
		requireNoError(t, c.SignalNode(index, syscall.SIGKILL))
	}
	for _, index := range indexes {
		requireNoError(t, c.KillNode(index))
	}
}

func (c *cluster) startNodes(t *testing.T, indexes ...int) {
	t.Helper()
	for _, index := range indexes {
		requireNoError(t, c.StartNode(index))
	}
}

func (c *cluster) getPath(index int, name string) string {
	return filepath.Join(c.Nodes[index].DataDirectory, name)
}

// waitForStatus returns the first status of a node that satisfies condition.
func (c *cluster) waitForStatus(t *testing.T, index int, condition func(client.StatusReport) bool) (status client.StatusReport) {
	t.Helper()
	var err error
	isMet := false
	defer func() {
		if !isMet {
			t.Logf("last status %+v, error %v", status, err)
		}
	}()
	devnettest.WaitUntil(t, "the status of "+c.Nodes[index].Member, func() bool {
		status, err = c.singleAttemptClients[index].GetStatus(t.Context())
		isMet = err == nil && condition(status)
		return isMet
	})
	return status
}

func isReady(status client.StatusReport) bool { return status.State == client.NodeReady }

// copyDirectory replaces destination with a copy of source.
func copyDirectory(t *testing.T, destination, source string) {
	t.Helper()
	requireNoError(t, os.RemoveAll(destination))
	requireNoError(t, os.CopyFS(destination, os.DirFS(source)))
}

// runConcurrently runs one subtest per index at once, since they mostly wait for finality.
func runConcurrently(t *testing.T, count int, run func(t *testing.T, index int)) {
	var group sync.WaitGroup
	for index := range count {
		group.Go(func() { t.Run(fmt.Sprint(index), func(t *testing.T) { run(t, index) }) })
	}
	group.Wait()
}

// readLedger returns the first entryCount entries of a node, once it has them.
func (c *cluster) readLedger(t *testing.T, index int, entryCount uint64) []client.Entry {
	t.Helper()
	c.waitForStatus(t, index, func(status client.StatusReport) bool {
		return isReady(status) && status.Checkpoint.LedgerSize >= entryCount
	})
	var entries []client.Entry
	for uint64(len(entries)) < entryCount {
		page, err := c.retryingClients[index].ReadLedger(newContext(t), client.LedgerQuery{From: uint64(len(entries)), OmitMemos: true})
		requireNoError(t, err)
		entries = append(entries, page.Entries...)
	}
	return entries[:entryCount]
}

// requireLedger requires that every node holds exactly the expected terminal operations, each at its
// reported position, and the balances that follow from them.
func (c *cluster) requireLedger(t *testing.T, expected ...client.Operation) {
	t.Helper()
	slices.SortFunc(expected, func(left, right client.Operation) int { return int(*left.Position) - int(*right.Position) })
	balances := map[string]int{}
	for _, operation := range expected {
		var amount int
		if _, err := fmt.Sscan(strings.TrimSuffix(operation.Amount, ".00"), &amount); err == nil && operation.Status == client.StatusFinal {
			balances[operation.Debtor] -= amount
			balances[operation.Creditor] += amount
		}
	}
	for index, node := range c.Nodes {
		for position, actual := range c.readLedger(t, index, uint64(len(expected))) {
			if operation := expected[position]; actual.ID != operation.ID || actual.Status != operation.Status || *actual.Position != *operation.Position {
				t.Fatalf("%s at position %d: expected %+v, actual %+v", node.Member, position, operation, actual)
			}
		}
		for member, change := range balances {
			account, err := c.retryingClients[index].GetAccount(newContext(t), member, "usd")
			if expectedBalance := fmt.Sprintf("%d.00", 1_000_000+change); err != nil || account.Balance != expectedBalance || account.Checkpoint.LedgerSize != uint64(len(expected)) {
				t.Fatalf("%s: account %+v, error %v; expected balance %s at ledger size %d", node.Member, account, err, expectedBalance, len(expected))
			}
		}
	}
}
