package main

import (
	"io"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/google/uuid"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
	"github.com/lindqvist-cooperative/ledger/internal/tools/devnet/devnettest"
)

func TestAdmittedMemberStartsFromASnapshotOfALaterEpoch(t *testing.T) {
	testtier.RequireFull(t)
	t.Parallel()
	m := readManual(t, "governance.md")
	genesisBlock := m.findBlock("genesis --name")
	delete(m.hasRun, genesisBlock)
	m.hasRun[strings.Replace(genesisBlock, "--name", "--name=cooperative --parameter merge_depth_ms=4000 --parameter epoch_grace_ms=4000 --name", 1)] = false
	operators, _ := newOperators(t, m)
	foundLedger(t, operators[:4], func(file io.Writer) error {
		_, err := io.WriteString(file, "member,account,currency,balance\nmember-000,usd,USD,100.00\n")
		return err
	})
	admitCandidate(t, operators)
	debtor, candidate := operators[0], operators[4]
	candidate.runScript(0, "lindqvist account open usd --currency USD")
	debtor.runScript(0, "lindqvist transfer --from usd --to member-004/usd --amount 5 --currency USD --id "+uuid.NewString())
	candidate.process.Stop(t, os.Interrupt)
	stoppedAt := time.Now()
	debtor.waitForStatus("a later snapshot", func(status client.StatusReport) bool { return status.Checkpoint.Time.Sub(stoppedAt) > 6*time.Second })

	// The epochs file ends at epoch 5, so the node must fetch and verify the last transition as well.
	candidate.runScript(0, `rm -r data; sed 's/^max_replay_entries.*/max_replay_entries = 0/' node.toml > edited.toml; mv edited.toml node.toml`)
	candidate.process = nil
	candidate.startNode()
	candidate.waitForStatus("a start from a snapshot", func(status client.StatusReport) bool {
		return status.State == client.NodeReady && status.History.FirstPosition > 0 && status.Finality.SignerState == "voting"
	})
	operators[1].process.Stop(t, os.Interrupt) // Four of five signers remain.
	candidate.runScript(0, "lindqvist transfer --from usd --to member-000/usd --amount 2 --currency USD --id "+oldTransferID+
		"; lindqvist receipt "+oldTransferID+" --output receipt.json; lindqvist receipt verify --genesis genesis.json receipt.json")
	if account, err := candidate.client.GetAccount(t.Context(), candidate.Member, "usd"); err != nil || account.Balance != "3.00" {
		t.Fatalf("account %+v with the error %v, expected the balance 3.00", account, err)
	}
	candidate.waitForStatus("the backfill of the member's entries", func(status client.StatusReport) bool { return len(status.History.MemberGaps) == 0 })
	devnettest.RequireText(t, candidate.runScript(0, "lindqvist statement usd"), "+5.00", "-2.00")
}
