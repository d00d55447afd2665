package catchup

import (
	"slices"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// maxListedRootCount bounds the blocks that RequireListed fetches at once. The oldest is dropped.
const maxListedRootCount = 128

// RequireListed fetches a block and its past before any block cites it. At least one of holders is honest and has
// accepted it. The fetcher owns holders.
func (f *Fetcher) RequireListed(now time.Time, hash protocol.Hash, holders []protocol.MemberIndex) {
	if f.isHistoryOnly || slices.ContainsFunc(f.listedRoots, func(listed root) bool { return listed.block.hash == hash }) {
		return
	}
	reason := pendingBlock{referenceSlot: f.Network.GetSlotAt(now), chargedPeer: f.Self, sources: holders}
	if entry := f.requireBlock(now, hash, &reason); entry != nil {
		listed := root{block: entry, sources: holders, addedAt: now}
		f.addRootHolders(now, entry, listed)
		f.listedRoots = append(f.listedRoots[max(0, len(f.listedRoots)+1-maxListedRootCount):], listed)
	}
}

// visitListedRoots follows the visits of the other roots, so that a cited block is charged to the peer that cites it.
func (f *Fetcher) visitListedRoots(current *pass) {
	f.listedRoots = slices.DeleteFunc(f.listedRoots, func(listed root) bool {
		return !f.isPending(listed.block) || current.now.Sub(listed.addedAt) > rareBlockAge
	})
	for _, listed := range f.listedRoots {
		f.visitPast(current, listed, f.Self)
	}
}
