package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"
)

// CheckpointSlotHeader holds the slot of the node's latest checkpoint, in a 200 response of /readyz.
const CheckpointSlotHeader = "Lindqvist-Checkpoint-Slot"

const (
	ownNodesProbeInterval = 200 * time.Millisecond
	// maxOwnNodeLag is how long a node may lack a checkpoint that another node of the member has reported.
	// A comparison needs no clock, and is unaffected by an idle or stalled network.
	maxOwnNodeLag = 700 * time.Millisecond
)

// ownNode is one of the member's nodes. ownNodes.mutex guards the fields other than endpoint.
type ownNode struct {
	endpoint Endpoint
	// ctx ends the requests to the node once it lags.
	ctx    context.Context
	cancel context.CancelFunc
	// historyCtx ends the reads of history that another node lacks, which no lag makes useless, once the node is silent.
	historyCtx    context.Context
	cancelHistory context.CancelFunc
	// slot is that of the latest checkpoint that the node reported while it was ready.
	slot uint64
	// targetSlot is what the node must reach within maxOwnNodeLag of targetSetAt.
	targetSlot         uint64
	targetSetAt        time.Time
	isReady, isProbing bool
	// By the latest probe, the node follows the ledger, whether or not it can pay, or it sent no response at all.
	isCurrent, isSilent bool
}

// isBetterThan prefers a ready node, then a current one, and then one that responds.
func (n *ownNode) isBetterThan(other *ownNode) bool {
	return (n.isReady && !other.isReady) || (n.isCurrent && !other.isCurrent) || (!n.isSilent && other.isSilent)
}

// cancelRequests ends the open requests to the node.
func (n *ownNode) cancelRequests() {
	n.cancel()
	n.ctx, n.cancel = context.WithCancel(context.Background())
}

// ownNodes presents a member's primary and secondary nodes as one. Requests stay with the active node until it
// fails, because only the node that accepted an operation knows it while it is pending.
type ownNodes struct {
	sendRequest func(context.Context, Endpoint, request) (*http.Response, error)
	nodes       []*ownNode

	mutex            sync.Mutex
	activeIndex      int
	openRequestCount int
	isMonitoring     bool
}

func (g *ownNodes) addNode(endpoint Endpoint) {
	node := &ownNode{endpoint: endpoint, isReady: true}
	node.ctx, node.cancel = context.WithCancel(context.Background())
	node.historyCtx, node.cancelHistory = context.WithCancel(context.Background())
	g.nodes = append(g.nodes, node)
}

// openResponse tries each node at most once.
func (g *ownNodes) openResponse(ctx context.Context, request request) (response *http.Response, err error) {
	g.mutex.Lock()
	index := g.activeIndex
	g.mutex.Unlock()
	var prunedErr, transientErr error
	for range g.nodes {
		attemptCtx, endAttempt := g.beginAttempt(ctx, g.nodes[index], prunedErr != nil && request.path != eventsPath && request.waitTimeout == 0)
		response, err = g.sendRequest(attemptCtx, g.nodes[index].endpoint, request)
		if err == nil {
			response.Body = attemptBody{response.Body, endAttempt}
			return response, nil
		}
		endAttempt()
		problem, isProblem := errors.AsType[*Problem](err)
		if isProblem && problem.Code == CodeHistoryPruned && request.body == nil { // Another node may have that history.
			prunedErr, index = cmp.Or(prunedErr, err), (index+1)%len(g.nodes)
			continue
		}
		if ctx.Err() != nil || (isProblem && problem.Status < http.StatusInternalServerError) {
			break
		}
		request.recordFailure(err)
		transientErr, index = err, g.advanceFrom(index)
	}
	if problem, isPruned := errors.AsType[*Problem](prunedErr); isPruned && !problem.IsRetryable && problem.Position == nil && transientErr != nil {
		return nil, fmt.Errorf("%w; another node of the member has responded: %s", transientErr, problem.Detail)
	}
	return nil, cmp.Or(prunedErr, err)
}

func (g *ownNodes) advanceFrom(failedIndex int) (nextIndex int) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	nextIndex = (failedIndex + 1) % len(g.nodes)
	if g.activeIndex == failedIndex {
		g.activeIndex = nextIndex
	}
	return nextIndex
}

// beginAttempt returns a context that also ends once node lags, or with readsHistory is silent. The nodes are monitored until endAttempt.
func (g *ownNodes) beginAttempt(ctx context.Context, node *ownNode, readsHistory bool) (_ context.Context, endAttempt func()) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.openRequestCount++
	if !g.isMonitoring {
		g.isMonitoring = true
		go g.monitorNodes()
	}
	ctx, cancel := context.WithCancelCause(ctx)
	nodeCtx := node.ctx
	if readsHistory {
		nodeCtx = node.historyCtx
	}
	stopWatching := context.AfterFunc(nodeCtx, func() {
		cancel(fmt.Errorf("the node was silent, or behind another node of its member for %s", maxOwnNodeLag))
	})
	return ctx, sync.OnceFunc(func() {
		stopWatching()
		cancel(nil)
		g.mutex.Lock()
		defer g.mutex.Unlock()
		g.openRequestCount--
	})
}

type attemptBody struct {
	io.ReadCloser
	endAttempt func()
}

func (b attemptBody) Close() error {
	defer b.endAttempt()
	return b.ReadCloser.Close()
}

func (g *ownNodes) monitorNodes() {
	for isMonitoring := true; isMonitoring; {
		time.Sleep(ownNodesProbeInterval)
		isMonitoring = g.checkNodes(time.Now())
	}
}

// checkNodes ends the requests to lagging nodes, starts the next probes, and reports whether monitoring continues.
func (g *ownNodes) checkNodes(now time.Time) bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	leaderIndex := g.activeIndex
	for index, node := range g.nodes {
		if leader := g.nodes[leaderIndex]; node.isReady && (!leader.isReady || node.slot > leader.slot) {
			leaderIndex = index
		}
	}
	for index, node := range g.nodes {
		isLagging := node.slot < node.targetSlot && now.Sub(node.targetSetAt) >= maxOwnNodeLag && index != leaderIndex && g.nodes[leaderIndex].isReady
		if isLagging {
			node.cancelRequests()
		}
		if index == g.activeIndex && (isLagging || !node.isReady) {
			g.activeIndex = leaderIndex
		}
		if g.openRequestCount == 0 {
			node.targetSlot = 0 // The time without probes must not count as lag.
		} else if node.slot >= node.targetSlot {
			node.targetSlot, node.targetSetAt = g.nodes[leaderIndex].slot, now
		}
		if !node.isProbing {
			node.isProbing = true
			go g.probeNode(node)
		}
	}
	g.isMonitoring = g.openRequestCount > 0
	return g.isMonitoring
}

func (g *ownNodes) probeNode(node *ownNode) {
	ctx, cancel := context.WithTimeout(context.Background(), failoverResponseTimeout)
	defer cancel()
	var slot uint64
	response, err := g.sendRequest(ctx, node.endpoint, request{path: "/readyz"})
	if err == nil {
		defer response.Body.Close()
		_, _ = io.CopyN(io.Discard, response.Body, maxProblemSizeBytes) // An unread body would close the connection.
		slot, err = strconv.ParseUint(response.Header.Get(CheckpointSlotHeader), 10, 64)
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	node.isProbing, node.isReady, node.slot = false, err == nil, max(node.slot, slot)
	_, isProblem := errors.AsType[*Problem](err)
	node.isCurrent, node.isSilent = isCurrentProbe(err), response == nil && !isProblem
	if ctx.Err() != nil && node.isSilent {
		node.cancelHistory()
		node.historyCtx, node.cancelHistory = context.WithCancel(context.Background())
	}
	betterIndex := slices.IndexFunc(g.nodes, func(other *ownNode) bool { return other.isBetterThan(node) })
	if betterIndex < 0 {
		return
	}
	if g.nodes[g.activeIndex] == node {
		g.activeIndex = betterIndex
	}
	// checkNodes detects lag only behind a ready node.
	if better := g.nodes[betterIndex]; (ctx.Err() != nil && node.isSilent) || (isProblem && better.isCurrent && !better.isReady) {
		node.cancelRequests()
	}
}
