package client

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net/http"
	"time"
)

const (
	// failoverResponseTimeout is how long a node may stay silent, beyond the time for which it was asked to wait,
	// if the call can use another node. A paused node accepts connections and never responds.
	failoverResponseTimeout = 2 * time.Second
	// ownNodeProbeInterval is the least time between readiness checks of the member's own node.
	ownNodeProbeInterval = 2 * time.Second
	// maxOwnNodeFailureAge ends a failover that no probe has confirmed, because the client was idle.
	maxOwnNodeFailureAge = 10 * time.Second
)

// errResponseTimeout is the failure of a node that stayed silent.
var errResponseTimeout = errors.New("did not respond")

func newResponseTimeoutError(endpoint Endpoint, timeout time.Duration) error {
	return fmt.Errorf("%s %w within %s", endpoint.URL, errResponseTimeout, timeout)
}

// endpointSelector is one call's iteration over the endpoints. Other calls affect only where it starts, and
// whether it skips an own node that is down.
type endpointSelector struct {
	client *Client
	index  int
	// canFailOver is clear if the call has no endpoint but the own one.
	canFailOver bool
	// timeoutCounts has, by endpoint, the number of attempts that ended with errResponseTimeout.
	timeoutCounts []int
}

func (c *Client) newEndpointSelector(allowFailover bool) *endpointSelector {
	selector := &endpointSelector{client: c, canFailOver: allowFailover && len(c.endpoints) > 1}
	if selector.canFailOver {
		selector.timeoutCounts = make([]int, len(c.endpoints))
		if c.isFailedOver() {
			selector.index = c.getFailoverIndex()
		}
	}
	return selector
}

// getResponseTimeout doubles with each timeout at the endpoint, so that a call also completes at a slow node.
func (s *endpointSelector) getResponseTimeout(remainingAttemptCount int) time.Duration {
	if !s.canFailOver || remainingAttemptCount == 0 {
		return s.client.requestTimeout
	}
	return min(s.client.requestTimeout, failoverResponseTimeout<<min(s.timeoutCounts[s.index], 10))
}

// recordFailure selects the endpoint for the attempt after one that failed with err. After a refusal, which costs
// no time to repeat, it skips the endpoints that were silent.
func (s *endpointSelector) recordFailure(err error) {
	if !s.canFailOver {
		return
	}
	if errors.Is(err, errResponseTimeout) {
		s.timeoutCounts[s.index]++
	}
	if s.index != 0 {
		s.client.recordFailoverNodeFailure(s.index)
	} else if isOwnNodeFailure(err) {
		s.client.ownNodeFailedAt.Store(new(time.Now()))
	}
	_, isRefusal := errors.AsType[*Problem](err)
	s.advanceIndex(func(index int) bool {
		return isRefusal && s.timeoutCounts[index] > 0 && (index != 0 || s.client.isFailedOver())
	})
}

// recordDeadline handles an attempt that the caller's deadline ended, which does not show that the node has failed.
func (s *endpointSelector) recordDeadline() {
	if s.index == 0 {
		s.client.scheduleProbe(0)
	} else {
		s.client.recordFailoverNodeFailure(s.index)
	}
}

// recordOpenWait selects the endpoint for the next round of a wait. The wait stays at the own node, or returns to it,
// while that is current, unless isWithheld says that the node should have finalized the operation by now.
func (s *endpointSelector) recordOpenWait(ctx context.Context, isWithheld bool) {
	switch {
	case !s.canFailOver:
	case s.index == 0 && !isWithheld && s.client.probeOwnNode(ctx):
	case s.index != 0 && !isWithheld && !s.client.isFailedOver():
		s.index = 0
	default:
		if s.index != 0 && isWithheld {
			s.client.recordFailoverNodeFailure(s.index)
		}
		s.advanceIndex(func(index int) bool { return index == 0 && s.client.isFailedOver() })
	}
}

// advanceIndex keeps the index if isSkipped holds for every other one.
func (s *endpointSelector) advanceIndex(isSkipped func(index int) bool) {
	for offset := 1; offset < len(s.client.endpoints); offset++ {
		if index := (s.index + offset) % len(s.client.endpoints); !isSkipped(index) {
			s.index = index
			return
		}
	}
}

// isOwnNodeFailure reports whether err concerns the node, and so every call, rather than one request.
func isOwnNodeFailure(err error) bool {
	problem, isProblem := errors.AsType[*Problem](err)
	if !isProblem {
		return true
	}
	isFromProxy := problem.Type == "" && problem.Status >= http.StatusInternalServerError
	return isFromProxy || problem.Code == CodeSyncing || problem.Code == CodeStalled
}

func isCertificateError(err error) bool {
	_, isUntrusted := errors.AsType[*tls.CertificateVerificationError](err)
	return isUntrusted
}

// getFailoverIndex returns the endpoint at which calls start while the own node is down.
func (c *Client) getFailoverIndex() int { return int(c.failoverOffset.Load()) + 1 }

// recordFailoverNodeFailure moves past a failed endpoint once, however many calls saw it fail.
func (c *Client) recordFailoverNodeFailure(index int) {
	c.failoverOffset.CompareAndSwap(int64(index-1), int64(index%(len(c.endpoints)-1)))
}

// isFailedOver reports whether the own node is taken to be down. It then schedules a probe, because other nodes
// cannot read the member's memos, and prove none of its expiries in a look-up.
func (c *Client) isFailedOver() bool {
	failedAt := c.ownNodeFailedAt.Load()
	isDown := failedAt != nil && time.Since(*failedAt) < maxOwnNodeFailureAge
	if isDown {
		c.scheduleProbe(ownNodeProbeInterval)
	}
	return isDown
}

func (c *Client) scheduleProbe(delay time.Duration) {
	if c.isProbing.CompareAndSwap(false, true) {
		time.AfterFunc(delay, func() {
			defer c.isProbing.Store(false)
			c.probeOwnNode(context.Background())
		})
	}
}

// isCurrentProbe reports whether a node whose /readyz ended with err follows the ledger, as one that only cannot pay does.
func isCurrentProbe(err error) bool {
	problem, isProblem := errors.AsType[*Problem](err)
	return err == nil || (isProblem && problem.Checkpoint != nil && problem.Checkpoint.IsCurrent)
}

// probeOwnNode records and returns whether the own node follows the ledger.
func (c *Client) probeOwnNode(ctx context.Context) (isCurrent bool) {
	_, err := c.fetchOnce(ctx, c.endpoints[0], request{path: "/readyz"}, failoverResponseTimeout)
	if isCurrent = isCurrentProbe(err); isCurrent {
		c.ownNodeCurrentAt.Store(new(time.Now()))
		c.ownNodeFailedAt.Store(nil)
	} else if ctx.Err() == nil {
		c.ownNodeFailedAt.Store(new(time.Now()))
	}
	return isCurrent
}
