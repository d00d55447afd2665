package node

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
	"github.com/lindqvist-cooperative/ledger/internal/recovery/archive"
)

func TestLedgerPageWithAnOwnMemoInsideAGapIsRefusedRetryably(t *testing.T) {
	testtier.RequireFull(t)
	fixture := protocoltest.NewFixture(testSignerCount+1, testSignerCount, testSignerCount)
	fixture.Genesis.Timing.MergeDepthMs, fixture.Genesis.Timing.EpochGraceMs, fixture.Genesis.Timing.ArchiveKeeperCount = 4000, 4000, testSignerCount
	c := startFixtureCluster(t, fixture, func(_ protocol.MemberIndex, config *Config) { config.KeepsOnlyArchiveShare = true })
	var nonKeeper protocol.MemberIndex
	for keepers := archive.ListKeepers(fixture.Genesis, c.network.GetCurrentEpoch(), 0); slices.Contains(keepers, nonKeeper); {
		nonKeeper++
	}
	c.payWithMemo(int(nonKeeper+1)%len(c.nodes), nonKeeper)
	c.waitForFinality(testTimeout / 2) // Both kept snapshots then follow the transfer.
	config := c.downloadSnapshot(nonKeeper)
	config.Hooks.WrapSend = func(send func(protocol.Envelope)) func(protocol.Envelope) {
		return func(envelope protocol.Envelope) {
			if envelope.Message.GetType().GetRange() != protocol.FirstBackfillMessageType {
				send(envelope)
			}
		}
	}
	wiped := c.startNode(nonKeeper, config)
	wiped.waitUntil(t, "a gap and a poll", func(status client.StatusReport) bool {
		return status.State == client.NodeReady && !hasNoGap(status) && !status.Archive.IsPollPending
	})
	_, err := wiped.ReadBinaryLedgerPrefix(t.Context(), 0, 1)
	require.NoError(t, err, "a peer supplies the entry without its envelope")
	_, err = wiped.ReadLedger(t.Context(), client.LedgerQuery{})
	var problem *client.Problem
	require.ErrorAs(t, err, &problem)
	require.Equal(t, []any{client.CodeHistoryPruned, true, uint64(1)}, []any{problem.Code, problem.IsRetryable, problem.AvailableFrom.Position})
}
