package catchup

import (
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// A probe is the search for a hash whose header is unknown. A hash costs nothing to invent, so each root has
// a window of concurrent probes. A root needs all of its past, so a probe that never ends delays only
// a root that could not be accepted anyway (journal/asymmetric-state.md).
const (
	maxProbesPerRoot = 16
	// Once a root older than probeTimeout still has a probe, the roots of its peer get one probe each.
	probeTimeout = 2 * time.Second
)

// visitKey identifies the walks from one peer's roots in one pass.
type visitKey struct {
	passNumber  uint64
	chargedPeer protocol.MemberIndex
}

func (entry *pendingBlock) needsProbe() bool {
	return entry.header == nil && !entry.isCertifiedAncestor
}

func (f *Fetcher) hasOverdueProbe(chargedPeer protocol.MemberIndex) bool {
	return f.peers.getState(chargedPeer).overduePass == f.passNumber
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

func (f *Fetcher) getProbeWindow(chargedPeer protocol.MemberIndex) int {
	if f.hasOverdueProbe(chargedPeer) {
		return 1
	}
	return maxProbesPerRoot
}

func (f *Fetcher) recordProbe(now time.Time, start root, chargedPeer protocol.MemberIndex) {
	if now.Sub(start.addedAt) > probeTimeout {
		f.peers.getState(chargedPeer).overduePass = f.passNumber
	}
}

// deferProbe keeps entry without a request. It stays unvisited, so that another root can still request it.
func (f *Fetcher) deferProbe(now time.Time, entry *pendingBlock, chargedPeer protocol.MemberIndex) {
	if visit := (visitKey{f.passNumber, chargedPeer}); entry.deferredVisit != visit {
		entry.deferredVisit, entry.neededAt = visit, now
		f.unresolvedCounts[chargedPeer]++
	}
}
