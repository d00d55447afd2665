package consensus

import (
	"math"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/core/submission"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// journal/decisions/network/full-links.md has the measurements behind these values.
const (
	// Distance and a retransmission delay most blocks by less than regularDelayFactor times the network's Δ. On a slow network,
	// twice that still counts as regular: an attack under packet loss there needs the prompt repeats that a link delay suppresses.
	regularDelayFactor    = 3
	slowNetworkDelayBound = 300 * time.Millisecond
	linkDelayInterval     = 100 * time.Millisecond
	// From saturatedLinkDelay on, a producer reports full links even if its own has room.
	saturatedLinkDelay = 2 * time.Second
	// At this lateness of its uplink, a producer's blocks are empty.
	maxUplinkLateness = 500 * time.Millisecond
)

// linkDelaySample caches the result of GetLinkDelay for linkDelayInterval.
type linkDelaySample struct {
	delay   time.Duration
	takenAt time.Time
}

// GetLinkDelay returns how long blocks wait for links: those of most producers on their way here, or this node's in its uplink.
func (c *Core) GetLinkDelay(now time.Time) time.Duration {
	if now.Sub(c.linkDelay.takenAt).Abs() >= linkDelayInterval {
		regularDelay := regularDelayFactor * c.voting.GetDelayBound()
		if c.voting.GetDelayBound() >= slowNetworkDelayBound {
			regularDelay *= 2
		}
		excessDelay := c.selector.GetCommonDelay(now, c.chain.epoch) - regularDelay
		c.linkDelay = linkDelaySample{max(excessDelay, protocol.GetUplink(c.config.Peers).Lateness), now}
	}
	return c.linkDelay.delay
}

// getTargetBlockBytes returns the size at which the blocks of all producers would fill a link like this node's.
// A larger block would only move the backlog from the routers, where admission control sees it, into the links.
func (c *Core) getTargetBlockBytes(epoch *protocol.Epoch) int {
	uplink := protocol.GetUplink(c.config.Peers)
	if uplink.BytesPerSecond == 0 {
		return math.MaxInt
	}
	freeShare := max(0, 1-uplink.Lateness.Seconds()/maxUplinkLateness.Seconds())
	return int(freeShare * submission.GetLinkBlockBytes(c.network, epoch, uplink))
}
