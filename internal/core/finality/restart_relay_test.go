package finality

import (
	"testing"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

// restartWithQuorumOfReplies restarts a signer of 100 that has a candidate, and responds from 66 others.
func restartWithQuorumOfReplies(t *testing.T, replyDelay time.Duration, unreachable ...protocol.MemberIndex) *driver {
	d := newDriver(t, 100)
	d.chain.isBlocked, d.unreachable = false, unreachable
	d.restart(d.config)
	d.advance(replyDelay)
	for signer := range protocol.MemberIndex(d.epoch.Quorum - 1) {
		d.deliver(signer+1, &RestartReply{Nonce: d.config.Nonce})
	}
	return d
}

func TestVoteThatOnlyASlowRelayHoldsIsNotContradicted(t *testing.T) {
	requireRecoveryAfterLateReply(t, restartWithQuorumOfReplies(t, 0))
}

func TestVoteOfARelayThatIsStillConnectingIsNotContradicted(t *testing.T) {
	var connecting []protocol.MemberIndex
	for signer := protocol.MemberIndex(67); signer < 100; signer++ {
		connecting = append(connecting, signer)
	}
	requireRecoveryAfterLateReply(t, restartWithQuorumOfReplies(t, 300*time.Millisecond, connecting...))
}

func requireRecoveryAfterLateReply(t *testing.T, d *driver) {
	d.advance(requestRetryInterval + 100*time.Millisecond)
	forgotten := protocol.SignVote(d.config.Network.GenesisHash, 0, protocoltest.GetSigner(0, "consensus"), protocol.Statement{
		Kind: protocol.VoteNotarize, View: protocol.View{Number: 1}, Checkpoint: protocol.Checkpoint{Block: protocol.Hash{1}, Slot: 1},
	})
	d.deliver(99, &RestartReply{Nonce: d.config.Nonce, Votes: []protocol.Vote{forgotten}})
	expectEqual(t, "cast votes", 0, d.GetStatistics().CastVoteCount)
	expectEqual(t, "mode", ModeRecovering, d.GetStatus().Mode)
}

func TestRestartWaitsBrieflyForSilentSignersAndNotForUnreachableOnes(t *testing.T) {
	d := restartWithQuorumOfReplies(t, 0)
	for range 2 {
		expectEqual(t, "mode before the timeout", ModeQuerying, d.GetStatus().Mode)
		d.advance(requestRetryInterval)
	}
	expectEqual(t, "mode after the timeout", ModeVoting, d.GetStatus().Mode)

	var unreachable []protocol.MemberIndex
	for signer := protocol.MemberIndex(67); signer < 100; signer++ {
		unreachable = append(unreachable, signer)
	}
	expectEqual(t, "mode with an exact quorum", ModeVoting, restartWithQuorumOfReplies(t, connectionDelay, unreachable...).GetStatus().Mode)

	d = restartWithQuorumOfReplies(t, 0, unreachable...)
	for range 2 {
		d.advance(requestRetryInterval)
	}
	expectEqual(t, "mode after the timeout, with an exact quorum before connectionDelay", ModeVoting, d.GetStatus().Mode)
}
