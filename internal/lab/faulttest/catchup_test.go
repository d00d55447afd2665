package faulttest

import (
	"errors"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
	"github.com/lindqvist-cooperative/ledger/internal/tools/devnet"
)

// requireNoStaleResponse polls a node without pause until it has caught up with the latest transfer.
// Until then it must refuse, or mark its response as not current.
func (c *cluster) requireNoStaleResponse(t *testing.T, index int, latest client.Operation) {
	t.Helper()
	node, ctx := c.singleAttemptClients[index], newContext(t)
	for isCaughtUp := false; !isCaughtUp; {
		requireNoError(t, devnet.Sleep(ctx, 2*time.Millisecond))
		transfer, err := node.GetTransfer(ctx, latest.Debtor, latest.ID, client.Options{})
		if problem, _ := errors.AsType[*client.Problem](err); problem != nil && (!problem.IsRetryable || (problem.Code == client.CodeNotFound && problem.Checkpoint.IsCurrent)) {
			t.Fatalf("a final transfer is reported as %v at checkpoint %+v", err, problem.Checkpoint)
		}
		account, err := node.GetAccount(ctx, latest.Creditor, "usd")
		if err == nil && account.Checkpoint.IsCurrent && account.Checkpoint.LedgerSize <= *latest.Position {
			t.Fatalf("account %+v is reported as current, but lacks position %d", account, *latest.Position)
		}
		isCaughtUp = transfer.Status == client.StatusFinal && err == nil && account.Checkpoint.IsCurrent
	}
}

func TestNodeThatIsBehindGivesNoStaleResponseAsCurrent(t *testing.T) {
	testtier.RequireFull(t)
	t.Parallel()
	const pausedIndex, restartedIndex = 4, 3
	c := startCluster(t, devnet.Layout{NodeCount: 5})
	transfers := []client.Operation{c.sendTransfer(t, 0, 1)}
	requireNoError(t, c.SignalNode(pausedIndex, syscall.SIGSTOP))
	// A node notices a pause of more than 5 s.
	resumeTime := time.Now().Add(6 * time.Second)
	for _, isErased := range []bool{false, true} {
		c.killNodes(t, restartedIndex)
		transfers = append(transfers, c.sendTransfer(t, 0, 1))
		if isErased {
			requireNoError(t, os.RemoveAll(c.Nodes[restartedIndex].DataDirectory))
		}
		c.startNodes(t, restartedIndex)
		c.requireNoStaleResponse(t, restartedIndex, transfers[len(transfers)-1])
	}
	time.Sleep(time.Until(resumeTime))
	transfers = append(transfers, c.sendTransfer(t, 0, 1))
	// With its peers paused in turn, the node runs without learning that it is behind.
	for index := range pausedIndex {
		requireNoError(t, c.SignalNode(index, syscall.SIGSTOP))
	}
	requireNoError(t, c.SignalNode(pausedIndex, syscall.SIGCONT))
	timer := time.AfterFunc(time.Second, func() {
		for index := range pausedIndex {
			_ = c.SignalNode(index, syscall.SIGCONT) // A node that stays paused fails the test by timeout.
		}
	})
	defer timer.Stop()
	c.requireNoStaleResponse(t, pausedIndex, transfers[len(transfers)-1])
	c.requireLedger(t, transfers...)
}

func TestIsolatedNodeStopsMarkingItsCheckpointCurrentAfter12Seconds(t *testing.T) {
	t.Parallel()
	c, ctx := startCluster(t, devnet.Layout{NodeCount: 4}), newContext(t)
	c.killNodes(t, 1, 2, 3)
	for isCurrent := true; isCurrent; {
		requireNoError(t, devnet.Sleep(ctx, 200*time.Millisecond))
		requestTime := time.Now()
		account, err := c.retryingClients[0].GetAccount(ctx, c.Nodes[1].Member, "usd")
		requireNoError(t, err)
		if isCurrent = account.Checkpoint.IsCurrent; isCurrent && requestTime.Sub(account.Checkpoint.Time) > 12*time.Second {
			t.Fatalf("checkpoint %+v is current at %s, expected an age of at most 12 s", account.Checkpoint, requestTime)
		}
	}
}
