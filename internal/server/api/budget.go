package api

import (
	"net/http"
	"sync"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/server/httpserver"
	"github.com/lindqvist-cooperative/ledger/internal/server/tokenstore"
)

// requestClass selects a limit on requests in progress, so that no class can displace another.
type requestClass uint8

const (
	classInteractive requestClass = iota // Submissions and look-ups, nearly all of which wait for finality.
	classHistory
	classEvents
	classRevocation // Revocations of tokens, whose holders may cause the load.
	classHealth     // Needs no token. It has no limit, which anyone could exhaust; httpserver.BoundedWriter bounds its memory.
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

// budget bounds what all clients together can take from consensus and storage (journal/decisions/api/api-budget.md).
type budget struct {
	httpServer    *httpserver.Server
	requestCounts [classHealth]atomic.Int64
	shareMutex    sync.Mutex
	requestShares [classHealth]httpserver.TokenShares
	memoryBudget
	// liveWorkers serve the event streams that follow the head, so that they never queue behind history.
	historyWorkers, liveWorkers *httpserver.WorkerPool
	// largeWrites is a semaphore of the event streams whose write has several steps.
	largeWrites chan struct{}
}

func newBudget(registerer prometheus.Registerer, connectionLimit int) *budget {
	metrics := promauto.With(registerer)
	httpServer := httpserver.NewServer(registerer, connectionLimit)
	b := &budget{httpServer: httpServer, historyWorkers: httpServer.NewWorkerPool("history"), liveWorkers: httpServer.NewWorkerPool("live")}
	b.tokenMemoryBytes = map[*tokenstore.Token]int64{}
	b.largeWrites = make(chan struct{}, maxLargeWriteCount)
	for class := range b.requestShares {
		b.requestShares[class] = httpserver.TokenShares{}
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
	} else if httpserver.IsNamedToken(token) {
		b.shareMutex.Lock()
		defer b.shareMutex.Unlock()
		err = b.requestShares[class].AcquireShare(token, int(count-1), int(limit.maxCount), class == classInteractive, "requests in progress")
	}
	if err != nil {
		b.requestCounts[class].Add(-1)
	}
	return err
}

func (b *budget) releaseRequest(class requestClass, token *tokenstore.Token) {
	b.requestCounts[class].Add(-1)
	if httpserver.IsNamedToken(token) {
		b.shareMutex.Lock()
		defer b.shareMutex.Unlock()
		b.requestShares[class].ReleaseShare(token)
	}
}

// canWait reports whether a request may wait for finality. Waiting ends well before refusals begin, so
// requests that wait through a stall never keep out another, such as the governance action that ends it.
func (b *budget) canWait() bool {
	return b.requestCounts[classInteractive].Load() <= maxWaitingRequestCount && b.httpServer.CanWait()
}
