package finality

import (
	"testing"

	"github.com/lindqvist-cooperative/ledger/internal/core/slotvote"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

func TestOverriddenSignerDoesNotCountForAnotherRecovery(t *testing.T) {
	d := newDriver(t, 4)
	d.records = GetOverrideRecords()
	d.restart(d.config)
	d.respondToQuery(RestartReply{})
	expectEqual(t, "mode", ModeVoting, d.GetStatus().Mode)
	expectEqual(t, "the reply says recovering", true, d.deliver(1, &RestartQuery{}).Messages[0].Message.(*RestartReply).IsRecovering)
}

func TestRecoveryCountsOnlySignersOfItsEpoch(t *testing.T) {
	d := newDriver(t, 4)
	d.config.Network, d.records = protocol.NewNetwork(protocoltest.NewFixture(5, 1, 4).Genesis), nil
	d.restart(d.config)
	for _, member := range []protocol.MemberIndex{1, 2, 4} {
		d.deliver(member, &RestartReply{})
	}
	d.deliver(3, &RestartReply{Epoch: 1})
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
	d.restart(d.config)
	expectVotes(t, "", d.respondToQuery(RestartReply{}))
	consistent := ownVote.Statement
	consistent.View.Number = 91
	expectVotes(t, "finalize "+consistent.View.String(), d.deliverCertificate(consistent))
}

func TestVotesForDifferentResultsOfOneBlockFormNoCertificate(t *testing.T) {
	d, statement := newDriver(t, 4), newStatement(protocol.VoteNotarize, 1, 1)
	d.deliverVote(1, statement)
	d.deliverVote(2, statement)
	statement.Checkpoint.LogRoot[0]++
	expectEqual(t, "certificates", 0, len(d.deliverVote(3, statement).Certificates))
}

// The signer may have voted in the next epoch before it lost its log.
func TestSlotRecoveryWaitsAtANotarizedEpochEnd(t *testing.T) {
	d, epochEnd := newSlotDriver(t, nil), newStatement(protocol.VoteNotarize, 90, 1)
	epochEnd.Checkpoint.NextConfiguration = protocol.Hash{1}
	d.deliverCertificate(epochEnd)
	d.respondToQuery(RestartReply{})
	expectEqual(t, "need for recovery", true, d.GetStatus().NeedsRecovery)
}

func TestOnlyASignerCanRequestAView(t *testing.T) {
	d := newSlotDriver(t, GetInitialLog())
	d.config.Network = protocol.NewNetwork(protocoltest.NewFixture(5, 1, 4).Genesis)
	d.restart(d.config)
	d.respondToQuery(RestartReply{})
	request := &ViewRequest{Position: protocol.View{Number: slotvote.PackPosition(1, 0)}}
	expectVotes(t, "", d.deliver(4, request))
	expectVotes(t, "skip "+newSkipStatement(0).View.String(), d.deliver(3, request))
}

func TestSignerJoinsOnlySkipVotesThatIncludeAnHonestOne(t *testing.T) {
	d, skip := newSlotDriver(t, GetInitialLog()), newSkipStatement(0)
	d.respondToQuery(RestartReply{})
	expectVotes(t, "", d.deliverVote(1, skip))
	expectVotes(t, "skip "+skip.View.String(), d.deliverVote(2, skip))
}
