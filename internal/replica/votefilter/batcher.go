package votefilter

import (
	"maps"
	"sync"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/core/finality"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

const (
	// maxHoldDuration bounds the delay of votes that cannot complete a quorum. They matter only for
	// detecting a lag, a double vote or a split.
	maxHoldDuration = 250 * time.Millisecond
	// maxViewDistance bounds the rounds. A vote further from the highest certified view is not held.
	// It counts slots, and must cover an idle interval or a lag of several seconds.
	maxViewDistance = 64
)

// BatcherConfig holds the dependencies of a Batcher.
type BatcherConfig struct {
	Filter *Filter
	// Deliver receives each verified message. It is called concurrently.
	Deliver func(from protocol.MemberIndex, verified protocol.Message)
	// RunAfter calls run once, after delay.
	RunAfter func(delay time.Duration, run func())
}

// Batcher holds the unverified votes of each kind and view until they could complete a quorum, and then
// verifies them together, which costs about half as much per signature. It never verifies those that a
// certificate has made obsolete by then. It is safe for concurrent use.
type Batcher struct {
	config BatcherConfig
	mutex  sync.Mutex
	rounds map[roundKey]*round
	// suspects have sent an invalid vote, which slows down its whole batch. Their votes are never held again.
	suspects map[protocol.MemberIndex]bool
}

type roundKey struct {
	kind protocol.VoteKind
	view protocol.View
}

// round holds at most one vote per signer.
type round struct {
	hasVoted  map[protocol.MemberIndex]bool
	heldVotes []protocol.Vote
	// isSplit means that some vote has named another checkpoint than the first vote did.
	firstCheckpoint protocol.Checkpoint
	isSplit         bool
}

// NewBatcher returns an empty batcher.
func NewBatcher(config BatcherConfig) *Batcher {
	return &Batcher{config: config, rounds: map[roundKey]*round{}, suspects: map[protocol.MemberIndex]bool{}}
}

// AddVotes takes a message from an authenticated peer. It returns the error of the votes that it did not
// hold. An invalid vote among the held ones is dropped.
func (b *Batcher) AddVotes(from protocol.MemberIndex, message *finality.VoteMessage) error {
	unheld := &finality.VoteMessage{}
	var batch []protocol.Vote
	for _, vote := range b.config.Filter.dropObsoleteVotes(message).Votes {
		isHeld, released := b.holdVote(from, vote)
		if batch = append(batch, released...); !isHeld {
			unheld.Votes = append(unheld.Votes, vote)
		}
	}
	b.deliverBatch(batch)
	if len(unheld.Votes) == 0 {
		return nil
	}
	if err := b.config.Filter.verifySignatures([]protocol.Signed{unheld})[0]; err != nil {
		return err
	}
	b.config.Deliver(from, unheld)
	return nil
}

// holdVote counts vote in its round, and returns the votes that are due for verification. It counts only
// the sender's own vote, so that no peer can fill a round.
func (b *Batcher) holdVote(from protocol.MemberIndex, vote protocol.Vote) (isHeld bool, released []protocol.Vote) {
	highestView := b.config.Filter.getHighestView()
	epoch, err := b.config.Filter.network.GetEpoch(vote.View.Epoch)
	if err != nil || vote.Signer != from || !epoch.IsSigner(from) || vote.Kind == protocol.VoteTieBreak || !isNearView(vote.View, highestView) {
		return false, nil
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	key := roundKey{vote.Kind, vote.View}
	r := b.rounds[key]
	if r == nil {
		maps.DeleteFunc(b.rounds, func(other roundKey, _ *round) bool { return !isNearView(other.view, highestView) })
		r = &round{hasVoted: make(map[protocol.MemberIndex]bool, len(epoch.Signers)), firstCheckpoint: vote.Checkpoint}
		b.rounds[key] = r
	}
	if isHeld = !r.hasVoted[from] && !b.suspects[from]; isHeld {
		r.heldVotes = append(r.heldVotes, vote)
	}
	r.hasVoted[from] = true
	// With a third of the signers down, the first disagreement already decides a skip.
	isNewSplit := !r.isSplit && vote.Checkpoint != r.firstCheckpoint
	r.isSplit = r.isSplit || isNewSplit
	// The receiver's own vote does not pass through here, and may be the last of the quorum.
	if isNewSplit || len(r.hasVoted) >= epoch.Quorum-1 {
		released, r.heldVotes = r.heldVotes, nil
	} else if isHeld && len(r.heldVotes) == 1 {
		b.config.RunAfter(maxHoldDuration, func() { b.releaseRound(r) })
	}
	return isHeld, released
}

func isNearView(view, highestView protocol.View) bool {
	return view.Epoch == highestView.Epoch && max(view.Number, highestView.Number)-min(view.Number, highestView.Number) <= maxViewDistance
}

func (b *Batcher) releaseRound(r *round) {
	b.mutex.Lock()
	votes := r.heldVotes
	r.heldVotes = nil
	b.mutex.Unlock()
	b.deliverBatch(votes)
}

func (b *Batcher) deliverBatch(votes []protocol.Vote) {
	if len(votes) == 0 {
		return
	}
	messages := make([]protocol.Signed, 0, len(votes))
	for _, vote := range votes {
		message := b.config.Filter.dropObsoleteVotes(&finality.VoteMessage{Votes: []protocol.Vote{vote}})
		if len(message.Votes) > 0 {
			messages = append(messages, message)
		}
	}
	for index, err := range b.config.Filter.verifySignatures(messages) {
		message := messages[index].(*finality.VoteMessage)
		if signer := message.Votes[0].Signer; err == nil {
			b.config.Deliver(signer, message)
		} else {
			b.mutex.Lock()
			b.suspects[signer] = true
			b.mutex.Unlock()
		}
	}
}
