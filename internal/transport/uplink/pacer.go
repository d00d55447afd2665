// Package uplink measures the rate of a node's link to its peers, and paces what all connections send on it.
//
// A producer sends each block to many peers at once. The congestion control of one connection knows nothing of the others,
// so together they overflow the link's queue, which then drops votes too. The Pacer keeps that queue inside the node,
// where urgent messages can pass it. It needs no configured rate, and delays nothing on a link that shows no queue.
package uplink

import (
	"context"
	"slices"
	"sort"
	"sync"
	"time"
)

const (
	// burstDuration is the size of the token bucket, as time on the link. It makes up for late timers, and must fit a short buffer.
	burstDuration = 6 * time.Millisecond
	// A quantum takes quantumDuration on the link, within these sizes.
	quantumDuration = 2 * time.Millisecond
	minQuantumBytes = 16 << 10
	maxQuantumBytes = 256 << 10
)

// Pacer is a token bucket whose rate follows the uplink. Its methods are safe for concurrent use.
type Pacer struct {
	startTime time.Time

	mutex     sync.Mutex
	estimator estimator
	// idleAt is when the link has sent every granted byte. It has had work from busySince on.
	idleAt, busySince time.Time
	// lateUntil is when the lateness has decayed to zero.
	lateUntil time.Time
	// waiters is in the order of dueAt, and has one entry per blocked goroutine.
	waiters []*waiter
	timer   *time.Timer
}

type waiter struct {
	dueAt     time.Time
	sizeBytes int
	granted   chan struct{}
}

// NewPacer returns a pacer without a limit. Only WaitForBytes reads the real clock.
func NewPacer(now time.Time) *Pacer {
	return &Pacer{startTime: now, estimator: estimator{paths: pathSamples{expiries: map[int]pathExpiry{}}}}
}

// SetPeerCount sets the size of the network, a third of which cannot lower the rate.
func (p *Pacer) SetPeerCount(peerCount int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.estimator.paths.peerCount = peerCount
}

// RecordDelivery updates the rate.
func (p *Pacer) RecordDelivery(now time.Time, delivery Delivery) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.estimator.recordDelivery(now.Sub(p.startTime), delivery)
}

// RecordCapacity reports the rate at which the empty link has carried a burst. It is infinite if the link was faster than the node.
func (p *Pacer) RecordCapacity(now time.Time, bytesPerSecond float64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.estimator.recordBurstRate(now.Sub(p.startTime), bytesPerSecond)
}

// GetRate returns the limit in bytes per second, or zero if there is none.
func (p *Pacer) GetRate(now time.Time) float64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.estimator.getLimit(now.Sub(p.startTime))
}

// IsIdle reports whether the link has sent every granted byte.
func (p *Pacer) IsIdle(now time.Time) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return !p.idleAt.After(now)
}

// GetQuantumBytes returns the most that a sender should take at once.
func (p *Pacer) GetQuantumBytes(now time.Time) int {
	if rate := p.GetRate(now); rate > 0 {
		return min(max(int(rate*quantumDuration.Seconds()), minQuantumBytes), maxQuantumBytes)
	}
	return maxQuantumBytes
}

// GetLateness returns by how much the full link has made the senders miss their dueAt.
func (p *Pacer) GetLateness(now time.Time) time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return max(0, p.lateUntil.Sub(now))
}

// recordWaitLocked counts only the time since the link was last idle. Any earlier wait was for the sender's own path.
func (p *Pacer) recordWaitLocked(now, dueAt time.Time) {
	if lateUntil := now.Add(min(now.Sub(dueAt), now.Sub(p.busySince))); lateUntil.After(p.lateUntil) {
		p.lateUntil = lateUntil
	}
}

// ChargeBytes counts bytes that the caller sends without WaitForBytes: urgent ones, or those that GetSendTime has allowed.
func (p *Pacer) ChargeBytes(now time.Time, sizeBytes int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.chargeLocked(now, sizeBytes)
}

func (p *Pacer) chargeLocked(now time.Time, sizeBytes int) {
	// maxDebt keeps urgent bytes from stopping the other traffic for longer than any link's queue would.
	const maxDebt = 250 * time.Millisecond
	if now.Sub(p.idleAt) > burstDuration {
		p.busySince = now
	}
	if rate := p.estimator.getLimit(now.Sub(p.startTime)); rate > 0 {
		p.idleAt = now.Add(min(max(p.idleAt.Sub(now), 0)+time.Duration(float64(sizeBytes)/rate*float64(time.Second)), maxDebt))
	}
}

// GetSendTime replaces WaitForBytes for a sender that must not block. It returns now if one quantum may leave, and otherwise
// when to call again.
func (p *Pacer) GetSendTime(now, dueAt time.Time) time.Time {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	// The waiters keep the debt at burstDuration, so a higher allowance passes them and a lower one yields to them.
	allowedDebt := burstDuration
	if len(p.waiters) > 0 && dueAt.Before(p.waiters[0].dueAt) {
		allowedDebt += burstDuration / 2
	} else if len(p.waiters) > 0 {
		allowedDebt /= 2
	}
	sendTime := p.idleAt.Add(-allowedDebt)
	if !sendTime.After(now) {
		return now
	}
	p.recordWaitLocked(now, dueAt)
	return sendTime
}

// WaitForBytes returns once the caller may send sizeBytes, or with the error of ctx. The waiter with the earliest dueAt goes first.
func (p *Pacer) WaitForBytes(ctx context.Context, dueAt time.Time, sizeBytes int) error {
	p.mutex.Lock()
	if now := time.Now(); len(p.waiters) == 0 && p.idleAt.Sub(now) <= burstDuration {
		defer p.mutex.Unlock()
		p.chargeLocked(now, sizeBytes)
		return nil
	}
	own := &waiter{dueAt, sizeBytes, make(chan struct{})}
	index := sort.Search(len(p.waiters), func(index int) bool { return p.waiters[index].dueAt.After(dueAt) })
	p.waiters = slices.Insert(p.waiters, index, own)
	p.grantLocked()
	p.mutex.Unlock()
	select {
	case <-own.granted:
		return nil
	case <-ctx.Done():
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.waiters = slices.DeleteFunc(p.waiters, func(other *waiter) bool { return other == own })
		return ctx.Err()
	}
}

// grantLocked wakes the waiters that the bucket covers, and sets the timer for the next one.
func (p *Pacer) grantLocked() {
	for len(p.waiters) > 0 {
		now := time.Now()
		if delay := p.idleAt.Sub(now) - burstDuration; delay > 0 {
			if p.timer == nil {
				p.timer = time.AfterFunc(delay, p.handleTimer)
			} else {
				p.timer.Reset(delay)
			}
			return
		}
		p.chargeLocked(now, p.waiters[0].sizeBytes)
		p.recordWaitLocked(now, p.waiters[0].dueAt)
		close(p.waiters[0].granted)
		p.waiters = slices.Delete(p.waiters, 0, 1)
	}
}

func (p *Pacer) handleTimer() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.grantLocked()
}
