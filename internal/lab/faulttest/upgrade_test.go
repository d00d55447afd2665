package faulttest

import (
	"context"
	"crypto"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/server/config"
	"github.com/lindqvist-cooperative/ledger/internal/tools/devnet"
	"github.com/lindqvist-cooperative/ledger/internal/tools/devnet/devnettest"
	"github.com/lindqvist-cooperative/ledger/receipt"
)

// The members of an upgradeRun. The first four are the signers, and member 0 has a secondary node.
const (
	acceptingIndex      = 3 // Its account requires acceptance.
	keylessIndex        = 4 // Its node has no payment key, and is down during the activation.
	upgradedMemberCount = 5
)

var untilTerminal, untilReserved = client.Options{Wait: true}, client.Options{Wait: true, SkipDecisions: true}

// upgradeRun is a ledger that starts on an earlier release, with the terminal statuses that its nodes have reported.
type upgradeRun struct {
	*mixedCluster
	signingClient string
	// statuses maps the ID of each transfer to its last terminal client.Status.
	statuses sync.Map
}

// submitTransfer records a terminal status, and fails unless the status is one of expected.
func (r *upgradeRun) submitTransfer(ctx context.Context, index int, transfer client.TransferRequest, options client.Options, expected ...client.Status) (client.Operation, error) {
	actual, err := r.retryingClients[index].SubmitTransfer(ctx, transfer, options)
	if err != nil || !slices.Contains(expected, actual.Status) {
		return actual, fmt.Errorf("transfer %s at node %d is %s %s, expected one of %v: %w", transfer.ID, index, actual.Status, actual.Reason, expected, err)
	}
	if actual.Status.IsTerminal() {
		r.statuses.Store(transfer.ID, actual.Status)
	}
	return actual, nil
}

func (r *upgradeRun) requireTransfer(index int, transfer client.TransferRequest, options client.Options, expected client.Status) client.Operation {
	r.t.Helper()
	actual, err := r.submitTransfer(newContext(r.t), index, transfer, options, expected)
	require.NoError(r.t, err)
	return actual
}

func newUnfundedTransfer() client.TransferRequest {
	transfer := newTransfer(1)
	transfer.Amount = "90000000"
	return transfer
}

func (r *upgradeRun) acceptTransfer(ctx context.Context, debtor, id string) error {
	_, err := r.retryingClients[acceptingIndex].GetTransfer(ctx, debtor, id, untilReserved)
	if err == nil {
		_, err = r.retryingClients[acceptingIndex].AcceptTransfer(ctx, client.AcceptanceRequest{ID: uuid.NewString(), OriginalDebtor: debtor, OriginalID: id}, untilTerminal)
	}
	return err
}

// sendRound makes one unfunded transfer, one plain transfer and one accepted transfer with a memo, at the node with index.
func (r *upgradeRun) sendRound(ctx context.Context, index int) error {
	ctx, cancel := context.WithTimeout(ctx, devnettest.Timeout)
	defer cancel()
	reserved := newTransfer(acceptingIndex)
	reserved.Memo = "Invoice 17"
	_, err := r.submitTransfer(ctx, index, newUnfundedTransfer(), untilTerminal, client.StatusRejected)
	if err != nil {
		return err
	}
	if _, err = r.submitTransfer(ctx, index, newTransfer(1), untilTerminal, client.StatusFinal); err != nil {
		return err
	}
	if _, err = r.submitTransfer(ctx, index, reserved, untilReserved, client.StatusReserved); err != nil {
		return err
	}
	if err = r.acceptTransfer(ctx, r.Nodes[index].Member, reserved.ID); err != nil {
		return err
	}
	_, err = r.submitTransfer(ctx, index, reserved, untilTerminal, client.StatusFinal)
	return err
}

// sendReleasedRound pays member 0 from the node with index with the command and the signing client of the earlier release, and
// returns the first payment with that command.
func (r *upgradeRun) sendReleasedRound(ctx context.Context, index int) error {
	ctx, cancel := context.WithTimeout(ctx, devnettest.Timeout)
	defer cancel()
	node, commandID, signedID, returnID := r.Nodes[index], uuid.NewString(), uuid.NewString(), uuid.NewString()
	err := r.repeatReleasedCommand(ctx, index, "transfer", "--id="+commandID, "--from=usd", "--to=member-000/usd", "--amount=1", "--currency=USD")
	if err != nil {
		return err
	}
	status, err := runExecutable(ctx, r.signingClient, node.APIURL, node.APIToken, r.getFile(index, "keys/payment.key"), signedID)
	if err != nil || status != string(client.StatusFinal) {
		return fmt.Errorf("signed transfer %s is %q, expected final: %w", signedID, status, err)
	}
	if _, err = r.retryingClients[0].GetTransfer(ctx, node.Member, commandID, untilTerminal); err != nil {
		return err
	}
	if err = r.repeatReleasedCommand(ctx, 0, "transfer", "return", "--id="+returnID, "--amount=1", "--reason=FOCR", node.Member+"/"+commandID); err != nil {
		return err
	}
	for _, id := range []string{commandID, signedID, returnID} {
		r.statuses.Store(id, client.StatusFinal)
	}
	return nil
}

// repeatReleasedCommand runs the command again while its node restarts, as the command's error tells a user to.
func (r *upgradeRun) repeatReleasedCommand(ctx context.Context, index int, arguments ...string) error {
	isRepeatable := regexp.MustCompile("repeat the command|connection refused|the node is syncing")
	for ticks := time.Tick(100 * time.Millisecond); ; <-ticks {
		output, err := r.runCommand(ctx, r.releasedBinary, index, arguments...)
		if err == nil || !isRepeatable.MatchString(output) {
			return err
		}
	}
}

// buildSigningClient builds testdata/signing-client in the module of the previous release.
func (r *upgradeRun) buildSigningClient() {
	source, err := filepath.Abs("testdata/signing-client/main.go")
	require.NoError(r.t, err)
	r.signingClient = filepath.Join(r.t.TempDir(), "signing-client")
	_, err = runExecutable(r.t.Context(), "go", "build", "-C", filepath.Dir(filepath.Dir(r.releasedBinary)), "-o", r.signingClient, source)
	require.NoError(r.t, err)
}

// startLoad returns a function that waits for two more rounds of every worker, and one that ends the load.
func (r *upgradeRun) startLoad(indexes ...int) (waitForRounds, stopLoad func()) {
	const workerCount = 3
	var isStopped atomic.Bool
	workerNodes := slices.Repeat(indexes, workerCount+1) // The first worker of each node uses the previous release.
	roundCounts := make([]atomic.Int64, len(workerNodes))
	group, ctx := errgroup.WithContext(r.t.Context())
	for worker, index := range workerNodes {
		sendRound := r.sendRound
		if worker < len(indexes) {
			sendRound = r.sendReleasedRound
		}
		group.Go(func() (err error) {
			for ; err == nil && !isStopped.Load(); roundCounts[worker].Add(1) {
				err = sendRound(ctx, index)
			}
			return err
		})
	}
	stopLoad = func() {
		isStopped.Store(true)
		require.NoError(r.t, group.Wait())
	}
	r.t.Cleanup(func() { _ = group.Wait() }) // The test's context has ended.
	return func() {
		var minCounts []int64
		for worker := range roundCounts {
			minCounts = append(minCounts, roundCounts[worker].Load()+2)
		}
		for worker, minCount := range minCounts {
			devnettest.WaitUntil(r.t, "rounds of the load", func() bool { return ctx.Err() != nil || roundCounts[worker].Load() >= minCount })
		}
		if ctx.Err() != nil {
			stopLoad()
		}
	}, stopLoad
}

// signTransfer returns a batch with transfer that the client of the keyless member signs.
func (r *upgradeRun) signTransfer(transfer client.TransferRequest) client.SignedBatch {
	r.t.Helper()
	keyPEM, err := os.ReadFile(r.getFile(keylessIndex, "keys/payment.key"))
	require.NoError(r.t, err)
	block, _ := pem.Decode(keyPEM)
	key, err := x509.ParsePKCS8PrivateKey(block.Bytes)
	require.NoError(r.t, err)
	network, err := r.retryingClients[keylessIndex].GetNetwork(newContext(r.t))
	require.NoError(r.t, err)
	signer, err := client.NewSigner(network, network.Member, key.(crypto.Signer))
	require.NoError(r.t, err)
	batches, err := signer.SignTransfers(transfer)
	require.NoError(r.t, err)
	return batches[0]
}

// submitSigned sends the result of signTransfer to the keyless node.
func (r *upgradeRun) submitSigned(transfer client.TransferRequest, options client.Options) client.Operation {
	r.t.Helper()
	results, err := r.retryingClients[keylessIndex].SubmitBatch(newContext(r.t), r.signTransfer(transfer), options)
	require.NoError(r.t, err)
	require.Nil(r.t, results[0].Error)
	return *results[0].Operation
}

// strandTransfers leaves transfers in the outbox of the keyless node, which it kills. All but the last expire before any producer has them.
func (r *upgradeRun) strandTransfers(transfers ...client.TransferRequest) {
	r.waitForStatus(r.t, keylessIndex, isReady)
	r.killNodes(r.t, 0, 1, 2, 3)
	expiresAt := time.Now().Add(time.Second)
	for index, transfer := range transfers {
		if index < len(transfers)-1 {
			transfer.ExpiresAt = expiresAt
		}
		require.Equal(r.t, client.StatusPending, r.submitSigned(transfer, client.Options{}).Status)
	}
	r.killNodes(r.t, keylessIndex)
	time.Sleep(time.Until(expiresAt))
	r.startNodes(r.t, 0, 1, 2, 3)
}

// requireLookup waits for the terminal status of a transfer of the keyless member.
func (r *upgradeRun) requireLookup(transfer client.TransferRequest, expected client.Status) client.Operation {
	r.t.Helper()
	actual, err := r.retryingClients[keylessIndex].GetTransfer(newContext(r.t), devnet.GetMemberName(keylessIndex), transfer.ID, untilTerminal)
	require.NoError(r.t, err)
	require.Equal(r.t, expected, actual.Status)
	r.statuses.Store(transfer.ID, actual.Status)
	return actual
}

// requireReportedPayments requires one ledger at every node, which pays each ID once if it was reported final, and otherwise never.
func (r *upgradeRun) requireReportedPayments() {
	entryCount := *r.sendTransfer(r.t, 0, 1).Position
	entries := r.readLedger(r.t, 0, entryCount)
	for index := range r.Nodes {
		require.True(r.t, slices.EqualFunc(entries, r.readLedger(r.t, index, entryCount), func(left, right client.Entry) bool {
			return left.OperationHash == right.OperationHash && left.Outcome == right.Outcome
		}), "the ledger of node %d", index)
	}
	paymentCounts := map[string]int{}
	for _, entry := range entries {
		if entry.Status == client.StatusFinal && (entry.Type == "transfer" || entry.Type == "return") {
			paymentCounts[entry.ID]++
		} else if entry.Status == client.StatusFinal && entry.Type == "acceptance" {
			paymentCounts[entry.OriginalID]++
		}
	}
	for id, status := range r.statuses.Range {
		require.Equal(r.t, map[any]int{client.StatusFinal: 1}[status], paymentCounts[id.(string)], "payments of transfer %s, which was reported %s", id, status)
	}
}

func removeKeylessPaymentKey(directory string, file *config.File) error {
	if filepath.Base(directory) == devnet.GetMemberName(keylessIndex) {
		file.Keys.PaymentFile = ""
	}
	return nil
}

func TestNetworkOfRelease030UpgradesAndActivatesVersion4UnderLoad(t *testing.T) {
	t.Parallel()
	r := &upgradeRun{mixedCluster: openMixedCluster(t, devnet.Layout{
		NodeCount: upgradedMemberCount, SecondaryCount: 1, ProtocolVersion: protocol.Version3,
		AdjustConfig: removeKeylessPaymentKey,
	})}
	r.buildSigningClient()
	require.NoError(t, r.StartAndWait(newContext(t)))
	r.runReleasedCommand(acceptingIndex, "account", "policy", "usd", "--incoming=require_acceptance")
	unfunded, accepted, expiredBefore, expiredAcross, pending := newUnfundedTransfer(), newTransfer(acceptingIndex), newTransfer(1), newTransfer(1), newTransfer(1)
	r.requireTransfer(2, unfunded, untilTerminal, client.StatusRejected)
	r.requireTransfer(2, accepted, untilReserved, client.StatusReserved)
	r.strandTransfers(expiredBefore, newTransfer(1))
	r.startNodes(t, keylessIndex)
	r.requireLookup(expiredBefore, client.StatusExpired)

	waitForRounds, stopLoad := r.startLoad(0, 1, 2, upgradedMemberCount)
	for _, index := range []int{upgradedMemberCount, 1, 0, keylessIndex, 3, 2} {
		waitForRounds()
		r.replaceBinary(r.currentBinary, index)
		r.waitForStatus(t, index, isReady)
	}
	r.strandTransfers(expiredAcross, pending)
	waitForRounds()
	r.runReleasedCommand(acceptingIndex, "account", "policy", "eur", "--incoming=require_acceptance", "--decision-timeout=10s")
	released := newTransfer(acceptingIndex)
	released.DebitAccount, released.CreditAccount, released.Currency = "eur", "eur", "EUR"
	r.requireTransfer(2, released, untilReserved, client.StatusReserved)
	r.activateVersion(protocol.Version4)
	r.startNodes(t, keylessIndex)
	waitForRounds()

	r.requireLookup(pending, client.StatusFinal)
	for _, retry := range []client.TransferRequest{expiredBefore, expiredAcross} {
		retry.ID = r.requireLookup(retry, client.StatusExpired).RetryID
		r.submitSigned(retry, untilTerminal)
		r.requireLookup(retry, client.StatusFinal)
	}
	unfunded.ID = r.requireTransfer(2, unfunded, untilTerminal, client.StatusRejected).RetryID
	unfunded.Amount = "1"
	r.requireTransfer(2, unfunded, untilTerminal, client.StatusFinal)
	require.NoError(t, r.acceptTransfer(newContext(t), r.Nodes[2].Member, accepted.ID))
	r.requireTransfer(2, accepted, untilTerminal, client.StatusFinal)
	require.Equal(t, "AB05", r.requireTransfer(2, released, untilTerminal, client.StatusRejected).Reason)
	stopLoad()
	r.requireReportedPayments()
	r.requireAudit(upgradedMemberCount)

	genesis, err := os.ReadFile(r.getFile(0, "../genesis.json"))
	require.NoError(t, err)
	document, err := r.retryingClients[2].GetReceipt(newContext(t), r.Nodes[2].Member, accepted.ID, client.Options{})
	require.NoError(t, err)
	proven, err := receipt.Verify(genesis, document)
	require.NoError(t, err)
	require.Equal(t, receipt.StatusFinal, proven.Status)
}
