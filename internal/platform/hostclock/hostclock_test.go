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
