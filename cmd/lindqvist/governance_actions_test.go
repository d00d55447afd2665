package main

import (
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/google/uuid"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
	"github.com/lindqvist-cooperative/ledger/internal/server/config"
	"github.com/lindqvist-cooperative/ledger/internal/tools/devnet/devnettest"
)

const (
	transferCommand    = "lindqvist transfer --from usd --amount 1 --currency USD --to "
	receivedTransferID = "8a562c67-ca16-48ba-b074-65581be6f012"
)

// cooperative is the operators of a devnet. The last one is the subject of most actions.
type cooperative []*operator

func (o *operator) getEpoch() uint32 {
	status, err := o.client.GetStatus(o.t.Context())
	devnettest.RequireNoError(o.t, err)
	return status.Checkpoint.Epoch
}

// enactChange proposes flags, and votes with the other members until the proposal is closed.
func (c cooperative) enactChange(flags string) {
	epoch := c[0].getEpoch()
	hash := findProposalHash(c[0].t, c[0].runGovernance(0, "propose "+flags))
	for index := range c[1:] {
		if strings.Contains(castVotes(c[index+1:index+2], hash), "is closed") {
			break
		}
	}
	waitForEpoch(c, epoch+1)
}

// updateMember runs an action of o that needs no vote.
func (c cooperative) updateMember(o *operator, arguments string) {
	epoch := o.getEpoch()
	o.runGovernance(0, arguments)
	waitForEpoch(c, epoch+1)
}

func (o *operator) waitForWarning(text string) {
	o.waitForStatus("the warning "+text, func(status client.StatusReport) bool {
		return slices.ContainsFunc(status.Warnings, func(warning string) bool { return strings.Contains(warning, text) })
	})
}

func (c cooperative) checkWithdrawal(t *testing.T) {
	devnettest.RequireText(t, c[0].runGovernance(1, `propose --currency JPY --output ""`), "--output is empty")
	hash := findProposalHash(t, c[0].runGovernance(0, "propose --currency JPY"))
	c[1].waitForProposal(hash)
	devnettest.RequireText(t, c[1].runGovernance(1, "withdraw "+hash), "belongs to member 0")
	devnettest.RequireText(t, c[0].runGovernance(0, "withdraw "+hash), "epoch 0", "is closed")
	devnettest.RequireText(t, c[0].runGovernance(1, "vote "+hash), "no open proposal")
}

func (c cooperative) checkCurrencyIssuerAndParameter(t *testing.T) {
	c.enactChange("--currency XTS:3 --issuer XTS:member-001:100 --parameter default_lifetime_ms=45000")
	c[1].runScript(0, "lindqvist account open xts --currency XTS; lindqvist account issue xts --amount 100 --currency XTS --id "+uuid.NewString())
	devnettest.RequireText(t, c[1].runScript(1, "lindqvist account issue xts --amount 0.001 --currency XTS --id "+uuid.NewString()), "AM14")
	devnettest.RequireText(t, c[1].runBlock("governance list\n"), "member-001 100.000", `"default_lifetime_ms":45000`)
}

func (c cooperative) checkAdministrationKeyRotation(t *testing.T) {
	o := c[4]
	hash := findProposalHash(t, o.runGovernance(0, "propose --currency CHF"))
	devnettest.RequireText(t, o.runBlock("governance list\n"), "Votes: 1 of 4")
	o.runScript(0, "lindqvist keygen rotate --administration-key second.key --output administration.json")
	c.updateMember(o, "update --keys administration.json --new-key second.key")
	devnettest.RequireText(t, c[0].runBlock("governance list\n"), hash, "Votes: 0 of 4")
	devnettest.RequireText(t, o.runGovernance(1, "revoke-payment-key"), "is not the administration key")
	o.keyPath = "second.key"
	devnettest.RequireText(t, o.runGovernance(0, "withdraw "+hash), "is closed")
}

func (c cooperative) checkAddressChange(t *testing.T) {
	address := strings.Replace(c[4].address, "127.0.0.1", "localhost", 1)
	c.updateMember(c[4], "update --address "+address)
	devnettest.WaitUntil(t, "a connection to "+address, func() bool {
		return strings.Contains(strings.Join(strings.Fields(c[0].runScript(0, "lindqvist status peers")), " "), address+" round trip")
	})
}

func (c cooperative) checkPaymentAndMemoKeyRotation(t *testing.T) {
	o := c[4]
	o.runScript(0, transferCommand+"member-000/usd --memo sent-before --id "+oldTransferID+"; lindqvist receipt "+oldTransferID+" --output old-receipt.json")
	c[0].runScript(0, transferCommand+"member-004/usd --memo received-before --id "+receivedTransferID)
	c.updateMember(o, "revoke-payment-key")
	o.waitForWarning("the payment key is revoked")
	o.runScript(0, "lindqvist keygen rotate --output new-keys.json payment memo; mv keys/rotated/payment-*.key keys/payment.key")
	signalAndWait(t, o.Node, syscall.SIGTERM)
	o.startNode()
	o.waitUntilReady()
	c.updateMember(o, "update --keys new-keys.json")
	devnettest.RequireText(t, o.runGovernance(0, "update --keys new-keys.json"), "nothing was sent")
	c[0].runScript(0, newTransferCommand()+"member-004/usd --memo received-after")
	o.runScript(0, newTransferCommand()+"member-000/usd --memo sent-after")
	const verifyCommand = "lindqvist receipt verify --genesis ../genesis.json "
	devnettest.RequireText(t, o.runScript(0, verifyCommand+"old-receipt.json"), "sent-before")
	for transfer, memo := range map[string]string{"member-004/" + oldTransferID: "sent-before", "member-000/" + receivedTransferID: "received-before"} {
		devnettest.RequireText(t, o.runScript(0, "lindqvist receipt "+transfer+" > receipt.json; "+verifyCommand+"receipt.json"), memo)
	}
	devnettest.RequireText(t, o.runScript(0, "lindqvist statement usd --json"), "sent-before", "received-before", "sent-after", "received-after")
}

func (c cooperative) checkSuspension(t *testing.T) {
	c.enactChange("--suspend member-004")
	c[4].waitForWarning("this member is suspended")
	devnettest.RequireText(t, c[4].runScript(1, newTransferCommand()+"member-000/usd"), "no authority")
	devnettest.RequireText(t, c[4].runGovernance(1, "propose --currency JPY"), "of an active member")
	devnettest.RequireText(t, c[0].runScript(1, newTransferCommand()+"member-004/usd"), "CNOR")
}

// checkKeyReplacement follows the runbook for a member that has lost its data, configuration and keys.
func (c cooperative) checkKeyReplacement(t *testing.T) {
	o := c[4]
	o.directory, o.keyPath = t.TempDir(), filepath.Join(t.TempDir(), "administration.key")
	o.runScript(0, `cp "$DEVNET/genesis.json" "$DEVNET/opening-balances.csv" .`, "DEVNET="+filepath.Dir(c[0].directory))
	o.runScript(0, readManual(t, "runbook.md").findBlock("keygen rotate"))
	o.sendFiles(c[:1], "new-keys.json")
	c[:4].enactChange("--replace-keys member-004=new-keys.json")
	o.startNode()
	o.waitUntilReady()
}

func (c cooperative) checkReinstatement(t *testing.T) {
	o := c[4]
	c.enactChange("--reinstate member-004")
	o.runScript(0, newTransferCommand()+"member-000/usd")
	epoch := o.getEpoch()
	hash := findProposalHash(t, o.runGovernance(0, "propose --add-signer member-004 --add-producer member-004"))
	o.waitUntilAbleToSign() // Its vote log was lost with its keys.
	o.runScript(0, `lindqvist governance list --json | sed 's/"has_payment_key"/"signing_problem": "the vote log was lost", &/' > recovering.json`)
	devnettest.RequireText(t, o.runGovernance(1, "ready --state recovering.json "+hash), "nothing was signed", "the vote log was lost")
	devnettest.RequireText(t, o.runGovernance(0, "ready "+hash), "Ready signers: 1 of 5 required", "Declared ready: member-004\n")
	devnettest.RequireText(t, castVotes(c[:4], hash), "is closed")
	o.waitForStatus("votes in the next epoch", func(status client.StatusReport) bool {
		return status.Finality.Epoch > epoch && status.Finality.SignerState == "voting"
	})
	signalAndWait(t, c[3].Node, syscall.SIGTERM) // Finality now needs the votes of member-004.
	o.runScript(0, newTransferCommand()+"member-000/usd")
}

// startCooperative starts a devnet with flags.
func startCooperative(t *testing.T, flags ...string) cooperative {
	m, directory := readManual(t, "governance.md"), t.TempDir()
	devnettest.Start(t, append([]string{"devnet", "--data-dir", directory}, flags...)...).WaitForOutput(t, runningText)
	var c cooperative
	genesis, err := config.ReadGenesis(filepath.Join(directory, "genesis.json"))
	devnettest.RequireNoError(t, err)
	for index, node := range devnettest.ReadNodes(t, directory) {
		c = append(c, &operator{
			manual: m, Node: node, directory: filepath.Join(directory, node.GetName()), address: genesis.Configuration.Members[index].Address,
			keyPath: "keys/administration.key", client: devnettest.NewClient(t, node, nil),
		})
	}
	return c
}

// TestEachGovernanceActionTakesEffect shares one devnet, so each check starts from the ledger of the previous one.
func TestEachGovernanceActionTakesEffect(t *testing.T) {
	testtier.RequireFull(t)
	t.Parallel()
	c := startCooperative(t, "--nodes", "5")
	c.checkWithdrawal(t)
	c.checkCurrencyIssuerAndParameter(t)
	c.checkAdministrationKeyRotation(t)
	c.checkAddressChange(t)
	c.checkPaymentAndMemoKeyRotation(t)
	c.checkSuspension(t)
	c.checkKeyReplacement(t)
	c.checkReinstatement(t)
}

// newTransferCommand returns transferCommand with a new ID.
func newTransferCommand() string {
	return strings.Replace(transferCommand, "--from", "--id "+uuid.NewString()+" --from", 1)
}
