package outboxservice

import (
	"testing"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/replica/outbox"
)

func TestEntriesBeforeTheTrustedEpochResolveNothing(t *testing.T) {
	f := newFixture(t)
	requirePendingCount := func(expected int) {
		t.Helper()
		var actual int
		f.runStep(func() { actual = f.machine.CountPending() })
		if actual != expected {
			t.Fatalf("%d operations are pending, expected %d", actual, expected)
		}
	}
	requireResults(t, f.submitOperations(newTransfer(1, 5, 0)), outbox.StatusPending)
	batch := receiveValue(t, f.sent)
	network := f.config.Network
	trusted := network.Configuration
	trusted.Number = 1
	network.SetProvenEpochs(&protocol.ProvenEpochs{Last: protocol.NewEpoch(network.GenesisHash, &trusted)})
	f.commitBatches(1, batch)
	requirePendingCount(1)
	f.restartAfterPowerLoss()
	requirePendingCount(1)

	end := f.buildDiff(1)
	end.Configuration = &trusted
	f.storeDiff(end)
	f.commitBatches(1)
	requirePendingCount(0)
}

func TestStartBeforeTheTrustedEpochRepeatsNoExpiry(t *testing.T) {
	f := newFixture(t)
	results := f.submitOperations(newTransfer(1, 5, f.getExpiryMs(10)))
	f.commitMemberState(protocol.MemberRemoved) // The node then stores the expiry itself.
	requireResults(t, f.waitForResults(results), outbox.StatusExpired)
	network := f.config.Network
	trusted := network.Configuration
	trusted.Number = 1
	network.SetProvenEpochs(&protocol.ProvenEpochs{Last: protocol.NewEpoch(network.GenesisHash, &trusted)})
	f.restartAfterPowerLoss()
	var pendingCount int
	if f.runStep(func() { pendingCount = f.machine.CountPending() }); pendingCount != 0 {
		t.Fatalf("%d operations are pending again after their expiry, expected 0", pendingCount)
	}
}
