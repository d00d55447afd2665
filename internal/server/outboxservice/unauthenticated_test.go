package outboxservice

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/replica/outbox"
)

func (f *fixture) signOffer() {
	exchange := protocol.Operation{Kind: protocol.KindExchange, Member: 1, ExpiresAtMs: f.getExpiryMs(f.GetHead().Checkpoint.Slot + 10)}
	_, err := f.SignCounterLeg(exchange, protocol.CounterLeg{Amount: 5}, protocol.Hash{}, func(bool, bool) error { return nil })
	require.NoError(f.t, err)
}

func TestUnauthenticatedOutboxKeepsOnlyExpiriesThatTheLedgerConfirms(t *testing.T) {
	f := newFixture(t)
	expired, paid, unused := newTransfer(1, 5, f.getExpiryMs(10)), newTransfer(2, 5, f.getExpiryMs(10)), newTransfer(3, 5, f.getExpiryMs(10))
	paidAndMarked, extended := newTransfer(4, 5, f.getExpiryMs(10)), newTransfer(5, 5, f.getExpiryMs(5000))
	results := f.submitOperations(expired)
	f.commitBatches(1, f.signBatch(paid, paidAndMarked))
	f.commitBatches(11)
	f.commitBatches(1, f.receiveExpiry(), f.signMarker(paidAndMarked), f.signMarker(extended))
	requireResults(t, f.waitForResults(results), outbox.StatusExpired)
	pending := newTransfer(6, 5, f.getExpiryMs(100))
	requireResults(t, f.submitOperations(pending), outbox.StatusPending)
	f.signOffer()
	require.NoError(t, f.stopService())
	expiries, err := openExpiryStore(f.config)
	require.NoError(t, err)
	require.NoError(t, errors.Join(expiries.StoreExpiries([]*protocol.Operation{&paid, &unused, &paidAndMarked, &extended}, f.GetHead().Checkpoint), expiries.closeDatabase()))

	source := UnauthenticatedOutbox{FS: f.fs, Directory: f.config.Directory, Network: f.config.Network, Store: f, Logger: f.config.Logger}
	unresolved, err := source.ListUnresolvedOperations()
	require.NoError(t, errors.Join(err, source.CopyProvenExpiries("restored")))
	require.Len(t, unresolved, 1)
	require.Equal(t, pending.ID, unresolved[0].ID)
	f.config.Directory = "restored"
	f.startService()
	events, eventErr := f.ReadExpiries(0, 10)
	_, isStored, findErr := f.expiries.FindExpiry(unused.GetKey())
	offers, _, offerErr := f.ReadSignedExchanges(nil, 10)
	require.NoError(t, errors.Join(eventErr, findErr, offerErr))
	if f.GetHead().Configuration.IsVersion2() { // The marker holds the attempt, so no stored expiry is copied.
		require.Equal(t, []any{0, false, 0}, []any{len(events), isStored, len(offers)})
		requireResults(t, f.lookUpOperation(expired), outbox.StatusExpired)
		return
	}
	require.Len(t, events, 1)
	require.Equal(t, []any{expired.ID, false, 0}, []any{events[0].Operation.ID, isStored, len(offers)})
}

func TestListOfOffersIsIncompleteForOneLifetimeAfterALoss(t *testing.T) {
	for name, loseOffers := range map[string]func(*fixture) error{
		"moved store": func(f *fixture) error { return f.fs.RemoveAll("outbox/expiries") },
		"restore":     func(f *fixture) error { return MarkOffersLost(f.fs, "outbox") },
		"lost disk": func(f *fixture) error {
			f.config.FS, f.config.IsInitialized = vfs.NewMem(), false
			return nil
		},
	} {
		f := newFixture(t, func(config *Config) { config.IsInitialized = true })
		f.signOffer()
		f.restartAfterPowerLoss()
		require.Empty(t, f.DescribeMissingOffers(), name)
		require.NoError(t, errors.Join(f.stopService(), loseOffers(f)))
		for range 2 {
			f.startService()
			require.Contains(t, f.DescribeMissingOffers(), "lost or restored", name)
			require.NoError(t, f.stopService())
		}
		f.startService()
		timing := f.config.Network.Timing
		f.commitBatches(2 * timing.CountSlots(timing.MaxLifetimeMs))
		require.Empty(t, f.DescribeMissingOffers(), name)
	}
}
