package catchup

import (
	"slices"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// A signer or producer needs a block whole only to vote for it. A finalized block may survive only at subscribers: after a change of
// roles or machines, a closing, or a restore. So a holder whose history makes no progress asks for its blocks filtered, too.
// The archive obtains the other members' envelopes later.

const (
	// The history is stalled once the next block has been missing for filteredHistoryDelay and minWholeAttemptCount requests.
	filteredHistoryDelay = 5 * time.Second
	minWholeAttemptCount = 4
	// One request for filtered blocks is in flight, for about maxFilteredRequestBytes.
	maxFilteredRequestBytes = 2 << 20
	filteredCheckInterval   = 50 * time.Millisecond
)

// filteredHistory is the state of a holder's requests for filtered blocks.
type filteredHistory struct {
	checkAt time.Time
	// missingBlock has been the first queued block without a body since missingSince.
	missingBlock protocol.Hash
	missingSince time.Time
	// lastSlot is the end of the history that was queued at the latest stall.
	lastSlot  protocol.Slot
	request   request
	requested []protocol.Hash
}

// requestFilteredHistory asks for the next missing blocks of a stalled history, and returns when to call it again.
func (f *Fetcher) requestFilteredHistory(now time.Time) time.Time {
	h, state := &f.history, &f.history.filtered
	if h.admittedCount == 0 || f.isSubscriber() || !f.Network.GetCurrentEpoch().IsVersion4() {
		return now.Add(maxRetryDelay)
	} else if now.Before(state.checkAt) {
		return state.checkAt
	}
	state.checkAt = now.Add(idlePollInterval)
	missing, supplier, sizeBytes := f.listMissingHistory()
	if len(missing) == 0 {
		return state.checkAt
	}
	first := f.pending[missing[0]]
	if first.hash != state.missingBlock {
		state.missingBlock, state.missingSince = first.hash, now
	} else if now.Sub(state.missingSince) >= filteredHistoryDelay && first.request.attemptCount >= minWholeAttemptCount {
		state.lastSlot = h.getLastSlot()
	}
	if first.header.Slot > state.lastSlot {
		return state.checkAt
	}
	state.checkAt = now.Add(filteredCheckInterval)
	if !slices.Contains(state.requested, first.hash) {
		state.request.attemptCount = 0
	} else if now.Before(state.request.dueAt) {
		return state.checkAt
	}
	// The peer that sent the headers has the blocks, unless it lies or lacks this member's envelopes.
	peer := supplier
	if state.request.attemptCount%2 == 1 {
		peer = f.peers.chooseLive(f.Network.GetPeerEpoch().Peers)
	}
	f.startRequest(now, &state.request, peer, sizeBytes)
	state.requested = missing
	f.outgoing = append(f.outgoing, protocol.NewEnvelope(peer, f.newFilteredHistoryRequest(missing)))
	return state.checkAt
}

func (f *Fetcher) newFilteredHistoryRequest(hashes []protocol.Hash) *BlockRequest {
	return &BlockRequest{Hashes: hashes, IsCertifiedAncestor: true, IsBulk: true, IsFiltered: true, Member: f.Network.GetPeerEpoch().GetOwner(f.Self)}
}

// listMissingHistory returns the first admitted blocks without a body that fit one request, and the supplier of the first one's segment.
func (f *Fetcher) listMissingHistory() (hashes []protocol.Hash, supplier protocol.MemberIndex, sizeBytes int) {
	for _, segment := range f.history.segments[:f.history.admittedCount] {
		for _, header := range segment.Headers {
			if entry := f.pending[header.Hash]; entry == nil || entry.hasBody || entry.header == nil {
				continue
			}
			if len(hashes) == 0 {
				supplier = segment.supplier
			}
			hashes, sizeBytes = append(hashes, header.Hash), sizeBytes+header.GetCoreSizeBytes()
			if len(hashes) == maxRequestHashCount || sizeBytes >= maxFilteredRequestBytes {
				return hashes, supplier, sizeBytes
			}
		}
	}
	return hashes, supplier, sizeBytes
}
