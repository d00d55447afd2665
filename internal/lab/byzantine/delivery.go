package byzantine

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/core/dag"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/replica/broadcast"
)

const (
	// arrivalMargin is how long before an honest node's deadline a timed message is to arrive.
	arrivalMargin = 10 * time.Millisecond
	// The estimated time from sending a block to its acceptance, beyond the link's delay.
	directTimePerByte, shardedTimePerByte = 25 * time.Nanosecond, 60 * time.Nanosecond
	// maxPushedBlockCount bounds a block together with the private part of its past.
	maxPushedBlockCount = 8
	// burstSlotCount slots give a third of the producers about six blocks.
	burstSlotCount = 9
	// scheduleSearchSlotCount bounds the search for a slot with an honest producer.
	scheduleSearchSlotCount = 64
)

// getProductionSlot returns the slot at whose start the blocks of slot are produced.
func (m *machine) getProductionSlot(slot protocol.Slot) protocol.Slot {
	return m.core.GetSchedule().GetRound(slot).LastSlot
}

// listSlotProducers returns who produces at the start of slot, in the order in which their blocks win a tie.
func (m *machine) listSlotProducers(slot protocol.Slot) (producers []protocol.MemberIndex) {
	round := m.core.GetSchedule().GetRound(slot)
	for owned := round.FirstSlot; slot == round.LastSlot && owned <= slot; owned++ {
		owners := m.getEpoch().GetSlotProducers(owned)
		slices.SortFunc(owners, func(a, b protocol.MemberIndex) int {
			return cmp.Compare(m.node.Network.GetBlockPriority(owned, b), m.node.Network.GetBlockPriority(owned, a))
		})
		producers = append(producers, owners...)
	}
	return producers
}

// findNextHonestProducers returns the first slot after slot at which honest members produce, and those members.
func (m *machine) findNextHonestProducers(slot protocol.Slot) (nextSlot protocol.Slot, producers []protocol.MemberIndex) {
	for nextSlot = slot; len(producers) == 0 && nextSlot < slot+scheduleSearchSlotCount; {
		nextSlot++
		producers = m.selectHonest(m.listSlotProducers(nextSlot))
	}
	return nextSlot, producers
}

func (m *machine) isOutranked(block *protocol.Block) bool {
	return m.listSlotProducers(m.getProductionSlot(block.Slot))[0] != block.Producer
}

// getMaxDelay returns the measured one-way delay to the farthest of members.
func (m *machine) getMaxDelay(members ...protocol.MemberIndex) (delay time.Duration) {
	for _, member := range members {
		roundTripTime, _ := m.node.Peers.GetRoundTripTime(member)
		delay = max(delay, roundTripTime/2)
	}
	return delay
}

// sortRegions returns the regions of the honest signers, those with the fewest of members first. seed breaks ties.
func (m *machine) sortRegions(members []protocol.MemberIndex, seed uint64) (regions []string) {
	epoch, counts := m.getEpoch(), map[string]int{}
	for _, member := range members {
		counts[epoch.Members[member].Region]++
	}
	for _, signer := range m.selectHonest(epoch.Signers) {
		regions = append(regions, epoch.Members[signer].Region)
	}
	slices.Sort(regions)
	regions = slices.Compact(regions)
	rand.New(rand.NewPCG(m.config.Seed, seed)).Shuffle(len(regions), func(a, b int) { regions[a], regions[b] = regions[b], regions[a] })
	slices.SortStableFunc(regions, func(a, b string) int { return counts[a] - counts[b] })
	return regions
}

// listRegionPeers includes the Byzantine members, which relay shards.
func (m *machine) listRegionPeers(regions []string) (peers []protocol.MemberIndex) {
	for _, region := range regions {
		peers = append(peers, m.getEpoch().GetRegionPeers(region)...)
	}
	return peers
}

// selectRecipients returns who gets a block that is released at slot.
func (m *machine) selectRecipients(slot protocol.Slot) []protocol.MemberIndex {
	epoch := m.getEpoch()
	signers := m.selectHonest(epoch.Signers) // The last ones are no producers.
	_, nextProducers := m.findNextHonestProducers(slot)
	switch {
	case m.behaviors.hasAny(toMajority): // Most regions, if possible without the next producers.
		regions := m.sortRegions(nextProducers, uint64(slot))
		return m.listRegionPeers(regions[:len(regions)/2+1])
	case m.behaviors.hasAny(toOneSide): // Most regions, always the same.
		regions := m.sortRegions(nil, 0)
		return m.listRegionPeers(regions[:len(regions)/2+1])
	case m.behaviors.hasAny(toAllButOneRegion): // Its producers are too few to report a block.
		return m.listRegionPeers(m.sortRegions(nil, 0)[1:])
	case m.behaviors.hasAny(toEveryone):
		return epoch.Peers
	case m.behaviors.hasAny(toOneRegion): // The region with the fewest honest producers.
		return m.listRegionPeers(m.sortRegions(m.selectHonest(epoch.Producers), 0)[:1])
	case m.behaviors.hasAny(toNextProducer):
		return nextProducers[:min(1, len(nextProducers))]
	case m.behaviors.hasAny(toQuarterOfSigners): // 17 of 67.
		return signers[len(signers)*3/4:]
	case m.behaviors.hasAny(toRotatingSigner):
		return []protocol.MemberIndex{signers[len(signers)-1-m.random.IntN((len(signers)+1)/2)]}
	}
	return signers[len(signers)-1:]
}

// deliverSelectively gives an own block to the Byzantine members at once, and to some honest ones at a chosen time.
func (m *machine) deliverSelectively(block *protocol.Block) {
	if m.behaviors.hasAny(timelyIfOutranked) && m.isOutranked(block) {
		m.acceptOwnBlock(block)
		m.publishBlock(block, nil)
		return
	}
	m.shareBlock(block)
	releaseSlot := block.Slot
	if m.behaviors.hasAny(inBursts) {
		releaseSlot += burstSlotCount - 1 - block.Slot%burstSlotCount
	}
	releaseSlot = m.getProductionSlot(releaseSlot)
	recipients, blocks := m.selectRecipients(releaseSlot), []*protocol.Block{block}
	isSharded, timePerByte := m.behaviors.hasAny(largeBlocks) && m.behaviors.hasAny(regionalDeliveries), directTimePerByte
	if isSharded {
		timePerByte = shardedTimePerByte
	} else if m.behaviors.hasAny(varyingDeliveries) {
		blocks = m.listPrivatePast(block)
	}
	leadTime := arrivalMargin + m.getMaxDelay(recipients...) + time.Duration(len(blocks))*time.Duration(block.BodySizeBytes)*timePerByte
	sendTime := m.node.Network.GetSlotTime(releaseSlot)
	switch {
	case m.behaviors.hasAny(atVoteDeadline):
		sendTime = sendTime.Add(2*m.delayBound - leadTime)
	case m.behaviors.hasAny(toNextProducer):
		// The first producer that the block can still reach cites it before any other node has it.
		nextSlot, _ := m.findNextHonestProducers(m.node.Network.GetSlotAt(m.now.Add(leadTime)))
		leadTime -= m.getMaxDelay(recipients...)
		recipients = m.selectRecipients(nextSlot - 1)
		sendTime = m.node.Network.GetSlotTime(nextSlot).Add(-leadTime - m.getMaxDelay(recipients...))
	}
	m.runAfter(sendTime.Sub(m.now), func() {
		if isSharded {
			m.publishBlock(block, recipients)
			return
		}
		for _, pushed := range blocks {
			m.sendMessage(m.selectHonest(recipients), &BlockMessage{pushed})
		}
	})
}

// listPrivatePast returns block and its Byzantine ancestors that the best honest block lacks, the oldest first.
func (m *machine) listPrivatePast(block *protocol.Block) []*protocol.Block {
	graph, honestTip, blocks := m.core.GetDAG(), m.findHonestTip(), []*protocol.Block{block}
	for index := 0; index < len(blocks); index++ {
		for _, hash := range blocks[index].Parents {
			parent := graph.GetBlock(hash)
			isListed := slices.ContainsFunc(blocks, func(other *protocol.Block) bool { return other.Hash == hash })
			if isListed || len(blocks) == maxPushedBlockCount || parent == nil || parent == honestTip || !m.isColluder(parent.Producer) || honestTip.HasInPast(parent) {
				continue
			}
			if stored, err := m.node.Blocks.ReadBlock(hash); err == nil {
				blocks = append(blocks, stored)
			}
		}
	}
	slices.SortStableFunc(blocks, func(a, b *protocol.Block) int { return cmp.Compare(a.Slot, b.Slot) })
	return blocks
}

// listDescendants returns root, and the blocks that have it on their chain, without the branches that isEligible rejects.
func listDescendants(root *dag.Block, isEligible func(*dag.Block) bool) []*dag.Block {
	descendants := []*dag.Block{root}
	for index := 0; index < len(descendants); index++ {
		for _, child := range descendants[index].ChainChildren {
			if isEligible(child) {
				descendants = append(descendants, child)
			}
		}
	}
	return descendants
}

// findHonestTip returns the best block of an honest producer that extends the anchor, or the anchor's block.
func (m *machine) findHonestTip() *dag.Block {
	_, anchor, _ := m.core.GetForkChoice()
	tip := m.core.GetDAG().GetBlock(anchor.Block)
	for _, block := range listDescendants(tip, func(*dag.Block) bool { return true }) {
		if !m.isColluder(block.Producer) && dag.CompareScore(block, tip) > 0 {
			tip = block
		}
	}
	return tip
}

// publishBlock passes block to the node's broadcast, which reaches only recipients unless that is nil.
func (m *machine) publishBlock(block *protocol.Block, recipients []protocol.MemberIndex) {
	m.broadcastRecipients.Store(&recipients)
	m.published = append(m.published, block)
}

// restrictBroadcast removes the recipients that are not to get the latest own block.
func (n *Node) restrictBroadcast(envelope protocol.Envelope) protocol.Envelope {
	var producer protocol.MemberIndex
	switch message := envelope.Message.(type) {
	case *broadcast.ShardMessage:
		producer = message.Producer
	case *broadcast.BlockMessage:
		producer = message.Producer
	default:
		return envelope
	}
	if allowed := n.broadcastRecipients.Load(); producer == n.config.Self && allowed != nil && *allowed != nil {
		envelope.Recipients = slices.DeleteFunc(slices.Clone(envelope.Recipients), func(member protocol.MemberIndex) bool { return !slices.Contains(*allowed, member) })
	}
	return envelope
}
