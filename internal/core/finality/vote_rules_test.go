package finality

import (
	"testing"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

func (d *driver) repliesAsRecovering() bool {
	return d.deliver(1, &RestartQuery{}).Messages[0].Message.(*RestartReply).IsRecovering
}

func TestOverriddenSignerDoesNotCountForAnotherRecovery(t *testing.T) {
	d := newDriver(t, 4)
	d.records = GetOverrideRecords()
	d.restart(d.config)
	d.respondToQuery(RestartReply{})
	expectEqual(t, "mode", ModeVoting, d.GetStatus().Mode)
	expectEqual(t, "the reply says recovering", true, d.repliesAsRecovering())
}

func TestRecoveryCountsOnlySigners(t *testing.T) {
	d := newDriver(t, 4)
	d.config.Network, d.records = protocol.NewNetwork(protocoltest.NewFixture(5, 1, 4).Genesis), nil
	d.restart(d.config)
	for _, member := range []protocol.MemberIndex{1, 2, 4} {
		d.deliver(member, &RestartReply{})
	}
	expectEqual(t, "need for recovery after two signers", true, d.GetStatus().NeedsRecovery)
	d.deliver(3, &RestartReply{})
	expectEqual(t, "need for recovery after three signers", false, d.GetStatus().NeedsRecovery)
}

func TestVoteOfAnotherEpochDoesNotDisplaceACurrentVote(t *testing.T) {
	d, current := newDriver(t, 4), newStatement(protocol.VoteNotarize, 1, 1)
	later := current
	later.View.Epoch = 1
	d.deliverVote(1, later)
	d.deliverVote(1, current)
	d.deliverVote(2, current)
	expectEqual(t, "certificates", 1, len(d.deliverVote(3, current).Certificates))
}

func TestLaterConflictingVotePreventsAFinalizeVote(t *testing.T) {
	d := newSlotDriver(t, GetInitialLog())
	d.chain.isBlocked = false
	ownVote := collectVotes(d.respondToQuery(RestartReply{}))[0]
	expectVotes(t, "", d.deliverCertificate(newStatement(protocol.VoteNotarize, 90, 1)))
	consistent := ownVote.Statement
	consistent.View.Number = 91
	expectVotes(t, "finalize "+consistent.View.String(), d.deliverCertificate(consistent))
}
