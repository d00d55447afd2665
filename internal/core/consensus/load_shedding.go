package consensus

import (
	"math"
	"time"
)

// sheddingQueueDelay is the queue delay above which the node sheds speculative work. One full block causes less.
const sheddingQueueDelay = 50 * time.Millisecond

// SetQueueDelay sets how long messages wait for this node. Its next blocks report that to the members' admission
// control. Above sheddingQueueDelay, it postpones block requests and executes only notarized blocks tentatively.
func (c *Core) SetQueueDelay(delay time.Duration) {
	c.production.queueDelayMs = uint16(min(delay.Milliseconds(), math.MaxUint16))
	// A signer would save nothing, because it executes the same blocks for its votes.
	c.tentative.stopsAtAnchor = delay > sheddingQueueDelay && !c.chain.epoch.IsSigner(c.config.Self)
	c.fetcher.SetExcessQueueDelay(max(0, delay-sheddingQueueDelay))
}
