// Package clock is a node's single source of time. It combines the host's wall clock, the elapsed time,
// the ledger time and the signers' clocks, so that no one of them can move the node's time by itself
// once the others have confirmed it. The node and the simulator run it alike.
//
// During one run of a node's components, the time never steps: it advances at the rate of the elapsed
// time, give or take the slew. A larger correction ends the run with ErrStep and takes effect in the
// next one, so no deadline, slot or rate limit outlives the time that it was derived from.
package clock

import (
	"cmp"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

const (
	// UpdateInterval is how often the driver calls Synchronize.
	UpdateInterval = 250 * time.Millisecond
	// Tolerance is the largest difference at which two clocks agree, and so the largest slewed correction.
	Tolerance = time.Second
	// maxInfluence bounds how far one source pulls: the wall clock on the reported time, and a
	// minority of the signers on the node's time.
	maxInfluence = 250 * time.Millisecond
	// slewDivisor is the elapsed time per unit of correction.
	slewDivisor = 20
	// backwardStepDelay lets the remaining signers connect before observation.computeBackwardStep applies.
	backwardStepDelay = 5 * time.Second
)

// ErrStep reports that the node's time is wrong by more than a slew corrects. The driver stops the
// components that read the time, calls StartRun, and opens them again.
var ErrStep = errors.New("the node's time must step")

// Host is the pair of clocks that a machine provides.
type Host interface {
	// GetWallTime returns the system time, which can step.
	GetWallTime() time.Time
	// GetElapsedTime returns the time since a fixed instant, including suspends. It never steps.
	GetElapsedTime() time.Duration
}

// Sample is a peer's reported time minus this node's reference time.
type Sample struct {
	Member protocol.MemberIndex
	Offset time.Duration
	// MaxError bounds the error of Offset. It is half of the probe's round trip.
	MaxError time.Duration
}

// wallClockTrust is what the other sources have said about the host's wall clock.
type wallClockTrust uint8

const (
	// wallClockUnverified means that the wall clock is the only source so far, so the time follows it.
	wallClockUnverified wallClockTrust = iota
	// wallClockOverridden means that the time was taken from the ledger or the signers instead.
	wallClockOverridden
	// wallClockConfirmed means that the signers once agreed with it, so a later difference is a step.
	wallClockConfirmed
)

// Clock is safe for concurrent use.
type Clock struct {
	host Host
	// origin is the reference time at an elapsed time of zero.
	origin time.Time

	mutex sync.RWMutex
	trust wallClockTrust
	// isWallClockRefuted is set while the latest step was back from the wall clock, to the time of a quorum.
	isWallClockRefuted bool
	// isAfterLedger is set while the time is unverified, but follows a checkpoint. A forward step of the wall clock may then be the
	// error rather than its correction, and would move ledger time for good. So a signer neither follows nor reports it alone.
	isAfterLedger bool
	// isCorroborated is the result of IsCorroborated.
	isCorroborated bool
	// aheadAt is the reference time since which observation.computeBackwardStep has returned a step, or zero.
	aheadAt time.Time
	// The node's time is the reference time plus a correction, which slews from startCorrection at
	// slewStartTime to targetCorrection.
	slewStartTime                     time.Time
	startCorrection, targetCorrection time.Duration
	pendingStep                       time.Duration
	// signerOffset is the other signers' median minus the reference time, if hasSignerOffset.
	signerOffset    time.Duration
	hasSignerOffset bool
	// missingSampleCount is the result of GetMissingSampleCount.
	missingSampleCount int
}

// New returns a clock that starts at host's wall time.
func New(host Host) *Clock {
	return &Clock{host: host, origin: host.GetWallTime().Round(0).Add(-host.GetElapsedTime())}
}

// GetTime returns the node's time.
func (c *Clock) GetTime() time.Time {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return c.getTimeLocked()
}

// GetReferenceTime returns the wall time at New plus the elapsed time. No correction changes it, so a
// Sample stays valid.
func (c *Clock) GetReferenceTime() time.Time { return c.origin.Add(c.host.GetElapsedTime()) }

// GetReportedTime returns the time to send to peers: the wall time, kept near the node's time. A step of
// most signers' wall clocks thus only slews the network. A wall clock that is ahead of a time taken from other sources, or of one before the first checkpoint, is reported
// whole, since it may be the correction of a time that the whole network took from an old checkpoint. One that
// a quorum has refuted is not, or a rolling restart would confirm a step.
func (c *Clock) GetReportedTime() time.Time {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	now := c.getTimeLocked()
	offset := max(c.host.GetWallTime().Sub(now), -maxInfluence)
	if c.trust == wallClockConfirmed || c.isWallClockRefuted || c.isAfterLedger {
		offset = min(offset, maxInfluence)
	}
	return now.Add(offset)
}

// GetEarliestTime returns the earlier of the node's time and the wall time. Deletion by age uses it.
func (c *Clock) GetEarliestTime() time.Time {
	now := c.GetTime()
	return now.Add(min(0, c.host.GetWallTime().Sub(now)))
}

// GetSignerOffset returns the other signers' median time minus the node's time. While no signer is measured, it returns
// that of the producers, whose time follows the signers', and false if none of those is measured either.
func (c *Clock) GetSignerOffset() (time.Duration, bool) {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	if !c.hasSignerOffset {
		return 0, false
	}
	return c.signerOffset - c.getCorrectionLocked(c.GetReferenceTime()), true
}

// IsCorroborated reports whether more than a third of the signers have shown, since the latest step, that the node's time is
// not ahead.
func (c *Clock) IsCorroborated() bool {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return c.isCorroborated
}

// GetMissingSampleCount returns how many further signers the driver should measure, because those of the
// latest Synchronize neither confirmed the node's time nor sufficed to correct it.
func (c *Clock) GetMissingSampleCount() int {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return c.missingSampleCount
}

// GetWallClockOffset returns how far the wall clock is behind the signers' time, or behind the node's
// time while no signer is measured.
func (c *Clock) GetWallClockOffset() time.Duration {
	signerOffset, _ := c.GetSignerOffset()
	return c.GetTime().Add(signerOffset).Sub(c.host.GetWallTime())
}

// StartRun applies the step that ErrStep announced, and moves a time that precedes the last final
// checkpoint up to it. No component may hold a time from before the call.
func (c *Clock) StartRun(network *protocol.Network, finalSlot protocol.Slot) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	referenceTime := c.GetReferenceTime()
	correction := c.getCorrectionLocked(referenceTime) + c.pendingStep
	if isBeforeLedger(network, finalSlot, referenceTime.Add(correction)) {
		correction, c.trust = network.GetSlotTime(finalSlot).Sub(referenceTime), wallClockOverridden
	}
	c.startCorrection, c.targetCorrection = correction, correction
	c.pendingStep, c.hasSignerOffset, c.aheadAt = 0, false, time.Time{}
}

// Synchronize corrects the node's time by the samples of its live peers, of which only signers count.
// certifiedSlot is that of the latest final or notarized block, which every new block must follow. The
// only error is ErrStep.
func (c *Clock) Synchronize(network *protocol.Network, self protocol.MemberIndex, certifiedSlot protocol.Slot, samples []Sample) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	referenceTime, wallTime := c.GetReferenceTime(), c.host.GetWallTime()
	correction := c.getCorrectionLocked(referenceTime)
	now := referenceTime.Add(correction)
	observed := newObservation(network.GetPeerEpoch(), self, samples, correction, wallTime.Sub(now))
	observed.isWallBeforeLedger = isBeforeLedger(network, certifiedSlot, wallTime)
	c.missingSampleCount = observed.countMissingSamples(c.trust)
	if !c.isCorroborated && observed.epoch.IsProducer(self) {
		c.missingSampleCount = max(c.missingSampleCount, observed.getHonestThreshold()-len(observed.signerOffsets))
	}
	if c.trust == wallClockConfirmed && !isSlewable(observed.peerMedian) {
		observed.peerMedian = 0 // Signers that are too few for a step must not delay readiness either.
	}
	c.signerOffset, c.hasSignerOffset = correction+observed.peerMedian, observed.hasPeerMedian
	if offsets := observed.producerOffsets; !c.hasSignerOffset && len(offsets) > 0 {
		c.signerOffset, c.hasSignerOffset = correction+offsets[len(offsets)/2], true
	}
	c.slewStartTime, c.startCorrection, c.targetCorrection = referenceTime, correction, correction

	c.isAfterLedger = observed.isSigner && c.trust == wallClockUnverified && certifiedSlot > 0 && !isBeforeLedger(network, certifiedSlot, now)
	stepTrust := c.trust
	if c.isAfterLedger && observed.wallOffset > 0 {
		stepTrust = wallClockConfirmed
	}
	step := observed.computeStep(stepTrust)
	if backwardStep := observed.computeBackwardStep(); backwardStep == 0 || certifiedSlot == 0 {
		c.aheadAt = time.Time{}
	} else if c.aheadAt = cmp.Or(c.aheadAt, referenceTime); referenceTime.Sub(c.aheadAt) >= backwardStepDelay {
		step = min(step, backwardStep)
	}
	if isBeforeLedger(network, certifiedSlot, now) {
		// The certificate is a quorum's report, even if some of its signers no longer report that time.
		step = max(step, network.GetSlotTime(certifiedSlot).Sub(now))
	}
	switch {
	case isBeforeLedger(network, certifiedSlot, now.Add(step)) && step < 0:
		// A quorum has certified a later time.
	case isSlewable(step):
		c.targetCorrection += observed.computeSlew(step)
		// No block is produced before genesis, so holding on to such a time would stall the ledger.
		if observed.isWallClockConfirmed() && !now.Before(network.StartTime) {
			c.trust = wallClockConfirmed
		}
	default:
		c.pendingStep, c.isCorroborated = step, false
		c.isWallClockRefuted = step < 0 && observed.wallOffset-step > Tolerance
		if c.trust == wallClockConfirmed || !isSlewable(step-observed.wallOffset) {
			c.trust = wallClockOverridden
		}
		return fmt.Errorf("%w by %s", ErrStep, step.Round(time.Millisecond))
	}
	c.isCorroborated = c.isCorroborated || observed.isTimeCorroborated()
	return nil
}

func (c *Clock) getTimeLocked() time.Time {
	referenceTime := c.GetReferenceTime()
	return referenceTime.Add(c.getCorrectionLocked(referenceTime))
}

func (c *Clock) getCorrectionLocked(referenceTime time.Time) time.Duration {
	maxChange := referenceTime.Sub(c.slewStartTime) / slewDivisor
	return c.startCorrection + limitMagnitude(c.targetCorrection-c.startCorrection, maxChange)
}

// isBeforeLedger reports whether the checkpoint of certifiedSlot proves instant wrong. Genesis proves
// nothing, since nodes may start before its time.
func isBeforeLedger(network *protocol.Network, certifiedSlot protocol.Slot, instant time.Time) bool {
	return certifiedSlot > 0 && network.GetSlotTime(certifiedSlot).Sub(instant) > Tolerance
}
