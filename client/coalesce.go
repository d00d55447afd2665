package client

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"golang.org/x/time/rate"
)

const (
	// waitingRequestInterval is the mean time between the requests of calls that wait for finality. It is a
	// fraction of a slot, for which the node holds a transfer anyway. See journal/decisions/api/request-coalescing.md.
	waitingRequestInterval = 50 * time.Millisecond
	// requestInterval applies to calls that wait only for the node's fsync.
	requestInterval = 5 * time.Millisecond
	// minBusyCallCount is the number of calls in progress from which the intervals double, because the node of a
	// large sender is short of CPU time. See journal/decisions/api/request-pacing.md.
	minBusyCallCount = 256
	// requestBurstCount lets a few simultaneous calls leave without a delay.
	requestBurstCount = 8
	// maxGroupCallCount is the size at which a group is sent without further delay.
	maxGroupCallCount = 256
	// maxCoalescedBodyBytes holds every valid transfer. A larger body could make the node refuse its whole group.
	maxCoalescedBodyBytes = 16 << 10
)

// errNotCoalesced makes a call send its own request.
var errNotCoalesced = errors.New("the call is not part of a group")

// coalescerKey has the path of a single operation's request.
type coalescerKey struct {
	path    string
	options Options
}

// coalescer merges concurrent attempts with an equal coalescerKey into one request.
type coalescer struct {
	arrayName string
	client    *Client
	request   request // Without a body.
	// callCount is the number of attempts in progress.
	callCount atomic.Int64

	mutex       sync.Mutex
	limiter     *rate.Limiter
	queue       []*coalescedCall
	isScheduled bool // A timer will send queue.
}

type coalescedCall struct {
	ctx  context.Context
	body []byte
	// response is set before a nil is sent to done.
	response []byte
	// isInDoubt is set before anything is sent to done, if a failed request of the group may have been stored.
	isInDoubt bool
	done      chan error
}

// encodedResult is an IndexedResult whose transfer the calling goroutine decodes.
type encodedResult struct {
	IndexedResult
	Transfer jsontext.Value `json:"transfer"`
}

func newCoalescers(client *Client) map[coalescerKey]*coalescer {
	coalescers := map[coalescerKey]*coalescer{}
	for shouldWait, interval := range map[bool]time.Duration{false: requestInterval, true: waitingRequestInterval} {
		for _, options := range []Options{{Wait: shouldWait}, {Wait: shouldWait, OmitMemos: true},
			{Wait: shouldWait, SkipDecisions: true}, {Wait: shouldWait, SkipDecisions: true, OmitMemos: true}} {
			for _, arrayName := range []string{"transfers", "acceptances", "refusals"} {
				path := "/v1/" + arrayName
				coalescers[coalescerKey{path, options}] = &coalescer{
					arrayName: arrayName, client: client, request: client.newOperationRequest(path+"/concurrent", false, options),
					limiter: rate.NewLimiter(rate.Every(interval), requestBurstCount),
				}
			}
		}
	}
	return coalescers
}

// fetchOnce has the results of Client.fetchOnce for the request of one operation. g may be nil.
func (g *coalescer) fetchOnce(ctx context.Context, single request, fetchAlone func() ([]byte, error)) ([]byte, error) {
	if g == nil || len(single.body) > maxCoalescedBodyBytes {
		return fetchAlone()
	}
	callCount := g.callCount.Add(1)
	defer g.callCount.Add(-1)
	if callCount == 1 {
		return fetchAlone()
	}
	call := &coalescedCall{ctx: ctx, body: single.body, done: make(chan error, 1)}
	g.enqueueCall(call)
	select {
	case <-ctx.Done():
		return nil, ctx.Err()
	case err := <-call.done:
		if call.isInDoubt {
			*single.isInDoubt = true
		}
		problem, isProblem := errors.AsType[*Problem](err)
		canFailOver := isProblem && problem.Status >= http.StatusInternalServerError && g.client.ownNodes != nil
		// Only the request of a single decision waits for an original that the node does not have yet.
		lacksOriginal := isProblem && isOriginalMissing(problem)
		if canFailOver {
			single.recordFailure(err)
		}
		if canFailOver || lacksOriginal || errors.Is(err, errNotCoalesced) {
			return fetchAlone()
		}
		return call.response, err
	}
}

func isOriginalMissing(problem *Problem) bool {
	isAbsent := problem.Status == http.StatusNotFound || problem.Status == http.StatusGone
	return problem.IsRetryable && (isAbsent || problem.Code == CodeNotFinal)
}

func (g *coalescer) enqueueCall(call *coalescedCall) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if !g.isScheduled {
		delay := g.limiter.ReserveN(time.Now(), g.getIntervalCount()).Delay()
		if delay == 0 {
			call.done <- errNotCoalesced
			return
		}
		g.isScheduled = true
		time.AfterFunc(delay, g.sendQueue)
	}
	g.queue = append(g.queue, call)
	if len(g.queue) == maxGroupCallCount {
		go g.sendCalls(g.queue)
		g.queue = nil
	}
}

// getIntervalCount returns the number of request intervals that the next group takes.
func (g *coalescer) getIntervalCount() int {
	if g.callCount.Load() >= minBusyCallCount {
		return 2
	}
	return 1
}

func (g *coalescer) sendQueue() {
	g.mutex.Lock()
	calls := g.queue
	g.queue, g.isScheduled = nil, false
	g.mutex.Unlock()
	g.sendCalls(calls)
}

// sendCalls omits the calls that were canceled while they were queued, and completes the others.
func (g *coalescer) sendCalls(calls []*coalescedCall) {
	calls = slices.DeleteFunc(calls, func(call *coalescedCall) bool { return call.ctx.Err() != nil })
	err := errNotCoalesced
	if len(calls) > 1 {
		err = g.streamResults(calls)
	}
	// A permanent refusal of the whole request, such as a proxy's limit on paths or sizes, says nothing about one operation.
	if problem, isProblem := errors.AsType[*Problem](err); isProblem && !problem.IsRetryable {
		err = errNotCoalesced
	}
	for _, call := range calls {
		if call != nil {
			call.done <- err
		}
	}
}

// streamResults completes each call as its result arrives, and sets its element of calls to nil.
func (g *coalescer) streamResults(calls []*coalescedCall) error {
	request, endpoint := g.request, g.client.endpoints[0]
	ctx, cancel := context.WithTimeout(context.Background(), g.client.requestTimeout+request.waitTimeout)
	defer cancel()
	var endedCount atomic.Int64
	endCall := func() {
		if count := endedCount.Add(1); count == int64(len(calls)) {
			cancel()
		}
	}
	stopFunctions := make([]func() bool, len(calls))
	request.body = []byte(`{"` + g.arrayName + `":[`)
	for index, call := range calls {
		request.body = append(append(request.body, call.body...), ',')
		stopFunctions[index] = context.AfterFunc(call.ctx, endCall)
		defer stopFunctions[index]()
	}
	request.body = append(request.body[:len(request.body)-1], "]}"...)
	request.isInDoubt = new(bool)
	response, err := g.client.openResponse(ctx, endpoint, request)
	if err != nil {
		request.recordFailure(err)
	}
	for _, call := range calls {
		call.isInDoubt = *request.isInDoubt
	}
	if err != nil {
		return err
	}
	defer response.Body.Close()
	decoder := jsontext.NewDecoder(http.MaxBytesReader(nil, response.Body, maxResponseSizeBytes))
	for remainingCount := len(calls); remainingCount > 0; remainingCount-- {
		var result encodedResult
		if err := json.UnmarshalDecode(decoder, &result); err != nil {
			return fmt.Errorf("read the response of %s%s: %w", endpoint.URL, request.path, err)
		}
		if result.Index < 0 || result.Index >= len(calls) || calls[result.Index] == nil {
			return fmt.Errorf("%s%s returned an unknown or repeated index %d for %d items", endpoint.URL, request.path, result.Index, len(calls))
		}
		wasWaiting := stopFunctions[result.Index]()
		calls[result.Index].deliverResult(result)
		calls[result.Index] = nil
		if remainingCount == 1 {
			decoder.PeekKind() // The connection is reusable only after the end of the body.
		}
		if wasWaiting {
			endCall()
		}
	}
	return nil
}

func (c *coalescedCall) deliverResult(result encodedResult) {
	if result.Error != nil {
		c.done <- result.Error
		return
	}
	c.response = result.Transfer
	c.done <- nil
}
