package main

import (
	"os"
	"syscall"
	"testing"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
	"github.com/lindqvist-cooperative/ledger/internal/tools/devnet/devnettest"
)

func (o *operator) waitUntilAbleToSign() {
	o.t.Helper()
	devnettest.WaitUntil(o.t, o.Member+": no signing problem", func() bool {
		state, err := o.client.GetGovernance(o.t.Context())
		return err == nil && state.Node.SigningProblem == ""
	})
}

func (o *operator) restartWithEmptyDisk() {
	o.t.Helper()
	signalAndWait(o.t, o.Node, syscall.SIGKILL)
	devnettest.RequireNoError(o.t, os.RemoveAll(o.DataDirectory))
	o.process = devnettest.Start(o.t, o.Command[1:]...)
	o.PID = o.process.Process.Pid
	o.process.WaitForOutput(o.t, "the vote log is missing")
}

func (o *operator) waitUntilVoting(epoch uint32) {
	o.t.Helper()
	o.waitForStatus("signer state voting", func(status client.StatusReport) bool {
		return status.Finality.Epoch == epoch && status.Finality.SignerState == "voting"
	})
}

// Two of the four new signers lost their disks, so the other two are no quorum for declarations or for a recovery.
func TestMembersWithLostVoteLogsBecomeSigners(t *testing.T) {
	testtier.RequireFull(t)
	t.Parallel()
	c := startCooperative(t, "--nodes", "6", "--signers", "4", "--producers", "4")
	for _, o := range c[4:] {
		o.restartWithEmptyDisk()
		o.waitUntilAbleToSign()
	}
	hash := findProposalHash(t, c[5].runGovernance(0,
		"propose --add-signer member-004 --add-signer member-005 --remove-signer member-000 --remove-signer member-001"))
	devnettest.RequireText(t, castVotes([]*operator{c[4], c[0], c[2], c[3]}, hash), "epoch 1", "is closed")
	for _, o := range c[2:] {
		o.waitUntilVoting(1)
	}
	c[0].runScript(0, newTransferCommand()+"member-001/usd")

	// The node starts again in epoch 0, where it is no signer, and has voted in epoch 1.
	c[4].restartWithEmptyDisk()
	c[4].waitUntilVoting(1)
	signalAndWait(t, c[3].Node, syscall.SIGKILL) // Finality now needs the votes of both.
	c[0].runScript(0, newTransferCommand()+"member-001/usd")
	for _, o := range []*operator{c[2], c[4], c[5]} {
		status, err := o.client.GetStatus(t.Context())
		if err != nil || len(status.Evidence) > 0 {
			t.Errorf("%s has evidence %v and error %v, expected none", o.Member, status.Evidence, err)
		}
	}
}
