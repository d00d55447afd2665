package simulator

import (
	"testing"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
)

// requireLatency requires that no transfer that was accepted from one time up to another took over 12 s.
func requireLatency(t *testing.T, result Result, from, to time.Duration) {
	t.Helper()
	if latency := result.GetLatency(1000, from, to); latency == 0 || latency > 12*time.Second {
		t.Errorf("the slowest transfer from %s to %s took %s of simulated time, expected at most 12 s", from, to, latency)
	}
}

func TestNodeCatchesUpUnderLoadAfterTenMinutesDown(t *testing.T) {
	testtier.RequireFull(t)
	t.Parallel()
	runOnEachVersion(t, func(t *testing.T, version uint32) {
		const start, end = 5 * time.Second, 605 * time.Second
		result := runVersion(t, version, newWANConfig(5, 5, 5, end+20*time.Second, Fault{Kind: FaultPowerLoss, At: start, Duration: end - start, Members: listMemberRange(4, 1)}))
		requireLatency(t, result, start, forever)
		if count := countBetween(result.RefusalTimes, end+15*time.Second, forever); count > 0 || result.HistorySegmentCount == 0 {
			t.Errorf("%d refusals over 15 s after the restart and %d history segments, expected none and some", count, result.HistorySegmentCount)
		}
	})
}

func TestManyNodesCatchUpAtOnceBesideAFalseSource(t *testing.T) {
	testtier.RequireFull(t)
	t.Parallel()
	runOnEachVersion(t, func(t *testing.T, version uint32) {
		const start, end = 2 * time.Second, 22 * time.Second
		config := newWANConfig(137, 7, 7, end+10*time.Second, Fault{Kind: FaultPowerLoss, At: start, Duration: end - start, Members: listMemberRange(7, 130)})
		config.TransfersPerSecond = 50
		if err := config.SetAttack(Attack{Members: listMemberRange(0, 1), Behaviors: []string{"false-history"}}); err != nil {
			t.Fatal(err)
		}
		result := runVersion(t, version, config)
		requireLatency(t, result, start, forever)
		if result.RejectedHistoryCount == 0 {
			t.Error("no node met the false history")
		}
	})
}

func TestHourWithoutQuorumUnderLoadAcceptsABoundedBacklog(t *testing.T) {
	testtier.RequireFull(t)
	t.Parallel()
	runOnEachVersion(t, func(t *testing.T, version uint32) {
		const start, end = 5 * time.Second, time.Hour
		result := runVersion(t, version, newWANConfig(4, 4, 4, end+20*time.Second, Fault{Kind: FaultPartition, At: start, Duration: end - start, Members: listMemberRange(0, 2)}))
		checkStall(t, result, start, end)
		for _, sample := range result.Samples {
			if sample.SubmittedAt > start+35*time.Second && sample.SubmittedAt < end {
				t.Fatalf("a transfer was accepted at %s, expected refusals after the stall timeout", sample.SubmittedAt)
			}
		}
		requireLatency(t, result, end+12*time.Second, forever)
	})
}
