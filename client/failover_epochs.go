package client

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/core/receiptbuilder"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// maxEpochsWait bounds the time for which a failover node that sends its epochs slowly delays other nodes' receipts.
// Epochs that arrive later apply to the later receipts.
const maxEpochsWait = 2 * failoverResponseTimeout

// failoverEpochs caches what each failover node proves, for a client that has no trusted epochs.
type failoverEpochs struct {
	mutex     sync.Mutex
	proven    []*protocol.ProvenEpochs // By endpoint. Nil if it has proven nothing.
	fetchedAt time.Time
	// refreshCtx ends when the latest refresh is complete or has lasted maxEpochsWait.
	refreshCtx context.Context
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
	if c.root.genesis.Load() == nil {
		return nil
	}
	select {
	case <-c.refreshFailoverEpochs(ctx):
	case <-ctx.Done():
	}
	cache := &c.root.failoverEpochs
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(cache.proven), func(epochs *protocol.ProvenEpochs) bool { return epochs == nil })
}

// refreshFailoverEpochs starts a refresh if one is due, and returns a channel that is closed at the end of the wait for the latest.
func (c *Client) refreshFailoverEpochs(ctx context.Context) <-chan struct{} {
	cache := &c.root.failoverEpochs
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if cache.proven == nil {
		cache.proven = make([]*protocol.ProvenEpochs, len(c.endpoints))
	}
	if time.Since(cache.fetchedAt) < trustRefreshInterval {
		return cache.refreshCtx.Done()
	}
	ctx = context.WithoutCancel(ctx) // Later calls use the result, so this caller's cancellation must not empty it.
	var requests sync.WaitGroup
	for index, endpoint := range c.endpoints {
		if c.isTrusted(index) {
			continue
		}
		requests.Go(func() {
			if epochs, err := c.fetchEpochs(ctx, endpoint); err == nil {
				cache.mutex.Lock()
				defer cache.mutex.Unlock()
				cache.proven[index] = epochs
			}
		})
	}
	refreshCtx, endWait := context.WithTimeout(ctx, maxEpochsWait)
	go func() {
		requests.Wait()
		endWait()
	}()
	cache.fetchedAt, cache.refreshCtx = time.Now(), refreshCtx
	return refreshCtx.Done()
}
