package consensus

import "time"

// updatePacketLoss lets the fork choice and the fetcher allow for a retransmission, which takes a round trip.
func (c *Core) updatePacketLoss(now time.Time) {
	if c.forkChoice.roundExtension > 0 {
		c.selector.RecordSaturation(now)
	}
	c.detectFinalityLag(now)
	var retransmissionDelay time.Duration
	if c.selector.UpdateLossDelay(now, c.voting.GetDelayBound()); c.selector.HasPacketLoss() {
		retransmissionDelay = 2 * c.voting.GetDelayBound()
	}
	c.fetcher.SetRetransmissionDelay(retransmissionDelay)
}
