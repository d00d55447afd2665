package finality

import (
	"slices"
	"testing"

	"github.com/lindqvist-cooperative/ledger/internal/core/slotvote"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

func hasVoteOfKind(output Output, kind protocol.VoteKind) bool {
	return slices.ContainsFunc(collectVotes(output), func(vote protocol.Vote) bool { return vote.Kind == kind })
}

func TestAdoptedFinalizeVoteLocksOnlyUpToTheAnchor(t *testing.T) {
	anchorPosition, lostPosition := slotvote.PackPosition(0, 90), slotvote.PackPosition(0, 95)
	reply := RestartReply{Votes: []protocol.Vote{{Statement: newStatement(protocol.VoteFinalize, lostPosition, 2)}}}
	for _, isRestarted := range []bool{false, true} {
		d := newSlotDriver(t, GetOverrideRecords())
		d.deliverCertificate(newStatement(protocol.VoteFinalize, anchorPosition, 1))
		if d.respondToQuery(reply); isRestarted {
			d.restart(d.config)
			d.respondToQuery(reply)
		}
		expectEqual(t, "lock", anchorPosition, d.slotVoter.history.GetLock())
		d.chain.isBlocked = false
		expectEqual(t, "a notarize vote is cast", true, hasVoteOfKind(d.advance(0), protocol.VoteNotarize))
		d.deliverCertificate(newStatement(protocol.VoteNotarize, lostPosition, 2))
		expectEqual(t, "lock once its notarization is held", lostPosition, d.slotVoter.history.GetLock())
	}
}
