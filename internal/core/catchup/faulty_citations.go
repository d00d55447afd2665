package catchup

import (
	"maps"
	"slices"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// A request for an unknown parent may return a body of the maximum size. No honest producer cites an invalid block, or more
// equivocations than its quota, so nothing is fetched on the word of one that has, for faultyCitationPenalty (journal/decisions/network/subscribers.md).
const (
	faultyCitationPenalty = time.Minute
	// MaxCitedEquivocationBytes is the quota of an honest block for the equivocations that it adds to the past of its anchor.
	MaxCitedEquivocationBytes = 1 << 20
	// unchargedVariantCount blocks of a turn are outside that quota: the first that the producer saw, and its anchor.
	unchargedVariantCount = 2
)

// listCitingBlocks returns the live blocks of producer that have hash as a parent.
func (f *Fetcher) listCitingBlocks(producer protocol.MemberIndex, hash protocol.Hash) (blocks []*pendingBlock) {
	for _, live := range f.memberRoots[producer] {
		if header := live.block.header; header != nil && header.Producer == producer && slices.Contains(header.Parents, hash) {
			blocks = append(blocks, live.block)
		}
	}
	return blocks
}

// RecordInvalidBlock reports a block that is invalid at every node, as opposed to abandoned or refused at this one.
func (f *Fetcher) RecordInvalidBlock(now time.Time, hash protocol.Hash) {
	for producer := range f.memberRoots {
		if len(f.listCitingBlocks(producer, hash)) > 0 {
			f.recordFaultyCitation(now, producer)
		}
	}
}

// recordCitedEquivocation checks the quota of each block of producer that cites the equivocation variant.
func (f *Fetcher) recordCitedEquivocation(now time.Time, producer protocol.MemberIndex, variant *protocol.Header) {
	for _, citing := range f.listCitingBlocks(producer, variant.Hash) {
		if citing.citedVariants == nil {
			citing.citedVariants = map[protocol.Hash]*protocol.Header{}
		}
		citing.citedVariants[variant.Hash] = variant
		var sizesBytes []int
		for other := range maps.Values(citing.citedVariants) {
			if getSlotKey(other) == getSlotKey(variant) {
				sizesBytes = append(sizesBytes, int(other.BodySizeBytes))
			}
		}
		slices.Sort(sizesBytes)
		chargedBytes := 0
		for _, sizeBytes := range sizesBytes[:max(0, len(sizesBytes)-unchargedVariantCount)] {
			chargedBytes += sizeBytes
		}
		if chargedBytes > MaxCitedEquivocationBytes {
			f.recordFaultyCitation(now, producer)
		}
	}
}

func (f *Fetcher) recordFaultyCitation(now time.Time, producer protocol.MemberIndex) {
	f.peers.getState(producer).faultyCitationAt = now
	delete(f.memberRoots, producer)
}

func (f *Fetcher) hasFaultyCitation(now time.Time, producer protocol.MemberIndex) bool {
	return now.Sub(f.peers.getState(producer).faultyCitationAt).Abs() < faultyCitationPenalty
}
