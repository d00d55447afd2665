package hostclock

import (
	"testing"
	"time"
)

func TestElapsedTimeCountsSuspendsAndIgnoresSteps(t *testing.T) {
	wallTime, monotonicTime, kernelTime := time.Unix(1e9, 0), time.Second, time.Hour
	clock := elapsedClock{
		readRuntimeClocks: func() (time.Time, time.Duration) { return wallTime, monotonicTime },
		readKernelClock:   func() time.Duration { return kernelTime },
	}
	for _, step := range []struct {
		name                    string
		wall, monotonic, kernel time.Duration
	}{
		{"start", 0, 0, 0},
		{"cached offset", time.Millisecond, time.Millisecond, time.Millisecond},
		{"suspend", time.Minute, 0, time.Minute},
		{"forward step", time.Hour, 0, 0},
		{"suspend and backward step", -time.Hour, 0, time.Minute},
		{"suspend that a step cancels", 0, maxSampleAge, time.Minute},
	} {
		wallTime, monotonicTime, kernelTime = wallTime.Add(step.wall), monotonicTime+step.monotonic, kernelTime+step.kernel
		if actual := clock.getElapsedTime(); actual != kernelTime {
			t.Errorf("%s: expected %s, actual %s", step.name, kernelTime, actual)
		}
	}
}

func TestElapsedTimeNeverDecreases(t *testing.T) {
	previous := Host{}.GetElapsedTime()
	for end := previous + 3*maxSampleAge; previous < end; {
		actual := Host{}.GetElapsedTime()
		if actual < previous {
			t.Fatalf("expected at least %s, actual %s", previous, actual)
		}
		previous = actual
	}
}

func TestPreemptedReaderBlocksNoOther(t *testing.T) {
	const suspendDuration = time.Hour
	var c elapsedClock
	var isPreempted bool
	c.readRuntimeClocks = func() (time.Time, time.Duration) { return time.Time{}, 0 }
	c.readKernelClock = func() time.Duration {
		if isPreempted {
			return suspendDuration
		}
		isPreempted = true
		result := make(chan time.Duration, 1)
		go func() { result <- c.getElapsedTime() }()
		select {
		case <-result:
		case <-time.After(time.Minute):
			t.Error("the second reader waits for the first")
		}
		return 0
	}
	if actual := c.getElapsedTime(); actual != suspendDuration {
		t.Errorf("elapsed time is %s, expected the later reading %s", actual, suspendDuration)
	}
}
