package outboxservice

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/replica/outbox"
)

func TestEachRequestThatWaitsForACancellationIsComparedWithTheOutcome(t *testing.T) {
	runInCluster(t, func(t *testing.T, c *cluster, own *fixture) {
		paid := newTransfer(1, 5, 0)
		results := slices.Concat(own.submitOperations(*protocol.NewCancellation(paid.GetKey(), 0)), own.submitOperations(paid), own.submitOperations(newTransfer(1, 6, 0)))
		requireResults(t, results, outbox.StatusPending, outbox.StatusPending, outbox.StatusPending)
		c.commitBlock([]*protocol.Batch{c.chain.SignBatch(paid)})
		requireResults(t, own.waitForResults(results), outbox.StatusFinal, outbox.StatusFinal, outbox.ErrConflict)
	})
}

func TestRestartSendsOnlyTheCancellationOfAnAttempt(t *testing.T) {
	runInCluster(t, func(t *testing.T, c *cluster, own *fixture) {
		transfer := newTransfer(1, 5, c.getLedgerTimeMs()+60_000)
		own.submitOperations(transfer)
		requireResults(t, own.submitOperations(*protocol.NewCancellation(transfer.GetKey(), 0)), outbox.StatusPending)
		own.restartAfterPowerLoss()
		results := own.submitOperations(transfer)
		c.commitAllBatches(2)
		requireResults(t, own.waitForResults(results), outbox.StatusRejected)
		require.Equal(t, protocol.OutcomeCancelled, results[0].Outcome)
		require.Equal(t, transfer.Amount, results[0].Operation.Amount)
		own.requireEmpty()
	})
}

func TestCancellationDoesNotWithdrawATokenRevocation(t *testing.T) {
	runInCluster(t, func(t *testing.T, c *cluster, own *fixture) {
		revocation := protocol.Operation{Kind: protocol.KindTokenRevocation, ID: protocol.OperationID{3}}
		own.submitOperations(revocation)
		own.submitOperations(*protocol.NewCancellation(revocation.GetKey(), 0))
		own.restartAfterPowerLoss()
		c.commitAllBatches(2)
		requireResults(t, own.lookUpOperation(revocation), outbox.StatusFinal)
	})
}
