package packetnet

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"
)

func TestBurstProcessHasTheConfiguredShareAndDuration(t *testing.T) {
	const sampleCount, expectedShare, expectedDurationMs = 10_000_000, 0.02, 50
	var process burstProcess
	random, badCount, burstCount := rand.New(rand.NewPCG(1, 1)), 0.0, 0.0
	for index := range time.Duration(sampleCount) {
		if wasBad := process.isBad; process.sampleState(index*time.Millisecond, expectedShare, expectedDurationMs*time.Millisecond, random) {
			if badCount++; !wasBad {
				burstCount++
			}
		}
	}
	if share, durationMs := badCount/sampleCount, badCount/burstCount; math.Abs(share/expectedShare-1) > 0.1 || math.Abs(durationMs/expectedDurationMs-1) > 0.1 {
		t.Fatalf("share %g and mean duration %g ms, expected %g and %d ms within 10%%", share, durationMs, expectedShare, expectedDurationMs)
	}
}

func TestDropTailQueueLimitsTheRateAndTheBacklog(t *testing.T) {
	var queue dropTailQueue
	for index := range time.Duration(200) { // 1,000 bytes take 1 ms at 8 Mbit/s.
		departure, isAdmitted := queue.admitPacket(0, 1000, 8, 100*time.Millisecond)
		if isAdmitted != (index <= 100) || (isAdmitted && departure != (index+1)*time.Millisecond) {
			t.Fatalf("packet %d: isAdmitted %t, departure %s; expected 101 admitted packets, 1 ms apart", index, isAdmitted, departure)
		}
	}
}
