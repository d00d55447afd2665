package submission

import (
	"cmp"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

const (
	routingMember = protocol.MemberIndex(50)
	finalityDelay = time.Second
)

// fakeSigner has a member's public key and skips the cost of signing.
type fakeSigner struct{ key protocol.PublicKey }

func (s fakeSigner) GetPublicKey() protocol.PublicKey { return s.key }
func (fakeSigner) Sign([]byte) protocol.Signature     { return protocol.Signature{} }

type producerFault uint8

const (
	faultNone      producerFault = iota
	faultSilent                  // Connected, but makes no blocks.
	faultCensoring               // Makes empty blocks.
	faultPrivate                 // Shows its blocks only to the router, so they never become final.
	faultRefusing                // Makes empty blocks, and just before claims that the sender had no quota.
)

type timedEvent struct {
	dueTime time.Time
	run     func()
}

// harness runs one router against 50 producers' queues in simulated time.
type harness struct {
	network *protocol.Network
	router  *Router
	queues  []*Queue
	random  *rand.Rand
	now     time.Time
	events  []timedEvent

	faults                     map[protocol.MemberIndex]producerFault
	clockOffset, maxTimerDelay time.Duration
	minRoundTripTime           time.Duration
	isStalled                  bool
	unfinalized                []*protocol.Block

	operationCount, includedCount int
	submitTimes                   map[protocol.OperationID]time.Time
	// latencies run from submission to the slot of the first block that can become final.
	latencies []time.Duration
}

func newHarness() *harness { return newHarnessFrom(protocoltest.NewFixture(60, 50, 50).Genesis) }

func newHarnessFrom(genesis *protocol.Genesis) *harness {
	h := &harness{
		network: protocol.NewNetwork(genesis), random: rand.New(rand.NewPCG(1, 2)),
		faults: map[protocol.MemberIndex]producerFault{}, submitTimes: map[protocol.OperationID]time.Time{},
	}
	h.now = h.network.GetSlotTime(10)
	signer := fakeSigner{protocoltest.GetSigner(routingMember, "payment").GetPublicKey()}
	h.router = NewRouter(RouterConfig{Network: h.network, Self: routingMember, PaymentSigner: signer, Peers: h}, h.now, h.network.GetGenesisCheckpoint())
	for member := range protocol.MemberIndex(len(h.network.Configuration.Members)) {
		h.queues = append(h.queues, NewQueue(h.network, member))
	}
	h.scheduleSlot(11)
	return h
}

func (h *harness) GetRoundTripTime(member protocol.MemberIndex) (time.Duration, bool) {
	return max(h.minRoundTripTime, [...]time.Duration{20, 90, 200, 150, 300}[member%5]*time.Millisecond), true
}

func (h *harness) drawDelay(member protocol.MemberIndex) time.Duration {
	roundTripTime, _ := h.router.config.Peers.GetRoundTripTime(member)
	return roundTripTime/2 + time.Duration(h.random.ExpFloat64()*float64(3*time.Millisecond))
}

func (h *harness) scheduleEvent(dueTime time.Time, run func()) {
	index, _ := slices.BinarySearchFunc(h.events, dueTime, func(event timedEvent, dueTime time.Time) int {
		return cmp.Or(event.dueTime.Compare(dueTime), -1)
	})
	h.events = slices.Insert(h.events, index, timedEvent{dueTime, run})
}

func (h *harness) getLocalTime() time.Time { return h.now.Add(h.clockOffset) }

func (h *harness) scheduleSlot(slot protocol.Slot) {
	h.scheduleEvent(h.network.GetSlotTime(slot), func() {
		for _, producer := range h.network.GetCurrentEpoch().GetSlotProducers(slot) {
			if h.faults[producer] != faultSilent {
				h.produceBlock(slot, producer)
			}
		}
		if !h.isStalled {
			h.finalizeBlocks(slot)
		}
		h.scheduleSlot(slot + 1)
	})
}

func isAlwaysMerged(protocol.Hash) bool { return true }

func (h *harness) produceBlock(slot protocol.Slot, producer protocol.MemberIndex) {
	h.queues[producer].DropMergedBatches(isAlwaysMerged)
	batches := h.queues[producer].TakeBatches(slot, BlockLimits(h.network.GetCurrentEpoch().GetSlotLimits(h.network.Timing, slot, producer, 0)))
	if h.faults[producer] == faultRefusing && len(batches) > 0 {
		h.scheduleEvent(h.now.Add(h.drawDelay(producer)), func() {
			h.router.HandleQuotaNotice(h.getLocalTime(), QuotaNotice{producer, QuotaMessage{Slot: slot, IsRefused: true}})
		})
	}
	if h.faults[producer] == faultCensoring || h.faults[producer] == faultRefusing {
		batches = nil
	}
	block := protocol.SignBlock(h.network.GenesisHash, fakeSigner{}, protocol.Header{Producer: producer, Slot: slot}, batches)
	h.scheduleEvent(h.now.Add(h.drawDelay(producer)+20*time.Millisecond), func() { h.router.HandleBlock(h.getLocalTime(), block) })
	if h.faults[producer] == faultPrivate {
		return
	}
	h.unfinalized = append(h.unfinalized, block)
	h.scheduleEvent(h.now.Add(150*time.Millisecond), func() {
		for _, queue := range h.queues {
			queue.HandleBlock(block)
		}
	})
	for _, batch := range batches {
		for index := range batch.Operations {
			id := batch.Operations[index].ID
			if submitTime, isFirst := h.submitTimes[id]; isFirst {
				h.latencies = append(h.latencies, h.now.Sub(submitTime))
				delete(h.submitTimes, id)
			}
			h.includedCount++
		}
	}
}

func newAppliedDiff(slot protocol.Slot, blocks []*protocol.Block) *ledger.Diff {
	diff := &ledger.Diff{Summary: &ledger.Summary{Checkpoint: protocol.Checkpoint{Slot: slot}}, Blocks: blocks}
	binary.BigEndian.PutUint64(diff.Checkpoint.Block[:], uint64(slot))
	for _, block := range diff.Blocks {
		diff.Outcomes = append(diff.Outcomes, slices.Repeat([]protocol.Outcome{protocol.OutcomeApplied}, int(block.OperationCount))...)
	}
	return diff
}

func (h *harness) finalizeBlocks(slot protocol.Slot) {
	diff := newAppliedDiff(slot, h.unfinalized)
	h.unfinalized = nil
	h.scheduleEvent(h.now.Add(finalityDelay), func() { h.router.HandleCommit(h.getLocalTime(), []*ledger.Diff{diff}) })
}

func (h *harness) newTransfer(member protocol.MemberIndex, memoSizeBytes int) protocol.Operation {
	h.operationCount++
	operation := protocoltest.NewTransfer(uint64(h.operationCount), member, 1, 1, h.now.Add(30*time.Minute).UnixMilli())
	operation.Memo = make([]byte, memoSizeBytes)
	h.submitTimes[operation.ID] = h.now
	return operation
}

func (h *harness) submitTransfers(count, memoSizeBytes int) {
	for range count {
		h.router.AddOperation(new(h.newTransfer(routingMember, memoSizeBytes)))
	}
}

// runLoad submits transfers at exponentially distributed intervals for duration.
func (h *harness) runLoad(meanInterval, duration time.Duration) {
	for endTime := h.now.Add(duration); h.now.Before(endTime); {
		h.submitTransfers(1, 400)
		h.runFor(time.Duration(h.random.ExpFloat64() * float64(meanInterval)))
	}
}

func (h *harness) runFor(duration time.Duration) {
	for endTime := h.now.Add(duration); ; {
		for _, envelope := range h.router.Advance(h.getLocalTime()) {
			producer := envelope.Recipients[0]
			h.scheduleEvent(h.now.Add(h.drawDelay(producer)), func() {
				for _, response := range h.queues[producer].HandleMessage(h.now, routingMember, protocol.AssumeVerified(envelope.Message)) {
					h.scheduleEvent(h.now.Add(h.drawDelay(producer)), func() {
						h.router.HandleQuotaNotice(h.getLocalTime(), QuotaNotice{producer, *response.Message.(*QuotaMessage)})
					})
				}
			})
		}
		event, wakeTime := h.events[0], endTime
		if deadline := h.router.GetDeadline(); !deadline.IsZero() {
			if deadline = deadline.Add(time.Duration(h.random.Int64N(int64(h.maxTimerDelay)+1)) - h.clockOffset); deadline.Before(wakeTime) {
				wakeTime = deadline
			}
		}
		if event.dueTime.Before(wakeTime) {
			h.now, h.events = event.dueTime, h.events[1:]
			event.run()
		} else if h.now = wakeTime; wakeTime.Equal(endTime) {
			return
		}
	}
}

func (h *harness) setFaults(fault producerFault) {
	for producer := range protocol.MemberIndex(16) {
		h.faults[producer] = fault
	}
}

func (h *harness) getLatency(percentile int) time.Duration {
	slices.Sort(h.latencies)
	return h.latencies[(len(h.latencies)-1)*percentile/100].Round(time.Millisecond)
}
