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

func (f *Fetcher) getProbeWindow(chargedPeer protocol.MemberIndex) int {
	if f.peers.getState(chargedPeer).overduePass == f.passNumber {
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
