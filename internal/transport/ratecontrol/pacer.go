package ratecontrol

import "time"

const (
	// pacingQuantum is the sending time that one burst covers. A shorter one costs more system calls.
	pacingQuantum      = 2 * time.Millisecond
	maxPacketSizeBytes = 1500
)

// pacer is a token bucket whose balance may become negative.
type pacer struct {
	balanceBytes float64
	refilledAt   time.Duration
	idleAt       time.Duration // When the bucket was last full.
}

// GetSendTime returns now if a waiting packet may leave, and otherwise when to ask again. The packet may leave up
// to advanceBytes ahead of the rate.
func (c *Controller) GetSendTime(now time.Duration, advanceBytes int) time.Duration {
	p := &c.pacer
	// The second quantum makes up for a late timer.
	maxBalanceBytes := c.rate * 2 * pacingQuantum.Seconds()
	if p.balanceBytes += c.rate * (now - p.refilledAt).Seconds(); p.balanceBytes >= maxBalanceBytes {
		p.balanceBytes, p.idleAt = maxBalanceBytes, now
	}
	p.refilledAt = now
	availableBytes := p.balanceBytes + float64(advanceBytes)
	if availableBytes > 0 {
		return now
	}
	if len(c.samples) > 0 {
		c.samples[len(c.samples)-1].isRateLimited = true
	}
	return now + pacingQuantum + c.getTransmissionTime(-availableBytes)
}

// GetBusyTime returns for how long packets have left at the full rate.
func (c *Controller) GetBusyTime(now time.Duration) time.Duration { return now - c.pacer.idleAt }

func (c *Controller) getTransmissionTime(sizeBytes float64) time.Duration {
	return time.Duration(sizeBytes / c.rate * float64(time.Second))
}
