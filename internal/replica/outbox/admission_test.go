package outbox

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/core/submission"
)

const harshRoundTripTime = 600 * time.Millisecond

func TestSustainableLoadIsNeverRefused(t *testing.T) {
	for name, model := range map[string]networkModel{
		"stall of 8 s":                   {stall: 8 * time.Second},
		"stall of 8 s on harsh":          {stall: 8 * time.Second, finalityDelay: 3 * time.Second, roundTripTime: harshRoundTripTime},
		"stall of 8 s with 2 KB":         {stall: 8 * time.Second, memoBytes: 2000},
		"stall of 8 s with full filler":  {stall: 8 * time.Second, fillerRate: 30_000},
		"slow finality with full filler": {finalityDelay: 5 * time.Second, fillerRate: 30_000},
		"step to 40,000 per second":      {rate: 40_000, capacity: 50_000, finalityDelay: time.Second},
		"step to 50,000 per second":      {rate: 50_000, capacity: 60_000, finalityDelay: time.Second},
		"step to 90,000 per second":      {rate: 90_000, capacity: 110_000, governedCapacity: 100_000, finalityDelay: time.Second},
		"one sender steps to 20,000":     {lastSenderRate: 20_000, capacity: 40_000},
		"payroll":                        {fileCount: 20_000, capacity: 15_000, finalityDelay: time.Second},
		"two payrolls":                   {fileCount: 40_000, capacity: 30_000, finalityDelay: time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			if refusals := model.runModel(t).refusals; len(refusals) > 0 {
				t.Errorf("expected no refusal, actual %d from %+v to %+v", len(refusals), refusals[0], refusals[len(refusals)-1])
			}
		})
	}
}

func TestOverloadKeepsLatencyAndThroughput(t *testing.T) {
	for name, model := range map[string]networkModel{
		"capacity 20,000":   {capacity: 20_000, rate: 40_000},
		"capacity 90,000":   {capacity: 90_000, rate: 180_000},
		"governed capacity": {capacity: 90_000, governedCapacity: 100_000, rate: 180_000},
		"capacity 40,000":   {capacity: 40_000, rate: 80_000},
		"capacity 60,000":   {capacity: 60_000, rate: 120_000},
		"harsh":             {capacity: 40_000, rate: 80_000, finalityDelay: 1400 * time.Millisecond, roundTripTime: harshRoundTripTime},
		"one sender":        {capacity: 40_000, lastSenderRate: 72_000},
	} {
		t.Run(name, func(t *testing.T) {
			run := model.runModel(t)
			if len(run.refusals) == 0 {
				t.Fatal("expected refusals")
			}
			firstRefusal, lastRefusal := run.refusals[0].elapsed-modelEventStart, run.refusals[len(run.refusals)-1].elapsed-modelEventEnd
			p99 := run.latencies[len(run.latencies)*99/100]
			throughputPercent := 100 * modelScale * len(run.latencies) / model.capacity / int((modelEventEnd - modelEventStart).Seconds())
			t.Logf("refusals from %s after the start until %s after the end; p99 %s; %d%% of the capacity", firstRefusal, lastRefusal, p99, throughputPercent)
			if lastRefusal > time.Second || p99 > 6*time.Second || throughputPercent < 90 {
				t.Error("expected no refusal from 1s after the end, a p99 within 6s and 90% of the capacity")
			}
			if model.capacity >= 40_000 && firstRefusal > time.Second+model.roundTripTime { // A lower step is sustainable on other machines.
				t.Error("expected the first refusal within 1s and the round trip time of harsh")
			}
			index := slices.IndexFunc(run.refusals, func(refusal modelRefusal) bool { return refusal.sender < modelSenderCount-1 })
			if model.lastSenderRate > 0 && index >= 0 {
				t.Errorf("expected only the source of the overload to be refused, actual %+v", run.refusals[index])
			}
		})
	}
}

func TestFirstOperationsOfAnOverloadAreAdmitted(t *testing.T) {
	now := time.Unix(1, 0)
	allowance := submission.Allowance{LimitedUntil: now.Add(time.Minute), CostPerSecond: 1000, AdmittedPerSecond: 2000}
	var bucket leakyBucket
	for range minSampleCount {
		bucket.drainCost(now, allowance)
		require.False(t, bucket.isFull())
		bucket.chargeOperations(1, 500)
	}
	bucket.drainCost(now.Add((minSampleCount-1)*time.Second), allowance)
	require.True(t, bucket.isFull(), "they count against the fair share")
}
