package snapshot

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol/versiontest"
)

func TestLedgerTimeAheadOfTheClockPrunesNothing(t *testing.T) {
	versiontest.RunOnVersions(t, checkLedgerTimeAheadOfTheClockPrunesNothing)
}

func checkLedgerTimeAheadOfTheClockPrunesNothing(t *testing.T) {
	cluster := newTestCluster(t)
	signer := cluster.startSigners(22)[0]
	cluster.commitAndPrune([]*testNode{signer}, 16)
	expected, clockTime := signer.State.GetCoverage().BaseSlot, signer.Network.GetSlotTime(signer.State.GetCoverage().BaseSlot)
	signer.GetEarliestTime = func() time.Time { return clockTime }
	cluster.extendChain(32)
	// Pruning ends at the savepoint, which a call requests and a later commit writes.
	for height := len(cluster.diffs) - 16; height <= len(cluster.diffs); height++ {
		cluster.commitUpTo(signer, height)
		time.Sleep(5 * time.Millisecond)
		require.NoError(t, signer.pruneHistory(t.Context()))
	}
	requireEqual(t, "base slot", expected, signer.State.GetCoverage().BaseSlot)
}
