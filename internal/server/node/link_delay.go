package node

import (
	"errors"
	"slices"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// lagHoldDuration is how long /readyz still fails after a lag. A proxy closes the waiting requests at each change, so a varying delay must not cause many.
const lagHoldDuration = 20 * time.Second

// lagHandoverDuration is how long only the member's other nodes must be delayed to end that hold. When this node's own delay changes, its peers' results differ briefly.
const lagHandoverDuration = 1500 * time.Millisecond

var errDelayedLinks = errors.New("its round trips to most producers and to its member's other nodes exceed 2 s, and its ledger lags")

// delayCounts counts the live peers of a set, and those among them for which transport.Transport.IsDelayed holds.
type delayCounts struct{ liveCount, delayedCount int }

// linkDelays is the evidence that this node's own links are delayed. Slow finality in the whole network does not lengthen round trips.
type linkDelays struct {
	// producers excludes the node's member, and ownNodes the node itself.
	producers, ownNodes delayCounts
}

func (n *node) countDelayedPeers(peers []protocol.MemberIndex) (counts delayCounts) {
	for _, peer := range peers {
		if peer != n.self && n.isReachable(peer) {
			if counts.liveCount++; n.transport.IsDelayed(peer) {
				counts.delayedCount++
			}
		}
	}
	return counts
}

func (n *node) measureLinkDelays() (delays linkDelays) {
	if delays.ownNodes = n.countDelayedPeers(n.listTokenPeers()); delays.ownNodes.delayedCount > 0 {
		producers := slices.Clone(n.network.GetPeerEpoch().Producers)
		delays.producers = n.countDelayedPeers(slices.DeleteFunc(producers, func(producer protocol.MemberIndex) bool { return producer == n.member }))
	}
	return delays
}

// isLagging reports whether the member's clients should use another node. That needs a delayed one, since the others may
// share this node's links. Once wasLagging, the previous result, is set, checkpointAge is ignored, because it oscillates.
func (d linkDelays) isLagging(wasLagging bool, checkpointAge time.Duration) bool {
	return d.ownNodes.delayedCount > 0 && 2*d.producers.delayedCount > d.producers.liveCount && (wasLagging || checkpointAge > cutOffTimeout)
}

// linkLag decides whether /readyz fails for delayed links.
type linkLag struct {
	hasDelayedLinks bool
	// laggedAt is when linkDelays.isLagging last held.
	laggedAt time.Time
	// replaceableAt is when the delays last allowed that another node of the member has better links.
	replaceableAt time.Time
}

// recordDelays sets hasDelayedLinks until lagHoldDuration after a lag, or until the member's other nodes stop or lag instead.
func (l *linkLag) recordDelays(now time.Time, delays linkDelays, checkpointAge time.Duration) {
	if delays.isLagging(l.hasDelayedLinks, checkpointAge) {
		l.laggedAt, l.replaceableAt = now, now
	} else if delays.ownNodes.delayedCount < delays.ownNodes.liveCount || checkpointAge > cutOffTimeout {
		l.replaceableAt = now
	} else if now.Sub(l.replaceableAt) > lagHandoverDuration {
		l.laggedAt = time.Time{}
	}
	l.hasDelayedLinks = delays.ownNodes.liveCount > 0 && now.Sub(l.laggedAt) < lagHoldDuration
}

// CheckLinks implements api.NodeView.
func (n *node) CheckLinks() error {
	if n.status.Load().linkLag.hasDelayedLinks {
		return errDelayedLinks
	}
	return nil
}
