package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/core/submission"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
)

// From protocol version 5 on, execution itself gives no relayed undated ID a position.
func TestProducersDropAnOldIDThatAnotherMemberRelays(t *testing.T) {
	testtier.RequireFull(t)
	t.Parallel()
	const lifetimeMs = 3000
	fixture, senders := protocoltest.NewVersion4Fixture(testSignerCount+1, testSignerCount, testSignerCount), make(chan func(protocol.Envelope), 1)
	fixture.Genesis.Timing.MaxLifetimeMs, fixture.Genesis.Timing.DuplicateWindowMs = lifetimeMs, 2*lifetimeMs
	fixture.Genesis.Configuration.Parameters.DefaultLifetimeMs = lifetimeMs
	c := startFixtureCluster(t, fixture, func(member protocol.MemberIndex, config *Config) {
		if member == testSignerCount {
			config.Hooks.WrapSend = func(send func(protocol.Envelope)) func(protocol.Envelope) {
				senders <- send
				return send
			}
		}
	})
	send, lastNumber := <-senders, uint64(0)
	// relayUntilFinal relays the transfers with numbers before a new one, and returns that one once it has an entry.
	relayUntilFinal := func(numbers ...uint64) (latest client.Operation) {
		lastNumber++
		require.Eventually(t, func() bool {
			reference, message := c.getFinalReference(), &submission.BatchMessage{Slot: c.network.GetSlotAt(time.Now()) + 2}
			var transfer protocol.Operation
			for _, number := range append(numbers, lastNumber) {
				transfer = protocoltest.NewTransfer(number, 0, 1, 1, c.network.GetSlotTimeMs(reference.Slot)+lifetimeMs)
				batch, err := protocol.SignBatch(c.network.GenesisHash, protocoltest.GetSigner(0, "payment"), reference, []protocol.Operation{transfer})
				require.NoError(t, err)
				message.Batches = append(message.Batches, batch)
			}
			send(protocol.Envelope{Recipients: c.network.GetCurrentEpoch().Producers, Message: message})
			latest, _ = c.nodes[0].GetTransfer(t.Context(), "member-000", transfer.ID.String(), client.Options{})
			return latest.Status.IsTerminal()
		}, testTimeout, 200*time.Millisecond)
		return latest
	}
	first := relayUntilFinal()
	for latest := first; latest.Time.Sub(first.Time) < 3*lifetimeMs*time.Millisecond; {
		latest = relayUntilFinal(1)
	}
	page, err := c.nodes[0].ReadLedger(t.Context(), client.LedgerQuery{})
	require.NoError(t, err)
	for _, entry := range page.Entries {
		require.True(t, entry.ID != first.ID || *entry.Position == *first.Position, "the ID has a second entry at position %d", *entry.Position)
	}
}
