package transport

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestProbesThatWaitedInASocketMeasureNothing(t *testing.T) {
	const pause = time.Minute
	var filter sampleFilter
	for range len(filter.window) {
		filter.addSample(sample{roundTrip: pause, clockOffset: -pause / 2, hasClockOffset: true})
	}
	require.Equal(t, sample{roundTrip: maxRoundTripTime}, filter.sample)
	handshake := sample{roundTrip: time.Millisecond}
	filter.addSample(handshake)
	require.Equal(t, handshake, filter.sample)
}

func TestPausedHandshakeSetsABoundedRoundTrip(t *testing.T) {
	var filter sampleFilter
	filter.addSample(sample{roundTrip: time.Hour})
	require.Equal(t, maxRoundTripTime, filter.roundTrip)
}

func TestJitterIgnoresOneSlowProbe(t *testing.T) {
	var filter sampleFilter
	require.Zero(t, filter.computeJitter())
	for _, step := range []struct{ roundTrip, expected time.Duration }{{100, 0}, {900, 0}, {130, 30}, {500, 400}, {90, 410}} {
		filter.addSample(sample{roundTrip: step.roundTrip * time.Millisecond})
		require.Equal(t, step.expected*time.Millisecond, filter.computeJitter())
	}
	for range len(filter.window) {
		filter.addSample(sample{roundTrip: time.Second})
	}
	require.Zero(t, filter.computeJitter(), "a constant delay")
}
