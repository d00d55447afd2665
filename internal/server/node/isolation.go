package node

import (
	"fmt"
	"time"
)

// cutOffTimeout is above the transport's heartbeat interval, and above the time between the checkpoints of an idle network.
const cutOffTimeout = 2200 * time.Millisecond

// diagnoseCutOff returns why this node, rather than the whole network, lacks checkpoints, or "". Every node
// exchanges heartbeats with every producer, and a stall of finality does not stop those.
func (n *node) diagnoseCutOff(timeSinceCommit time.Duration) string {
	if timeSinceCommit < cutOffTimeout {
		return ""
	}
	heardCount, producerCount := 0, 0
	for _, producer := range n.network.GetPeerEpoch().Producers {
		if producer == n.member { // A member's nodes may be cut off together.
			continue
		}
		producerCount++
		if n.transport.WasHeardWithin(producer, cutOffTimeout) {
			heardCount++
		}
	}
	if 3*heardCount >= producerCount {
		return ""
	}
	return fmt.Sprintf("this node is cut off: it hears from %d of %d other producers, and no checkpoint has been finalized for %s",
		heardCount, producerCount, timeSinceCommit.Round(time.Second))
}
