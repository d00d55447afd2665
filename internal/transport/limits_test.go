package transport

import (
	"bytes"
	"io"
	"sync/atomic"
	"testing"
	"time"
)

func TestSampleFilterIgnoresQueueingAndFollowsRouteChanges(t *testing.T) {
	var filter sampleFilter
	filter.addSample(sample{roundTrip: 5 * time.Millisecond}) // A handshake's estimate yields to any probe.
	expected := sample{roundTrip: 20 * time.Millisecond, clockOffset: time.Second, hasClockOffset: true}
	filter.addSample(expected)
	slower := sample{roundTrip: 300 * time.Millisecond, clockOffset: 900 * time.Millisecond, hasClockOffset: true}
	for range len(filter.window) - 1 {
		if filter.addSample(slower); filter.sample != expected {
			t.Fatalf("selected %+v, expected %+v", filter.sample, expected)
		}
	}
	if filter.addSample(slower); filter.sample != slower {
		t.Fatalf("selected %+v, expected %+v", filter.sample, slower)
	}
}

func TestSampleFilterFollowsAClockStepAtTheNextProbe(t *testing.T) {
	var filter sampleFilter
	filter.addSample(sample{roundTrip: 20 * time.Millisecond, clockOffset: time.Hour, hasClockOffset: true})
	filter.addSample(sample{roundTrip: 30 * time.Millisecond, hasClockOffset: true})
	if actual := filter.clockOffset; actual.Abs() > 15*time.Millisecond {
		t.Fatalf("clock offset %s, expected at most half the latest round trip", actual)
	}
}

func TestTotalQueueLimitSparesShortQueues(t *testing.T) {
	var totalBytes atomic.Int64
	frame := make([]byte, 1<<20)
	for range 20 {
		slow := sendQueue{limits: &limits[LaneHistory], totalBytes: &totalBytes}
		for range 40 {
			slow.pushFrame(queuedFrame{frame: frame})
		}
	}
	if actual, limit := totalBytes.Load(), int64(maxTotalQueuedBytes+20*len(frame)); actual > limit {
		t.Fatalf("%d bytes are queued, expected at most %d", actual, limit)
	}
	fast := sendQueue{limits: &limits[LaneBlock], totalBytes: &totalBytes}
	if !fast.pushFrame(queuedFrame{frame: frame}) {
		t.Fatal("an empty queue refused a frame")
	}
}

func TestReceiveBudgetEvictsTheOldestIncompleteFrame(t *testing.T) {
	const frameSizeBytes = payloadGrowthFactor * initialPayloadBytes
	budget := receiveBudget{limitBytes: frameSizeBytes}
	slowReader, slowWriter := io.Pipe()
	slowResult := make(chan error)
	go func() {
		_, err := budget.readPayload(slowReader, frameSizeBytes, slowReader)
		slowResult <- err
	}()
	if _, err := slowWriter.Write(make([]byte, initialPayloadBytes+1)); err != nil {
		t.Fatal(err)
	}
	expected := bytes.Repeat([]byte{7}, frameSizeBytes)
	actual, err := budget.readPayload(bytes.NewReader(expected), len(expected), io.NopCloser(nil))
	if err != nil || !bytes.Equal(actual, expected) {
		t.Fatalf("read %d bytes with error %v, expected the whole frame", len(actual), err)
	}
	if err := <-slowResult; err == nil || budget.sizeBytes != 0 || len(budget.reservations) != 0 {
		t.Fatalf("the slow frame ended with error %v and %d bytes are reserved, expected an error and 0", err, budget.sizeBytes)
	}
}

func FuzzDecodeProbe(f *testing.F) {
	f.Add(probe{true, time.Second, 1 << 60, time.Minute, time.Millisecond}.appendFrame(nil)[frameHeaderSizeBytes:])
	f.Fuzz(func(t *testing.T, payload []byte) {
		decoded, err := decodeProbe(payload)
		if actual := decoded.appendFrame(nil)[frameHeaderSizeBytes:]; err == nil && !bytes.Equal(actual, payload) {
			t.Fatalf("encoded %x, expected %x", actual, payload)
		}
	})
}
