package faulttest

import (
	"context"
	"crypto"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"os"
	"os/exec"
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

// upgradeRun is a ledger that starts on release 0.2.0, with the terminal statuses that its nodes have reported.
type upgradeRun struct {
	*cluster
	t              *testing.T
	releasedBinary string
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

// sendRound makes one retry after a lack of funds, and one accepted transfer with a memo, at the node with index.
func (r *upgradeRun) sendRound(ctx context.Context, index int) error {
	ctx, cancel := context.WithTimeout(ctx, devnettest.Timeout)
	defer cancel()
	retried, reserved := newUnfundedTransfer(), newTransfer(acceptingIndex)
	rejection, err := r.submitTransfer(ctx, index, retried, untilTerminal, client.StatusRejected)
	if err != nil {
		return err
	}
	retried.Amount, retried.RetryOf, reserved.Memo = "1", rejection.Position, "Invoice 17"
	if _, err = r.submitTransfer(ctx, index, retried, untilTerminal, client.StatusFinal); err != nil {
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

// startLoad returns a function that waits for two more rounds at every node, and one that ends the load.
func (r *upgradeRun) startLoad(indexes ...int) (waitForRounds, stopLoad func()) {
	const workerCount = 3
	var isStopped atomic.Bool
	roundCounts := make([]atomic.Int64, len(r.Nodes))
	group, ctx := errgroup.WithContext(r.t.Context())
	for _, index := range slices.Repeat(indexes, workerCount) {
		group.Go(func() (err error) {
			for ; err == nil && !isStopped.Load(); roundCounts[index].Add(1) {
				err = r.sendRound(ctx, index)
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
		for _, index := range indexes {
			minCount := roundCounts[index].Load() + 2
			devnettest.WaitUntil(r.t, "rounds of the load", func() bool { return ctx.Err() != nil || roundCounts[index].Load() >= minCount })
		}
		if ctx.Err() != nil {
			stopLoad()
		}
	}, stopLoad
}

func (r *upgradeRun) getFile(index int, name string) string { return r.getPath(index, "../"+name) }

// runReleasedCommand runs the command of release 0.2.0 against the node with index.
func (r *upgradeRun) runReleasedCommand(index int, arguments ...string) string {
	r.t.Helper()
	arguments = append(arguments, "--api-url", r.Nodes[index].APIURL, "--token-file", r.getFile(index, "api.token"))
	output, err := exec.CommandContext(newContext(r.t), r.releasedBinary, arguments...).CombinedOutput()
	require.NoError(r.t, err, "%s", output)
	return string(output)
}

func (r *upgradeRun) activateVersion3() {
	getKeyFlag := func(index int) string { return "--key=" + r.getFile(index, "keys/administration.key") }
	hash := regexp.MustCompile(`[0-9a-f]{64}`).FindString(r.runReleasedCommand(0, "governance", "propose", getKeyFlag(0), "--protocol-version=3"))
	for index := 1; index < signerCount; index++ {
		minSize := r.waitForStatus(r.t, index-1, isReady).Checkpoint.LedgerSize
		r.waitForStatus(r.t, index, func(status client.StatusReport) bool { return status.Checkpoint.LedgerSize >= minSize })
		r.runReleasedCommand(index, "governance", "vote", getKeyFlag(index), hash)
	}
	network, err := r.retryingClients[signerCount-1].GetNetwork(newContext(r.t))
	require.NoError(r.t, err)
	require.EqualValues(r.t, protocol.Version3, network.ProtocolVersion)
}

// submitSigned sends transfer in a batch that the client of the keyless member signs.
func (r *upgradeRun) submitSigned(transfer client.TransferRequest, options client.Options) client.Operation {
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
	results, err := r.retryingClients[keylessIndex].SubmitBatch(newContext(r.t), batches[0], options)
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
		if entry.Status == client.StatusFinal && entry.Type == "transfer" {
			paymentCounts[entry.ID]++
		} else if entry.Status == client.StatusFinal && entry.Type == "acceptance" {
			paymentCounts[entry.OriginalID]++
		}
	}
	for id, status := range r.statuses.Range {
		require.Equal(r.t, map[any]int{client.StatusFinal: 1}[status], paymentCounts[id.(string)], "payments of transfer %s, which was reported %s", id, status)
	}
}

func TestNetworkOfRelease020UpgradesAndActivatesVersion3UnderLoad(t *testing.T) {
	directory := os.Getenv("LINDQVIST_PREVIOUS_BIN")
	if directory == "" {
		t.Skip("set LINDQVIST_PREVIOUS_BIN to the directory of the programs of release 0.2.0")
	}
	r := &upgradeRun{t: t, releasedBinary: filepath.Join(directory, "lindqvist"), cluster: openCluster(t, devnet.Layout{
		NodeCount: upgradedMemberCount, SecondaryCount: 1, ProtocolVersion: protocol.Version2,
		AdjustConfig: func(directory string, file *config.File) error {
			if filepath.Base(directory) == devnet.GetMemberName(keylessIndex) {
				file.Keys.PaymentFile = ""
			}
			return nil
		},
	})}
	currentBinary := r.Nodes[0].Command[0]
	for index := range r.Nodes {
		r.Nodes[index].Command[0] = r.releasedBinary
	}
	require.NoError(t, r.StartAndWait(newContext(t)))
	r.runReleasedCommand(acceptingIndex, "account", "policy", "usd", "--incoming=require_acceptance")
	unfunded, accepted, expiredBefore, expiredAcross, pending := newUnfundedTransfer(), newTransfer(acceptingIndex), newTransfer(1), newTransfer(1), newTransfer(1)
	rejection := r.requireTransfer(2, unfunded, untilTerminal, client.StatusRejected)
	r.requireTransfer(2, accepted, untilReserved, client.StatusReserved)
	r.strandTransfers(expiredBefore, newTransfer(1))
	r.startNodes(t, keylessIndex)
	expiredBefore.RetryOf = r.requireLookup(expiredBefore, client.StatusExpired).MarkerPosition

	waitForRounds, stopLoad := r.startLoad(0, 1, 2, upgradedMemberCount)
	for _, index := range []int{upgradedMemberCount, 1, 0, keylessIndex, 3, 2} {
		waitForRounds()
		r.killNodes(t, index)
		r.Nodes[index].Command[0] = currentBinary
		r.startNodes(t, index)
		r.waitForStatus(t, index, isReady)
	}
	r.strandTransfers(expiredAcross, pending)
	waitForRounds()
	r.runReleasedCommand(acceptingIndex, "account", "policy", "eur", "--incoming=require_acceptance", "--decision-timeout=10s")
	released := newTransfer(acceptingIndex)
	released.DebitAccount, released.CreditAccount, released.Currency = "eur", "eur", "EUR"
	r.requireTransfer(2, released, untilReserved, client.StatusReserved)
	r.activateVersion3()
	r.startNodes(t, keylessIndex)
	waitForRounds()

	r.requireLookup(pending, client.StatusFinal)
	expiredAcross.RetryOf = r.requireLookup(expiredAcross, client.StatusExpired).MarkerPosition
	for _, retry := range []client.TransferRequest{expiredBefore, expiredAcross} {
		require.NotNil(t, retry.RetryOf)
		r.submitSigned(retry, untilTerminal)
		r.requireLookup(retry, client.StatusFinal)
	}
	unfunded.Amount, unfunded.RetryOf = "1", rejection.Position
	r.requireTransfer(2, unfunded, untilTerminal, client.StatusFinal)
	require.NoError(t, r.acceptTransfer(newContext(t), r.Nodes[2].Member, accepted.ID))
	r.requireTransfer(2, accepted, untilTerminal, client.StatusFinal)
	require.Equal(t, "AB05", r.requireTransfer(2, released, untilTerminal, client.StatusRejected).Reason)
	r.runReleasedCommand(2, "transfer", "--from=usd", "--to=member-001/usd", "--amount=1", "--currency=USD", "--memo=From the released command")
	stopLoad()
	r.requireReportedPayments()

	genesis, err := os.ReadFile(r.getFile(0, "../genesis.json"))
	require.NoError(t, err)
	document, err := r.retryingClients[2].GetReceipt(newContext(t), r.Nodes[2].Member, accepted.ID, client.Options{})
	require.NoError(t, err)
	proven, err := receipt.Verify(genesis, document)
	require.NoError(t, err)
	require.Equal(t, receipt.StatusFinal, proven.Status)
}
