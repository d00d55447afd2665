package catchup

import (
	"slices"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// A completed search shows that the signers lack the envelopes of a span of blocks. The other party of each operation may
// still have its envelope, so the node asks those parties for each block, and merges their responses.

// counterpartyQuery is the state of the request for one block's missing envelopes.
type counterpartyQuery struct {
	block        *protocol.Block
	awaitedPeers []protocol.MemberIndex
	deadline     time.Time
}

// queryCounterparties merges block into its query, which it starts if necessary.
func (f *Fetcher) queryCounterparties(now time.Time, from protocol.MemberIndex, block *protocol.Block) {
	lost := &f.history.lost
	if query := lost.queries[block.Hash]; query != nil {
		query.block = query.block.MergeEnvelopes(block)
		return
	} else if entry := f.pending[block.Hash]; entry == nil || entry.hasBody || lost.queries == nil {
		return
	}
	peers := slices.DeleteFunc(f.listEnvelopeParties(block), func(peer protocol.MemberIndex) bool { return peer == from || !f.peers.isLive(peer) })
	lost.queries[block.Hash] = &counterpartyQuery{block, slices.Clone(peers), now.Add(lostEnvelopePollInterval)}
	if len(peers) > 0 {
		f.outgoing = append(f.outgoing, protocol.Envelope{Recipients: peers, Message: f.newFilteredHistoryRequest([]protocol.Hash{block.Hash})})
	}
}

// listEnvelopeParties returns the nodes of both parties of the member's operations whose envelopes block lacks.
func (f *Fetcher) listEnvelopeParties(block *protocol.Block) []protocol.MemberIndex {
	epoch, isParty := f.Network.GetPeerEpoch(), map[protocol.MemberIndex]bool{}
	for _, batch := range block.Batches {
		for index := range batch.Operations {
			if operation := &batch.Operations[index]; operation.LacksEnvelope() && operation.IsParty(epoch.GetOwner(f.Self)) {
				isParty[operation.Member], isParty[operation.GetCounterparty()] = true, true
			}
		}
	}
	return slices.DeleteFunc(slices.Clone(epoch.Peers), func(peer protocol.MemberIndex) bool { return !isParty[epoch.GetOwner(peer)] })
}

// advanceQuery records a response for the block with hash, and takes that block once no other response is awaited.
// The ordinary requests continue meanwhile, so one of their responses follows the deadline.
func (f *Fetcher) advanceQuery(now time.Time, from protocol.MemberIndex, hash protocol.Hash) {
	lost := &f.history.lost
	query := lost.queries[hash]
	if query == nil {
		return
	}
	query.awaitedPeers = slices.DeleteFunc(query.awaitedPeers, func(peer protocol.MemberIndex) bool { return peer == from || slices.Contains(lost.silentPeers, peer) })
	if len(query.awaitedPeers) == 0 || !now.Before(query.deadline) {
		lost.silentPeers = append(lost.silentPeers, query.awaitedPeers...)
		delete(lost.queries, hash)
		f.handleCertifiedBlock(now, from, query.block)
	}
}
