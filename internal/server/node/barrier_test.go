package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
	"github.com/lindqvist-cooperative/ledger/internal/replica/clock"
)

func TestBarrierWithoutANoteAllowsForTheClockTolerance(t *testing.T) {
	testtier.RequireFull(t)
	t.Parallel()
	cluster := startFixtureCluster(t, protocoltest.NewVersion3Fixture(testSignerCount+1, testSignerCount, testSignerCount), nil)
	cluster.waitUntilReady()
	for range 3 {
		cluster.requireTransfersAtTheTrueTime() // An idle network's checkpoints are further apart than the tolerance.
		signersTime := time.Now().Add(clock.Tolerance)
		checkpoint, err := cluster.nodes[0].PassBarrier(t.Context())
		require.NoError(t, err)
		require.WithinRange(t, checkpoint.Time, signersTime.Add(-10*time.Millisecond), time.Now().Add(clock.Tolerance))
	}
}
