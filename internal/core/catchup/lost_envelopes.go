package catchup

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// After a loss of every disk, a finalized block may survive only in a subscriber's backup, without the envelopes of this node's member.
// The node takes it without them once every connected peer has been asked, and a quorum of the signers lacks them. That quorum includes
// an honest signer that had the block whole, so faulty peers alone cannot make a node pass an envelope.

const (
	// lostEnvelopePollInterval is the time for which a block is missing before the first poll, and between two polls.
	lostEnvelopePollInterval = 5 * time.Second
	// lostEnvelopeSpan is the ledger time for which one result holds, so that a long history needs no poll per block.
	lostEnvelopeSpan = time.Minute
)

// PartialBlockResponse is a received FilteredBlockResponse with IsCertifiedAncestor that lacks an envelope of this node's member.
type PartialBlockResponse struct{ CertifiedBlockResponse }

// envelopeSearch is the state of the polls for the first missing block of the history.
type envelopeSearch struct {
	blockHash protocol.Hash
	pollAt    time.Time
	hasPolled bool
	// partialBlock has the envelopes of all responses, or is nil.
	partialBlock *protocol.Block
	// lackingSigners have responded without the envelopes.
	lackingSigners []protocol.MemberIndex
}

// lostEnvelopes decides which blocks the node takes without its member's envelopes.
type lostEnvelopes struct {
	search  envelopeSearch
	checkAt time.Time
	// lastSlot is that of the last block that a completed search covers.
	lastSlot     protocol.Slot
	isOverridden bool
	// queries has the blocks through lastSlot that a peer has sent partially.
	queries map[protocol.Hash]*counterpartyQuery
	// silentPeers have not responded to one of those, and are not awaited again before the next search.
	silentPeers []protocol.MemberIndex
}

// SetOverridden states whether the operator has overridden this signer's recovery, and it has not resumed. The other signers may then
// have no part of a finalized block, so Unavailable counts as a lack of its envelopes. Otherwise it can mean pruning or an overload.
func (f *Fetcher) SetOverridden(isOverridden bool) { f.history.lost.isOverridden = isOverridden }

func (f *Fetcher) addLackingSigner(peer protocol.MemberIndex) {
	if search := &f.history.lost.search; f.Network.GetCurrentEpoch().IsSigner(peer) && !slices.Contains(search.lackingSigners, peer) {
		search.lackingSigners = append(search.lackingSigners, peer)
	}
}

func (f *Fetcher) handleUnavailable(now time.Time, from protocol.MemberIndex, hash protocol.Hash) {
	entry := f.pending[hash]
	if entry == nil {
		return
	}
	if entry.poll.handleUnavailable(now, from); entry.request.isInFlight && entry.request.peer == from {
		f.failRequest(now, &entry.request, minPeerBackoff)
	}
	if lost := &f.history.lost; lost.isOverridden && lost.search.hasPolled && hash == lost.search.blockHash {
		f.addLackingSigner(from)
	}
	f.advanceQuery(now, from, hash)
}

func (f *Fetcher) handlePartialBlock(now time.Time, from protocol.MemberIndex, block *protocol.Block) {
	lost := &f.history.lost
	if block.Slot <= lost.lastSlot && f.history.isQueued[block.Hash] {
		f.queryCounterparties(now, from, block)
	}
	f.handleUnavailable(now, from, block.Hash)
	if search := &lost.search; block.Hash == search.blockHash {
		search.partialBlock = cmp.Or(search.partialBlock, block).MergeEnvelopes(block)
		f.addLackingSigner(from)
	}
}

// searchEnvelopes polls every connected peer for the first missing block, if one has sent it partially. It returns when to call it again.
func (f *Fetcher) searchEnvelopes(now time.Time) time.Time {
	lost, search, epoch := &f.history.lost, &f.history.lost.search, f.Network.GetCurrentEpoch()
	maps.DeleteFunc(lost.queries, func(hash protocol.Hash, _ *counterpartyQuery) bool {
		return f.pending[hash] == nil || f.pending[hash].hasBody
	})
	if f.history.admittedCount == 0 {
		return now.Add(maxRetryDelay)
	} else if now.Before(lost.checkAt) {
		return lost.checkAt
	}
	lost.checkAt = now.Add(idlePollInterval)
	missing, supplier, _ := f.listMissingHistory()
	if len(missing) == 0 {
		*search = envelopeSearch{}
	} else if missing[0] != search.blockHash {
		*search = envelopeSearch{blockHash: missing[0], pollAt: now.Add(lostEnvelopePollInterval)}
		f.addLackingSigner(f.Self)
	}
	if search.partialBlock == nil || now.Before(search.pollAt) {
		return lost.checkAt
	}
	if search.hasPolled && len(search.lackingSigners) >= epoch.Quorum {
		lost.queries, lost.silentPeers = map[protocol.Hash]*counterpartyQuery{}, nil
		lost.lastSlot = search.partialBlock.Slot + f.Network.Timing.CountSlots(lostEnvelopeSpan.Milliseconds())
		f.handleCertifiedBlock(now, supplier, search.partialBlock)
		return lost.checkAt
	}
	search.hasPolled, search.pollAt = true, now.Add(lostEnvelopePollInterval)
	peers := slices.DeleteFunc(slices.Clone(f.Network.GetPeerEpoch().Peers), func(peer protocol.MemberIndex) bool { return !f.peers.isLive(peer) })
	f.outgoing = append(f.outgoing, protocol.Envelope{Recipients: peers, Message: f.newFilteredHistoryRequest(missing[:1])})
	return lost.checkAt
}
