package faulttest

import (
	"slices"
	"testing"
	"time"

	"github.com/google/uuid"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/tools/devnet"
)

func TestExpiryNeedsACheckpointAndSurvivesRestarts(t *testing.T) {
	t.Parallel()
	const debtorIndex, creditorIndex = 4, 5
	c, ctx := startCluster(t, devnet.Layout{NodeCount: 6}), newContext(t)
	debtor, debtorName := c.retryingClients[debtorIndex], devnet.GetMemberName(debtorIndex)
	c.killNodes(t, 0, 1, 2, 3)
	transfer, exchange := newTransfer(creditorIndex), client.ExchangeRequest{TransferRequest: newTransfer(creditorIndex)}
	transfer.ExpiresAt = time.Now().Add(time.Second).Truncate(time.Millisecond)
	exchange.ExpiresAt, exchange.CounterLeg = transfer.ExpiresAt, client.CounterLeg{DebitAccount: "eur", CreditAccount: "eur", Amount: "2", Currency: "EUR"}
	var err error
	exchange.CounterLeg, err = c.retryingClients[creditorIndex].SignCounterLeg(ctx, client.ExchangeOffer{Debtor: debtorName, ExchangeRequest: exchange})
	requireNoError(t, err)
	_, err = debtor.SubmitExchange(ctx, exchange, client.Options{})
	requireNoError(t, err)
	_, err = debtor.SubmitTransfer(ctx, transfer, client.Options{})
	requireNoError(t, err)

	requireStatusAfterRestart := func(expected client.Status) {
		t.Helper()
		c.killNodes(t, debtorIndex)
		c.startNodes(t, debtorIndex)
		for _, id := range []string{transfer.ID, exchange.ID} {
			if actual, err := debtor.GetTransfer(ctx, debtorName, id, client.Options{Wait: expected.IsTerminal()}); err != nil || actual.Status != expected {
				t.Fatalf("operation %+v with error %v, expected status %s", actual, err, expected)
			}
		}
	}
	time.Sleep(time.Until(transfer.ExpiresAt.Add(500 * time.Millisecond)))
	requireStatusAfterRestart(client.StatusPending)
	c.startNodes(t, 0, 1, 2, 3)
	requireStatusAfterRestart(client.StatusExpired)
	requireStatusAfterRestart(client.StatusExpired)

	transfer.ExpiresAt = time.Time{}
	if repeat, err := debtor.SubmitTransfer(ctx, transfer, client.Options{Wait: true}); err != nil || repeat.Status != client.StatusExpired {
		t.Fatalf("repeat %+v with error %v, expected status expired", repeat, err)
	}
	c.requireLedger(t, append(c.requireExpiries(t, debtorIndex, transfer.ID, exchange.ID), c.sendTransfer(t, debtorIndex, creditorIndex))...)
}

// requireExpiries requires that the ledger starts with the expired entries or markers of expiredIDs, and returns them.
func (c *cluster) requireExpiries(t *testing.T, debtorIndex int, expiredIDs ...string) (expiries []client.Operation) {
	t.Helper()
	for _, entry := range c.readLedger(t, debtorIndex, uint64(len(expiredIDs))) {
		expiredID, expectedStatus := entry.ID, client.StatusExpired
		if entry.Type == "expiry_marker" {
			expiredID, expectedStatus = protocol.OperationKey{ID: uuid.MustParse(entry.ID)}.ToggleExpiryMarker().ID.String(), client.StatusFinal
		}
		if entry.Status != expectedStatus || entry.Debtor != devnet.GetMemberName(debtorIndex) || !slices.Contains(expiredIDs, expiredID) {
			t.Fatalf("entry %+v, expected the expiry of one of %q", entry, expiredIDs)
		}
		expiries = append(expiries, entry.Operation)
	}
	return expiries
}
