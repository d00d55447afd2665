package simulator

import (
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/replica/clock"
)

// probeInterval is the transport's: a node measures each peer's clock this often.
const probeInterval = time.Second

// GetWallTime implements clock.Host.
func (n *simulatedNode) GetWallTime() time.Time { return n.getTime().Add(n.clockOffset) }

// GetElapsedTime implements clock.Host.
func (n *simulatedNode) GetElapsedTime() time.Duration { return n.elapsed }

// getLocalTime returns the time of the node's latest process.
func (n *simulatedNode) getLocalTime() time.Time { return n.clock.GetTime() }

// startClock follows the opening of the final state. The clock outlives a step, but not a power loss.
func (p *process) startClock() {
	if !p.isSteppingClock {
		p.clock = clock.New(p.simulatedNode)
	}
	p.isSteppingClock = false
	p.clock.StartRun(p.network, p.state.GetHead().Checkpoint.Slot)
	p.runAfter(clock.UpdateInterval, (*process).synchronizeClock)
}

func (p *process) synchronizeClock() {
	var samples []clock.Sample
	for _, peer := range p.nodes {
		if _, isLive := p.GetRoundTripTime(peer.member); isLive && peer.process != nil {
			samples = append(samples, clock.Sample{Member: peer.member, Offset: peer.clock.GetReportedTime().Sub(p.clock.GetReferenceTime())})
		}
	}
	certifiedSlot := max(p.state.GetHead().Checkpoint.Slot, p.core.GetStatus(p.getLocalTime()).Voting.NotarizedSlot)
	err := p.clock.Synchronize(p.network, p.member, certifiedSlot, samples)
	if err == nil {
		p.runAfter(probeInterval, (*process).synchronizeClock)
		return
	}
	p.writeTrace("member %d reopens: %v", p.member, err)
	p.losePower()
	p.outageCount--
	p.isSteppingClock = true
	p.startProcess()
}

// drawClockStep returns a step of the wall clock, of up to a year in either direction, on any members.
func (g *scenarioGenerator) drawClockStep() Fault {
	config := &g.config
	limit := []time.Duration{30 * time.Second, time.Hour, 365 * 24 * time.Hour}[g.IntN(3)]
	fault := Fault{
		Kind: FaultClockSkew, At: g.drawDuration(0, config.Duration*3/4), ClockOffset: g.drawDuration(-limit, limit),
		Members: g.drawMembers(config.MemberCount, 1+g.IntN(config.MemberCount)),
	}
	fault.Duration = g.drawDuration(time.Millisecond, config.Duration-fault.At)
	return fault
}
