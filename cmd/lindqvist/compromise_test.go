package main

import (
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/server/config"
	"github.com/lindqvist-cooperative/ledger/internal/tools/devnet/devnettest"
)

func TestRunbookInvalidatesAStolenNamedToken(t *testing.T) {
	c := startCompromise(t, "--nodes 4", 0)
	primary := c.memberNodes[0]
	secret := c.createToken(primary.client, "stolen")
	c.stealTokenAndCounterLegs(secret)
	c.stealToken(c.createToken(primary.newTokenClient(secret), "derived"))

	primary.runScript(0, "lindqvist token revoke stolen")
	require.Regexp(t, `(?m)^derived +revoked .*stolen`, primary.runScript(0, "lindqvist token list"))
	c.requireRecovery()
}

func TestRunbookInvalidatesAStolenRootToken(t *testing.T) {
	c := startCompromise(t, "--nodes 4", 0)
	c.stealTokenAndCounterLegs(c.memberNodes[0].APIToken)
	c.stealToken(c.createToken(c.memberNodes[0].client, "derived"))

	c.replaceAllTokens()
	c.invalidateCounterLegs()
	c.requireRecovery()
}

func TestRunbookInvalidatesAStolenPaymentKeyAndPendingPayments(t *testing.T) {
	c := startCompromise(t, "--nodes 5 --producers 4 --signers 4", 4)
	primary, producers := c.memberNodes[0], c.cooperative[:4]
	c.stealPaymentKey(primary)
	// The node never runs together with a producer between the submission and the revocation, so both transfers stay pending.
	for _, o := range producers {
		o.stopNode(syscall.SIGKILL)
	}
	const lifetime = 50 * time.Minute
	unauthorized, own := newTransferRequest(c.counterparty.Member, lifetime), newTransferRequest(c.counterparty.Member, lifetime)
	_, err := primary.client.SubmitTransfers(c.ctx, []client.TransferRequest{unauthorized, own}, client.Options{})
	require.NoError(t, err)
	devnettest.RequireText(t, primary.runScript(0, "lindqvist transfer list --status pending"), unauthorized.ID, own.ID)
	require.False(t, primary.hasEmptyOutbox())
	primary.stopNode(syscall.SIGKILL)
	restartNodes(producers...)

	c.runOfflineAction(primary, primary.findBlock("revoke-payment-key"))
	restartNodes(primary)
	c.rotateKeys("payment")
	primary.runScript(0, "lindqvist backup --output node.tar")
	cancelled, err := primary.client.GetTransfer(c.ctx, primary.Member, own.ID, client.Options{Wait: true})
	require.NoError(t, err)
	require.Equal(t, client.StatusRejected, cancelled.Status)
	primary.runScript(0, fmt.Sprintf("%smember-001/usd --id %s", transferCommand, cancelled.RetryID))

	c.requireRecovery()
	cancelled, err = primary.client.GetTransfer(c.ctx, primary.Member, unauthorized.ID, client.Options{Wait: true})
	require.NoError(t, err)
	require.Equal(t, client.StatusRejected, cancelled.Status)
}

func TestRunbookInvalidatesAStolenConsensusKey(t *testing.T) {
	c := startCompromise(t, "--nodes 4", 0)
	c.stealConsensusKey(c.memberNodes[0])

	c.rotateKeys("consensus")
	c.cooperative[3].stopNode(syscall.SIGTERM) // Finality now needs votes by the new key.
	c.requireRecovery()
}

func TestRunbookProtectsLaterMemosFromAStolenMemoKey(t *testing.T) {
	c := startCompromise(t, "--nodes 4", 0)
	c.stealMemoKey(c.memberNodes[0])

	c.rotateKeys("memo")
	c.requireRecovery()
	statement := c.memberNodes[0].runScript(0, "lindqvist statement usd --json")
	require.Contains(t, statement, "invoice")
	require.NotContains(t, statement, "is_memo_unreadable")
}

func TestRunbookInvalidatesAStolenIdentityKey(t *testing.T) {
	c := startCompromise(t, "--nodes 4 --secondaries 1", 0, 4)
	nodes, thief := c.memberNodes, c.createMachine()
	thief.runScript(0, c.runbook.findBlock("keygen rotate")+`cp "$STOLEN_KEY" keys/identity.key`, "STOLEN_KEY="+nodes[0].getKeyPath(config.PurposeIdentity))
	// Two nodes with one identity key would replace each other's connections, so only one runs at a time.
	nodes[0].stopNode(syscall.SIGTERM)
	c.memberNodes = nodes[1:]
	c.stealIdentityKey(thief)
	c.stealTokenAndCounterLegs(c.createToken(thief.client, "unauthorized"))
	thief.stopNode(syscall.SIGKILL)
	c.memberNodes = nodes

	c.rotateKeys("identity")
	c.replaceAllTokens()
	c.invalidateCounterLegs()
	c.requireRecovery()
}

// registerUnauthorizedSecondary uses the member's administration key to open a proposal, and to register a secondary node
// that creates a token. It returns the thief's machine and the proposal's hash.
func (c *compromise) registerUnauthorizedSecondary() (thief *operator, proposalHash string) {
	primary, thief := c.memberNodes[0], c.createMachine()
	thief.keyPath = primary.keyPath
	c.stealAdministrationKey(thief, "CHF")
	thief.runScript(0, `lindqvist keygen secondary --member "$MEMBER" --address "$ADDRESS"`)
	c.runOfflineAction(thief, offlineUpdateCommand+`--key "$KEY" --keys secondary.json`)
	c.counterparty.runBlock("export-epochs")
	c.counterparty.sendFiles([]*operator{thief}, "epochs.json")
	keySource := c.createMachine()
	keySource.runScript(0, c.runbook.findBlock("keygen rotate")+`cp keys/payment.key keys/memo.key "$THIEF/keys"`, "THIEF="+thief.directory)
	thief.runBlock("init --epochs")
	c.stealIdentityKey(thief)
	c.stealTokenAndCounterLegs(c.createToken(thief.client, "unauthorized"))
	thief.stopNode(syscall.SIGKILL)
	return thief, findProposalHash(c.t, c.counterparty.runBlock("governance list\n"))
}

const administrationKeygenCommand = "lindqvist keygen rotate --administration-key second.key --output administration.json"

func TestRunbookInvalidatesAStolenAdministrationKey(t *testing.T) {
	c := startCompromise(t, "--nodes 4", 0)
	primary := c.memberNodes[0]
	_, proposalHash := c.registerUnauthorizedSecondary()

	primary.runScript(0, administrationKeygenCommand)
	c.runAction("update --keys administration.json --new-key second.key")
	primary.keyPath = "second.key"
	devnettest.RequireText(t, primary.runBlock("governance list\n"), proposalHash, "Votes: 0 of", primary.Member+"/1")
	c.runAction("withdraw " + proposalHash)
	c.removeSecondary()
	c.replaceAllTokens()
	c.invalidateCounterLegs()
	c.requireRecovery()
}

func TestRunbookInvalidatesAThiefsAdministrationKeyByVote(t *testing.T) {
	c := startCompromise(t, "--nodes 5", 4)
	primary, others := c.memberNodes[0], c.cooperative[:4]
	thief, proposalHash := c.registerUnauthorizedSecondary()
	thief.runScript(0, administrationKeygenCommand+" payment; mv keys/rotated/payment-*.key keys/payment.key")
	c.runOfflineAction(thief, offlineUpdateCommand+`--key "$KEY" --keys administration.json --new-key second.key`)
	thief.keyPath = thief.directory + "/second.key"
	c.stealAdministrationKey(thief, "JPY")
	c.stealPaymentKey(thief)

	waitForEpoch(others, c.counterparty.getEpoch())
	others.enactChange("--suspend " + primary.Member)
	primary.keyPath = "second.key"
	primary.runScript(0, administrationKeygenCommand+" identity consensus payment memo")
	primary.sendFiles(others[:1], "administration.json")
	restartNodes(primary)
	others.enactChange("--replace-keys " + primary.Member + "=administration.json")
	c.waitForLedgerOf(others[0])
	c.removalEpoch = primary.getEpoch()
	primary.installRotatedKeys()
	c.replaceAllTokens()
	others.enactChange("--reinstate " + primary.Member)
	c.waitForLedgerOf(others[0])
	c.runAction("withdraw " + proposalHash)
	c.requireRecovery()
}

// recoverFromMachineTheft steals the secrets of machine, and follows "A compromised machine" with excludeMachine as its step 2.
func (c *compromise) recoverFromMachineTheft(machine *operator, excludeMachine func()) {
	c.stealMachine(machine)

	machine.stopNode(syscall.SIGKILL)
	c.runOfflineAction(machine, machine.findBlock("revoke-payment-key"))
	excludeMachine()
	c.replaceAllTokens()
	c.rotateKeys("payment memo")
	c.requireRecovery()
}

func TestNoTokenOfACompromisedSecondaryOutlastsTheRunbook(t *testing.T) {
	c := startCompromise(t, "--nodes 4 --secondaries 1", 0, 4)
	c.recoverFromMachineTheft(c.memberNodes[1], func() {
		c.memberNodes = c.memberNodes[:1]
		c.waitForLedgerOf(c.counterparty)
		c.removeSecondary()
	})
}

func TestRunbookReplacesACompromisedPrimaryWithItsSecondary(t *testing.T) {
	c := startCompromise(t, "--nodes 4 --secondaries 1", 0, 4)
	c.recoverFromMachineTheft(c.memberNodes[0], func() {
		c.memberNodes = c.memberNodes[1:]
		c.waitForLedgerOf(c.counterparty)
		c.runAction("promote-secondary 1")
		c.removeSecondary()
	})
}

func TestRunbookReplacesACompromisedPrimaryWithANewMachine(t *testing.T) {
	c := startCompromise(t, "--nodes 4", 0)
	primary, replacement := c.memberNodes[0], c.createMachine()
	c.recoverFromMachineTheft(primary, func() {
		replacement.runScript(0, c.runbook.findBlock("keygen rotate")+`cp "$OLD_KEY" old.key`, "OLD_KEY="+primary.keyPath)
		c.runOfflineAction(replacement, offlineUpdateCommand+`--key old.key --keys new-keys.json --new-key "$KEY" --address "$ADDRESS"`)
		c.memberNodes = []*operator{replacement}
		restartNodes(replacement)
	})
}
