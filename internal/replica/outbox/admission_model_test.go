package outbox

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/core/submission"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

const (
	// One modeled transfer stands for modelScale real ones. All rates and counts are real ones.
	modelScale                                    = 100
	modelSenderCount, modelProducerCount          = 10, 50
	modelMemoBytes, modelBaseRate                 = 440, 8000
	modelStep                                     = 25 * time.Millisecond
	modelEventStart, modelEventEnd, modelDuration = 15 * time.Second, 35 * time.Second, 45 * time.Second
)

// networkModel is a first-in, first-out network behind the real admission and routers. Senders have Zipf shares of
// modelBaseRate. The rates, the file and the stall begin at modelEventStart, and the rates end at modelEventEnd.
type networkModel struct {
	capacity, rate, lastSenderRate, fileCount, memoBytes int
	// governedCapacity is the parameter CapacityPerSecond, whereas capacity is what the network carries.
	governedCapacity int
	// fillerRate is what a third of the producers add to their own blocks.
	fillerRate int
	// finalityDelay is the least time from a block's slot to its finality.
	finalityDelay, roundTripTime, stall time.Duration
}

func (n networkModel) GetRoundTripTime(protocol.MemberIndex) (time.Duration, bool) {
	return cmp.Or(n.roundTripTime, 150*time.Millisecond), true
}

type modelRefusal struct {
	sender  int
	elapsed time.Duration
}

type modelRun struct {
	networkModel
	network  *protocol.Network
	machines []*Machine
	elapsed  time.Duration
	// submitTimes has the pending transfers, and bodies the batches for future blocks by slot and producer.
	submitTimes            map[protocol.OperationID]time.Duration
	bodies                 map[[2]uint64][]*protocol.Batch
	inTransit, unfinalized []*protocol.Block
	transferCount          uint64
	busyUntil              time.Duration

	refusals  []modelRefusal
	latencies []time.Duration // Of the transfers from modelEventStart to modelEventEnd, sorted.
}

func (n networkModel) runModel(t *testing.T) *modelRun {
	t.Parallel()
	genesis := protocoltest.NewFixture(modelProducerCount, modelProducerCount, modelProducerCount).Genesis
	genesis.Configuration.Parameters.CapacityPerSecond = n.governedCapacity
	network := protocol.NewNetwork(genesis)
	r := &modelRun{networkModel: n, network: network, submitTimes: map[protocol.OperationID]time.Duration{}, bodies: map[[2]uint64][]*protocol.Batch{}}
	for member := range protocol.MemberIndex(modelSenderCount) {
		settings := Settings{
			Network: network, Self: member, PaymentSigner: protocoltest.GetSigner(member, "payment"), Peers: n, GetTime: r.getTime,
			MinCapacity: 10_000_000 / modelScale,
		}
		m := newMachine(Config{Settings: settings}, &ledger.Summary{Configuration: network.GetCurrentEpoch().Configuration}, newRouter(settings, network.GetGenesisCheckpoint()))
		m.table.backlog.count = maxLaggingCount
		r.machines = append(r.machines, m)
	}
	var dueCounts [modelSenderCount]float64
	for ; r.elapsed < modelDuration; r.elapsed += modelStep {
		for sender, machine := range r.machines {
			dueCounts[sender] += r.getSenderRate(sender) * modelStep.Seconds() / modelScale
			for ; dueCounts[sender] >= 1; dueCounts[sender]-- {
				r.submitRequest(sender, 1)
			}
			for _, envelope := range machine.router.Advance(r.getTime()) {
				r.deliverEnvelope(envelope)
			}
		}
		if r.elapsed == modelEventStart {
			r.submitRequest(modelSenderCount-1, n.fileCount/modelScale)
		}
		if r.elapsed%network.GetSlotDuration() == 0 {
			r.advanceSlot(t)
		}
	}
	slices.Sort(r.latencies)
	return r
}

func (r *modelRun) getTime() time.Time { return r.network.GetSlotTime(0).Add(r.elapsed) }

func isInModelEvent(elapsed time.Duration) bool {
	return elapsed >= modelEventStart && elapsed < modelEventEnd
}

func (r *modelRun) getSenderRate(sender int) float64 {
	const harmonicSum = 2.929 // Of modelSenderCount terms.
	switch {
	case !isInModelEvent(r.elapsed):
		return modelBaseRate / harmonicSum / float64(sender+1)
	case sender == modelSenderCount-1 && r.lastSenderRate > 0:
		return float64(r.lastSenderRate)
	}
	return float64(cmp.Or(r.rate, modelBaseRate)) / harmonicSum / float64(sender+1)
}

func (r *modelRun) newTransfers(member protocol.MemberIndex, count int) []protocol.Operation {
	transfers := make([]protocol.Operation, count)
	for index := range transfers {
		r.transferCount++
		transfers[index] = protocoltest.NewTransfer(r.transferCount, member, 1, 1, r.getTime().Add(time.Minute).UnixMilli())
		transfers[index].Memo = make([]byte, cmp.Or(r.memoBytes, modelMemoBytes))
	}
	return transfers
}

func (r *modelRun) submitRequest(sender, count int) {
	machine := r.machines[sender]
	if err := machine.limiter.checkLoad(); err != nil {
		r.refusals = append(r.refusals, modelRefusal{sender, r.elapsed})
		return
	}
	for _, transfer := range r.newTransfers(machine.config.Self, count) {
		machine.limiter.chargeAdmission(1, transfer.GetMaxSizeBytes())
		machine.router.AddOperation(&transfer)
		r.submitTimes[transfer.ID] = r.elapsed
	}
}

func (r *modelRun) deliverEnvelope(envelope protocol.Envelope) {
	message := envelope.Message.(*submission.BatchMessage)
	key := [2]uint64{uint64(message.Slot), uint64(envelope.Recipients[0])}
	r.bodies[key] = append(r.bodies[key], message.Batches...)
}

// advanceSlot delivers the last slot's blocks, produces those of the current one, and finalizes what is due.
func (r *modelRun) advanceSlot(t *testing.T) {
	for _, block := range r.inTransit {
		for _, machine := range r.machines {
			machine.router.HandleBlock(r.getTime(), block)
		}
	}
	r.unfinalized, r.inTransit = append(r.unfinalized, r.inTransit...), nil
	slot := r.network.GetSlotAt(r.getTime())
	for _, producer := range r.network.GetCurrentEpoch().GetSlotProducers(slot) {
		const byzantineCount, rotationSeconds = 16, 5
		batches := r.bodies[[2]uint64{uint64(slot), uint64(producer)}]
		if r.fillerRate > 0 && producer >= modelProducerCount-byzantineCount && isInModelEvent(r.elapsed) {
			filler := r.newTransfers(producer, r.fillerRate*rotationSeconds/byzantineCount/modelScale)
			batch, err := protocol.SignBatch(r.network.GenesisHash, protocoltest.GetSigner(producer, "payment"), protocol.Reference{}, filler)
			if err != nil {
				t.Fatal(err)
			}
			batches = append(batches, batch)
		}
		header := protocol.Header{Producer: producer, Slot: slot}
		r.inTransit = append(r.inTransit, protocol.SignBlock(r.network.GenesisHash, protocoltest.GetSigner(producer, "payment"), header, batches))
	}
	if r.elapsed < modelEventStart || r.elapsed >= modelEventStart+r.stall {
		r.finalizeBlocks()
	}
}

func (r *modelRun) getServiceTime(block *protocol.Block) time.Duration {
	return time.Duration(block.OperationCount) * modelScale * time.Second / time.Duration(cmp.Or(r.capacity, 100_000))
}

func (r *modelRun) finalizeBlocks() {
	for ; len(r.unfinalized) > 0; r.unfinalized = r.unfinalized[1:] {
		block := r.unfinalized[0]
		readyAt := time.Duration(block.Slot)*r.network.GetSlotDuration() + cmp.Or(r.finalityDelay, 500*time.Millisecond)
		finalAt := max(readyAt, r.busyUntil) + r.getServiceTime(block)
		if finalAt > r.elapsed {
			return
		}
		r.busyUntil = finalAt
		summary := &ledger.Summary{Checkpoint: protocol.Checkpoint{Slot: block.Slot}, Configuration: r.network.GetCurrentEpoch().Configuration}
		diff := &ledger.Diff{Summary: summary, Blocks: []*protocol.Block{block}, Outcomes: slices.Repeat([]protocol.Outcome{protocol.OutcomeApplied}, int(block.OperationCount))}
		for _, machine := range r.machines {
			machine.final = summary
			machine.router.HandleCommit(r.getTime(), []*ledger.Diff{diff})
		}
		for entry := range diff.GetEntries() {
			if submitTime := r.submitTimes[entry.Operation.ID]; isInModelEvent(submitTime) {
				r.latencies = append(r.latencies, r.elapsed-submitTime)
			}
			delete(r.submitTimes, entry.Operation.ID)
		}
	}
}
