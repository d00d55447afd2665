package forkchoice

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/core/dag"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

const (
	// leadPeriodCount is the distance from the blocks that select a stride to its period. Those blocks are
	// normally final before routers need the stride.
	leadPeriodCount = 1
	// A producer asks for longer rounds if blocks take raiseMarginPercent of a slot more than a round, and for
	// shorter ones if they take less than lowerMarginPercent more than those. Producers wait for late blocks.
	raiseMarginPercent = 40
	lowerMarginPercent = 20
	// spreadPerByte is how much later than at the median node a block arrives at the last one. Blocks that arrive
	// sooner than it predicts prove faster links, so the spread is at most half of the measured delay.
	spreadPerByte = 60 * time.Nanosecond
	// maxOrdinarySizeBytes is the size that transferMargin covers.
	maxOrdinarySizeBytes = 2 << 20
	// The latest blocks of sizeSampleCount producers give the median size, and the latest delaySampleCount of those the median delay.
	sizeSampleCount  = 35
	delaySampleCount = 21
	// honestDelayPercent of the delay at getHonestIndex covers the median of a healthy network.
	honestDelayPercent = 125
)

type strideState struct {
	// samples has the latest block of each producer, so a third of them cannot move the median.
	samples map[protocol.MemberIndex]blockSample
	// medianDelay includes the spread to the last node.
	medianDelay time.Duration
	// growthDelay is the time that the median block needs for its bytes above maxOrdinarySizeBytes. Up to the default
	// capacity it is zero, because an attack also makes blocks grow, and then needs prompt repairs.
	growthDelay time.Duration
	// slowEndSlot is slowHoldTime after the latest round of protocol.MaxStride.
	slowEndSlot protocol.Slot
	// final is the block from which the schedule was computed.
	final *dag.Block
}

// blockSample describes a producer's latest block.
type blockSample struct {
	slot      protocol.Slot
	delay     time.Duration
	sizeBytes uint32
}

// GetSchedule returns the schedule for reading. UpdateSchedule changes it.
func (s *Selector) GetSchedule() *protocol.Schedule { return &s.schedule }

// UpdateSchedule computes the strides around now from the final chain, so nodes agree on them.
func (s *Selector) UpdateSchedule(now time.Time, epoch *protocol.Epoch, final *dag.Block) {
	const pastPeriodCount = 2
	slot := s.Network.GetSlotAt(now)
	if s.schedule.GetRound(slot).GetStride() == protocol.MaxStride {
		s.strides.slowEndSlot = slot + s.Network.Timing.CountSlots(slowHoldTime.Milliseconds())
	}
	firstPeriod := max(uint64(slot/protocol.StridePeriodSlots), pastPeriodCount) - pastPeriodCount
	if firstPeriod == s.schedule.FirstPeriod && s.strides.final == final {
		return
	}
	s.schedule.FirstPeriod, s.strides.final = firstPeriod, final
	for index := range s.schedule.Strides {
		cutoffSlot := protocol.Slot(max(firstPeriod+uint64(index), leadPeriodCount)-leadPeriodCount) * protocol.StridePeriodSlots
		block := final
		for block.Slot > cutoffSlot && block.SelectedParent != nil {
			block = block.SelectedParent
		}
		s.schedule.Strides[index] = computeStride(listLatestBlocks(block, len(epoch.Producers)), epoch)
	}
}

// listLatestBlocks returns each producer's latest block in the last rotation up to block. A producer's further
// merged blocks do not count toward the rotation, or a withheld branch would displace the honest producers.
func listLatestBlocks(block *dag.Block, producerCount int) (blocks []*dag.Block) {
	isListed := map[protocol.MemberIndex]bool{}
	for visitedCount := 0; block != nil && visitedCount < producerCount; block = block.SelectedParent {
		for _, other := range slices.Backward(append(slices.Clone(block.GetMergeset()), block)) {
			if other == block || !isListed[other.Producer] {
				visitedCount++
			}
			if !isListed[other.Producer] {
				isListed[other.Producer], blocks = true, append(blocks, other)
			}
		}
	}
	return blocks
}

// computeStride returns the median of the preferences in blocks, or a lower one if most producers can be Byzantine.
func computeStride(blocks []*dag.Block, epoch *protocol.Epoch) uint8 {
	slices.SortFunc(blocks, func(a, b *dag.Block) int { return cmp.Compare(a.PreferredStride, b.PreferredStride) })
	return max(1, blocks[getHonestIndex(len(blocks), epoch)].PreferredStride)
}

// getHonestIndex returns the middle of valueCount ascending values of different producers, or else the highest index whose value
// the Byzantine ones cannot raise.
func getHonestIndex(valueCount int, epoch *protocol.Epoch) int {
	if !epoch.MayHaveFaultyProducerMajority() {
		return valueCount / 2
	}
	honestCount := len(epoch.Producers) - epoch.GetMaxFaultyProducerCount(0)
	return valueCount * (honestCount - 1) / len(epoch.Producers)
}

// RecordArrival records that the body of another producer's block has arrived, whether or not its parents have.
func (s *Selector) RecordArrival(now time.Time, header *protocol.Header, networkDelayBound time.Duration) {
	if header.Slot > s.strides.samples[header.Producer].slot && header.Slot <= s.Network.GetSlotAt(now) {
		s.strides.samples[header.Producer] = blockSample{header.Slot, now.Sub(s.GetStartTime(header.Slot)), header.BodySizeBytes}
		s.updateMedianDelay(networkDelayBound)
	}
}

func (s *Selector) updateMedianDelay(networkDelayBound time.Duration) {
	samples := slices.SortedFunc(maps.Values(s.strides.samples), func(a, b blockSample) int {
		return cmp.Or(cmp.Compare(b.slot, a.slot), cmp.Compare(a.sizeBytes, b.sizeBytes), cmp.Compare(a.delay, b.delay))
	})
	delaySamples, sizeSamples := samples[:min(len(samples), delaySampleCount)], samples[:min(len(samples), sizeSampleCount)]
	medianDelay := max(0, computeMedian(delaySamples, func(sample blockSample) time.Duration { return sample.delay }))
	medianDelay = s.limitToHonestDelay(medianDelay, networkDelayBound)
	latestSizeBytes := computeMedian(sizeSamples, func(sample blockSample) uint32 { return sample.sizeBytes })
	s.strides.medianDelay = medianDelay + min(time.Duration(latestSizeBytes)*spreadPerByte, medianDelay/2)
	if s.strides.growthDelay = 0; s.Network.GetCurrentEpoch().Parameters.GetCapacity() > protocol.DefaultCapacityPerSecond {
		s.strides.growthDelay = time.Duration(max(0, int(latestSizeBytes)-maxOrdinarySizeBytes)) * spreadPerByte
	}
}

// limitToHonestDelay lowers a medianDelay that a Byzantine majority of the producers may have raised. The honest ones may all be
// near, so it goes no lower than networkDelayBound.
func (s *Selector) limitToHonestDelay(medianDelay, networkDelayBound time.Duration) time.Duration {
	epoch := s.Network.GetCurrentEpoch()
	if !epoch.MayHaveFaultyProducerMajority() {
		return medianDelay
	}
	var delays []time.Duration
	for _, sample := range s.strides.samples {
		delays = append(delays, sample.delay)
	}
	slices.Sort(delays)
	return min(medianDelay, max(delays[getHonestIndex(len(delays), epoch)]*honestDelayPercent/100, networkDelayBound))
}

func computeMedian[Value cmp.Ordered](samples []blockSample, getValue func(blockSample) Value) Value {
	values := make([]Value, len(samples))
	for index, sample := range samples {
		values[index] = getValue(sample)
	}
	slices.Sort(values)
	return values[len(values)/2]
}

// GetDelayBound returns Δ for blocks. It follows their measured delay at once, because the stride needs
// finalizations to follow it, and those need rounds that close after their blocks have arrived.
func (s *Selector) GetDelayBound(now time.Time, networkDelayBound time.Duration) time.Duration {
	slotDuration := s.Network.GetSlotDuration()
	delay := min(s.strides.medianDelay, protocol.MaxStride*slotDuration)
	if stride := s.schedule.GetRound(s.Network.GetSlotAt(now)).GetStride(); stride > 1 {
		delay = max(delay, time.Duration(stride)*slotDuration)
	}
	return max(networkDelayBound, s.selectByBlockDelay(now, delay*3/4, delay))
}

// GetPreferredStride returns the stride that the own block of slot asks for.
func (s *Selector) GetPreferredStride(slot protocol.Slot) uint8 {
	stride := time.Duration(s.schedule.GetRound(slot).GetStride())
	if len(s.strides.samples) == 0 {
		return uint8(stride)
	}
	delay, slotDuration := s.strides.medianDelay, s.Network.GetSlotDuration()
	for stride < protocol.MaxStride && delay > stride*slotDuration+slotDuration*raiseMarginPercent/100 {
		stride++
	}
	for stride > 1 && delay < (stride-1)*slotDuration+slotDuration*lowerMarginPercent/100 {
		stride--
	}
	return uint8(stride)
}
