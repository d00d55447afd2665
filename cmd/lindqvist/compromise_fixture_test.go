package main

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"encoding/json"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/core/receiptbuilder"
	"github.com/lindqvist-cooperative/ledger/internal/platform/loopback"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/memo"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
	"github.com/lindqvist-cooperative/ledger/internal/server/config"
	"github.com/lindqvist-cooperative/ledger/internal/tools/devnet/devnettest"
)

// compromise is a devnet in which secrets of one member are stolen.
type compromise struct {
	cooperative
	t       *testing.T
	ctx     context.Context
	runbook *manual
	// memberNodes are the nodes that the affected member still operates, primary first.
	memberNodes []*operator
	// counterparty is another member. Its node relays what a stolen key signs.
	counterparty *operator
	secretChecks []secretCheck
	// removalEpoch is the epoch that removed the thief's node as a secondary, or 0.
	removalEpoch uint32
}

// secretCheck uses a stolen secret, and requires success if isValid, and otherwise a refusal.
type secretCheck func(isValid bool)

// startCompromise starts a devnet with flags, in which the nodes at nodeIndexes belong to the affected member.
func startCompromise(t *testing.T, flags string, nodeIndexes ...int) *compromise {
	testtier.RequireFull(t)
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), 5*devnettest.Timeout)
	t.Cleanup(cancel)
	c := &compromise{cooperative: startCooperative(t, strings.Fields(flags)...), t: t, ctx: ctx, runbook: readManual(t, "runbook.md")}
	c.counterparty = c.cooperative[1]
	for _, index := range nodeIndexes {
		c.memberNodes = append(c.memberNodes, c.cooperative[index])
		c.cooperative[index].keyPath = c.memberNodes[0].getKeyPath(config.PurposeAdministration)
	}
	return c
}

// addSecretCheck requires that the secret is valid now, and keeps check for requireRecovery.
func (c *compromise) addSecretCheck(check secretCheck) {
	check(true)
	c.secretChecks = append(c.secretChecks, check)
}

// requireRecovery requires that each node of the member pays, and that each stolen secret is refused.
func (c *compromise) requireRecovery() {
	for _, o := range c.memberNodes {
		o.runScript(0, newTransferCommand()+"member-001/usd")
	}
	for _, check := range c.secretChecks {
		check(false)
	}
}

// requirePaymentResult requires a final result if isValid, and otherwise a refusal or rejection with refusalText.
func (c *compromise) requirePaymentResult(isValid bool, result client.Result, refusalText string) {
	c.t.Helper()
	encoded, err := json.Marshal(result)
	require.NoError(c.t, err)
	require.Equal(c.t, isValid, result.Error == nil && result.Status == client.StatusFinal, "%s", encoded)
	if !isValid {
		require.Contains(c.t, string(encoded), refusalText)
	}
}

// requireScriptResult requires that script succeeds if isValid, and otherwise fails with refusalText.
func (o *operator) requireScriptResult(isValid bool, script, refusalText string, variables ...string) {
	o.t.Helper()
	if isValid {
		o.runScript(0, script, variables...)
	} else {
		devnettest.RequireText(o.t, o.runScript(1, script, variables...), refusalText)
	}
}

// stopNode sends signal to the node, if it runs, and waits for its exit.
func (o *operator) stopNode(signal syscall.Signal) {
	if o.process != nil {
		o.PID = o.process.Process.Pid
	}
	if o.PID != 0 {
		signalAndWait(o.t, o.Node, signal)
	}
	o.process, o.PID = nil, 0
}

func restartNodes(operators ...*operator) {
	for _, o := range operators {
		o.stopNode(syscall.SIGTERM)
		o.startNode()
	}
	for _, o := range operators {
		o.waitUntilReady()
	}
}

// waitForLedgerOf returns once the member's nodes and the counterparty have every entry that source has.
func (c *compromise) waitForLedgerOf(source *operator) {
	expected, err := source.client.GetStatus(c.ctx)
	require.NoError(c.t, err)
	for _, o := range append([]*operator{c.counterparty}, c.memberNodes...) {
		o.waitForStatus("the ledger of "+source.GetName(), func(status client.StatusReport) bool {
			return status.State == client.NodeReady && status.Checkpoint.Slot >= expected.Checkpoint.Slot
		})
	}
}

// runAction runs `lindqvist governance` with arguments at the member's first node.
func (c *compromise) runAction(arguments string) {
	c.memberNodes[0].runGovernance(0, arguments)
	c.waitForLedgerOf(c.memberNodes[0])
}

// runOfflineAction runs signCommand, which turns state.json into action.json, and submits through the counterparty.
func (c *compromise) runOfflineAction(signer *operator, signCommand string) {
	c.counterparty.runBlock("list --json")
	c.counterparty.sendFiles([]*operator{signer}, "state.json")
	signer.runScript(0, "rm -f action.json; "+signCommand)
	signer.sendFiles([]*operator{c.counterparty}, "action.json")
	c.counterparty.runBlock("governance submit")
}

const offlineUpdateCommand = `lindqvist governance update --force --state state.json --output action.json `

func reserveAddress(t *testing.T) string {
	ports := loopback.NewPortReservations()
	t.Cleanup(ports.ReleaseAll)
	address, err := ports.ReserveFreeAddress()
	require.NoError(t, err)
	return address
}

// createMachine returns an operator of the member with free addresses and only the genesis files.
func (c *compromise) createMachine() *operator {
	o := &operator{manual: c.counterparty.manual, directory: c.t.TempDir(), address: reserveAddress(c.t), keyPath: filepath.Join(c.t.TempDir(), "administration.key")}
	o.Member, o.APIURL = c.memberNodes[0].Member, "http://"+reserveAddress(c.t)
	o.runScript(0, `cp "$DEVNET/genesis.json" "$DEVNET/opening-balances.csv" .`, "DEVNET="+filepath.Dir(c.counterparty.directory))
	return o
}

func (o *operator) getKeyPath(purpose config.Purpose) string {
	return config.GetKeyPath(filepath.Join(o.directory, config.KeyDirectoryName), purpose)
}

func newTransferRequest(creditor string, lifetime time.Duration) client.TransferRequest {
	return client.TransferRequest{
		ID: uuid.NewString(), DebitAccount: "usd", Creditor: creditor, CreditAccount: "usd", Amount: "1", Currency: "USD",
		ExpiresAt: time.Now().Add(lifetime).Truncate(time.Second),
	}
}

// createToken creates a token with the scopes to pay, read and operate, and returns its secret once the member's nodes have it.
func (c *compromise) createToken(creator *client.Client, name string) string {
	token, err := creator.CreateToken(c.ctx, client.TokenRequest{
		Name: name, Scopes: []client.Scope{client.ScopeRead, client.ScopeReadMemos, client.ScopeSubmit, client.ScopeOperate},
	})
	require.NoError(c.t, err)
	for _, o := range c.memberNodes {
		devnettest.WaitUntil(c.t, "the token "+name+" at "+o.GetName(), func() bool {
			tokens, err := o.client.ListTokens(c.ctx)
			return err == nil && slices.ContainsFunc(tokens, func(token client.Token) bool { return token.Name == name })
		})
	}
	return token.Secret
}

func (o *operator) newTokenClient(secret string) *client.Client {
	node := o.Node
	node.APIToken = secret
	return devnettest.NewClient(o.t, node, nil)
}

// stealToken checks that secret pays and reads at each node of the member.
func (c *compromise) stealToken(secret string) {
	c.addSecretCheck(func(isValid bool) {
		for _, o := range c.memberNodes {
			for _, command := range []string{newTransferCommand() + "member-001/usd", "lindqvist statement usd"} {
				o.requireScriptResult(isValid, command, client.CodeUnauthenticated, "LINDQVIST_API_TOKEN="+secret)
			}
		}
	})
}

// stealTokenAndCounterLegs is stealToken, and also checks exchanges whose counter legs the token signs now.
func (c *compromise) stealTokenAndCounterLegs(secret string) {
	c.stealToken(secret)
	signExchange := func() client.ExchangeRequest {
		exchange := client.ExchangeRequest{
			TransferRequest: newTransferRequest(c.memberNodes[0].Member, 30*time.Minute),
			CounterLeg:      client.CounterLeg{DebitAccount: "eur", CreditAccount: "eur", Amount: "1000", Currency: "EUR"},
		}
		var err error
		exchange.CounterLeg, err = c.memberNodes[0].newTokenClient(secret).SignCounterLeg(c.ctx, client.ExchangeOffer{Debtor: c.counterparty.Member, ExchangeRequest: exchange})
		require.NoError(c.t, err)
		return exchange
	}
	exchangeByValidity := map[bool]client.ExchangeRequest{true: signExchange(), false: signExchange()}
	c.addSecretCheck(func(isValid bool) {
		result, err := c.counterparty.client.SubmitExchange(c.ctx, exchangeByValidity[isValid], client.Options{Wait: true})
		require.NoError(c.t, err)
		refusalText := "the counter leg is not signed"
		if result.Reason == "DS02" { // The payment key is unchanged.
			refusalText = "a revoked API token requested the operation or its counter leg"
		}
		c.requirePaymentResult(isValid, client.Result{Operation: &result}, refusalText)
	})
}

// stealPaymentKey checks that the payment key of source pays through the counterparty's node.
func (c *compromise) stealPaymentKey(source *operator) {
	seed, err := config.ReadSigningKey(source.getKeyPath(config.PurposePayment))
	require.NoError(c.t, err)
	network, err := c.counterparty.client.GetNetwork(c.ctx)
	require.NoError(c.t, err)
	signer, err := client.NewSigner(network, source.Member, ed25519.NewKeyFromSeed(seed[:]))
	require.NoError(c.t, err)
	c.addSecretCheck(func(isValid bool) {
		batches, err := signer.SignTransfers(newTransferRequest(c.counterparty.Member, 30*time.Minute))
		require.NoError(c.t, err)
		results, err := c.counterparty.client.SubmitBatch(c.ctx, batches[0], client.Options{Wait: true})
		require.NoError(c.t, err)
		c.requirePaymentResult(isValid, results[0], "no authority")
	})
}

// readNetwork returns the network in epoch 0, and the index of the affected member.
func (c *compromise) readNetwork() (*protocol.Network, protocol.MemberIndex) {
	genesis, err := config.ReadGenesis(filepath.Join(c.counterparty.directory, "..", "genesis.json"))
	require.NoError(c.t, err)
	network := protocol.NewNetwork(genesis)
	member, _ := network.GetCurrentEpoch().FindMember(c.memberNodes[0].Member)
	return network, member
}

// payAndFetchReceipt sends a transfer with a memo, and returns its receipt, in which the memo stays encrypted.
func (o *operator) payAndFetchReceipt(creditor *operator) (document receiptbuilder.Document) {
	id := uuid.NewString()
	o.runScript(0, transferCommand+creditor.Member+"/usd --memo invoice --id $ID; lindqvist receipt --output $ID.json $ID", "ID="+id)
	require.NoError(o.t, json.Unmarshal(readFile(o.t, o.directory, id+".json"), &document))
	return document
}

// stealMemoKey checks that the memo key of source decrypts a new outgoing and a new incoming memo.
func (c *compromise) stealMemoKey(source *operator) {
	key, err := config.ReadMemoKey(source.getKeyPath(config.PurposeMemo))
	require.NoError(c.t, err)
	network, member := c.readNetwork()
	keys := &network.GetCurrentEpoch().Members[member].Keys
	keys.Memo = append(keys.Memo, keys.Memo[0]) // The keyring then tries the stolen key on generation 1 too.
	keyring, err := memo.NewKeyring(network, member, [][32]byte{key})
	require.NoError(c.t, err)
	c.addSecretCheck(func(isValid bool) {
		for _, document := range []receiptbuilder.Document{c.memberNodes[0].payAndFetchReceipt(c.counterparty), c.counterparty.payAndFetchReceipt(c.memberNodes[0])} {
			operation, err := codec.Decode(document.Proof.Operation, protocol.ReadOperation)
			require.NoError(c.t, err)
			plaintext, err := keyring.Open(&operation)
			require.Equal(c.t, isValid, string(plaintext) == "invoice", "plaintext %q, error %v", plaintext, err)
		}
	})
}

// stealConsensusKey checks that a vote by the consensus key of source counts toward the quorum of a new checkpoint.
func (c *compromise) stealConsensusKey(source *operator) {
	seed, err := config.ReadSigningKey(source.getKeyPath(config.PurposeConsensus))
	require.NoError(c.t, err)
	network, member := c.readNetwork()
	c.addSecretCheck(func(isValid bool) {
		document := c.counterparty.payAndFetchReceipt(source)
		certificate, err := codec.Decode(document.Proof.Certificate, protocol.ReadCertificate)
		require.NoError(c.t, err)
		// The vote replaces the member's signature, or the first if the member has none.
		index := max(0, slices.IndexFunc(certificate.Signatures, func(signature protocol.VoteSignature) bool { return signature.Signer == member }))
		certificate.Signatures[index] = protocol.SignVote(network.GenesisHash, member, protocol.NewSigner(seed), certificate.Statement).VoteSignature
		slices.SortFunc(certificate.Signatures, func(a, b protocol.VoteSignature) int { return cmp.Compare(a.Signer, b.Signer) })
		document.Proof.Certificate = certificate.AppendTo(nil)
		encoded, err := json.Marshal(document)
		require.NoError(c.t, err)
		c.counterparty.requireScriptResult(isValid, `printf %s "$RECEIPT" > receipt.json; lindqvist receipt verify --genesis ../genesis.json receipt.json`,
			"invalid signature", "RECEIPT="+string(encoded))
	})
}

// stealIdentityKey checks that the node of machine, which it starts unless it runs, receives the current ledger from its peers.
func (c *compromise) stealIdentityKey(machine *operator) {
	c.addSecretCheck(func(isValid bool) {
		if machine.PID == 0 && machine.process == nil {
			machine.startNode()
		}
		if isValid {
			machine.waitUntilReady()
			return
		}
		if c.removalEpoch > 0 { // A removed node may read the ledger up to its removal.
			waitForEpoch([]*operator{machine}, c.removalEpoch)
		} else {
			devnettest.WaitUntil(c.t, "the refusal of the stolen identity key", func() bool {
				peers, err := machine.client.GetPeers(c.ctx)
				return err == nil && slices.ContainsFunc(peers, func(peer client.Peer) bool { return strings.Contains(peer.LastError, "bad certificate") })
			})
		}
		c.counterparty.runScript(0, newTransferCommand()+machine.Member+"/usd")
		require.Less(c.t, machine.getEpoch(), c.counterparty.getEpoch())
		machine.stopNode(syscall.SIGKILL)
	})
}

// stealAdministrationKey checks that the key of source proposes currency through the counterparty's node.
func (c *compromise) stealAdministrationKey(source *operator, currency string) {
	variables := []string{"KEY=" + source.keyPath, "CURRENCY=" + currency}
	c.counterparty.runScript(0, "lindqvist governance list --json > $CURRENCY-state.json", variables...)
	c.addSecretCheck(func(isValid bool) {
		c.counterparty.runScript(0, `rm -f action.json; lindqvist governance propose --key "$KEY" --currency $CURRENCY --state $CURRENCY-state.json --output action.json`, variables...)
		c.counterparty.requireScriptResult(isValid, "lindqvist governance submit action.json", "no authority")
	})
}

// stealMachine checks every secret on the machine of a node, and a token that it creates.
func (c *compromise) stealMachine(machine *operator) {
	c.stealToken(machine.APIToken)
	c.stealTokenAndCounterLegs(c.createToken(machine.client, "planted"))
	c.stealPaymentKey(machine)
	c.stealMemoKey(machine)
	c.stealIdentityKey(machine)
	if !machine.IsSecondary {
		c.stealConsensusKey(machine)
	}
}

// replaceAllTokens follows the runbook's "Replacing all tokens". The script that revokes them must exit with expectedCode.
func (c *compromise) replaceAllTokens() {
	for _, o := range c.memberNodes {
		o.runScript(0, c.runbook.findBlock("api.token.new"))
		restartNodes(o)
	}
	for _, o := range c.memberNodes {
		o.runScript(0, c.runbook.findBlock("lindqvist token revoke"))
		require.NotContains(c.t, o.runScript(0, "lindqvist token list"), " valid ")
	}
}

func (c *compromise) removeSecondary() {
	c.runAction("remove-secondary 1")
	c.removalEpoch = c.counterparty.getEpoch()
}

// rotateKeys follows "Rotating keys" in governance.md for the space-separated purposes.
func (c *compromise) rotateKeys(purposes string) {
	primary, arguments := c.memberNodes[0], "update --keys new-keys.json"
	primary.runScript(0, "rm -f new-keys.json; lindqvist keygen rotate --output new-keys.json "+purposes)
	restartNodes(primary)
	for _, secondary := range c.memberNodes[1:] {
		secondary.runScript(0, `mkdir -p keys/rotated; find "$SOURCE/keys/rotated" \( -name 'payment-*' -o -name 'memo-*' \) -exec cp -p {} keys/rotated \;`, "SOURCE="+primary.directory)
		restartNodes(secondary)
		secondary.runBlock("list --json")
		arguments += " --other-node-state ../" + secondary.GetName() + "/state.json"
	}
	c.runAction(arguments)
	for _, o := range c.memberNodes {
		o.installRotatedKeys()
	}
}

// installRotatedKeys moves each new signing key over the old file.
func (o *operator) installRotatedKeys() {
	o.runScript(0, `for purpose in identity consensus payment; do find keys/rotated -name "$purpose-*" -exec mv {} keys/$purpose.key \; ; done`)
}

func (o *operator) hasEmptyOutbox() bool {
	return strings.Contains(fetchWithoutToken(o.t, o.APIURL+"/metrics", http.StatusOK), "\nlindqvist_outbox_operations 0\n")
}

// invalidateCounterLegs follows "Stopping a thief's pending payments", after a node has listed a counter leg.
func (c *compromise) invalidateCounterLegs() {
	require.True(c.t, slices.ContainsFunc(c.memberNodes, func(o *operator) bool {
		page, err := o.client.ReadAcceptedOffers(c.ctx, "")
		require.NoError(c.t, err)
		return len(page.Offers) > 0
	}), "no node of the member lists a counter leg")
	c.runAction("revoke-payment-key")
	c.rotateKeys("payment")
}
