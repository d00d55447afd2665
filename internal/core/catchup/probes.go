package catchup

import (
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// A probe is the search for a hash whose header is unknown. A hash costs nothing to invent, so each root has
// a window of concurrent probes. A root needs all of its past, so a probe that never ends delays only
// a root that could not be accepted anyway (journal/decisions/consensus/asymmetric-state.md).
const (
	// Each probe may return a body of the maximum size, and an equivocator can sign any number of those.
	maxProbesPerRoot                = 4
	maxProbesPerRootWithEquivocator = 2
	// Once a root older than probeTimeout still has a probe, the roots of its peer get one probe each.
	probeTimeout        = 2 * time.Second
	minHeaderRetryDelay = 500 * time.Millisecond
)

func (entry *pendingBlock) needsProbe() bool {
	return entry.header == nil && !entry.isCertifiedAncestor
}

// hasOverdueProbe reports whether this pass or the previous one found an overdue probe of chargedPeer.
func (f *Fetcher) hasOverdueProbe(chargedPeer protocol.MemberIndex) bool {
	overduePass := f.peers.getState(chargedPeer).overduePass
	return overduePass > 0 && overduePass+1 >= f.passNumber
}

// appendParents appends the pending parents of entry to stack. For a peer with an overdue probe it stops at
// the first unknown one, so that the other hashes leave the pool and cost no time in later passes.
func (f *Fetcher) appendParents(now time.Time, stack []*pendingBlock, entry *pendingBlock) []*pendingBlock {
	for _, hash := range entry.header.Parents {
		parent := f.requireBlock(now, hash, entry)
		if parent == nil {
			continue
		}
		stack = append(stack, parent)
		if parent.needsProbe() && f.hasOverdueProbe(entry.chargedPeer) {
			break
		}
	}
	return stack
}

// requestWaitingHeader asks for the header of a hash beyond the window. A header is small, and ends the need for a probe, so
// a block with many missing parents takes two round trips instead of one for each window of them.
func (f *Fetcher) requestWaitingHeader(current *pass, entry *pendingBlock, start root, chargedPeer protocol.MemberIndex) {
	now := current.now.Add(-f.requestDelay)
	if f.hasOverdueProbe(chargedPeer) || now.Before(entry.request.dueAt) || now.Before(entry.headerDueAt) {
		return
	}
	if current.headerSource.block != start.block {
		current.headerSource.block, current.headerSource.peer = start.block, f.peers.chooseLive(start.sources)
	}
	peer := current.headerSource.peer
	entry.headerDueAt = current.now.Add(minHeaderRetryDelay + 2*f.peers.getRoundTripTime(peer))
	f.addToRequest(current, entry, requestKey{peer: peer, isHeader: true, minSlot: f.Network.GetSlotAt(now.Add(-rareBlockAge))})
}

func (f *Fetcher) getProbeWindow(now time.Time, chargedPeer protocol.MemberIndex) int {
	if f.hasOverdueProbe(chargedPeer) {
		return 1
	}
	for producer := range f.slots.evidence {
		if f.IsEquivocator(now, producer) {
			return maxProbesPerRootWithEquivocator
		}
	}
	return maxProbesPerRoot
}

func (f *Fetcher) recordProbe(now time.Time, start root, chargedPeer protocol.MemberIndex) {
	if now.Sub(start.addedAt) > probeTimeout {
		f.peers.getState(chargedPeer).overduePass = f.passNumber
	}
}
