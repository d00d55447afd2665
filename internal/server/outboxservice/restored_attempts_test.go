package outboxservice

import (
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/core/governance"
	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/replica/outbox"
)

// restartFromSnapshot restarts own with its outbox and the ledger through height, whose commits it does not get. It must
// send nothing until it has the later commits and is ready.
func (c *cluster) restartFromSnapshot(own *fixture, height int) {
	image := own.captureImage()
	image.head, image.entries = c.genesis, nil
	own.restoreImage(image)
	c.inTransit = nil
	for _, diff := range c.diffs[:height] {
		own.storeDiff(diff)
	}
	own.HandleCommit(c.diffs[height-1 : height])
	require.Empty(c.t, own.listSentOperations())
	c.deliverDiffs(own)
	own.isSyncing.Store(false)
}

func TestPaidAttemptIsNotSentAfterAStartFromASnapshot(t *testing.T) {
	runInCluster(t, func(t *testing.T, c *cluster, own *fixture) {
		transfer := newTransfer(1, 5, own.getExpiryMs(9999))
		requireResults(t, own.submitOperations(transfer), outbox.StatusPending)
		c.commitAllBatches(3)
		require.Equal(t, protocol.OutcomeApplied, c.ledger.entries[transfer.GetKey()].Outcome)
		c.restartFromSnapshot(own, len(c.diffs))
		require.Empty(t, own.listSentOperations())
		own.requireEmpty()
	})
}

func TestDatedRowKeepsItsOrderAfterAStartFromAnOlderSnapshot(t *testing.T) {
	runInCluster(t, func(t *testing.T, c *cluster, own *fixture) {
		c.commitAllBatches(3)
		rows := []protocol.Operation{newTransfer(1, 5, own.getExpiryMs(9999)), newTransfer(2, 5, own.getExpiryMs(9999))}
		rows[0].ID = newIDDatedAt(c.getLedgerTimeMs() + own.config.Network.Timing.MaxLifetimeMs) // The snapshot is too old a reference for it.
		requireResults(t, own.submitOperations(rows...), outbox.StatusPending, outbox.StatusPending)
		c.restartFromSnapshot(own, 2)
		c.commitInReverse(8)
		for index := range rows {
			entry := c.ledger.entries[rows[index].GetKey()]
			require.Equal(t, []any{protocol.OutcomeApplied, uint64(index)}, []any{entry.Outcome, entry.Position})
		}
	})
}

func TestPaidAttemptIsNotCancelledForACutoffBeforeTheTrustedEpoch(t *testing.T) {
	runInCluster(t, func(t *testing.T, c *cluster, own *fixture) {
		requireResults(t, own.submitOperations(newTransfer(1, 5, own.getExpiryMs(9999))), outbox.StatusPending)
		diff := own.buildDiff(1, receiveValue(t, own.sent))
		// The cutoff is set by hand, because the fixture follows no change of keys.
		diff.Governance = c.chain.CommitOperations(governance.Action{Type: governance.ActionRevokePaymentKey}.BuildOperation(0, protocol.OperationID{1}, 0)).Governance
		c.diffs = []*ledger.Diff{diff}
		c.deliverDiffs(own)
		network := own.config.Network
		trusted := network.Configuration
		trusted.Number = 1
		network.SetProvenEpochs(&protocol.ProvenEpochs{Last: protocol.NewEpoch(network.GenesisHash, &trusted)})
		own.restartAfterPowerLoss()
		require.Empty(t, own.listSentOperations())
	})
}

// switchedPeers has a route to each peer only while isConnected is set.
type switchedPeers struct{ isConnected atomic.Bool }

func (p *switchedPeers) GetRoundTripTime(protocol.MemberIndex) (time.Duration, bool) {
	return time.Millisecond, p.isConnected.Load()
}

func TestPaidAttemptIsNotSignedAfterAWaitForARoute(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		peers := &switchedPeers{}
		f := newFixture(t, func(config *Config) {
			config.Peers, config.IsSecondary, config.Network.Timing.DuplicateWindowMs = peers, true, config.Network.Timing.MaxLifetimeMs
		})
		paid, unpaid := newTransfer(1, 5, f.getExpiryMs(9999)), newTransfer(2, 5, f.getExpiryMs(9999))
		requireResults(t, f.submitOperations(paid, unpaid), outbox.StatusPending, outbox.StatusPending)
		require.Empty(t, f.listSentOperations())
		f.commitBatches(1, f.signBatch(paid)) // Another node of the member has sent it.
		peers.isConnected.Store(true)
		operations := receiveValue(t, f.sent).Operations
		require.Len(t, operations, 1)
		require.Equal(t, unpaid.ID, operations[0].ID)
	})
}

func TestRowsFollowTheRepeatOfAClientSignedOperationAfterARestart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		funding, row := newTransfer(1, 5, f.getExpiryMs(9999)), newTransfer(2, 5, f.getExpiryMs(9999))
		requireResults(t, f.submitSigned(funding), outbox.StatusPending)
		requireResults(t, f.submitOperations(funding, row), outbox.StatusPending, outbox.StatusPending)
		f.restartAfterPowerLoss()
		isRow := func(operation protocol.Operation) bool { return operation.ID == row.ID }
		require.False(t, slices.ContainsFunc(f.listSentOperations(), isRow))
		f.commitBatches(1, f.signBatch(funding))
		require.True(t, slices.ContainsFunc(f.listSentOperations(), isRow))
	})
}

func TestRefusalsJoinNoSharedSequence(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		rows := f.newOrderedRows(4)
		f.submitOperations(rows[:2]...)
		f.submitOperations(rows[2], rows[0], rows[3])
		var refusals []protocol.Operation
		for number := range uint64(2) {
			incoming := protocoltest.NewTransfer(10+number, 1, 0, 5, 0)
			refusals = append(refusals, protocoltest.NewLinked(10+number, protocol.KindRefusal, protocol.NewOriginal(&incoming, 0), nil))
		}
		requireResults(t, f.submitOperations(refusals...), outbox.StatusPending, outbox.StatusPending)
		batch := receiveValue(t, f.sent)
		for !slices.ContainsFunc(batch.Operations, func(operation protocol.Operation) bool { return operation.Kind == protocol.KindRefusal }) {
			batch = receiveValue(t, f.sent)
		}
		_, hasSequence := batch.GetSequence()
		require.False(t, hasSequence)
	})
}
