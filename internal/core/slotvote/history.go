package slotvote

import (
	"cmp"
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// Ancestry reports whether ancestor is block or on its selected chain. Unknown ancestry counts as false.
type Ancestry func(block, ancestor protocol.Hash) bool

// History holds one signer's votes of one epoch, and applies the safety rules to its next ones.
type History struct {
	extends Ancestry
	// notarizeVotes is in ascending order of position.
	notarizeVotes []protocol.Statement
	lock          uint64
}

// NewHistory returns the history of a signer that has not voted.
func NewHistory(extends Ancestry) *History { return &History{extends: extends} }

// RecordVote adds an own vote, in any order.
func (h *History) RecordVote(vote protocol.Statement) {
	switch vote.Kind {
	case protocol.VoteNotarize:
		h.notarizeVotes = slices.Insert(h.notarizeVotes, h.findFirstIndex(vote.View.Number), vote)
	case protocol.VoteFinalize:
		h.RaiseLock(vote.View.Number)
	}
}

// RaiseLock makes position a lower bound of the lock.
func (h *History) RaiseLock(position uint64) { h.lock = max(h.lock, position) }

// GetLock returns the lowest position whose notarization can justify a notarize vote.
func (h *History) GetLock() uint64 { return h.lock }

// ForgetVotesBelow drops the votes below position, which becomes a lower bound of the lock. The caller
// must cast no further vote below it.
func (h *History) ForgetVotesBelow(position uint64) {
	h.RaiseLock(position)
	h.notarizeVotes = slices.Delete(h.notarizeVotes, 0, h.findFirstIndex(position))
}

// GetLastVote returns the highest notarize vote that is not forgotten, or the zero value.
func (h *History) GetLastVote() protocol.Statement {
	if len(h.notarizeVotes) == 0 {
		return protocol.Statement{}
	}
	return h.notarizeVotes[len(h.notarizeVotes)-1]
}

// PermitsNotarize reports whether vote is above all own notarize votes and extends justification, which
// must be at or above the lock. justification is a notarization, or the start of the epoch at position 0.
func (h *History) PermitsNotarize(vote, justification protocol.Statement) bool {
	position, justifiedPosition := vote.View.Number, justification.View.Number
	if position <= h.GetLastVote().View.Number || position <= justifiedPosition || justifiedPosition < h.lock {
		return false
	}
	if justification.Checkpoint.EndsEpoch() {
		return vote.Checkpoint == justification.Checkpoint
	}
	return h.extends(vote.Checkpoint.Block, justification.Checkpoint.Block)
}

// PermitsFinalize reports whether every own notarize vote above notarization extends it.
func (h *History) PermitsFinalize(notarization protocol.Statement) bool {
	laterVotes := h.notarizeVotes[h.findFirstIndex(notarization.View.Number+1):]
	return !slices.ContainsFunc(laterVotes, func(vote protocol.Statement) bool {
		return !h.extends(vote.Checkpoint.Block, notarization.Checkpoint.Block)
	})
}

// findFirstIndex returns the index of the first notarize vote at or above position.
func (h *History) findFirstIndex(position uint64) int {
	index, _ := slices.BinarySearchFunc(h.notarizeVotes, position, func(vote protocol.Statement, position uint64) int {
		return cmp.Compare(vote.View.Number, position)
	})
	return index
}
