package finality

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/core/slotvote"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// notifyingPeers are signers that send stall notices.
type notifyingPeers struct{ *driver }

func (notifyingPeers) GetCapabilities(protocol.MemberIndex) (protocol.Capabilities, bool) {
	return protocol.NewCapabilities(protocol.LatestVersion, TypeStallNotice), true
}

// newNotifyingDriver returns one of four signers, whose Δ is a bit above half of roundTripTime.
func newNotifyingDriver(t *testing.T, roundTripTime time.Duration) *driver {
	d := newDriver(t, 4)
	d.config.Peers = notifyingPeers{d}
	for _, signer := range d.epoch.Signers {
		d.roundTripTimes[signer] = roundTripTime
	}
	d.advance(delayRefreshInterval)
	return d
}

func (d *driver) deliverNotice(from protocol.MemberIndex, delayBound time.Duration) Output {
	return d.deliver(from, &StallNotice{turnTimers: turnTimers{d.config.Network.GetSlotAt(d.now), delayBound}})
}

func hasStallNotice(output Output) bool {
	return slices.ContainsFunc(output.Messages, func(envelope protocol.Envelope) bool { return envelope.Message.GetType() == TypeStallNotice })
}

func TestSignerVotesRegularlyUntilAQuorumHasTimedOut(t *testing.T) {
	d := newNotifyingDriver(t, 0)
	require.True(t, hasStallNotice(d.advance(10*time.Second)))
	d.deliverNotice(1, minDelayBound)
	d.advance(2 * time.Second)
	require.False(t, d.slotVoter.turn.isActive, "two signers still vote regularly")
	d.deliverNotice(2, minDelayBound)
	d.advance(2 * time.Second)
	require.True(t, d.slotVoter.turn.isActive)

	d.deliverCertificate(newStatement(protocol.VoteFinalize, slotvote.PackPosition(0, d.config.Network.GetSlotAt(d.now)), 1))
	d.advance(2 * time.Second)
	require.False(t, d.slotVoter.turn.isActive, "the notices are from before the finalization")
}

func TestFarSignerJoinsTheTurnsOfMoreThanAThird(t *testing.T) {
	const turnSlotCount = 8
	d := newNotifyingDriver(t, 1400*time.Millisecond)
	d.advance(4 * time.Second)
	require.False(t, hasStallNotice(d.deliverNotice(1, minDelayBound)), "one signer may be Byzantine")
	require.True(t, hasStallNotice(d.deliverNotice(2, minDelayBound)))
	d.deliverNotice(3, minDelayBound)
	for range 3 {
		d.advance(turnSlotCount * d.config.Network.GetSlotDuration())
		slot := d.config.Network.GetSlotAt(d.now)
		require.True(t, d.slotVoter.turn.isActive)
		require.Equal(t, slot-slot%turnSlotCount, slotvote.GetSlot(d.slotVoter.turn.position))
	}
}

func TestByzantineNoticeDoesNotLengthenTheTurns(t *testing.T) {
	d := newNotifyingDriver(t, 0)
	d.advance(10 * time.Second)
	d.deliverNotice(1, minDelayBound)
	d.deliverNotice(2, time.Hour)
	timers, isAgreed := d.agreeOnTurns(minDelayBound)
	require.True(t, isAgreed)
	require.Equal(t, minDelayBound, timers.DelayBound)
}

func TestEarlierNotarizationIsFinalizedOnlyAfterTheVoteOfTheTurn(t *testing.T) {
	d := newDriver(t, 4)
	d.advance(10 * time.Second)
	d.chain.isBlocked = false
	turn := &d.slotVoter.turn
	for turn.nominator == d.config.Self {
		d.chain.isBlocked = true
		d.advance(2 * time.Second)
		d.chain.isBlocked = false
	}
	earlier := protocol.Statement{Kind: protocol.VoteNotarize, View: d.qualifyView(turn.position - 1)}
	earlier.Checkpoint = d.chain.tree.getCandidate(protocol.Anchor{Block: d.config.Network.GenesisHash}, 0)
	require.Empty(t, collectVotes(d.deliverCertificate(earlier)), "the nominator may not know of a new lock")
	nomination := Nomination{View: d.qualifyView(turn.position), Nominator: turn.nominator, AnchorView: earlier.View.Number}
	nomination.Block = d.chain.tree.getCandidate(earlier.GetAnchor(), 0).Block
	expectVotes(t, "notarize "+nomination.View.String()+", finalize "+earlier.View.String(), d.deliver(turn.nominator, &NominationMessage{Nomination: nomination}))
}

func TestStallNoticeSurvivesItsEncoding(t *testing.T) {
	expected := &StallNotice{FinalView: protocol.View{Epoch: 3, Number: 70_000}, turnTimers: turnTimers{70_024, 750 * time.Millisecond}}
	actual, err := DecodeMessage(TypeStallNotice, expected.AppendTo(nil))
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}
