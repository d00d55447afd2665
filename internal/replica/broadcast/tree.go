package broadcast

import (
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// A region's shuffled order is a forest in breadth-first order. These values reach 93 members in
// three hops from the producer.
const (
	treeRootCount = 3
	treeFanout    = 5
	// announceCount is the number of region peers to which a node announces a pushed block.
	announceCount = 6
)

func (b *Broadcaster) publishToTrees(epoch *protocol.Epoch, block *protocol.Block) {
	var roots, announced []protocol.MemberIndex
	for _, region := range listRegions(epoch) {
		order := shuffleRegion(epoch, region, identifyHeader(block.Header))
		roots = b.appendLiveSubtrees(roots, order, 0, treeRootCount)
		// These members pull the block if every root is silent.
		others := order[min(len(order), treeRootCount):]
		announced = append(announced, others[:min(len(others), announceCount)]...)
	}
	body := block.AppendBody(make([]byte, 0, block.BodySizeBytes))
	b.sendMessage(roots, &BlockMessage{Header: block.Header, Body: body, IsTreePush: true})
	b.sendMessage(b.selectLivePeers(announced), &AnnounceMessage{block.Header})
}

func (b *Broadcaster) forwardInTree(epoch *protocol.Epoch, message *BlockMessage) {
	order := shuffleRegion(epoch, epoch.Members[b.config.Self].Region, identifyHeader(message.Header))
	position := slices.Index(order, b.config.Self)
	if position < 0 || len(order) <= treeRootCount {
		return
	}
	children := b.appendLiveSubtrees(nil, order, treeRootCount+position*treeFanout, treeFanout)
	if len(children) > 0 {
		b.metrics.forwardedMessages.Inc()
	}
	b.sendMessage(sortByUrgency(epoch, children), message)

	var announced []protocol.MemberIndex
	for step := range min(announceCount, len(order)-1) {
		member := order[(position+1+step*max(1, len(order)/announceCount))%len(order)]
		if b.isLivePeer(member) && !slices.Contains(children, member) {
			announced = append(announced, member)
		}
	}
	b.sendMessage(announced, &AnnounceMessage{message.Header})
}

// appendLiveSubtrees appends count members of order from firstPosition, and replaces each one that
// is not live with its children.
func (b *Broadcaster) appendLiveSubtrees(recipients, order []protocol.MemberIndex, firstPosition, count int) []protocol.MemberIndex {
	for position := firstPosition; position < min(firstPosition+count, len(order)); position++ {
		if b.isLivePeer(order[position]) {
			recipients = append(recipients, order[position])
		} else {
			recipients = b.appendLiveSubtrees(recipients, order, treeRootCount+position*treeFanout, treeFanout)
		}
	}
	return recipients
}
