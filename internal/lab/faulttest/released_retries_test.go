package faulttest

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/tools/devnet"
)

// retryingIndex is a member without a role, whose outbox log holds several attempts of one ID.
const retryingIndex = signerCount

// strandReleasedRetries leaves a retry with retry_of, and an attempt with an extended expiry, in an outbox log of release 0.3.0.
// No producer has either. The node is down afterwards, and the first expiry of extended has passed.
func strandReleasedRetries(t *testing.T) (r *upgradeRun, retried, extended client.TransferRequest) {
	r = &upgradeRun{mixedCluster: openMixedCluster(t, devnet.Layout{NodeCount: signerCount + 1, ProtocolVersion: protocol.Version3})}
	require.NoError(t, r.StartAndWait(newContext(t)))
	retried, extended = newUnfundedTransfer(), newTransfer(1)
	rejection := r.requireTransfer(retryingIndex, retried, untilTerminal, client.StatusRejected)
	retried.Amount, retried.RetryOf = "1", rejection.Position

	r.killNodes(t, 0, 1, 2, 3)
	firstExpiry := time.Now().Add(time.Second)
	for _, extended.ExpiresAt = range []time.Time{firstExpiry, firstExpiry.Add(10 * time.Minute)} {
		r.requireTransfer(retryingIndex, retried, client.Options{}, client.StatusPending)
		r.requireTransfer(retryingIndex, extended, client.Options{}, client.StatusPending)
	}
	r.killNodes(t, retryingIndex)
	time.Sleep(time.Until(firstExpiry))
	for index := range r.Nodes {
		r.Nodes[index].Command[0] = r.currentBinary
	}
	r.startNodes(t, 0, 1, 2, 3)
	return r, retried, extended
}

func TestPendingRetryAndExtensionOfRelease030PayBeforeTheActivation(t *testing.T) {
	t.Parallel()
	r, retried, extended := strandReleasedRetries(t)
	r.startNodes(t, retryingIndex)
	r.readLedger(t, retryingIndex, 3) // The rejection and both attempts, with no further request.
	r.requireTransfer(retryingIndex, retried, untilTerminal, client.StatusFinal)
	r.requireTransfer(retryingIndex, extended, untilTerminal, client.StatusFinal)
	r.requireReportedPayments()
}

func TestPendingRetryOfRelease030PaysOnlyUnderItsRetryIDAfterTheActivation(t *testing.T) {
	t.Parallel()
	r, retried, extended := strandReleasedRetries(t)
	for index := range signerCount {
		r.waitForStatus(t, index, func(status client.StatusReport) bool {
			return isReady(status) && len(status.Signers.Failed)+status.Signers.UnknownCount == 0
		})
	}
	r.activateVersion(protocol.Version4)
	r.startNodes(t, retryingIndex)
	lookUpTransfer := func(id string, expected client.Status) client.Operation {
		actual, err := r.retryingClients[retryingIndex].GetTransfer(newContext(t), r.Nodes[retryingIndex].Member, id, untilTerminal)
		require.NoError(t, err)
		require.Equal(t, expected, actual.Status)
		r.statuses.Store(id, actual.Status)
		return actual
	}
	lookUpTransfer(extended.ID, client.StatusFinal)
	retried.ID, retried.RetryOf = lookUpTransfer(retried.ID, client.StatusRejected).RetryID, nil
	r.requireTransfer(retryingIndex, retried, untilTerminal, client.StatusFinal)
	r.requireReportedPayments()
	r.requireAudit(retryingIndex)
}
