package faulttest

import (
	"context"
	"fmt"
	"os"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/tools/devnet"
	"github.com/lindqvist-cooperative/ledger/internal/tools/devnet/devnettest"
	"github.com/lindqvist-cooperative/ledger/receipt"
)

// The further nodes of the upgrade from release 0.4.0.
const (
	outdatedIndex = upgradedMemberCount     // It still runs that release at the activation.
	voterIndex    = upgradedMemberCount + 1 // It completes the two thirds of the members.
	strandedIndex = upgradedMemberCount + 2 // The secondary node of the issuer, which is down during the activation.
)

// pendingOperation is a request that a node accepts before the activation, and whose repeat has the outcome expected after it.
type pendingOperation struct {
	name     string
	expected client.Status
	submit   func(options client.Options) (client.Operation, error)
}

func newPendingOperation[T any](r *upgradeRun, name string, expected client.Status,
	submit func(context.Context, T, client.Options) (client.Operation, error), request T) pendingOperation {
	return pendingOperation{name, expected, func(options client.Options) (client.Operation, error) {
		return submit(newContext(r.t), request, options)
	}}
}

// payIssuer pays an account of member 0 from the node with index, and returns once the stranded node has the entry.
func (r *upgradeRun) payIssuer(index int, account string, options client.Options, expected client.Status) client.TransferRequest {
	transfer := newTransfer(0)
	transfer.CreditAccount = account
	r.requireTransfer(index, transfer, options, expected)
	_, err := r.retryingClients[strandedIndex].GetTransfer(newContext(r.t), r.Nodes[index].Member, transfer.ID, untilReserved)
	require.NoError(r.t, err)
	return transfer
}

// prepareOperations commits what the operations of every kind refer to, and returns those operations, for the stranded node.
func (r *upgradeRun) prepareOperations() (operations []pendingOperation, accepted, refused client.TransferRequest) {
	node, issuer, debtor := r.retryingClients[strandedIndex], r.Nodes[0].Member, r.Nodes[2].Member
	requireFinal := func(operation client.Operation, err error) {
		r.t.Helper()
		require.NoError(r.t, err)
		require.Equal(r.t, client.StatusFinal, operation.Status)
	}
	requireFinal(node.OpenAccount(newContext(r.t), client.OpenAccountRequest{ID: uuid.NewString(), Account: "screened", Currency: "USD"}, untilTerminal))
	requireFinal(node.SetAccountPolicy(newContext(r.t), client.AccountPolicyRequest{ID: uuid.NewString(), Account: "screened", Incoming: "require_acceptance"}, untilTerminal))
	issuance := client.IssueRequest{ID: uuid.NewString(), Creditor: issuer, CreditAccount: "usd", Amount: "5", Currency: "USD"}
	requireFinal(node.IssueMoney(newContext(r.t), issuance, untilTerminal))
	accepted, refused = r.payIssuer(2, "screened", untilReserved, client.StatusReserved), r.payIssuer(2, "screened", untilReserved, client.StatusReserved)
	returned, recalled, recalledByDebtor := r.payIssuer(2, "usd", untilTerminal, client.StatusFinal), newTransfer(2), r.payIssuer(2, "usd", untilTerminal, client.StatusFinal)
	r.requireTransfer(strandedIndex, recalled, untilTerminal, client.StatusFinal)
	recallID := uuid.NewString()
	requireFinal(r.retryingClients[2].RecallTransfer(newContext(r.t), client.RecallRequest{ID: recallID, OriginalID: recalledByDebtor.ID, Reason: "DUPL"}, untilTerminal))
	requireFinal(node.GetTransfer(newContext(r.t), debtor, recallID, untilTerminal))

	exchange := client.ExchangeRequest{TransferRequest: newTransfer(2), CounterLeg: client.CounterLeg{DebitAccount: "eur", CreditAccount: "eur", Amount: "1", Currency: "EUR"}}
	exchange.ExpiresAt = time.Now().Add(20 * time.Minute).Truncate(time.Millisecond)
	var err error
	exchange.CounterLeg, err = r.retryingClients[2].SignCounterLeg(newContext(r.t), client.ExchangeOffer{Debtor: issuer, ExchangeRequest: exchange})
	require.NoError(r.t, err)
	issuance.ID = uuid.NewString()
	const final = client.StatusFinal
	return []pendingOperation{
		newPendingOperation(r, "transfer", final, node.SubmitTransfer, newTransfer(1)),
		newPendingOperation(r, "unfunded transfer", client.StatusRejected, node.SubmitTransfer, newUnfundedTransfer()),
		newPendingOperation(r, "exchange", final, node.SubmitExchange, exchange),
		newPendingOperation(r, "issuance", final, node.IssueMoney, issuance),
		newPendingOperation(r, "redemption", final, node.RedeemMoney, client.RedeemRequest{ID: uuid.NewString(), DebitAccount: "usd", Amount: "2", Currency: "USD"}),
		newPendingOperation(r, "account", final, node.OpenAccount, client.OpenAccountRequest{ID: uuid.NewString(), Account: "new", Currency: "USD"}),
		newPendingOperation(r, "policy", final, node.SetAccountPolicy, client.AccountPolicyRequest{ID: uuid.NewString(), Account: "eur", Incoming: "automatic"}),
		newPendingOperation(r, "note", final, node.SubmitNote, client.NoteRequest{ID: uuid.NewString()}),
		newPendingOperation(r, "acceptance", final, node.AcceptTransfer, client.AcceptanceRequest{ID: uuid.NewString(), OriginalDebtor: debtor, OriginalID: accepted.ID}),
		newPendingOperation(r, "refusal", final, node.RefuseTransfer, client.RefusalRequest{ID: uuid.NewString(), OriginalDebtor: debtor, OriginalID: refused.ID, Reason: "AC04"}),
		newPendingOperation(r, "return", final, node.ReturnTransfer, client.ReturnRequest{ID: uuid.NewString(), OriginalDebtor: debtor, OriginalID: returned.ID, Amount: "1", Reason: "FOCR"}),
		newPendingOperation(r, "recall", final, node.RecallTransfer, client.RecallRequest{ID: uuid.NewString(), OriginalID: recalled.ID, Reason: "DUPL"}),
		newPendingOperation(r, "refusal of a recall", final, node.RefuseTransfer, client.RefusalRequest{ID: uuid.NewString(), OriginalDebtor: debtor, OriginalID: recallID, Reason: "LEGL"}),
		newPendingOperation(r, "cancellation", client.StatusRejected, node.CancelOperation, client.CancellationRequest{ID: uuid.NewString()}),
	}, accepted, refused
}

// strandOperations leaves operations and the ordered rows in the outbox of the stranded node, which it kills.
func (r *upgradeRun) strandOperations(operations []pendingOperation, rows []client.TransferRequest) {
	r.waitForStatus(r.t, strandedIndex, isReady)
	r.killNodes(r.t, 0, 1, 2, 3)
	var group errgroup.Group
	for _, operation := range operations {
		group.Go(func() error {
			if actual, err := operation.submit(client.Options{}); err != nil || actual.Status != client.StatusPending {
				return fmt.Errorf("the %s is %q, expected pending: %w", operation.name, actual.Status, err)
			}
			return nil
		})
	}
	_, err := r.retryingClients[strandedIndex].SubmitOrderedTransfers(newContext(r.t), rows, client.Options{})
	require.NoError(r.t, err)
	require.NoError(r.t, group.Wait())
	r.killNodes(r.t, strandedIndex)
	r.startNodes(r.t, 0, 1, 2, 3)
}

// requireOutdatedNodeExits waits until the node of release 0.4.0 has exited with the request for an upgrade.
func (r *upgradeRun) requireOutdatedNodeExits() {
	devnettest.WaitUntil(r.t, "the exit of the outdated node", func() bool { return r.CheckNodes() != nil })
	require.ErrorContains(r.t, r.CheckNodes(), "upgrade lindqvist")
}

// voteWithReleasedCommand votes for the proposal with hash as the members with indexes, each after the previous vote is final at its node.
func (r *upgradeRun) voteWithReleasedCommand(hash string, indexes ...int) {
	for _, index := range indexes {
		r.sendTransfer(r.t, index, 1)
		r.runReleasedCommand(index, "governance", "vote", "--key="+r.getFile(index, "keys/administration.key"), hash)
	}
}

func (r *upgradeRun) proposeWithReleasedCommand(flag string) (hash string) {
	return regexp.MustCompile(`[0-9a-f]{64}`).FindString(r.runReleasedCommand(0, "governance", "propose", "--key="+r.getFile(0, "keys/administration.key"), flag))
}

// The ledger is older than its duplicate window, so that from the activation on, every undated ID needs an attestation.
func TestNetworkOfRelease040UpgradesAndActivatesVersion5UnderLoad(t *testing.T) {
	t.Parallel()
	r := &upgradeRun{mixedCluster: openClusterOfRelease(t, "0.4.0", devnet.Layout{
		NodeCount: upgradedMemberCount + 2, SecondaryCount: 1, ProtocolVersion: protocol.Version4, StartTime: time.Now().Add(-48 * time.Hour),
		AdjustConfig: removeKeylessPaymentKey,
	})}
	r.buildSigningClient()
	require.NoError(t, r.StartAndWait(newContext(t)))
	r.runReleasedCommand(acceptingIndex, "account", "policy", "usd", "--incoming=require_acceptance")
	waitForRounds, stopLoad := r.startLoad(0, 1, 2)
	for _, index := range []int{1, 0, keylessIndex, 3, voterIndex, 2} {
		waitForRounds()
		r.replaceBinary(r.currentBinary, index)
		r.waitForStatus(t, index, isReady)
	}

	// Release 0.4.0 writes the outbox of the stranded node, and this build sends it on version 5.
	operations, accepted, refused := r.prepareOperations()
	rows := []client.TransferRequest{newTransfer(1), newTransfer(2), newTransfer(1)}
	r.strandOperations(operations, rows)
	r.Nodes[strandedIndex].Command[0] = r.currentBinary
	relayed, expired, pending := newTransfer(1), newTransfer(1), newTransfer(1)
	relayedBatch := r.signTransfer(relayed)
	waitForRounds()
	r.strandTransfers(expired, pending)
	waitForRounds()
	openProposal := r.proposeWithReleasedCommand("--currency=CHF")
	_, err := r.retryingClients[1].CreateToken(newContext(t), client.TokenRequest{Name: "clerk", Scopes: []client.Scope{client.ScopeSubmit}})
	require.NoError(t, err)

	activation := r.proposeWithReleasedCommand(fmt.Sprint("--protocol-version=", protocol.Version5))
	r.voteWithReleasedCommand(activation, 1, 2, 3, voterIndex)
	r.requireOutdatedNodeExits()
	r.Nodes[outdatedIndex].Command[0] = r.currentBinary
	r.startNodes(t, outdatedIndex, keylessIndex, strandedIndex)
	waitForRounds()

	for _, operation := range operations {
		actual, err := operation.submit(untilTerminal)
		require.NoError(t, err, operation.name)
		require.Equal(t, operation.expected, actual.Status, "the %s has the reason %s", operation.name, actual.Reason)
	}
	var positions []uint64
	for _, row := range rows {
		positions = append(positions, *r.requireTransfer(strandedIndex, row, untilTerminal, client.StatusFinal).Position)
	}
	require.True(t, slices.IsSorted(positions), "positions of the rows: %v", positions)
	r.requireTransfer(2, accepted, untilTerminal, client.StatusFinal)
	r.requireTransfer(2, refused, untilTerminal, client.StatusRejected)
	_, err = r.retryingClients[1].SubmitBatch(newContext(t), relayedBatch, untilTerminal)
	require.NoError(t, err)
	r.requireLookup(relayed, client.StatusFinal)
	r.requireLookup(pending, client.StatusFinal)
	expired.ID = r.requireLookup(expired, client.StatusExpired).RetryID
	r.submitSigned(expired, untilTerminal)
	r.requireLookup(expired, client.StatusFinal)
	_, err = r.retryingClients[1].RevokeToken(newContext(t), "clerk")
	require.NoError(t, err)
	r.voteWithReleasedCommand(openProposal, 1, 2, 3, outdatedIndex)
	network, err := r.retryingClients[outdatedIndex].GetNetwork(newContext(t))
	require.NoError(t, err)
	require.EqualValues(t, protocol.Version5, network.ProtocolVersion)
	require.Len(t, network.Currencies, 3)
	stopLoad()
	r.requireReportedPayments()
	r.requireAudit(outdatedIndex)

	genesis, err := os.ReadFile(r.getFile(0, "../genesis.json"))
	require.NoError(t, err)
	document, err := r.retryingClients[2].GetReceipt(newContext(t), r.Nodes[2].Member, accepted.ID, client.Options{})
	require.NoError(t, err)
	proven, err := receipt.Verify(genesis, document)
	require.NoError(t, err)
	require.Equal(t, receipt.StatusFinal, proven.Status)
}
