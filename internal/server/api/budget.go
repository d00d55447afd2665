package api

import (
	"context"
	"net/http"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/server/tokenstore"
)

// requestClass selects a limit on requests in progress, so that no class can displace another.
type requestClass uint8

const (
	classInteractive requestClass = iota // Submissions and look-ups, nearly all of which wait for finality.
	classHistory
	classEvents
	classRevocation // Revocations of tokens, whose holders may cause the load.
	classHealth     // Needs no token. It has no limit, which anyone could exhaust; boundedWriter bounds its memory.
)

var requestClasses = [classHealth]struct {
	name     string
	maxCount int64
}{
	classInteractive: {"interactive", 20_000},
	classHistory:     {"history", 128},
	classEvents:      {"events", 256},
	classRevocation:  {"revocation", 1024},
}

// maxWaitingRequestCount is the number of interactive requests above which a request gets its
// response without its wait. Each holds about 20 KB, so a stall would otherwise fill the heap.
const maxWaitingRequestCount = 16_000

// Request bodies and statement pages share one memory budget. A lower priority is refused at a lower
// total, which leaves the difference to the higher ones.
const (
	historyMemoryLimitBytes   = 64 << 20
	largeBodyMemoryLimitBytes = 128 << 20
	smallBodyMemoryLimitBytes = 160 << 20
	// rootBodyMemoryLimitBytes is for the small bodies of the root token, such as the revocation of a payment key.
	rootBodyMemoryLimitBytes = 176 << 20
)

// budget bounds what all clients together can take from consensus and storage (journal/api-budget.md).
type budget struct {
	connections   *connectionTable
	requestCounts [classHealth]atomic.Int64
	shareMutex    sync.Mutex
	requestShares [classHealth]tokenShares
	memoryBytes   atomic.Int64
	// liveWorkers serve the event streams that follow the head, so that they never queue behind history.
	historyWorkers, liveWorkers *workerPool
	handshakes                  *handshakeScheduler
}

func newBudget(registerer prometheus.Registerer, connectionLimit int) *budget {
	metrics := promauto.With(registerer)
	workSeconds := metrics.NewCounterVec(prometheus.CounterOpts{
		Name: "lindqvist_api_worker_seconds_total", Help: "Time spent reading and encoding history and events, and signing TLS handshakes."}, []string{"pool"})
	meter := &cpuMeter{coreCount: runtime.GOMAXPROCS(0)}
	b := &budget{
		connections:    newConnectionTable(metrics, connectionLimit),
		historyWorkers: newWorkerPool(meter.coreCount, meter.measureIdleCores, workSeconds.WithLabelValues("history")),
		liveWorkers:    newWorkerPool(meter.coreCount, meter.measureIdleCores, workSeconds.WithLabelValues("live")),
		handshakes:     newHandshakeScheduler(newWorkerPool(meter.coreCount, meter.measureIdleCores, workSeconds.WithLabelValues("handshake"))),
	}
	for class := range b.requestShares {
		b.requestShares[class] = tokenShares{}
	}
	addGauge := func(name, help string, value *atomic.Int64) {
		metrics.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 { return float64(value.Load()) })
	}
	addGauge("lindqvist_api_requests_in_progress", "Submissions and look-ups being served or waiting for finality.", &b.requestCounts[classInteractive])
	addGauge("lindqvist_api_history_requests_in_progress", "Ledger pages, statements and proofs being served.", &b.requestCounts[classHistory])
	addGauge("lindqvist_api_event_streams", "Open event streams.", &b.requestCounts[classEvents])
	addGauge("lindqvist_api_reserved_bytes", "Memory held by request bodies and statement pages.", &b.memoryBytes)
	return b
}

// admitRequest counts a request of token, which may be nil, until releaseRequest, or refuses it.
func (b *budget) admitRequest(class requestClass, token *tokenstore.Token) (err error) {
	count, limit := b.requestCounts[class].Add(1), requestClasses[class]
	if count > limit.maxCount {
		err = newRefusal(http.StatusTooManyRequests, client.CodeOverloaded, "%d %s requests are in progress", limit.maxCount, limit.name)
	} else if isNamedToken(token) {
		b.shareMutex.Lock()
		defer b.shareMutex.Unlock()
		err = b.requestShares[class].acquireShare(token, int(count-1), int(limit.maxCount), class == classInteractive, "requests in progress")
	}
	if err != nil {
		b.requestCounts[class].Add(-1)
	}
	return err
}

func (b *budget) releaseRequest(class requestClass, token *tokenstore.Token) {
	b.requestCounts[class].Add(-1)
	if isNamedToken(token) {
		b.shareMutex.Lock()
		defer b.shareMutex.Unlock()
		b.requestShares[class].releaseShare(token)
	}
}

// canWait reports whether a request may wait for finality. Waiting ends well before refusals begin, so
// requests that wait through a stall never keep out another, such as the governance action that ends it.
func (b *budget) canWait() bool {
	return b.requestCounts[classInteractive].Load() <= maxWaitingRequestCount && b.connections.canWait()
}

// memoryReservation is one request's share of the memory budget.
type memoryReservation struct {
	budget    *budget
	sizeBytes int64
}

// growToSize refuses if the sum of all reservations would exceed limitBytes.
func (r *memoryReservation) growToSize(sizeBytes, limitBytes int64) error {
	if sizeBytes <= r.sizeBytes {
		return nil
	}
	totalBytes := r.budget.memoryBytes.Add(sizeBytes - r.sizeBytes)
	if totalBytes > limitBytes {
		r.budget.memoryBytes.Add(r.sizeBytes - sizeBytes)
		return newRefusal(http.StatusTooManyRequests, client.CodeOverloaded, "the requests in progress hold the memory budget of %d bytes", limitBytes)
	}
	r.sizeBytes = sizeBytes
	return nil
}

// setSize records memory that is already allocated or freed.
func (r *memoryReservation) setSize(sizeBytes int64) {
	r.budget.memoryBytes.Add(sizeBytes - r.sizeBytes)
	r.sizeBytes = sizeBytes
}

const (
	// coresPerWorker gives each pool a quarter of the CPU, which leaves half to everything else.
	coresPerWorker = 4
	// reservedCoreCount is the idle CPU that work beyond a pool's share must leave. A node with one core rarely has it.
	reservedCoreCount = 0.7
	// workerBurst is the work that a pool may do without a delay. It also bounds the charge for one step, so that a
	// suspension of the process does not count as work.
	workerBurst = 125 * time.Millisecond
)

// workerPool runs steps in arrival order within a share of the CPU, which applies while the process is busy.
type workerPool struct {
	busyWorkers chan struct{}
	// limiter has one token for each nanosecond of work.
	limiter          *rate.Limiter
	measureIdleCores func() float64
	workSeconds      prometheus.Counter
}

func newWorkerPool(coreCount int, measureIdleCores func() float64, workSeconds prometheus.Counter) *workerPool {
	workerCount := (coreCount + coresPerWorker - 1) / coresPerWorker
	limiter := rate.NewLimiter(rate.Limit(time.Second)*rate.Limit(coreCount)/coresPerWorker, int(workerBurst))
	return &workerPool{make(chan struct{}, workerCount), limiter, measureIdleCores, workSeconds}
}

// runStep calls step on the caller's goroutine once a worker is free. step must not wait for the client.
func (p *workerPool) runStep(ctx context.Context, step func() error) error {
	select {
	case p.busyWorkers <- struct{}{}:
	case <-ctx.Done():
		return newRefusal(http.StatusServiceUnavailable, client.CodeUnavailable, "the request was interrupted; repeat it")
	}
	defer p.releaseWorker(time.Now())
	return step()
}

func (p *workerPool) releaseWorker(startTime time.Time) {
	duration := time.Since(startTime)
	p.workSeconds.Add(duration.Seconds())
	var delay time.Duration
	if p.measureIdleCores() < reservedCoreCount {
		delay = p.limiter.ReserveN(time.Now(), int(min(duration, workerBurst))).Delay()
	}
	if delay == 0 {
		<-p.busyWorkers
		return
	}
	time.AfterFunc(delay, func() { <-p.busyWorkers })
}
