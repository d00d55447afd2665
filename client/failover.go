package client

import (
	"context"
	"time"
)

const (
	// failoverResponseTimeout is how long a node may stay silent, beyond the time for which it was asked
	// to wait, while another node is untried. A paused node accepts connections and never responds.
	failoverResponseTimeout = 2 * time.Second
	// ownNodeProbeInterval is the least time between readiness checks of the member's own node.
	ownNodeProbeInterval = 2 * time.Second
)

// selectEndpoint returns the index of the endpoint for the next attempt.
func (c *Client) selectEndpoint(allowFailover bool) int {
	index := int(c.failoverIndex.Load())
	if !allowFailover || index == 0 {
		return 0
	}
	if c.isProbing.CompareAndSwap(false, true) {
		go c.probeOwnNode()
	}
	return index
}

// advanceEndpoint moves past a failed endpoint once, however many requests saw it fail.
func (c *Client) advanceEndpoint(failedIndex int) {
	c.failoverIndex.CompareAndSwap(int64(failedIndex), int64((failedIndex+1)%len(c.endpoints)))
}

// probeOwnNode ends a failover if the member's own node is ready, because other nodes know neither
// its memos nor its expiries. The delay comes first, so that the request which failed over can finish.
func (c *Client) probeOwnNode() {
	defer c.isProbing.Store(false)
	time.Sleep(ownNodeProbeInterval)
	if _, err := c.fetchOnce(context.Background(), c.endpoints[0], request{path: "/readyz"}, failoverResponseTimeout); err == nil {
		c.failoverIndex.Store(0)
	}
}
