package packetnet

import (
	"container/heap"
	"fmt"
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// tickInterval is a worker's sleep between polls. It batches system calls, and adds up to two ticks to a one-way delay.
	tickInterval = 400 * time.Microsecond
	// maxReadsPerPoll keeps one busy host from delaying the other hosts of its worker.
	maxReadsPerPoll     = 128
	coresPerWorker      = 3
	latenessBucketCount = 2000 // Each covers 1 ms.
)

type scheduledPacket struct {
	dueAt             time.Duration
	sequence          uint64 // Keeps the order of a link's packets that have the same dueAt.
	run               *packetRun
	target            *host
	hasPassedDownlink bool
}

// packetHeap is used with heap.Fix only, which avoids an allocation per packet.
type packetHeap []scheduledPacket

func (h *packetHeap) Len() int      { return len(*h) }
func (h *packetHeap) Swap(i, j int) { (*h)[i], (*h)[j] = (*h)[j], (*h)[i] }
func (h *packetHeap) Push(any)      { panic("packetHeap.Push is unsupported: call pushPacket") }
func (h *packetHeap) Pop() any      { panic("packetHeap.Pop is unsupported: call popPacket") }
func (h *packetHeap) Less(i, j int) bool {
	first, second := &(*h)[i], &(*h)[j]
	return first.dueAt < second.dueAt || (first.dueAt == second.dueAt && first.sequence < second.sequence)
}

func (h *packetHeap) pushPacket(entry scheduledPacket) {
	*h = append(*h, entry)
	heap.Fix(h, len(*h)-1)
}

func (h *packetHeap) popPacket() scheduledPacket {
	entry, lastIndex := (*h)[0], len(*h)-1
	(*h)[0] = (*h)[lastIndex]
	if *h = (*h)[:lastIndex]; lastIndex > 0 {
		heap.Fix(h, 0)
	}
	return entry
}

type forwarder struct {
	hosts      []*host
	workers    []*worker
	conditions atomic.Pointer[Conditions]
	isStopped  atomic.Bool
	goroutines sync.WaitGroup
	startTime  time.Time
}

// worker reads and writes the TUN devices of a subset of the hosts, on one thread.
type worker struct {
	forwarder      *forwarder
	pollDescriptor int
	random         *rand.Rand
	pending        packetHeap
	packetCount    uint64
	readBuffer     [maxBufferBytes]byte

	statisticsMutex sync.Mutex
	statistics      Statistics
	latenessCounts  [latenessBucketCount]int64

	inboxMutex sync.Mutex
	inbox      []scheduledPacket // Packets for this worker's hosts that are not in pending yet.
}

func startForwarder(hosts []*host, seed uint64) (_ *forwarder, err error) {
	f := &forwarder{hosts: hosts, startTime: time.Now()}
	defer func() {
		if err != nil {
			f.stopWorkers()
		}
	}()
	for index := range max(1, min(len(hosts), runtime.GOMAXPROCS(0)/coresPerWorker)) {
		descriptor, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
		if err != nil {
			return nil, fmt.Errorf("create the epoll instance of worker %d: %w", index, err)
		}
		f.workers = append(f.workers, &worker{forwarder: f, pollDescriptor: descriptor, random: rand.New(rand.NewPCG(seed, uint64(index)))})
	}
	for _, h := range hosts {
		h.worker, h.paths = f.workers[h.index%len(f.workers)], make([]pathState, len(hosts))
		event := unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(h.index)}
		if err := unix.EpollCtl(h.worker.pollDescriptor, unix.EPOLL_CTL_ADD, h.deviceDescriptor, &event); err != nil {
			return nil, fmt.Errorf("poll the device of host %d: %w", h.index, err)
		}
	}
	for _, w := range f.workers {
		f.goroutines.Go(w.forwardPackets)
	}
	return f, nil
}

func (f *forwarder) stopWorkers() {
	f.isStopped.Store(true)
	f.goroutines.Wait()
	for _, w := range f.workers {
		_ = unix.Close(w.pollDescriptor)
	}
}

func (w *worker) forwardPackets() {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	events, sleepDuration := make([]unix.EpollEvent, len(w.forwarder.hosts)), unix.NsecToTimespec(int64(tickInterval))
	var arrived []scheduledPacket
	for !w.forwarder.isStopped.Load() {
		hasBacklog := false
		eventCount, _ := unix.EpollWait(w.pollDescriptor, events, 0) // It is -1 after EINTR.
		w.statisticsMutex.Lock()
		for index := range eventCount {
			hasBacklog = w.readPackets(w.forwarder.hosts[events[index].Fd]) || hasBacklog
		}
		w.inboxMutex.Lock()
		arrived, w.inbox = w.inbox, arrived[:0]
		w.inboxMutex.Unlock()
		for _, entry := range arrived {
			w.pending.pushPacket(entry)
		}
		w.deliverPackets()
		w.statisticsMutex.Unlock()
		if !hasBacklog {
			_ = unix.Nanosleep(&sleepDuration, nil)
		}
	}
}

func (w *worker) readPackets(source *host) (hasBacklog bool) {
	now := time.Since(w.forwarder.startTime)
	for range maxReadsPerPoll {
		sizeBytes, err := unix.Read(source.deviceDescriptor, w.readBuffer[:])
		if err != nil {
			return false
		}
		run, c := packetRun(w.readBuffer[:sizeBytes]), w.forwarder.conditions.Load()
		targetIndex := run.parseTargetIndex()
		if c == nil || targetIndex < 0 || targetIndex >= len(w.forwarder.hosts) {
			continue
		}
		target := w.forwarder.hosts[targetIndex]
		run.splitRun(func(sizeBytes int) (time.Duration, bool) {
			return w.routePacket(c, source, targetIndex, run.getProtocol(), sizeBytes, now)
		}, func(part *packetRun, dueAt time.Duration) {
			w.packetCount++
			target.worker.inboxMutex.Lock()
			defer target.worker.inboxMutex.Unlock()
			target.worker.inbox = append(target.worker.inbox, scheduledPacket{dueAt: dueAt, sequence: w.packetCount, run: part, target: target})
		})
	}
	return true
}

// routePacket applies the filters, the uplink, the loss and the delay, and returns when the packet reaches the target's downlink.
func (w *worker) routePacket(c *Conditions, source *host, targetIndex int, protocol byte, sizeBytes int, now time.Duration) (dueAt time.Duration, isForwarded bool) {
	link, path, state := &c.Links[source.index], &c.Paths[source.index][targetIndex], &source.paths[targetIndex]
	isFiltered, statistics := path.IsPartitioned, &w.statistics
	switch protocol {
	case unix.IPPROTO_TCP:
		statistics.TCPPacketCount++
		statistics.TCPBytes += int64(sizeBytes)
	case unix.IPPROTO_UDP:
		statistics.UDPPacketCount++
		statistics.UDPBytes += int64(sizeBytes)
		isFiltered = isFiltered || link.BlocksUDP || c.Links[targetIndex].BlocksUDP
	}
	if isFiltered {
		statistics.FilterDropCount++
		return 0, false
	}
	if link.MbitPerSecond > 0 {
		if now, isForwarded = source.uplink.admitPacket(now, sizeBytes, link.MbitPerSecond, c.QueueDelay); !isForwarded {
			statistics.UplinkDropCount++
			return 0, false
		}
	}
	if path.BurstTimePercent > 0 && state.bursts.sampleState(now, path.BurstTimePercent/100, c.BurstDuration, w.random) {
		statistics.BurstDropCount++
		return 0, false
	}
	if w.random.Float64()*100 < path.LossPercent {
		statistics.RandomDropCount++
		return 0, false
	}
	state.lastDueAt = max(state.lastDueAt, now+path.Delay+time.Duration(w.random.Float64()*float64(path.Jitter)))
	return state.lastDueAt, true
}

func (w *worker) deliverPackets() {
	c := w.forwarder.conditions.Load()
	for now := time.Since(w.forwarder.startTime); len(w.pending) > 0 && w.pending[0].dueAt <= now; {
		entry := w.pending.popPacket()
		target, run := entry.target, *entry.run
		if rateMbit := c.Links[target.index].MbitPerSecond; !entry.hasPassedDownlink && rateMbit > 0 {
			run.splitRun(func(sizeBytes int) (time.Duration, bool) {
				dueAt, isAdmitted := target.downlink.admitPacket(entry.dueAt, sizeBytes, rateMbit, c.QueueDelay)
				if !isAdmitted {
					w.statistics.DownlinkDropCount++
				}
				return dueAt, isAdmitted
			}, func(part *packetRun, dueAt time.Duration) {
				w.pending.pushPacket(scheduledPacket{dueAt, entry.sequence, part, target, true})
			})
		} else if _, err := unix.Write(target.deviceDescriptor, run); err != nil {
			w.statistics.DeviceDropCount++
		} else {
			bucket := min((time.Since(w.forwarder.startTime)-entry.dueAt)/time.Millisecond, latenessBucketCount-1)
			w.latenessCounts[bucket] += int64(run.parseLayout().packetCount)
		}
		releaseRun(entry.run)
	}
}

// takeStatistics resets the counts. It rounds the lateness up to 1 ms.
func (f *forwarder) takeStatistics() (total Statistics, _ error) {
	var latenessCounts [latenessBucketCount]int64
	var deliveredCount int64
	for _, w := range f.workers {
		w.statisticsMutex.Lock()
		total.addCounts(w.statistics)
		for bucket, count := range w.latenessCounts {
			latenessCounts[bucket] += count
			deliveredCount += count
		}
		w.statistics = Statistics{}
		clear(w.latenessCounts[:])
		w.statisticsMutex.Unlock()
	}
	for cumulativeCount := int64(0); 100*cumulativeCount < 99*deliveredCount; total.LatenessP99Ms++ {
		cumulativeCount += latenessCounts[total.LatenessP99Ms]
	}
	for _, h := range f.hosts {
		dropCount, err := h.takeDeviceDropCount()
		if err != nil {
			return total, fmt.Errorf("read the device drops of host %d: %w", h.index, err)
		}
		total.DeviceDropCount += dropCount
	}
	return total, nil
}

func (s *Statistics) addCounts(other Statistics) {
	s.TCPPacketCount += other.TCPPacketCount
	s.TCPBytes += other.TCPBytes
	s.UDPPacketCount += other.UDPPacketCount
	s.UDPBytes += other.UDPBytes
	s.RandomDropCount += other.RandomDropCount
	s.BurstDropCount += other.BurstDropCount
	s.UplinkDropCount += other.UplinkDropCount
	s.DownlinkDropCount += other.DownlinkDropCount
	s.FilterDropCount += other.FilterDropCount
	s.DeviceDropCount += other.DeviceDropCount
}
