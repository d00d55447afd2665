package faulttest

import (
	"os"
	"testing"
	"time"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
	"github.com/lindqvist-cooperative/ledger/internal/tools/devnet"
)

func TestRepeatOfExpiredTransferDoesNotPayAfterLostDisk(t *testing.T) {
	testtier.RequireFull(t)
	t.Parallel()
	t.Run("version 3", func(t *testing.T) { checkRepeatAfterLostDisk(t, protocol.Version3) })
	t.Run("version 4", func(t *testing.T) { checkRepeatAfterLostDisk(t, protocol.Version4) })
}

func checkRepeatAfterLostDisk(t *testing.T, version uint32) {
	const debtorIndex = 4
	c, ctx := startCluster(t, devnet.Layout{NodeCount: 5, ProducerCount: 4, SignerCount: 4, ProtocolVersion: version}), newContext(t)
	debtor, transfer, wait := c.retryingClients[debtorIndex], newTransfer(0), client.Options{Wait: true}
	c.killNodes(t, 0, 1, 2, 3)
	transfer.ExpiresAt = time.Now().Add(time.Second)
	_, err := debtor.SubmitTransfer(ctx, transfer, client.Options{})
	requireNoError(t, err)
	time.Sleep(time.Until(transfer.ExpiresAt.Add(500 * time.Millisecond)))
	c.startNodes(t, 0, 1, 2, 3)
	if actual, err := debtor.SubmitTransfer(ctx, transfer, wait); err != nil || actual.Status != client.StatusExpired {
		t.Fatalf("transfer %+v with error %v, expected status expired", actual, err)
	}

	c.killNodes(t, debtorIndex)
	requireNoError(t, os.RemoveAll(c.Nodes[debtorIndex].DataDirectory))
	c.startNodes(t, debtorIndex)
	transfer.ExpiresAt = time.Time{}
	repeat, err := debtor.SubmitTransfer(ctx, transfer, wait)
	// The marker holds the attempt, so the node can report it without its own record.
	if err != nil || repeat.Status != client.StatusExpired || repeat.MarkerPosition == nil {
		t.Fatalf("repeat %+v with error %v, expected status expired with a marker_position", repeat, err)
	}

	transfer.ExpiresAt = time.Now().Add(time.Minute)
	attempt, err := debtor.SubmitTransfer(ctx, transfer, wait)
	if err != nil || attempt.Status != client.StatusFinal {
		t.Fatalf("new attempt %+v with error %v, expected status final", attempt, err)
	}
	c.requireLedger(t, append(c.requireExpiryMarkers(t, debtorIndex, transfer.ID), attempt)...)
}
