package api

import (
	"net/http"
	"sync/atomic"
	"time"

	"github.com/lindqvist-cooperative/ledger/client"
)

const (
	// drainTimeout covers the finality of an accepted transfer, even while nodes are down.
	drainTimeout      = 4 * time.Second
	drainPollInterval = 10 * time.Millisecond
)

// drainState is what a node that is shutting down must know about its requests.
type drainState struct {
	isDraining atomic.Bool
	// openRequestCount covers submissions and waits. Other requests can be repeated at no cost.
	openRequestCount atomic.Int64
}

func (d *drainState) checkIsServing() error {
	if d.isDraining.Load() {
		return newRefusal(http.StatusServiceUnavailable, client.CodeUnavailable, "the node is shutting down")
	}
	return nil
}

// DrainRequests fails /readyz, refuses new requests, and returns once the open submissions and waits have
// their responses, or after drainTimeout. The node must keep following the ledger until then.
func (h *Handler) DrainRequests() {
	h.drain.isDraining.Store(true)
	for deadline := time.Now().Add(drainTimeout); h.drain.openRequestCount.Load() > 0 && time.Now().Before(deadline); {
		time.Sleep(drainPollInterval)
	}
}
