package api

import (
	"context"
	"runtime"
	"sync"

	"github.com/lindqvist-cooperative/ledger/internal/server/httpserver"
)

// OccupyEventWorkers holds every worker that an event stream can use, until the call of release.
func (h *Handler) OccupyEventWorkers() (release func()) {
	const coresPerWorker = 4
	released := make(chan struct{})
	var started, finished sync.WaitGroup
	for _, workers := range []*httpserver.WorkerPool{h.queries.historyWorkers, h.queries.liveWorkers} {
		for range (runtime.GOMAXPROCS(0) + coresPerWorker - 1) / coresPerWorker {
			started.Add(1)
			finished.Go(func() {
				_ = workers.RunStep(context.Background(), func() error { // Nothing fails.
					started.Done()
					<-released
					return nil
				})
			})
		}
	}
	started.Wait()
	return sync.OnceFunc(func() {
		close(released)
		finished.Wait()
	})
}
