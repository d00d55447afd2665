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
	retry := newTransfer(0) // Version 3 states no retry_id.
	// The ledger holds the attempt, so the node can report it without its own record.
	for _, transfer.ExpiresAt = range []time.Time{{}, time.Now().Add(time.Minute)} {
		repeat, err := debtor.SubmitTransfer(ctx, transfer, wait)
		hasEntry, hasMarker := repeat.Position != nil, repeat.MarkerPosition != nil
		if err != nil || repeat.Status != client.StatusExpired || hasEntry != (version == protocol.Version4) || hasEntry == hasMarker {
			t.Fatalf("repeat %+v with error %v, expected status expired with a position, or in version 3 a marker_position", repeat, err)
		}
		if version == protocol.Version4 {
			retry.ID = repeat.RetryID
		}
	}
	paid, err := debtor.SubmitTransfer(ctx, retry, wait)
	if err != nil || paid.Status != client.StatusFinal {
		t.Fatalf("retry %+v with error %v, expected status final", paid, err)
	}
	c.requireLedger(t, append(c.requireExpiries(t, debtorIndex, transfer.ID), paid)...)
}
