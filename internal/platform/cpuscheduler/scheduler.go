// Package cpuscheduler bounds the bulk work that runs concurrently. Go gives each runnable goroutine the same
// share of the CPU, so hundreds of decoders would starve the few loops that consume their results.
package cpuscheduler

import (
	"container/list"
	"context"
	"sync"
	"time"
)

// Class is a kind of bulk work.
type Class uint8

// The classes.
const (
	PeerWork Class = iota // Decoding and verifying peers' blocks and batches.
	APIWork               // Decoding and encrypting clients' bulk requests.
	// MemberWork is PeerWork from members without a role. Any number of them may be Byzantine, so blocks must not
	// queue behind it, and its wait is no sign of overload.
	MemberWork
	classCount
)

const (
	// peerWeight is the ratio of PeerWork's time to another class's while both wait. With a strict priority, one
	// Byzantine peer could starve the API.
	peerWeight = 2
	// maxCredit bounds how long one class runs ahead of the other, for example after a pause of the process.
	maxCredit = 50 * time.Millisecond
)

// Scheduler grants one permit per core, in arrival order within a class except by AcquireSenderPermit. Its queues hold one entry per blocked
// goroutine, so the limits on connections and requests bound them. It is safe for concurrent use.
type Scheduler struct {
	coreCount int

	mutex          sync.Mutex
	permitCount    int
	isCoreReserved bool
	queues         [classCount]list.List // Of *waiter.
	// usedTimes has the weighted time that each class has used while another one waited. The lowest is served next.
	usedTimes   [classCount]time.Duration
	maxPeerWait time.Duration
	// virtualTime is the latest start time that AcquireSenderPermit has granted, in start-time fair queueing.
	virtualTime time.Duration
	// senderEndTimes has the virtual time at which each sender's work so far ends.
	senderEndTimes map[int]time.Duration
}

type waiter struct {
	granted chan struct{} // A grant closes it.
	// startTime is virtual, and 0 except in AcquireSenderPermit.
	startTime time.Duration
}

// New returns a scheduler for coreCount cores.
func New(coreCount int) *Scheduler {
	return &Scheduler{coreCount: coreCount, senderEndTimes: map[int]time.Duration{}}
}

// Permit is the right to use one core. Its holder must not wait for a peer or a client.
type Permit struct {
	scheduler *Scheduler
	class     Class
	grantedAt time.Time
	sender    *int // Set by AcquireSenderPermit.
}

// AcquirePermit blocks until a core is free for class. It returns ctx.Err() if ctx ends first.
func (s *Scheduler) AcquirePermit(ctx context.Context, class Class) (Permit, error) {
	return s.waitForPermit(ctx, class, s.queues[class].PushBack)
}

// ReacquirePermit is AcquirePermit for work that has already begun, which precedes the new work of its class.
func (s *Scheduler) ReacquirePermit(ctx context.Context, class Class) (Permit, error) {
	return s.waitForPermit(ctx, class, s.queues[class].PushFront)
}

// AcquireSenderPermit is AcquirePermit for MemberWork, in which the senders get equal time. A sender that uses less than
// that does not wait behind the others.
func (s *Scheduler) AcquireSenderPermit(ctx context.Context, sender int) (Permit, error) {
	s.mutex.Lock()
	startTime := max(s.virtualTime, s.senderEndTimes[sender])
	s.senderEndTimes[sender] = startTime
	s.mutex.Unlock()
	permit, err := s.waitForPermit(ctx, MemberWork, func(entry any) *list.Element {
		entry.(*waiter).startTime = startTime
		queue := &s.queues[MemberWork]
		for element := queue.Front(); element != nil; element = element.Next() {
			if element.Value.(*waiter).startTime > startTime {
				return queue.InsertBefore(entry, element)
			}
		}
		return queue.PushBack(entry)
	})
	if err == nil {
		permit.sender = &sender
		s.mutex.Lock()
		s.virtualTime = max(s.virtualTime, startTime)
		s.mutex.Unlock()
	}
	return permit, err
}

func (s *Scheduler) waitForPermit(ctx context.Context, class Class, enqueue func(any) *list.Element) (Permit, error) {
	startTime := time.Now()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.hasFreeCoreLocked() {
		s.permitCount++
		return Permit{s, class, startTime, nil}, nil
	}
	granted := make(chan struct{})
	element := enqueue(&waiter{granted: granted})
	s.mutex.Unlock()
	select {
	case <-granted:
	case <-ctx.Done():
	}
	s.mutex.Lock()
	select {
	case <-granted:
	default:
		s.queues[class].Remove(element)
		return Permit{}, ctx.Err()
	}
	if class == PeerWork {
		s.maxPeerWait = max(s.maxPeerWait, time.Since(startTime))
	}
	return Permit{s, class, time.Now(), nil}, nil
}

// Release frees the core. It does nothing on a zero or released Permit.
func (p *Permit) Release() {
	s := p.scheduler
	if s == nil {
		return
	}
	p.scheduler = nil
	s.mutex.Lock()
	defer s.mutex.Unlock()
	duration := time.Since(p.grantedAt)
	s.chargeTimeLocked(p.class, duration)
	if p.sender != nil {
		s.senderEndTimes[*p.sender] += duration
	}
	s.permitCount--
	s.grantPermitsLocked()
}

func (s *Scheduler) chargeTimeLocked(class Class, duration time.Duration) {
	isContended := false
	for other := range classCount {
		isContended = isContended || (other != class && s.queues[other].Len() > 0)
	}
	if !isContended {
		return
	}
	if class == PeerWork {
		duration /= peerWeight
	}
	s.usedTimes[class] += duration
	for other := range classCount {
		s.usedTimes[other] = max(s.usedTimes[other], s.usedTimes[class]-maxCredit)
	}
}

// SetCoreReserved keeps one core from bulk work, or returns it. It never blocks, and one permit always remains.
func (s *Scheduler) SetCoreReserved(isReserved bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isCoreReserved = isReserved
	s.grantPermitsLocked()
}

// TakeMaxPeerWait returns the longest wait of PeerWork that has ended since the last call.
func (s *Scheduler) TakeMaxPeerWait() time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	wait := s.maxPeerWait
	s.maxPeerWait = 0
	return wait
}

func (s *Scheduler) hasFreeCoreLocked() bool {
	if s.isCoreReserved {
		return s.permitCount < max(1, s.coreCount-1)
	}
	return s.permitCount < s.coreCount
}

func (s *Scheduler) grantPermitsLocked() {
	for s.hasFreeCoreLocked() {
		next := classCount
		for class := range classCount {
			if s.queues[class].Len() > 0 && (next == classCount || s.usedTimes[class] < s.usedTimes[next]) {
				next = class
			}
		}
		if next == classCount {
			return
		}
		queue := &s.queues[next]
		s.permitCount++
		close(queue.Remove(queue.Front()).(*waiter).granted)
	}
}
