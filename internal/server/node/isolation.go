package node

import (
	"fmt"
	"slices"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// cutOffTimeout is above the transport's heartbeat interval, and above the time between the checkpoints of an idle network.
const cutOffTimeout = 2200 * time.Millisecond

// redialTimeout lets a node replace connections that were reset together. With cutOffTimeout, it stays below 3 s.
const redialTimeout = 700 * time.Millisecond

// connectivity is what a node has heard within cutOffTimeout. Every node exchanges heartbeats with every
// producer, and a stall of finality does not stop those.
type connectivity struct {
	// The counts exclude the node's member, whose nodes may be cut off together.
	heardProducerCount, producerCount int
	// hasOwnProducer is set at a secondary node that hears its member's producer, unless the ledger advances without that one's blocks.
	hasOwnProducer, isProducer bool
	// hearsSigners is set if the node hears over a third of the signers, without which no other node finalizes either.
	hearsSigners bool
	// producerLostAt is the node's time when heardProducerCount last fell, or its start.
	producerLostAt time.Time
	// isRedialing is set for redialTimeout from then on.
	isRedialing bool
}

// measureConnectivity takes the previous result, which is zero at first.
func (n *node) measureConnectivity(previous connectivity) connectivity {
	epoch, current := n.network.GetPeerEpoch(), connectivity{producerLostAt: previous.producerLostAt}
	isHeard := func(peer protocol.MemberIndex) bool { return n.transport.WasHeardWithin(peer, cutOffTimeout) }
	for _, producer := range epoch.Producers {
		if producer == n.member {
			current.isProducer, current.hasOwnProducer = producer == n.self, producer != n.self && isHeard(producer) && !n.ownProducer.isExcluded(n.network)
			continue
		}
		if current.producerCount++; isHeard(producer) {
			current.heardProducerCount++
		}
	}
	if current.hearsFewProducers() {
		heardSigners := slices.DeleteFunc(slices.Clone(epoch.Signers), func(signer protocol.MemberIndex) bool { return signer != n.self && !isHeard(signer) })
		current.hearsSigners = 3*len(heardSigners) > len(epoch.Signers)
	}
	if current.producerLostAt.IsZero() || current.heardProducerCount < previous.heardProducerCount || (previous.hasOwnProducer && !current.hasOwnProducer) {
		current.producerLostAt = n.clock.GetTime()
	}
	current.isRedialing = n.clock.GetTime().Sub(current.producerLostAt) < redialTimeout
	return current
}

func (c connectivity) hearsFewProducers() bool { return 3*c.heardProducerCount < c.producerCount }

// diagnoseCutOff returns why this node, rather than the whole network, cannot pay, or "". checkpointTime is the
// ledger time of the latest checkpoint.
func (c connectivity) diagnoseCutOff(timeSinceCommit time.Duration, checkpointTime time.Time) string {
	hearsProducer := c.heardProducerCount > 0 || c.hasOwnProducer
	switch {
	case !c.hearsFewProducers(), c.hearsSigners && (hearsProducer || c.isProducer):
		return ""
	case !hearsProducer && (!c.isRedialing || timeSinceCommit >= cutOffTimeout): // It may still fetch checkpoints from another peer.
		return fmt.Sprintf("this node is cut off: it hears from none of %d other producers", c.producerCount)
	case timeSinceCommit < cutOffTimeout, checkpointTime.After(c.producerLostAt): // The producers that it hears are enough.
		return ""
	}
	return fmt.Sprintf("this node is cut off: it hears from %d of %d other producers, and no checkpoint has been finalized for %s",
		c.heardProducerCount, c.producerCount, timeSinceCommit.Round(time.Second))
}

// listWarnings names a shortage of producers that does not cut the node off.
func (c connectivity) listWarnings() []string {
	if !c.hearsFewProducers() {
		return nil
	}
	return []string{fmt.Sprintf("this node hears from only %d of %d other producers, so payments are slow: see 'lindqvist status peers'", c.heardProducerCount, c.producerCount)}
}
