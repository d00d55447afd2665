package faulttest

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
	"github.com/lindqvist-cooperative/ledger/internal/tools/devnet"
	"github.com/lindqvist-cooperative/ledger/internal/tools/devnet/devnettest"
)

// appendTornRecord adds the start of a record to the last segment of each log of a stopped node.
func (c *cluster) appendTornRecord(t *testing.T, index int) {
	for _, directory := range []string{"blocks/log", "state/chain", "outbox/log", "votes"} {
		paths, err := filepath.Glob(c.getPath(index, directory+"/*.log"))
		requireNoError(t, err)
		data, err := os.ReadFile(slices.Max(paths))
		requireNoError(t, err)
		const firstRecordOffset, tornSizeBytes = 20, 18
		requireNoError(t, os.WriteFile(slices.Max(paths), append(data, data[firstRecordOffset:min(len(data), firstRecordOffset+tornSizeBytes)]...), 0o600))
	}
}

func TestSIGKILLUnderLoadLosesNothingAndRetriesPayOnce(t *testing.T) {
	t.Parallel()
	c, all := startCluster(t, devnet.Layout{NodeCount: 4}), []int{0, 1, 2, 3}
	l := c.startLoad(t)
	l.waitForProgress(t, all...)

	c.killNodes(t, 3)
	l.waitForProgress(t, 0, 1, 2)
	c.startNodes(t, 3)
	l.waitForProgress(t, all...)

	c.killNodes(t, all...)
	// With torn records at two of four signers, finality resumes only if their vote logs stay intact.
	c.appendTornRecord(t, 0)
	c.appendTornRecord(t, 1)
	c.startNodes(t, all...)
	l.waitForProgress(t, all...)

	c.killNodes(t, all...)
	l.stop()
	c.startNodes(t, all...)
	for _, index := range all {
		l.requireAcknowledgedAreFinal(t, index)
	}
	l.requireEachPaysOnce(t)
	requireNoError(t, c.CheckNodes())
}

func isVoting(status client.StatusReport) bool {
	return isReady(status) && status.Finality.SignerState == "voting"
}

func TestSignerWithOldOrEmptyDiskRecoversUnderLoad(t *testing.T) {
	testtier.RequireFull(t)
	t.Parallel()
	c, oldCopy := startCluster(t, devnet.Layout{NodeCount: 4}), filepath.Join(t.TempDir(), "copy")
	l := c.startLoad(t)
	l.waitForProgress(t, 3)
	c.killNodes(t, 3)
	copyDirectory(t, oldCopy, c.Nodes[3].DataDirectory)
	c.startNodes(t, 3)
	l.waitForProgress(t, 3)
	for _, replaceDisk := range []func(){
		func() { copyDirectory(t, c.Nodes[3].DataDirectory, oldCopy) },
		func() { corruptFile(t, c.getPath(3, "votes/0000000001.log")) },
		func() { requireNoError(t, os.RemoveAll(c.Nodes[3].DataDirectory)) },
	} {
		c.killNodes(t, 3)
		replaceDisk()
		c.startNodes(t, 3)
		c.waitForStatus(t, 3, isVoting)
	}
	// Without node 0, every checkpoint needs the vote of node 3.
	c.killNodes(t, 0)
	c.waitForCheckpoints(t, 3)
	c.startNodes(t, 0)
	l.stop()
	for index := range 3 { // Node 3 has lost its outbox.
		l.requireAcknowledgedAreFinal(t, index)
	}
	l.requireEachPaysOnce(t)
	for index := range c.Nodes {
		if status := c.waitForStatus(t, index, isReady); len(status.Evidence) > 0 {
			t.Fatalf("expected no equivocation, actual %+v", status.Evidence)
		}
	}
}

// waitForCheckpoints returns once a node has finalized more than the votes in flight can account for.
func (c *cluster) waitForCheckpoints(t *testing.T, index int) {
	t.Helper()
	height := c.waitForStatus(t, index, isReady).Checkpoint.Height
	c.waitForStatus(t, index, func(status client.StatusReport) bool { return status.Checkpoint.Height > height+8 })
}

// requireStall requires that a node refuses a new transfer retryably, and returns its status.
func (c *cluster) requireStall(t *testing.T, index int, transfer client.TransferRequest) client.StatusReport {
	t.Helper()
	status := c.waitForStatus(t, index, func(status client.StatusReport) bool { return status.State == client.NodeStalled })
	_, err := c.singleAttemptClients[index].SubmitTransfer(t.Context(), transfer, client.Options{})
	if problem, _ := errors.AsType[*client.Problem](err); problem == nil || problem.Code != client.CodeStalled || !problem.IsRetryable || problem.RetryAfterSeconds == 0 {
		t.Fatalf("expected a retryable refusal with code stalled, actual %v", err)
	}
	return status
}

func TestWithoutQuorumSubmissionsAreRefusedUntilSignersReturn(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devnet.Layout{NodeCount: 4, AdjustConfig: withStallTimeout("4s")})
	first, accepted, refused := c.sendTransfer(t, 0, 1), newTransfer(1), newTransfer(1)
	c.killNodes(t, 2, 3)
	_, acceptErr := c.singleAttemptClients[0].SubmitTransfer(t.Context(), accepted, client.Options{})
	status := c.requireStall(t, 0, refused)
	if status.Checkpoint.LedgerSize != 1 || status.Checkpoint.IsCurrent {
		t.Fatalf("checkpoint %+v, expected ledger size 1 and is_current false", status.Checkpoint)
	}
	// A slow machine may have stalled before the submission.
	if repeat, err := c.singleAttemptClients[0].SubmitTransfer(t.Context(), accepted, client.Options{}); acceptErr == nil && (err != nil || repeat.Status.IsTerminal()) {
		t.Fatalf("repeat during the stall: %+v with error %v, expected pending or tentative", repeat, err)
	}
	c.startNodes(t, 2, 3)
	results, err := c.retryingClients[0].SubmitTransfers(newContext(t), []client.TransferRequest{accepted, refused}, client.Options{Wait: true})
	requireNoError(t, err)
	if results[0].Operation == nil || results[1].Operation == nil || results[0].Status != client.StatusFinal || results[1].Status != client.StatusFinal {
		t.Fatalf("expected two final transfers, actual %+v", results)
	}
	c.requireLedger(t, first, *results[0].Operation, *results[1].Operation)
}

func TestErasedSignerThatTheQuorumNeedsResumesAfterOverride(t *testing.T) {
	testtier.RequireFull(t)
	t.Parallel()
	c := startCluster(t, devnet.Layout{NodeCount: 4, AdjustConfig: withStallTimeout("2s")})
	first := c.sendTransfer(t, 0, 1)
	c.killNodes(t, 2, 3)
	requireNoError(t, os.RemoveAll(c.Nodes[2].DataDirectory))
	c.startNodes(t, 2)
	status := c.waitForStatus(t, 2, func(status client.StatusReport) bool {
		return strings.Contains(status.Reason, "too few signers confirm") && status.Checkpoint.LedgerSize == 1
	})
	if status.State != client.NodeSyncing { // Two of four signers cannot confirm that the checkpoint is the last one.
		t.Fatalf("state %s, expected %s", status.State, client.NodeSyncing)
	}
	devnettest.RequireText(t, status.Reason, "this signer does not vote", "vote log")
	c.requireStall(t, 0, newTransfer(1))

	c.killNodes(t, 2)
	devnettest.Run(t, 0, "override-recovery", "--accept-risk", "--config", c.Nodes[2].Command[3])
	c.startNodes(t, 2)
	second := c.sendTransfer(t, 2, 0)
	c.startNodes(t, 3)
	c.requireLedger(t, first, second)
}
