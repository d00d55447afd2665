package main

import (
	"syscall"
	"testing"

	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
	"github.com/lindqvist-cooperative/ledger/internal/tools/devnet/devnettest"
)

// Members 4, 5 and 6 have no role and different regions, so they keep no connection to each other.
func TestVoteIsRefusedOnceAFutureSignerIsDown(t *testing.T) {
	testtier.RequireFull(t)
	t.Parallel()
	c := startCooperative(t, "--nodes", "7", "--signers", "4", "--producers", "4")
	devnettest.RequireText(t, c[5].runGovernance(1, "propose --force --remove-producer member-001,member-002,member-003 --parameter producers_per_slot=1"),
		"the producer count would be 1")
	hash := findProposalHash(t, c[5].runGovernance(0, "propose --add-signer member-004"))
	signalAndWait(t, c[4].Node, syscall.SIGKILL)
	c[6].waitForProposal(hash)
	devnettest.RequireText(t, c[6].runGovernance(1, "vote --force "+hash), "4 of 5 signers would be available", "member-004")
}
