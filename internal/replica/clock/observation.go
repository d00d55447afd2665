package clock

import (
	"slices"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// observation holds every source's time at one instant, as offsets from the node's time.
type observation struct {
	epoch              *protocol.Epoch
	isSigner           bool
	wallOffset         time.Duration
	isWallBeforeLedger bool
	// signerOffsets is ascending, and includes this node's if it is a signer.
	signerOffsets []time.Duration
	// peerMedian is the median of the other signers' offsets, if hasPeerMedian.
	peerMedian    time.Duration
	hasPeerMedian bool
	// producerOffsets is ascending, and holds those of the other producers that are no signers. They correct no clock.
	producerOffsets []time.Duration
}

func newObservation(epoch *protocol.Epoch, self protocol.MemberIndex, samples []Sample, correction, wallOffset time.Duration) observation {
	o := observation{epoch: epoch, isSigner: epoch.IsSigner(self), wallOffset: wallOffset, signerOffsets: make([]time.Duration, 0, len(epoch.Signers))}
	for _, sample := range samples {
		switch offset := discountError(sample.Offset-correction, sample.MaxError); {
		case sample.Member == self:
		case epoch.IsSigner(sample.Member):
			o.signerOffsets = append(o.signerOffsets, offset)
		case epoch.IsProducer(sample.Member):
			o.producerOffsets = append(o.producerOffsets, offset)
		}
	}
	slices.Sort(o.producerOffsets)
	slices.Sort(o.signerOffsets)
	if len(o.signerOffsets) > 0 {
		o.peerMedian, o.hasPeerMedian = o.getMedian(), true
	}
	if o.isSigner {
		ownOffset := limitMagnitude(wallOffset, maxInfluence)
		index, _ := slices.BinarySearch(o.signerOffsets, ownOffset)
		o.signerOffsets = slices.Insert(o.signerOffsets, index, ownOffset)
	}
	return o
}

// discountError limits offset to a slewable one, unless it needs a step even with an error of maxError.
func discountError(offset, maxError time.Duration) time.Duration {
	if offset.Abs()-maxError <= Tolerance {
		return limitMagnitude(offset, Tolerance)
	}
	return offset
}

// countMissingSamples returns 0 if the measured signers agree with a time that does not rest on the wall clock alone.
func (o *observation) countMissingSamples(trust wallClockTrust) int {
	if isSlewable(o.peerMedian) && (trust != wallClockUnverified || o.isWallClockConfirmed()) {
		return 0
	}
	return max(1, o.getHonestThreshold()-len(o.signerOffsets))
}

func (o *observation) getMedian() time.Duration { return o.signerOffsets[len(o.signerOffsets)/2] }

// getHonestThreshold returns the smallest number of signers that includes an honest one.
func (o *observation) getHonestThreshold() int { return len(o.epoch.Signers) - o.epoch.Quorum + 1 }

// getMajorityThreshold returns the smallest majority of the measured signers.
func (o *observation) getMajorityThreshold() int { return len(o.signerOffsets)/2 + 1 }

// getStepThresholds returns how many signers it takes to step the time toward the wall clock, and away from it.
func (o *observation) getStepThresholds() (corroborationCount, overrideCount int) {
	honestCount, majorityCount := o.getHonestThreshold(), o.getMajorityThreshold()
	switch {
	case o.isSigner: // Following fewer than a quorum could complete one for a wrong ledger time.
		return honestCount, o.epoch.Quorum
	case o.isWallBeforeLedger:
		return majorityCount, majorityCount
	}
	// Other members are connected to only some signers.
	return min(honestCount, majorityCount), max(honestCount, majorityCount)
}

// computeStep returns the offset nearest to the wall clock's that enough signers support.
func (o *observation) computeStep(trust wallClockTrust) time.Duration {
	corroborationCount, overrideCount := o.getStepThresholds()
	step := o.wallOffset
	if trust != wallClockUnverified || o.isWallBeforeLedger {
		step = o.limitToCorroborated(step, corroborationCount)
	}
	return o.applyOverride(step, overrideCount)
}

// computeBackwardStep returns the step to the latest time that an honest signer shows, if this signer is ahead of that time and a quorum is
// measured. Otherwise it returns zero. The others follow no forward step of so few, so the quorum would have no common time.
func (o *observation) computeBackwardStep() time.Duration {
	if !o.isSigner || len(o.signerOffsets) < o.epoch.Quorum || o.isTimeCorroborated() {
		return 0
	}
	return o.signerOffsets[len(o.signerOffsets)-o.getHonestThreshold()]
}

// computeSlew returns the offset to slew to, given a slewable step. The target is the signers' median,
// because an offset of 50 ms already makes batches miss their slot and blocks miss their parents.
func (o *observation) computeSlew(step time.Duration) time.Duration {
	var target time.Duration
	if isSlewable(o.wallOffset) {
		target = o.wallOffset
		if o.hasPeerMedian {
			target += limitMagnitude(o.getMedian()-o.wallOffset, maxInfluence)
		}
	}
	target = o.applyOverride(target, max(o.getHonestThreshold(), o.getMajorityThreshold()))
	if !isSlewable(target) {
		return step
	}
	return target
}

// limitToCorroborated shortens offset until signerCount signers are at or beyond it, or to zero.
func (o *observation) limitToCorroborated(offset time.Duration, signerCount int) time.Duration {
	if len(o.signerOffsets) < signerCount {
		return 0
	}
	lowest, highest := o.signerOffsets[signerCount-1], o.signerOffsets[len(o.signerOffsets)-signerCount]
	return max(min(lowest, 0), min(offset, max(highest, 0)))
}

// applyOverride moves offset until fewer than signerCount signers, a majority, are on one side of it.
func (o *observation) applyOverride(offset time.Duration, signerCount int) time.Duration {
	if len(o.signerOffsets) < signerCount {
		return offset
	}
	lowest, highest := o.signerOffsets[len(o.signerOffsets)-signerCount], o.signerOffsets[signerCount-1]
	return max(lowest, min(offset, highest))
}

// isWallClockConfirmed reports whether the wall clock and enough signers agree with the node's time.
func (o *observation) isWallClockConfirmed() bool {
	agreeingCount := 0
	for _, offset := range o.signerOffsets {
		if isSlewable(offset) {
			agreeingCount++
		}
	}
	_, overrideCount := o.getStepThresholds()
	return isSlewable(o.wallOffset) && agreeingCount >= overrideCount
}

// isTimeCorroborated reports whether an honest signer's time is not behind the node's by more than a slew.
func (o *observation) isTimeCorroborated() bool {
	index := len(o.signerOffsets) - o.getHonestThreshold()
	return index >= 0 && o.signerOffsets[index] >= -Tolerance
}

func isSlewable(offset time.Duration) bool { return offset.Abs() <= Tolerance }

func limitMagnitude(value, limit time.Duration) time.Duration { return max(-limit, min(value, limit)) }
