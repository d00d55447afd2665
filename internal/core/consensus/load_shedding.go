package consensus

import (
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/core/submission"
)

const (
	// sheddingQueueDelay is the queue delay above which the node sheds speculative work. One full block causes less.
	sheddingQueueDelay = 50 * time.Millisecond
	// Above overloadQueueDelay, which large Byzantine blocks rarely cause, it also requests no repairs.
	overloadQueueDelay = 150 * time.Millisecond
	// The fork choice adds roundExtensionFactor times the excess queue delay to Δ, up to maxRoundExtension. Signers that
	// close a round while its best block is in their queues would split their votes, and execute both chains.
	roundExtensionFactor = 3
	maxRoundExtension    = 500 * time.Millisecond
)

// SetQueueDelay sets how long messages wait for this node. Its next blocks report that to the members' admission
// control. Above sheddingQueueDelay, it waits longer for blocks and executes only notarized ones tentatively.
func (c *Core) SetQueueDelay(delay time.Duration) {
	c.production.queueDelayMs = uint16(min(delay.Milliseconds(), submission.SaturatedQueueDelayMs-1))
	c.tentative.stopsAtAnchor = delay > sheddingQueueDelay
	excessDelay := max(0, delay-sheddingQueueDelay)
	c.fetcher.SetExcessQueueDelay(excessDelay)
	c.forkChoice.isOverloaded = delay > overloadQueueDelay
	c.forkChoice.roundExtension = min(roundExtensionFactor*excessDelay, maxRoundExtension)
}

// SetCPUQueueDelay sets the part of the delay of SetQueueDelay that no link causes.
func (c *Core) SetCPUQueueDelay(delay time.Duration) {
	c.fetcher.SetCPUShortage(delay > overloadQueueDelay)
}

// SetTransitTime is catchup.Fetcher.SetTransitTime.
func (c *Core) SetTransitTime(transitTime time.Duration) { c.fetcher.SetTransitTime(transitTime) }
