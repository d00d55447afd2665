package simulator

import (
	"fmt"
	"slices"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/core/consensus"
	"github.com/lindqvist-cooperative/ledger/internal/core/finality"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/replica"
)

// requiredDeferral is the time for which a node must keep an honest vote of an epoch that it has not entered.
const requiredDeferral = 4 * time.Second

// earlyVoteFrame records whether its receiver processed it in the vote's epoch.
type earlyVoteFrame struct {
	*sharedFrame
	receiver    *process
	isProcessed bool
}

func (f *earlyVoteFrame) DecodeMessage() (protocol.Message, error) {
	f.isProcessed = !f.receiver.isEarlyVote(f.message)
	return f.message, nil
}

func (p *process) isEarlyVote(message protocol.Message) bool {
	if message.GetType().GetRange() != protocol.FirstFinalityMessageType {
		return false
	}
	votes, isVotes := message.(*finality.VoteMessage)
	return isVotes && slices.ContainsFunc(votes.Votes, func(vote protocol.Vote) bool { return vote.View.Epoch > p.core.GetEpochNumber() })
}

// watchEarlyVote returns the frame to pass to the replica, and fails the run if the replica loses it.
func (p *process) watchEarlyVote(from protocol.MemberIndex, frame *sharedFrame) replica.Frame {
	if !p.isEarlyVote(frame.message) {
		return frame
	}
	p.result.EarlyVoteCount++
	watched, arrivalTime := &earlyVoteFrame{sharedFrame: frame, receiver: p}, p.getLocalTime()
	p.runAfter(requiredDeferral, func(p *process) {
		isOnTime := p.getLocalTime().Sub(arrivalTime) < requiredDeferral+time.Second/2 && !p.hasFault(p.member, FaultClockSkew)
		if isOnTime && !p.isEarlyVote(frame.message) {
			p.runAfter(0, func(p *process) { // A replay may be due at this instant.
				if !watched.isProcessed {
					p.recordFailure(fmt.Errorf("%w: member %d dropped a next-epoch vote of member %d", ErrLiveness, p.member, from))
				}
			})
		}
	})
	return watched
}

// checkEventEpoch fails the run if a vote reaches the core before its epoch, where it would be dropped.
func (p *process) checkEventEpoch(event consensus.Event) {
	if message, isMessage := event.(consensus.MessageEvent); isMessage && p.isEarlyVote(message.Message.GetMessage()) {
		p.recordFailure(fmt.Errorf("%w: the core of member %d got a next-epoch vote of member %d", ErrLiveness, p.member, message.From))
	}
}
