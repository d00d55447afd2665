package submission

import (
	"math"
	"slices"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

const (
	// operationCost is the work of one operation besides its bytes, in bytes.
	operationCost = 500
	// sampleInterval is the time whose blocks give the current load.
	sampleInterval = 800 * time.Millisecond
	// loadTimeConstant is that of the moving average of each member's load.
	loadTimeConstant = 2 * time.Second
	// maxLoadBlockCount bounds loadMeter.blocks, which loses its oldest entry on overflow.
	maxLoadBlockCount = 1024
)

// GetCost returns the load that operations of sizeBytes in total put on every node.
func GetCost(operationCount, sizeBytes int) int { return operationCount*operationCost + sizeBytes }

func (l BlockLimits) getCost() float64 { return float64(GetCost(l.OperationCount, l.SizeBytes)) }

// blockLoad is the work in one accepted block.
type blockLoad struct {
	target
	operationCount int
	cost           float64
	// queueDelay is the producer's report, and oneWayDelay its distance.
	queueDelay, oneWayDelay time.Duration
	isFinal                 bool
}

// loadMeter is what recent blocks show of the network's load.
type loadMeter struct {
	// blocks has those of the last protocol.MaxFinalityLag, in the order of their arrival.
	blocks []blockLoad
	// memberLoads has a moving average of each member's cost per second.
	memberLoads []float64
	// meanShare is a moving average of the share of their limits that blocks use.
	meanShare int
}

func (m *loadMeter) recordBlock(network *protocol.Network, block *protocol.Block, limits BlockLimits, oneWayDelay time.Duration) {
	load := blockLoad{target: target{block.Slot, block.Producer}, queueDelay: time.Duration(block.QueueDelayMs) * time.Millisecond, oneWayDelay: oneWayDelay}
	m.memberLoads = append(m.memberLoads, make([]float64, max(0, len(network.GetCurrentEpoch().Members)-len(m.memberLoads)))...)
	for _, batch := range block.Batches {
		cost := measureBatch(batch).getCost()
		load.cost += cost
		load.operationCount += len(batch.Operations)
		if int(batch.Member) < len(m.memberLoads) {
			m.memberLoads[batch.Member] += cost / loadTimeConstant.Seconds()
		}
	}
	m.blocks = append(m.getLatestBlocks(maxLoadBlockCount-1), load)
	const averagedBlockCount = 16
	m.meanShare += (measureBlock(block).getShare(limits) - m.meanShare) / averagedBlockCount
}

func (m *loadMeter) getLatestBlocks(count int) []blockLoad {
	return m.blocks[max(0, len(m.blocks)-count):]
}

// updateAverage returns an exponential moving average after its input has been value for elapsed.
func updateAverage(average, value float64, elapsed, timeConstant time.Duration) float64 {
	return value + (average-value)*math.Exp(-elapsed.Seconds()/timeConstant.Seconds())
}

// decayLoads advances the members' moving averages by elapsed, and returns their sum.
func (m *loadMeter) decayLoads(elapsed time.Duration) (totalLoad float64) {
	decay := updateAverage(1, 0, elapsed, loadTimeConstant)
	for member := range m.memberLoads {
		m.memberLoads[member] = math.Floor(m.memberLoads[member] * decay)
		totalLoad += m.memberLoads[member]
	}
	return totalLoad
}

// advanceFinality returns the cost that finalSlot has passed since the last call, and the cost that it has not passed.
// It then drops the blocks before minSlot.
func (m *loadMeter) advanceFinality(finalSlot, minSlot protocol.Slot) (finalizedCost, pendingCost float64) {
	for index := range m.blocks {
		switch block := &m.blocks[index]; {
		case block.slot > finalSlot:
			pendingCost += block.cost
		case !block.isFinal:
			finalizedCost += block.cost
			block.isFinal = true
		}
	}
	m.blocks = slices.DeleteFunc(m.blocks, func(block blockLoad) bool { return block.slot < minSlot })
	return finalizedCost, pendingCost
}

// listProducerBlocks returns the latest block of each producer, latest first.
func (m *loadMeter) listProducerBlocks() (blocks []*blockLoad) {
	var isListed [protocol.MaxMemberCount]bool
	for index, block := range slices.Backward(m.blocks) {
		if !isListed[block.producer] {
			isListed[block.producer], blocks = true, append(blocks, &m.blocks[index])
		}
	}
	return blocks
}

// countFaultyProducers returns how many producers can be lying. One without a connection and without a recent block is not.
func (r *Router) countFaultyProducers() int {
	if count := r.epoch.GetMaxFaultyProducerCount(0); count == r.epoch.GetMaxFaultyProducerCount(len(r.epoch.Producers)) {
		return count
	}
	downCount := 0
	for _, producer := range r.epoch.Producers {
		_, isConnected := r.getOneWayDelay(producer)
		if !isConnected && !slices.ContainsFunc(r.load.blocks, func(block blockLoad) bool { return block.producer == producer }) {
			downCount++
		}
	}
	return r.epoch.GetMaxFaultyProducerCount(downCount)
}

// getBlockRate returns the blocks per second of a network without faults.
func (r *Router) getBlockRate() float64 {
	return float64(r.epoch.Parameters.ProducersPerSlot) / r.config.Network.GetSlotDuration().Seconds()
}

// sampleBlocks returns the cost per second in the latest blocks, and estimates the time to finality without a queue from
// the median delay to their producers.
func (r *Router) sampleBlocks() (load float64, baseLatency, oneWayDelay time.Duration) {
	// The hops are one to a producer, two of its block, one of the merging block, and two of votes.
	const baseSlotCount, baseHopCount = 2, 6
	blockCount := max(r.epoch.Parameters.ProducersPerSlot, int(r.getBlockRate()*sampleInterval.Seconds()))
	delays := []time.Duration{0}
	var cost float64
	firstSlot := r.newestSlot
	for _, block := range r.load.getLatestBlocks(blockCount) {
		cost, firstSlot = cost+block.cost, min(firstSlot, block.slot)
		delays = append(delays, block.oneWayDelay)
	}
	// A third of the scheduled blocks may be missing. A longer span is that of a late branch.
	scheduledCount := min(max(blockCount, int(r.newestSlot-firstSlot+1)*r.epoch.Parameters.ProducersPerSlot), blockCount*3/2)
	load = cost * r.getBlockRate() / float64(scheduledCount)
	slices.Sort(delays)
	oneWayDelay = delays[len(delays)/2]
	return load, baseSlotCount*r.config.Network.GetSlotDuration() + baseHopCount*oneWayDelay, oneWayDelay
}

// getReportedDelay returns a queue delay that at least one honest producer has recently reported.
func (r *Router) getReportedDelay() time.Duration {
	blocks, faultyCount := r.load.listProducerBlocks(), r.countFaultyProducers()
	return selectQueueDelay(blocks[:min(len(blocks), 2*faultyCount+1)], faultyCount)
}

// selectQueueDelay returns the highest queue delay in blocks after the ignoredCount highest, or zero. It sorts blocks.
func selectQueueDelay(blocks []*blockLoad, ignoredCount int) time.Duration {
	if len(blocks) <= ignoredCount {
		return 0
	}
	slices.SortFunc(blocks, func(a, b *blockLoad) int { return int(b.queueDelay - a.queueDelay) })
	return blocks[ignoredCount].queueDelay
}

// getTrimmedLoad returns the cost per second in the producers' latest blocks without the largest third. Byzantine producers cannot raise
// it: if they can be more than a third, the mean of the remaining blocks stands in for the further ones that it omits. It counts at most maxOperationBytes per operation.
func (r *Router) getTrimmedLoad(maxOperationBytes int) (load float64) {
	var costs []float64
	for _, block := range r.load.listProducerBlocks() {
		costs = append(costs, min(block.cost, float64(block.operationCount*GetCost(1, maxOperationBytes))))
	}
	slices.Sort(costs)
	producerCount, faultyCount := len(r.epoch.Producers), r.countFaultyProducers()
	for _, cost := range costs[:max(0, len(costs)-faultyCount)] {
		load += cost * r.getBlockRate() / float64(producerCount)
	}
	return load * (float64(producerCount-(producerCount-1)/3) / float64(producerCount-faultyCount))
}
