package outbox

import (
	"slices"
	"testing"
	"time"
)

// queueModel is a network that finalizes a member's operations in order, at a fixed capacity.
type queueModel struct {
	name                  string
	rate, capacity        int // Operations per second.
	latency, pause        time.Duration
	roundTripTime         time.Duration
	fileCount, stuckCount int
	stepsPerCommit        int // A step is 100 ms. Zero means 1.
	// With isCPUBound, a queue delays blocks. Otherwise the capacity is that of the blocks.
	isCPUBound bool
}

// runModel returns the latencies of the completed operations and the number refused. The pause of
// finality and the file come after 20 s.
func (m queueModel) runModel(duration time.Duration) (latencies []time.Duration, refusedCount int) {
	const step, eventTime = 100 * time.Millisecond, 20 * time.Second
	type waiting struct {
		acceptTime time.Duration
		cohort     *cohort
	}
	var queue []waiting
	measured, startTime := &backlog{maxCount: maxBacklogCount, maxSizeBytes: maxBacklogSizeBytes}, time.Unix(1000, 0)
	for range m.stuckCount {
		measured.addOperation(startTime, 0, 0)
	}
	for elapsed := time.Duration(0); elapsed < duration; elapsed += step {
		now, arrivalCount := startTime.Add(elapsed), m.rate/10
		if elapsed == eventTime {
			arrivalCount += m.fileCount
		}
		delays := networkDelays{finalityLag: m.latency}
		if isPaused := elapsed >= eventTime && elapsed <= eventTime+m.pause; isPaused {
			delays.finalityLag += elapsed - eventTime
		} else if m.isCPUBound && len(queue) > 0 {
			delays.queueing = elapsed - queue[0].acceptTime - m.latency
		}
		refusal := measured.checkDelay(now, delays)
		for range arrivalCount {
			if refusal != nil || measured.checkCapacity(1, 500) != nil {
				refusedCount++
			} else {
				queue = append(queue, waiting{elapsed, measured.addOperation(now, 500, 0)})
			}
		}
		stepCount := max(1, m.stepsPerCommit)
		if (elapsed >= eventTime && elapsed < eventTime+m.pause) || int(elapsed/step)%stepCount != 0 {
			continue
		}
		count := 0
		for ; count < stepCount*m.capacity/10 && len(queue) > 0 && elapsed-queue[0].acceptTime >= m.latency; count, queue = count+1, queue[1:] {
			measured.removeOperation(queue[0].cohort, 500)
			latencies = append(latencies, elapsed-queue[0].acceptTime)
		}
		measured.recordCommit(now, count, m.roundTripTime)
	}
	slices.Sort(latencies)
	return latencies, refusedCount
}

func TestHealthyLoadIsNeverRefused(t *testing.T) {
	const wan, harsh = 150 * time.Millisecond, 600 * time.Millisecond
	for _, model := range []queueModel{
		{name: "burst", rate: 8000, capacity: 12_000, latency: 2500 * time.Millisecond, roundTripTime: wan},
		{name: "payroll on a quiet member", rate: 10, capacity: 5000, latency: 1500 * time.Millisecond, roundTripTime: wan, fileCount: 20_000},
		{name: "slow payroll", rate: 100, capacity: 2500, latency: 1500 * time.Millisecond, roundTripTime: wan, fileCount: 20_000},
		{name: "payroll behind stuck operations", rate: 10, capacity: 5000, latency: time.Second, roundTripTime: wan, fileCount: 20_000, stuckCount: 20},
		{name: "crash", rate: 1600, capacity: 5000, latency: 1500 * time.Millisecond, pause: 3 * time.Second, roundTripTime: wan},
		{name: "harsh and byzantine", rate: 1600, capacity: 5000, latency: 5 * time.Second, pause: 2 * time.Second, roundTripTime: harsh},
		{name: "stall of 8 s", rate: 1600, capacity: 100_000, latency: 1500 * time.Millisecond, pause: 8 * time.Second, roundTripTime: wan},
		{name: "stall of 8 s on harsh", rate: 1600, capacity: 100_000, latency: 3500 * time.Millisecond, pause: 8 * time.Second, roundTripTime: harsh},
	} {
		latencies, refusedCount := model.runModel(time.Minute)
		if t.Logf("%s: %d refused, max latency %v", model.name, refusedCount, slices.Max(latencies)); refusedCount > 0 {
			t.Errorf("%s: expected no refusal, actual %d", model.name, refusedCount)
		}
	}
}

func TestOverloadKeepsLatencyAndThroughput(t *testing.T) {
	const durationSeconds = 180
	for _, model := range []queueModel{{capacity: 30}, {capacity: 500}, {capacity: 4000}, {capacity: 1000, stepsPerCommit: 10}, {capacity: 2000, stepsPerCommit: 20}} {
		capacity := model.capacity
		model.rate, model.latency, model.roundTripTime = 2*capacity, 1500*time.Millisecond, 150*time.Millisecond
		latencies, _ := model.runModel(durationSeconds * time.Second)
		p99, throughputPercent := latencies[len(latencies)*99/100], 100*len(latencies)/(capacity*durationSeconds)
		t.Logf("capacity %d/s: p50 %v, p99 %v, throughput %d%%", capacity, latencies[len(latencies)/2], p99, throughputPercent)
		if p99 > 12*time.Second || throughputPercent < 90 {
			t.Errorf("capacity %d/s: expected p99 within 12s at 90%% throughput, actual %v at %d%%", capacity, p99, throughputPercent)
		}
	}
}

func TestSaturationShortensTheQueue(t *testing.T) {
	const durationSeconds, capacity = 180, 2000
	for _, stepsPerCommit := range []int{1, 10, 20} {
		model := queueModel{
			rate: 2 * capacity, capacity: capacity, latency: time.Second, roundTripTime: 150 * time.Millisecond,
			stepsPerCommit: stepsPerCommit, isCPUBound: true,
		}
		latencies, _ := model.runModel(durationSeconds * time.Second)
		p50, throughputPercent := latencies[len(latencies)/2], 100*len(latencies)/(capacity*durationSeconds)
		if p50 > 4*time.Second || throughputPercent < 90 {
			t.Errorf("%d steps per commit: expected p50 within 4s at 90%% throughput, actual %v at %d%%", stepsPerCommit, p50, throughputPercent)
		}
	}
}

func TestThrottlingEndsWithTheSaturation(t *testing.T) {
	measured, now := &backlog{}, time.Unix(1000, 0)
	addOperations := func() *cohort {
		for range minRefusalCount {
			measured.addOperation(now, 0, 0)
		}
		return measured.addOperation(now, 0, 0)
	}
	overdue := addOperations()
	now = now.Add(baseOverdueAge)
	if measured.checkDelay(now, networkDelays{queueing: minSaturationDelay}) == nil {
		t.Fatal("expected a refusal of overdue operations")
	}
	for overdue.count > 0 {
		measured.removeOperation(overdue, 0)
	}
	now = now.Add(relaxationTime - time.Second)
	addOperations()
	if measured.checkDelay(now, networkDelays{}) == nil {
		t.Error("expected a refusal before relaxationTime ends, although nothing is overdue")
	}
	if err := measured.checkDelay(now.Add(time.Second), networkDelays{}); err != nil {
		t.Errorf("expected no refusal after relaxationTime, actual %v", err)
	}
}

func TestLongStallIsRefused(t *testing.T) {
	model := queueModel{rate: 1600, capacity: 100_000, latency: 1500 * time.Millisecond, pause: 12 * time.Second, roundTripTime: 150 * time.Millisecond}
	if _, refusedCount := model.runModel(time.Minute); refusedCount == 0 {
		t.Error("expected refusals in a stall beyond maxStallAllowance")
	}
}
