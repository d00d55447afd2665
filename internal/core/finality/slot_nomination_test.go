package finality

import (
	"testing"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/core/slotvote"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// runStall advances through duration, while each of voters votes for a block of its own in every slot.
func (d *driver) runStall(duration time.Duration, voters ...protocol.MemberIndex) {
	network := d.config.Network
	for endTime := d.now.Add(duration); d.now.Before(endTime); d.advance(network.GetSlotDuration()) {
		for _, voter := range voters {
			d.deliverVote(voter, newStatement(protocol.VoteNotarize, slotvote.PackPosition(0, network.GetSlotAt(d.now)), byte(voter)))
		}
	}
}

func TestRestartedSignerFollowsNominatorsOnlyIfTheLastFinalizationIsOld(t *testing.T) {
	for finalSlot, expected := range map[protocol.Slot]bool{10: true, 95: false} {
		d := newSlotDriver(t, GetInitialLog())
		d.deliverCertificate(newStatement(protocol.VoteFinalize, slotvote.PackPosition(0, finalSlot), 1))
		d.respondToQuery(RestartReply{})
		expectEqual(t, "a nominator's turn is active", expected, d.slotVoter.turn.isActive)
	}
}

func TestTurnsWithoutAVotingQuorumDoNotRaiseTheDelayBound(t *testing.T) {
	d := newSlotDriver(t, GetInitialLog())
	d.respondToQuery(RestartReply{})
	d.unreachable = []protocol.MemberIndex{3}
	d.runStall(3*time.Minute, 1)
	expectEqual(t, "Δ", minDelayBound, d.GetStatus().DelayBound)
}

func TestEachReturningSignerResetsARaisedDelayBoundOnce(t *testing.T) {
	d := newSlotDriver(t, GetInitialLog())
	d.respondToQuery(RestartReply{})
	for _, expected := range []time.Duration{minDelayBound, maxDelayBound} {
		d.unreachable = []protocol.MemberIndex{3}
		d.runStall(10*time.Minute, 1, 2)
		expectEqual(t, "Δ after failed turns", maxDelayBound, d.GetStatus().DelayBound)
		d.unreachable = nil
		d.runStall(2*time.Second, 1, 2)
		expectEqual(t, "Δ after the return", expected, d.GetStatus().DelayBound)
	}
}
