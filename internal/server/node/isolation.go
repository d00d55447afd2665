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
	// isCutOff is set if diagnoseCutOff has returned a reason, and awaitsOwnBlock is the result of needsOwnBlock.
	isCutOff, awaitsOwnBlock bool
}

// measureConnectivity takes the previous result, which is zero at first.
func (n *node) measureConnectivity(previous connectivity) connectivity {
	epoch, current := n.network.GetPeerEpoch(), connectivity{producerLostAt: previous.producerLostAt}
	isHeard := func(peer protocol.MemberIndex) bool { return n.transport.WasHeardWithin(peer, cutOffTimeout) }
	for _, producer := range epoch.Producers {
		if producer == n.member {
			current.isProducer, current.hasOwnProducer = producer == n.self, producer != n.self && isHeard(producer)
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
	current.awaitsOwnBlock = current.needsOwnBlock(previous, n.ownProducer.getMergedTime(n.network))
	// That is no lost connection, so it starts no redialTimeout.
	current.hasOwnProducer = current.hasOwnProducer && !current.awaitsOwnBlock && !n.ownProducer.isExcluded(n.network)
	return current
}

// needsOwnBlock reports whether a node that has started or was cut off still lacks proof that its own producer, whose latest final
// block has mergedTime, reaches the network. A checkpoint is none, since it may come from the member's third node.
func (c connectivity) needsOwnBlock(previous connectivity, mergedTime time.Time) bool {
	wasUnproven := previous.producerLostAt.IsZero() || previous.isCutOff || previous.awaitsOwnBlock
	return wasUnproven && c.heardProducerCount == 0 && !c.hearsSigners && !mergedTime.After(c.producerLostAt)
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
