package finality

import (
	"testing"

	"github.com/lindqvist-cooperative/ledger/internal/core/slotvote"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

// newSlotDriver returns one of four signers, during its restart query.
func newSlotDriver(t testing.TB, records [][]byte) *driver {
	network := protocol.NewNetwork(protocoltest.NewFixture(4, 1, 4).Genesis)
	d := &driver{t: t, chain: &fakeChain{tree: newBlockTree(), isBlocked: true}, now: network.GetSlotTime(100), records: records}
	d.restart(Config{Network: network, Signer: protocoltest.GetSigner(0, "consensus"), Chain: d.chain, SlotChain: fakeSlotChain{d.chain, network}, Peers: d})
	return d
}

func newSkipStatement(view uint64) protocol.Statement {
	return newStatement(protocol.VoteSkip, slotvote.GetSkipPosition(view), 0)
}

func TestTalliesStayBoundedWhileRecoveryCannotFinish(t *testing.T) {
	d := newSlotDriver(t, nil)
	network := d.config.Network
	windowSlotCount := int((maxVoteAge + maxVoteLead) / network.GetSlotDuration())
	for range 5 * windowSlotCount {
		d.advance(network.GetSlotDuration())
		d.deliverVote(1, newStatement(protocol.VoteNotarize, slotvote.PackPosition(0, network.GetSlotAt(d.now)), 1))
	}
	if len(d.views) > windowSlotCount {
		t.Fatalf("%d positions have tallies, expected at most %d", len(d.views), windowSlotCount)
	}
}

// Byzantine signers can deliver a skip certificate before its votes. Each signer that they bypass in that way
// would otherwise grant them two further views at once.
func TestViewChangeWithoutVotesDelaysTheNextGrant(t *testing.T) {
	d := newSlotDriver(t, GetInitialLog())
	d.respondToQuery(RestartReply{})
	d.deliverCertificate(newSkipStatement(0))
	request := &ViewRequest{Position: protocol.View{Number: slotvote.PackPosition(3, 0)}}
	expectVotes(t, "", d.deliver(1, request))
	d.advance(viewChangeInterval)
	expectVotes(t, "skip "+newSkipStatement(1).View.String(), d.deliver(1, request))
}

// The other honest voter of an epoch's last finalization may have lost its log too. Only a notarization above
// that signer's forgotten votes proves that the epoch has not ended.
func TestRecoveryWaitsForANotarizationInTheCurrentView(t *testing.T) {
	d := newSlotDriver(t, nil)
	d.deliverCertificate(newStatement(protocol.VoteNotarize, slotvote.PackPosition(0, 90), 1))
	d.deliverCertificate(newSkipStatement(1))
	d.respondToQuery(RestartReply{})
	expectEqual(t, "need for recovery after a skip certificate", true, d.GetStatus().NeedsRecovery)
	d.deliverCertificate(newStatement(protocol.VoteNotarize, slotvote.PackPosition(2, 95), 2))
	expectEqual(t, "first voting position", slotvote.PackPosition(4, 0), d.GetStatus().FirstVotingView.Number)
}

func TestStatusFollowsRecoveryWithoutPackedPositions(t *testing.T) {
	d := newSlotDriver(t, nil)
	d.deliverCertificate(newStatement(protocol.VoteNotarize, slotvote.PackPosition(1, 90), 1))
	d.respondToQuery(RestartReply{})
	status := d.GetStatus()
	expectEqual(t, "view", 1, status.ViewNumber)
	expectEqual(t, "slot of the notarized block", 1, status.NotarizedSlot)
	expectEqual(t, "reason", "the current view 0.1 is below the first voting view 0.3", status.Reason)
	d.deliverCertificate(newSkipStatement(2))
	expectEqual(t, "mode with a lock above the anchor", ModeRecovering, d.GetStatus().Mode)
	d.deliverCertificate(newStatement(protocol.VoteNotarize, slotvote.PackPosition(3, 95), 2))
	expectEqual(t, "mode", ModeVoting, d.GetStatus().Mode)
}

func TestRecoveredSignerExtendsNoNotarizationOfAClosedView(t *testing.T) {
	d := newSlotDriver(t, nil)
	d.chain.isBlocked = false
	d.respondToQuery(RestartReply{})
	expectVotes(t, "", d.deliverCertificate(newSkipStatement(1)))
}
