package uplink

import (
	"context"
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

const testPeerCount = 24

// testLink is a drop-tail queue of 100 ms in front of paths with round trips from 20 to 300 ms.
type testLink struct {
	pacer          *Pacer
	bytesPerSecond float64
	// The first delayedPeerCount peers delay their acknowledgments by 200 ms.
	delayedPeerCount int

	mutex         sync.Mutex
	idleAt        time.Time
	droppedBytes  int
	maxQueueDelay time.Duration
}

func (l *testLink) sendBytes(peer, sizeBytes int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	queueDelay := max(0, time.Until(l.idleAt))
	if l.maxQueueDelay = max(l.maxQueueDelay, queueDelay); queueDelay > 100*time.Millisecond {
		l.droppedBytes += sizeBytes
		return
	}
	l.idleAt = time.Now().Add(queueDelay + time.Duration(float64(sizeBytes)/l.bytesPerSecond*float64(time.Second)))
	delivery := Delivery{Peer: peer, SizeBytes: sizeBytes, MinRoundTrip: time.Duration(20+peer%5*70) * time.Millisecond}
	if delivery.RoundTrip = delivery.MinRoundTrip + time.Until(l.idleAt); peer < l.delayedPeerCount {
		delivery.RoundTrip += 200 * time.Millisecond
	}
	time.AfterFunc(delivery.RoundTrip, func() { l.pacer.RecordDelivery(time.Now(), delivery) })
}

// sendBlock offers 400 ms of the link's capacity at four times its rate, and returns how long that took. It returns 2.5 s after its start.
func (l *testLink) sendBlock(t *testing.T) time.Duration {
	const chunkBytes = 8 << 10
	l.droppedBytes, l.maxQueueDelay = 0, 0
	startTime := time.Now()
	var senders sync.WaitGroup
	for peer := range testPeerCount {
		senders.Go(func() {
			for range int(0.4 * l.bytesPerSecond / testPeerCount / chunkBytes) {
				if err := l.pacer.WaitForBytes(t.Context(), startTime, chunkBytes); err != nil {
					t.Error(err)
				}
				l.sendBytes(peer, chunkBytes)
				time.Sleep(time.Duration(testPeerCount * chunkBytes / (4 * l.bytesPerSecond) * float64(time.Second)))
			}
		})
	}
	senders.Wait()
	defer time.Sleep(time.Until(startTime.Add(2500 * time.Millisecond)))
	return time.Since(startTime)
}

func TestOneBurstRevealsTheRate(t *testing.T) {
	for _, bytesPerSecond := range []float64{2.5e6, 25e6, 125e6} {
		synctest.Test(t, func(t *testing.T) {
			link := &testLink{pacer: NewPacer(time.Now()), bytesPerSecond: bytesPerSecond}
			if link.sendBlock(t); link.droppedBytes == 0 {
				t.Fatal("the first block did not overflow the queue")
			}
			for index := range 30 {
				if duration := link.sendBlock(t); link.droppedBytes > 0 || duration > 450*time.Millisecond {
					t.Fatalf("block %d at %g B/s took %v and lost %d bytes, with a limit of %g B/s",
						index, bytesPerSecond, duration, link.droppedBytes, link.pacer.GetRate(time.Now()))
				}
			}
			if time.Sleep(limitLifetime); link.pacer.GetRate(time.Now()) != 0 {
				t.Errorf("an idle link keeps the limit %g B/s", link.pacer.GetRate(time.Now()))
			}
		})
	}
}

func TestLimitFollowsTheLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		link := &testLink{pacer: NewPacer(time.Now())}
		for _, link.bytesPerSecond = range []float64{25e6, 5e6, 25e6} {
			for range 8 {
				link.sendBlock(t)
			}
			if ratio := link.pacer.GetRate(time.Now()) / link.bytesPerSecond; ratio < 0.9 || ratio > 1.3 {
				t.Errorf("after 20 s at %g B/s, the limit is %g B/s", link.bytesPerSecond, link.pacer.GetRate(time.Now()))
			}
		}
	})
}

func TestSlowThirdOfThePeersSetsNoLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		link := &testLink{pacer: NewPacer(time.Now()), bytesPerSecond: 1e10, delayedPeerCount: testPeerCount / 3}
		for range 20 {
			for peer := range testPeerCount {
				link.sendBytes(peer, 400<<10)
			}
			if time.Sleep(2500 * time.Millisecond); link.pacer.GetRate(time.Now()) != 0 {
				t.Fatalf("the limit is %g B/s, expected none", link.pacer.GetRate(time.Now()))
			}
		}
	})
}

func TestThirdThatAloneReceivesDataSetsNoLimit(t *testing.T) {
	for receiverCount, expectsLimit := range map[int]bool{testPeerCount / 3: false, testPeerCount/3 + 1: true} {
		now := time.Unix(0, 0)
		pacer := NewPacer(now)
		pacer.SetPeerCount(testPeerCount)
		for index := range 5000 {
			now = now.Add(time.Millisecond)
			pacer.RecordDelivery(now, Delivery{Peer: index % receiverCount, SizeBytes: 4000, RoundTrip: time.Second / 5, MinRoundTrip: time.Second / 50})
		}
		if rate := pacer.GetRate(now); (rate > 0) != expectsLimit {
			t.Errorf("%d queued paths of %d give the limit %g B/s", receiverCount, testPeerCount, rate)
		}
	}
}

func TestEarliestWaiterPassesTheBacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pacer, startTime := NewPacer(time.Now()), time.Now()
		pacer.estimator.limit = 1e6
		pacer.ChargeBytes(time.Now(), 50_000)
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		for range 100 {
			go func() {
				if err := pacer.WaitForBytes(ctx, startTime.Add(time.Second), 20_000); !errors.Is(err, context.Canceled) {
					t.Errorf("a later waiter returned %v, expected its cancellation", err)
				}
			}()
		}
		synctest.Wait()
		if err := pacer.WaitForBytes(ctx, startTime, 20_000); err != nil || time.Since(startTime) != 50*time.Millisecond-burstDuration {
			t.Errorf("the earliest waiter returned %v after %v, expected it to wait only for the charged bytes", err, time.Since(startTime))
		}
	})
}
