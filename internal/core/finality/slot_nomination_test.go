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

func TestRestartedSignerFollowsNominatorsOnlyIfOthersRanInTheStall(t *testing.T) {
	const finalSlot, stallSlot, startSlot = 10, 90, 100
	for name, testCase := range map[string]struct {
		voteSlots               []protocol.Slot
		hasNomination, expected bool
	}{
		"all signers restarted":          {voteSlots: []protocol.Slot{finalSlot + 2, finalSlot + 2}},
		"they have voted since":          {voteSlots: []protocol.Slot{startSlot, startSlot}},
		"one signer voted in the stall":  {voteSlots: []protocol.Slot{stallSlot}},
		"two signers voted in the stall": {voteSlots: []protocol.Slot{stallSlot, stallSlot}, expected: true},
		"a signer nominates":             {hasNomination: true, expected: true},
	} {
		d := newSlotDriver(t, GetInitialLog())
		d.deliverCertificate(newStatement(protocol.VoteFinalize, slotvote.PackPosition(0, finalSlot), 1))
		for index, slot := range testCase.voteSlots {
			d.deliverVote(protocol.MemberIndex(1+index), newStatement(protocol.VoteNotarize, slotvote.PackPosition(0, slot), 2))
		}
		d.respondToQuery(RestartReply{})
		if testCase.hasNomination {
			d.deliver(1, &NominationMessage{Nomination: Nomination{View: protocol.View{Number: slotvote.PackPosition(0, startSlot-4)}, Nominator: 1}})
		}
		expectEqual(t, name+": a nominator's turn is active", testCase.expected, d.slotVoter.turn.isActive)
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
