package httpserver

import (
	"context"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"github.com/lindqvist-cooperative/ledger/client"
)

const (
	// coresPerWorker gives each pool a quarter of the CPU, which leaves half to everything else.
	coresPerWorker = 4
	// reservedCoreCount is the idle CPU that work beyond a pool's share must leave. A node with one core rarely has it.
	reservedCoreCount = 0.7
	// workerBurst is the work that a pool may do without a delay. It also bounds the charge for one step, so that a
	// suspension of the process does not count as work.
	workerBurst = 125 * time.Millisecond
)

// WorkerPool runs steps in arrival order within a share of the CPU, which applies while the process is busy.
type WorkerPool struct {
	busyWorkers chan struct{}
	// limiter has one token for each nanosecond of work.
	limiter          *rate.Limiter
	measureIdleCores func() float64
	workSeconds      prometheus.Counter
}

func newWorkerPool(coreCount int, measureIdleCores func() float64, workSeconds prometheus.Counter) *WorkerPool {
	workerCount := (coreCount + coresPerWorker - 1) / coresPerWorker
	limiter := rate.NewLimiter(rate.Limit(time.Second)*rate.Limit(coreCount)/coresPerWorker, int(workerBurst))
	return &WorkerPool{make(chan struct{}, workerCount), limiter, measureIdleCores, workSeconds}
}

// RunStep calls step on the caller's goroutine once a worker is free. step must not wait for the client.
func (p *WorkerPool) RunStep(ctx context.Context, step func() error) error {
	select {
	case p.busyWorkers <- struct{}{}:
	case <-ctx.Done():
		return NewRefusal(http.StatusServiceUnavailable, client.CodeUnavailable, "the request was interrupted; repeat it")
	}
	defer p.releaseWorker(time.Now())
	return step()
}

func (p *WorkerPool) releaseWorker(startTime time.Time) {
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

// HasIdleCore reports whether a step may use a second core without delaying the rest of the process.
func (p *WorkerPool) HasIdleCore() bool { return p.measureIdleCores() >= 1+reservedCoreCount }
