package client

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/core/receiptbuilder"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// failoverEpochs caches what each failover node proves, for a client that has no trusted epochs.
type failoverEpochs struct {
	mutex     sync.Mutex
	proven    []*protocol.ProvenEpochs // By endpoint. Nil if it has proven nothing.
	fetchedAt time.Time
}

func (c *Client) fetchEpochs(ctx context.Context, endpoint Endpoint) (*protocol.ProvenEpochs, error) {
	document, err := c.fetchOnce(ctx, endpoint, request{path: "/v1/governance/epochs"}, failoverResponseTimeout)
	if err != nil {
		return nil, err
	}
	return receiptbuilder.VerifyEpochProof(c.root.genesis.Load(), document)
}

// listKnownEpochs returns the epochs with which a receipt must agree. Without trusted ones, these are those of
// all failover nodes, so that one honest node that responds keeps another from using retired keys.
func (c *Client) listKnownEpochs(ctx context.Context) []*protocol.ProvenEpochs {
	if trusted := c.root.epochs.Load(); trusted != nil {
		return []*protocol.ProvenEpochs{trusted}
	}
	cache := &c.root.failoverEpochs
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if cache.proven == nil {
		cache.proven = make([]*protocol.ProvenEpochs, len(c.endpoints))
	}
	if time.Since(cache.fetchedAt) >= trustRefreshInterval {
		var requests sync.WaitGroup
		for index, endpoint := range c.endpoints {
			if c.isTrusted(index) {
				continue
			}
			requests.Go(func() {
				// Later calls use the result, so this caller's cancellation must not empty it.
				if epochs, err := c.fetchEpochs(context.WithoutCancel(ctx), endpoint); err == nil {
					cache.proven[index] = epochs
				}
			})
		}
		requests.Wait()
		cache.fetchedAt = time.Now()
	}
	return slices.DeleteFunc(slices.Clone(cache.proven), func(epochs *protocol.ProvenEpochs) bool { return epochs == nil })
}
