package main

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/google/uuid"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/lab/bench"
	"github.com/lindqvist-cooperative/ledger/internal/lab/labnet"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
	"github.com/lindqvist-cooperative/ledger/internal/server/config"
	"github.com/lindqvist-cooperative/ledger/internal/storage/durablefile"
	"github.com/lindqvist-cooperative/ledger/internal/tools/devnet"
	"github.com/lindqvist-cooperative/ledger/internal/tools/devnet/devnettest"
)

const oldTransferID = "8a562c67-ca16-48ba-b074-65581be6f011"

func findProposalHash(t *testing.T, output string) string {
	t.Helper()
	match := regexp.MustCompile(`Proposal ([0-9a-f]{64})`).FindStringSubmatch(output)
	if match == nil {
		t.Fatalf("expected a proposal hash in:\n%s", output)
	}
	return match[1]
}

func waitForEpoch(operators []*operator, number uint32) {
	for _, o := range operators {
		o.waitForStatus("a later epoch", func(status client.StatusReport) bool { return status.Checkpoint.Epoch >= number })
	}
}

// castVotes votes in turn, and returns the last voter's output.
func castVotes(voters []*operator, hash string) (output string) {
	for _, o := range voters {
		o.waitForProposal(hash)
		output = o.runBlock("governance vote", "PROPOSAL="+hash)
	}
	return output
}

// newOperators returns five members with keys, and one more free address.
func newOperators(t *testing.T, m *manual) (operators []*operator, spareAddress string) {
	// A devnet that is never started only holds free addresses.
	reservation, err := devnet.Open(t.Context(), devnet.Options{Layout: devnet.Layout{NodeCount: 6}})
	devnettest.RequireNoError(t, err)
	t.Cleanup(func() { devnettest.RequireNoError(t, reservation.Stop()) })
	members := reservation.Genesis.Configuration.Members
	for index, node := range reservation.Nodes[:5] {
		o := &operator{manual: m, Node: node, directory: t.TempDir(), address: members[index].Address, keyPath: filepath.Join(t.TempDir(), "administration.key")}
		o.runBlock("keygen --member")
		operators = append(operators, o)
	}
	return operators, members[5].Address
}

func foundLedger(t *testing.T, founders []*operator, writeBalances func(io.Writer) error) (nodes []devnet.Node) {
	devnettest.RequireNoError(t, durablefile.Create(filepath.Join(founders[0].directory, "agreed.csv"), config.PublicMode, writeBalances))
	founders[0].sendFiles(founders, "agreed.csv")
	for _, o := range founders {
		o.sendFiles(founders, o.Member+".descriptor.json")
	}
	startTime := "START_TIME=" + time.Now().Format(time.RFC3339)
	for _, o := range founders {
		o.runBlock("genesis --name", startTime)
		if actual, expected := o.runBlock("genesis show"), founders[0].runBlock("genesis show"); actual != expected {
			t.Fatalf("%s assembled:\n%s\nexpected:\n%s", o.Member, actual, expected)
		}
		o.runBlock("init --api-listen-address")
		o.runBlock("keygen rotate") // Before the start, so that no restart interrupts the load.
		o.startNode()
		nodes = append(nodes, o.Node)
	}
	return nodes
}

// admitCandidate ends in epoch 6. The candidate starts after every key in genesis was replaced.
func admitCandidate(t *testing.T, operators []*operator) {
	founders, candidate := operators[:4], operators[4]
	for _, o := range founders {
		o.waitUntilReady()
		o.runBlock("governance update")
	}
	candidate.sendFiles(founders[:1], candidate.Member+".descriptor.json")
	hash := findProposalHash(t, founders[0].runBlock("--admit", "CANDIDATE="+candidate.Member))
	devnettest.RequireText(t, castVotes(founders[1:3], hash), "epoch 5", "is closed: it was enacted")
	founders[2].runBlock("export-epochs")
	founders[2].sendFiles(operators[4:], "genesis.json", "opening-balances.csv", "epochs.json")
	devnettest.RequireText(t, candidate.runScript(1, "lindqvist init"), "needs --epochs")
	candidate.runScript(0, `sed 's/127\.0\.0\.1:/127.0.0.2:/' epochs.json > altered.json`)
	devnettest.RequireText(t, candidate.runScript(1, "lindqvist init --epochs altered.json"), "the certificate names")
	candidate.runBlock("init --epochs")
	candidate.startNode()
	candidate.waitUntilReady()

	waitForEpoch(founders, 5)
	hash = findProposalHash(t, founders[0].runBlock("--add-signer", "CANDIDATE="+candidate.Member))
	castVotes(founders[1:3], hash)
	founders[3].waitForProposal(hash)
	founders[3].runScript(0, `lindqvist governance vote --key "$KEY" --output vote.json `+hash)
	devnettest.RequireText(t, founders[3].runScript(0, "lindqvist governance submit vote.json"), "epoch 5", "Votes: 4 of 4", "Ready signers: 3 of 5")
	devnettest.RequireText(t, founders[3].runBlock("governance ready", "PROPOSAL="+hash), "epoch 5", "Ready signers: 4 of 5")
	candidate.waitForProposal(hash)
	devnettest.RequireText(t, candidate.runBlock("governance ready", "PROPOSAL="+hash), "epoch 6", "is closed")
}

func requireCleanRun(t *testing.T, report *bench.Report) {
	if report.HasViolation() || len(report.NotAccepted) > 0 || report.Latency.InfiniteCount > 0 || report.History.ResponseCount == 0 {
		var text bytes.Buffer
		devnettest.RequireNoError(t, report.WriteText(&text))
		t.Fatalf("expected a terminal response to every transfer and no violation:\n%s", &text)
	}
	t.Logf("%d transfers, latency %+v", report.RequestCount, report.Latency)
}

// checkRotationAfterTransfer ends in epoch 7.
func checkRotationAfterTransfer(t *testing.T, operators []*operator, account, spareAddress string) {
	debtor, candidate := operators[0], operators[4]
	candidate.runScript(0, "lindqvist account open usd --currency USD")
	debtor.runScript(0, "lindqvist transfer --from "+account+" --to member-004/usd --amount 5 --currency USD --memo invoice-17 --id "+oldTransferID+
		"; lindqvist receipt "+oldTransferID+" --output old-receipt.json")
	candidate.runBlock("keygen rotate")
	devnettest.RequireText(t, candidate.runGovernance(1, "update --keys new-keys.json"), "has not loaded the new key")
	candidate.runScript(0, `sed "s/$ADDRESS/`+spareAddress+`/" node.toml > moved.toml; mv moved.toml node.toml`)
	candidate.startNode()
	candidate.waitUntilReady()
	candidate.runGovernance(0, "update --keys new-keys.json --address "+spareAddress)
	candidate.runScript(0, "for purpose in identity consensus payment; do mv keys/rotated/$purpose-*.key keys/$purpose.key; done")
	candidate.startNode()
	candidate.waitUntilReady()
	devnettest.RequireText(t, candidate.runScript(0, "lindqvist transfer show member-000/"+oldTransferID), "invoice-17")
	candidate.runScript(0, "lindqvist receipt member-000/"+oldTransferID+" --output receipt.json; lindqvist receipt verify --genesis genesis.json receipt.json")
	debtor.runScript(0, "lindqvist receipt verify --genesis genesis.json old-receipt.json")
	candidate.runScript(0, "lindqvist transfer --from usd --to member-000/"+account+" --amount 1 --currency USD --memo refund --id "+uuid.NewString())
}

// removeFounder ends in epoch 9, with the members after the first.
func removeFounder(t *testing.T, operators []*operator, account string) {
	removed, remaining := operators[0], operators[1:]
	remaining[0].runBlock("list --json")
	remaining[0].sendFiles(operators[:1], "state.json")
	removed.runScript(0, `lindqvist governance propose --key "$KEY" --state state.json --output proposal.json --currency JPY`)
	remaining[0].sendFiles(operators[2:3], "state.json")
	operators[2].runBlock("revoke-payment-key")
	operators[2].sendFiles(remaining[:1], "action.json")
	for range 2 { // A repeat returns the stored outcome.
		devnettest.RequireText(t, remaining[0].runBlock("governance submit"), "epoch 8")
	}
	waitForEpoch(operators, 8)
	payment := "lindqvist transfer --from " + account + " --to member-001/" + account + " --amount 1 --currency USD --id " + uuid.NewString()
	devnettest.RequireText(t, operators[2].runScript(1, payment), "no authority")

	devnettest.RequireText(t, remaining[0].runGovernance(1, "propose --parameter k=2"), "honest anticone size")
	hash := findProposalHash(t, remaining[0].runGovernance(0, "propose --remove member-000 --currency JPY --issuer JPY:member-004:500 --parameter k=40"))
	devnettest.RequireText(t, castVotes(remaining[1:], hash), "epoch 9", "is closed")
	waitForEpoch(remaining, 9)
	devnettest.RequireText(t, remaining[0].runBlock("governance list\n"), "removed", "member-004 500", `"k":40`)
	// The removed node's own count of peers can stay above 0: if it dials before it executes its removal, it keeps that connection.
	removed.waitForStatus("the stall after its removal", func(status client.StatusReport) bool {
		return status.State == client.NodeStalled && strings.Contains(status.Reason, "removed from the ledger")
	})
	for _, o := range remaining {
		devnettest.WaitUntil(t, o.Member+": only the remaining members as peers", func() bool {
			peers, err := o.client.GetPeers(t.Context())
			return err == nil && len(peers) == len(remaining)-1 && !slices.ContainsFunc(peers, func(peer client.Peer) bool { return peer.Member == removed.Member })
		})
	}
	removed.sendFiles(remaining[:1], "proposal.json")
	devnettest.RequireText(t, remaining[0].runScript(1, "lindqvist governance submit proposal.json"), "no authority")
	removed.process.Stop(t, os.Interrupt)
}

func requireRefusalOfUnknownVersion(t *testing.T, member *operator) {
	devnettest.RequireText(t, member.runGovernance(1, fmt.Sprint("propose --protocol-version ", protocol.LatestVersion+1)), "upgrade it first")
	devnettest.RequireText(t, member.runGovernance(1, fmt.Sprint("propose --force --protocol-version ", protocol.LatestVersion+1)), "0 of 4 signers")
}

func TestMembersFollowTheGovernanceManual(t *testing.T) {
	testtier.RequireFull(t)
	t.Parallel()
	m := readManual(t, "governance.md")
	operators, spareAddress := newOperators(t, m)
	plan, err := bench.NewPlan(bench.Options{
		Scenario: "steady", AccountCount: 400, RatePerSecond: 100, Duration: 20 * time.Second, Cluster: labnet.Spec{NodeCount: 4, Network: labnet.NetworkLAN},
	})
	devnettest.RequireNoError(t, err)
	nodes := foundLedger(t, operators[:4], plan.Spec.WriteBalances)
	report, err := bench.RunOnNodes(t.Context(), plan, nodes, t.Output(), func() { admitCandidate(t, operators) })
	devnettest.RequireNoError(t, err)
	requireCleanRun(t, report)

	account := string(regexp.MustCompile(`member-000,([^,]+),USD`).FindSubmatch(readFile(t, operators[0].directory, "agreed.csv"))[1])
	checkRotationAfterTransfer(t, operators, account, spareAddress)
	// After the removal one of four signers stops, so finality needs the votes of the admitted member.
	removeFounder(t, operators, account)
	auditOutput := operators[1].runScript(0, "lindqvist audit export --output ledger.export; lindqvist audit --genesis genesis.json ledger.export")
	devnettest.RequireText(t, auditOutput, "passed for ledger", "Supply JPY")
	operators[1].process.Stop(t, os.Interrupt)
	operators[3].runGovernance(0, "revoke-payment-key")
	operators[1].process = nil
	operators[1].startNode()
	operators[1].waitUntilReady()
	requireRefusalOfUnknownVersion(t, operators[1])
	m.requireAllBlocksRun()
}
