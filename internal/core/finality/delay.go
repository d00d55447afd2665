package finality

import (
	"slices"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

const (
	minDelayBound = 200 * time.Millisecond
	maxDelayBound = 3 * time.Second
	// processingDelay allows for an fsync, signature checks and queueing on top of the network delay.
	processingDelay = 50 * time.Millisecond
	// maxJitter bounds what the variation of the delays adds.
	maxJitter            = 500 * time.Millisecond
	delayRefreshInterval = time.Second
	// toleratedViewLag is the number of views without a finalization after which each raises Δ.
	toleratedViewLag = 6
	// raiseHalfLife is the least time between two halvings of the raise.
	raiseHalfLife = 5 * time.Second
)

// delayEstimator maintains Δ, the bound on the one-way delay between signers.
type delayEstimator struct {
	measured time.Duration
	// raiseCount is the number of halves of measured that failed views have added.
	raiseCount                     int
	nextRefreshTime, nextDecayTime time.Duration
	roundTripTimes, jitters        []time.Duration // Reused by updateEstimate.
}

func (d *delayEstimator) getBound() time.Duration {
	return min(d.measured+d.measured/2*time.Duration(d.raiseCount), maxDelayBound)
}

// updateEstimate measures the round trip to the nearest quorum. Signers that delay their responses sort last,
// so they affect it only when no quorum exists without them. A round trip is that of the fastest probe, while a round must
// outlast its slowest message. So Δ includes the median jitter, which a Byzantine third cannot raise.
func (d *delayEstimator) updateEstimate(elapsed time.Duration, config Config, epoch *protocol.Epoch) {
	if elapsed < d.nextRefreshTime {
		return
	}
	d.nextRefreshTime = elapsed + delayRefreshInterval
	d.roundTripTimes = slices.Grow(d.roundTripTimes[:0], len(epoch.Signers))
	d.jitters = d.jitters[:0]
	for _, signer := range epoch.Signers {
		if signer == config.Self {
			d.roundTripTimes = append(d.roundTripTimes, 0)
			d.jitters = append(d.jitters, 0)
		} else if roundTripTime, isLive := config.Peers.GetRoundTripTime(signer); isLive {
			d.roundTripTimes = append(d.roundTripTimes, roundTripTime)
			d.jitters = append(d.jitters, protocol.GetJitter(config.Peers, signer))
		}
	}
	if len(d.roundTripTimes) >= epoch.Quorum {
		slices.Sort(d.roundTripTimes)
		slices.Sort(d.jitters)
		jitter := min(d.jitters[len(d.jitters)/2], maxJitter)
		d.measured = min(max(d.roundTripTimes[epoch.Quorum-1]/2+jitter+processingDelay, minDelayBound), maxDelayBound)
	}
}

// recordViewStart raises Δ if the view is viewLag views above the last finalization.
func (d *delayEstimator) recordViewStart(elapsed time.Duration, viewLag uint64) {
	if viewLag > toleratedViewLag && d.getBound() < maxDelayBound {
		d.raiseCount++
		d.nextDecayTime = elapsed + raiseHalfLife
	}
}

// recordFinalization lowers Δ gradually: the next view would otherwise fail for the same reason.
func (d *delayEstimator) recordFinalization(elapsed time.Duration) {
	if elapsed >= d.nextDecayTime {
		d.raiseCount /= 2
		d.nextDecayTime = elapsed + raiseHalfLife
	}
}

func (m *Machine) getRegularTimeout() time.Duration {
	return 2*m.config.Network.GetSlotDuration() + 6*m.delay.getBound()
}
