package finality

import (
	"crypto/sha256"
	"slices"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// fakeSigner has a real public key and free signatures.
type fakeSigner struct{ key protocol.PublicKey }

func (s fakeSigner) GetPublicKey() protocol.PublicKey { return s.key }

func (s fakeSigner) Sign(message []byte) (signature protocol.Signature) {
	digest := sha256.Sum256(message)
	copy(signature[copy(signature[:], s.key[:]):], digest[:])
	return signature
}

type peerViewFunc func(protocol.MemberIndex) (time.Duration, bool)

func (f peerViewFunc) GetRoundTripTime(member protocol.MemberIndex) (time.Duration, bool) {
	return f(member)
}

// blockTree is an unbounded tree that all nodes share. A block's slot is its height.
type blockTree struct {
	parents     map[protocol.Hash]protocol.Hash
	checkpoints map[protocol.Hash]protocol.Checkpoint
	// epochEndSlots has the slot that ends each epoch on every branch.
	epochEndSlots []protocol.Slot
}

func newBlockTree(epochEndSlots ...protocol.Slot) *blockTree {
	return &blockTree{map[protocol.Hash]protocol.Hash{}, map[protocol.Hash]protocol.Checkpoint{}, epochEndSlots}
}

// getCandidate returns a child of anchor, or anchor itself if it ends its epoch.
func (t *blockTree) getCandidate(anchor protocol.Anchor, branch byte) protocol.Checkpoint {
	if epoch := int(anchor.View.Epoch); epoch < len(t.epochEndSlots) && anchor.Slot == t.epochEndSlots[epoch] {
		return t.checkpoints[anchor.Block]
	}
	child := protocol.Checkpoint{Block: sha256.Sum256(append(anchor.Block[:], branch)), Slot: anchor.Slot + 1}
	if slices.Contains(t.epochEndSlots, child.Slot) {
		child.NextConfiguration = protocol.Hash{1}
	}
	t.parents[child.Block], t.checkpoints[child.Block] = anchor.Block, child
	return child
}

func (t *blockTree) isOnChain(ancestor, block protocol.Hash) bool {
	for isKnown := true; isKnown; block, isKnown = t.parents[block] {
		if block == ancestor {
			return true
		}
	}
	return false
}

// fakeChain offers the child of the anchor on its preferred branch.
type fakeChain struct {
	tree   *blockTree
	branch byte
	// isBlocked simulates a missing anchor block.
	isBlocked bool
	// nominationHeldSince and evaluationHeldSince are the latest heldSince arguments.
	nominationHeldSince, evaluationHeldSince time.Time
}

func (c *fakeChain) SelectCandidate(_ time.Time, anchor protocol.Anchor) (protocol.Checkpoint, bool) {
	if c.isBlocked {
		return protocol.Checkpoint{}, false
	}
	return c.tree.getCandidate(anchor, c.branch), true
}

func (c *fakeChain) SelectNomination(now time.Time, anchor protocol.Anchor, heldSince time.Time) (protocol.Hash, bool) {
	c.nominationHeldSince = heldSince
	candidate, isSelected := c.SelectCandidate(now, anchor)
	return candidate.Block, isSelected
}

func (c *fakeChain) EvaluateNomination(_ time.Time, anchor protocol.Anchor, block protocol.Hash, _ protocol.MemberIndex,
	heldSince time.Time) (protocol.Checkpoint, Verdict) {
	c.evaluationHeldSince = heldSince
	checkpoint, isKnown := c.tree.checkpoints[block]
	switch {
	case c.isBlocked || !isKnown:
		return protocol.Checkpoint{}, VerdictPending
	case !c.tree.isOnChain(anchor.Block, block) || checkpoint.Slot != c.tree.getCandidate(anchor, c.branch).Slot:
		return protocol.Checkpoint{}, VerdictRejected
	}
	return checkpoint, VerdictAccepted
}

// fakeSlotChain offers the candidate of fakeChain at every slot.
type fakeSlotChain struct {
	*fakeChain
	network *protocol.Network
}

func (c fakeSlotChain) SelectVotes(now time.Time, request VoteRequest) VoteSelection {
	slot := c.network.GetSlotAt(now)
	selection := VoteSelection{Justification: request.Anchor.View, RetryAt: c.network.GetSlotTime(slot + 1)}
	if checkpoint, isSelected := c.SelectCandidate(now, request.Anchor); isSelected {
		selection.Candidates = []Candidate{{slot, checkpoint}}
	}
	return selection
}

func (c fakeSlotChain) Extends(block, ancestor protocol.Hash) bool {
	return !c.isBlocked && c.tree.isOnChain(ancestor, block)
}

func (fakeSlotChain) GetBlockDelayBound(_ time.Time, networkDelayBound time.Duration) time.Duration {
	return networkDelayBound
}
