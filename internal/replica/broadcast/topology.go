package broadcast

import (
	"crypto/sha256"
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
)

// The coding parameters. journal/decisions/network/broadcast.md derives them.
const (
	// Up to these sizes of the block or the region, the producer sends the whole block to each member.
	maxDirectSizeBytes   = 16 << 10
	maxDirectMemberCount = 2
	// A small region gets shards only if whole copies would take too long to upload, because its few relays may all fail.
	maxSmallRegionSize = 5

	// A block has regularDataShardCount data shards, unless their size would leave this range.
	minShardSizeBytes     = 4 << 10
	targetShardSizeBytes  = 48 << 10
	regularDataShardCount = 10
	maxDataShardCount     = 20
	maxShardCount         = 2 * maxDataShardCount

	// candidatesPerDataShard limits who may relay, and so the traffic that a Byzantine producer can cause.
	candidatesPerDataShard = 3
	// maxForwardCount bounds the shards that a node forwards per producer and slot.
	maxForwardCount = 2
)

// blockID identifies a block and the schedule entry that it claims.
type blockID struct {
	epoch    uint32
	producer protocol.MemberIndex
	slot     protocol.Slot
	hash     protocol.Hash
}

func identifyHeader(header *protocol.Header) blockID {
	return blockID{header.Anchor.View.Epoch, header.Producer, header.Slot, header.Hash}
}

func identifyCommitment(commitment *Commitment) blockID {
	return blockID{commitment.Epoch, commitment.Producer, commitment.Slot, commitment.Block}
}

// selectDataShardCount returns the coding of a block for a region with memberCount members other
// than the producer, or zero if the block is sent whole. Receivers accept no other coding.
func selectDataShardCount(commitment *Commitment, memberCount int) int {
	sizeBytes := commitment.SizeBytes
	if sizeBytes <= maxDirectSizeBytes || memberCount <= maxDirectMemberCount {
		return 0
	}
	count := min(max(regularDataShardCount, sizeBytes/targetShardSizeBytes), sizeBytes/minShardSizeBytes)
	return min(count, maxDataShardCount, 2*memberCount/3)
}

// countRegionRecipients returns the length of the order that shuffleRegion returns.
func countRegionRecipients(epoch *protocol.Epoch, region string, producer protocol.MemberIndex) int {
	members := epoch.GetRegionHolders(region)
	if _, hasProducer := slices.BinarySearch(members, producer); hasProducer {
		return len(members) - 1
	}
	return len(members)
}

// shuffleRegion returns the region's holders other than the producer, in an order that differs for
// each producer and slot and that the content of the block cannot influence.
func shuffleRegion(epoch *protocol.Epoch, region string, id blockID) []protocol.MemberIndex {
	seed := sha256.Sum256(append(codec.AppendUint(codec.AppendUint([]byte(nil), id.producer), id.slot), region...))
	order := protocol.ShuffleMembers(epoch.GetRegionHolders(region), seed)
	// Secondary nodes come last, so that registering them does not raise a member's share of the relays.
	isPrimary := func(node protocol.MemberIndex) bool { return epoch.GetOwner(node) == node }
	secondaries := slices.DeleteFunc(slices.Clone(order), isPrimary)
	order = append(slices.DeleteFunc(order, func(node protocol.MemberIndex) bool { return !isPrimary(node) }), secondaries...)
	return slices.DeleteFunc(order, func(member protocol.MemberIndex) bool { return member == id.producer })
}

// getRelayCandidates returns the prefix of a region's order from which the producer picks relays.
func getRelayCandidates(order []protocol.MemberIndex, dataShardCount int) []protocol.MemberIndex {
	return order[:min(len(order), candidatesPerDataShard*dataShardCount)]
}

func listRegions(epoch *protocol.Epoch) []string {
	var regions []string
	for _, member := range epoch.Holders {
		if region := epoch.Members[member].Region; !slices.Contains(regions, region) {
			regions = append(regions, region)
		}
	}
	return regions
}

// selectLivePeers returns the members, other than Self, that responded recently.
func (b *Broadcaster) selectLivePeers(members []protocol.MemberIndex) []protocol.MemberIndex {
	return slices.DeleteFunc(slices.Clone(members), func(member protocol.MemberIndex) bool { return !b.isLivePeer(member) })
}

func (b *Broadcaster) isLivePeer(member protocol.MemberIndex) bool {
	_, isLive := b.config.Peers.GetRoundTripTime(member)
	return isLive && member != b.config.Self
}

// sortByUrgency moves producers, then signers, to the front: their delay determines that of finality.
func sortByUrgency(epoch *protocol.Epoch, members []protocol.MemberIndex) []protocol.MemberIndex {
	getRank := func(member protocol.MemberIndex) int {
		switch {
		case epoch.IsProducer(member):
			return 0
		case epoch.IsSigner(member):
			return 1
		}
		return 2
	}
	slices.SortStableFunc(members, func(left, right protocol.MemberIndex) int { return getRank(left) - getRank(right) })
	return members
}

// SetAbsentSigners sets the signers that do not vote. The caller must not modify them afterwards.
func (b *Broadcaster) SetAbsentSigners(signers []protocol.MemberIndex) {
	b.absentSigners.Store(signers)
}

// listRelays returns each of candidates maxForwardCount times, in the order in which they get shards. Absent signers come last.
func (b *Broadcaster) listRelays(candidates []protocol.MemberIndex) []protocol.MemberIndex {
	absentSigners, _ := b.absentSigners.Load().([]protocol.MemberIndex)
	var present, absent []protocol.MemberIndex
	for _, candidate := range slices.Repeat(candidates, maxForwardCount) {
		if slices.Contains(absentSigners, candidate) {
			absent = append(absent, candidate)
		} else {
			present = append(present, candidate)
		}
	}
	return append(present, absent...)
}
