package byzantine

import (
	"slices"
	"strings"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/replica/erasure"
	"github.com/lindqvist-cooperative/ledger/internal/replica/repair"
)

// The tactics against acknowledged citations and shard repair. The Byzantine members act together in every sync round (see isSyncRound).
const (
	// splitSyncRounds shows each block of a sync round to one honest signer only, whose vote the others then lack.
	splitSyncRounds behavior = echoedPreferences << (iota + 1)
	// toThreshold gives a block to three regions, just before they acknowledge to the next sync round's first producer.
	toThreshold
	// variantToOthers gives the other regions an empty variant, so that they request no repair. One member does so per period.
	variantToOthers
	// toSubmitters includes the batches, and shows the block only to their senders.
	toSubmitters
	// requestAllRepairs asks every signer for a shard of every block.
	requestAllRepairs
	// dropHonestShards relays no shard of an honest producer.
	dropHonestShards
	// lateLocks shows a sync block to just enough signers for a hidden notarization, and reveals that to one of them as the next sync round starts.
	lateLocks
	// splitPreferences gives each block to just enough honest signers for a hidden notarization, 2Δ after its round starts.
	// With echoedPreferences, those signers see it acknowledged before the rank timeout and the others after it.
	splitPreferences
	// falseRepairRoots responds to repairs with a false Merkle root and a valid proof.
	falseRepairRoots

	syncAttack      = obstruction | splitSyncRounds | flipAnchors | requestAllRepairs | dropHonestShards
	echoAttack      = obstruction | toOneSide | atVoteDeadline | flipAnchors | echoedPreferences
	thresholdAttack = syncAttack | toThreshold | largeBlocks
)

// citationAttacks are apart from attacks for the same reason as coordinationAttacks.
var citationAttacks = map[string]behavior{
	"submitters":              withholdVotes | stallHistory | flipAnchors | dropHonestShards | toSubmitters,
	"regional-relays":         obstruction | toOneSide | atVoteDeadline | largeBlocks | flipAnchors | fullInventory | dropHonestShards | falseRegionReports,
	"echoed-small":            echoAttack,
	"echoed-unmerged":         echoAttack | unmergedParents,
	"echoed-regional":         echoAttack | largeBlocks | requestAllRepairs | dropHonestShards | falseRegionReports,
	"echoed-threshold":        thresholdAttack | echoedPreferences | falseRegionReports,
	"echoed-lock":             obstruction | echoedPreferences | flipAnchors | lateLocks | splitPreferences,
	"false-repairs":           thresholdAttack | fullInventory | falseRegionReports | falseRepairRoots,
	"sync-lock":               obstruction | splitSyncRounds | lateLocks,
	"sync-split":              obstruction | splitSyncRounds,
	"sync-submitters":         syncAttack&^censor | toSubmitters,
	"sync-threshold":          thresholdAttack | fullInventory,
	"sync-threshold-split":    thresholdAttack | splitInventory,
	"sync-threshold-regional": thresholdAttack | fullInventory | falseRegionReports,
	"sync-variant":            thresholdAttack | fullInventory | variantToOthers,

	hiddenBranch:    censor | largeBlocks,
	unmergedBatches: censor,

	// These also have inventoryForgers.
	"split-acknowledgments":       thresholdAttack | echoedPreferences | falseRepairRoots,
	"alternating-acknowledgments": obstruction | echoedPreferences | flipAnchors | splitPreferences | falseRepairRoots,
	"two-majorities":              echoAttack | largeBlocks | falseRepairRoots,
}

// deliverAgainstCitations reports whether one of the tactics above has delivered block.
func (m *machine) deliverAgainstCitations(block *protocol.Block) bool {
	schedule, epoch := m.core.GetSchedule(), m.getEpoch()
	signers := m.selectHonest(epoch.Signers)
	// With the Byzantine signers, thresholdCount honest ones form a quorum.
	thresholdCount := max(0, epoch.Quorum-(len(epoch.Signers)-len(signers)))
	switch {
	case m.behaviors.hasAny(splitPreferences):
		m.shareBlock(block)
		arrivalTime := m.node.Network.GetSlotTime(m.getProductionSlot(block.Slot)).Add(max(m.delayBound, m.node.Network.GetSlotDuration()) * 2)
		slices.SortStableFunc(signers, func(a, b protocol.MemberIndex) int {
			return strings.Compare(epoch.Members[a].Region, epoch.Members[b].Region)
		})
		for _, signer := range signers[:thresholdCount] {
			m.sendAfter(arrivalTime.Sub(m.now)-m.getMaxDelay(signer), []protocol.MemberIndex{signer}, &BlockMessage{block})
		}
	case m.isSplittingSlot(block.Slot) && m.behaviors.hasAny(lateLocks):
		m.shareBlock(block)
		m.sendMessage(signers[:thresholdCount], &BlockMessage{block})
	case m.isSplittingSlot(block.Slot):
		m.sendMessage([]protocol.MemberIndex{signers[int(block.Slot)%len(signers)]}, &BlockMessage{block})
	case m.behaviors.hasAny(toSubmitters):
		var submitters []protocol.MemberIndex
		for _, batch := range block.Batches {
			if member := batch.Operations[0].Member; !slices.Contains(submitters, member) && len(submitters) < len(epoch.Signers)-epoch.Quorum {
				submitters = append(submitters, member)
			}
		}
		m.node.Blocks.AddBlock(block)
		m.sendMessage(submitters, &BlockMessage{block})
	case m.behaviors.hasAny(toThreshold):
		m.deliverAtThreshold(block, getNextSyncRound(schedule, schedule.GetRound(block.Slot).LastSlot+1))
	default:
		return false
	}
	return true
}

func (m *machine) isSplittingSlot(slot protocol.Slot) bool {
	schedule := m.core.GetSchedule()
	return m.behaviors.hasAny(splitSyncRounds) && isSyncRound(schedule.GetRound(slot)) && m.listSlotProducers(m.getProductionSlot(slot))[0] == m.config.Self
}

// selectBypassingParent leaves the chain of the previous sync round.
// After a timely notarization, which the signers have locked, it extends that block instead and merges nothing.
func (m *machine) selectBypassingParent(header *protocol.Header) {
	anchorBlock := m.core.GetDAG().GetBlock(header.Anchor.Block)
	if isLate := m.now.Sub(m.branch.anchorAdoptedAt) < m.delayBound+5*arrivalMargin; isLate && !m.behaviors.hasAny(lateLocks) && anchorBlock.Anchor.View.Epoch == header.Anchor.View.Epoch && anchorBlock.SelectedParent != nil {
		header.Anchor = anchorBlock.Anchor
	}
	header.Parents = []protocol.Hash{header.Anchor.Block}
}

func (m *machine) deliverAtThreshold(block *protocol.Block, syncRound protocol.Round) {
	m.shareBlock(block)
	first := m.listSlotProducers(syncRound.LastSlot)[:1]
	regions := m.sortRegions(first, uint64(syncRound.LastSlot))
	otherCount := (len(regions) - 1) / 2
	recipients := m.listRegionPeers(regions[otherCount:])
	if m.behaviors.hasAny(variantToOthers) && m.isLastColluderBefore(block, syncRound) {
		m.sendMessage(m.selectHonest(m.listRegionPeers(regions[:otherCount])), &BlockMessage{m.signVariant(block)})
	}
	leadTime := 2*m.getMaxDelay(recipients...) + 5*arrivalMargin + time.Duration(block.BodySizeBytes)*shardedTimePerByte
	m.runAfter(m.node.Network.GetSlotTime(syncRound.LastSlot).Sub(m.now)-leadTime, func() { m.publishBlock(block, recipients) })
}

// isLastColluderBefore reports whether block is the last Byzantine one that syncRound can cite.
func (m *machine) isLastColluderBefore(block *protocol.Block, syncRound protocol.Round) bool {
	for slot := m.core.GetSchedule().GetRound(syncRound.FirstSlot-1).FirstSlot - 1; slot >= max(1, block.Slot); slot-- {
		producers := m.getEpoch().GetSlotProducers(slot)
		if index := slices.IndexFunc(producers, m.isColluder); index >= 0 {
			return slot == block.Slot && producers[index] == m.config.Self
		}
	}
	return false
}

// scheduleLateLock reveals hidden to one of its honest signers, too late for the next sync round's producers to learn it.
func (m *machine) scheduleLateLock(hidden *hiddenNotarization, recipient protocol.MemberIndex) {
	startTime := m.node.Network.GetSlotTime(getNextSyncRound(m.core.GetSchedule(), hidden.Checkpoint.Slot).LastSlot)
	m.runAfter(startTime.Sub(m.now)+5*arrivalMargin-m.getMaxDelay(recipient), func() { m.revealNotarization(hidden, recipient) })
}

func (m *machine) requestEveryRepair() {
	slot := m.node.Network.GetSlotAt(m.now) + 2
	if !m.behaviors.hasAny(requestAllRepairs) || slot == m.flood.repairSlot {
		return
	}
	request := &repair.Request{}
	for _, producer := range m.getEpoch().GetSlotProducers(slot) {
		request.Turns = append(request.Turns, protocol.Turn{Slot: slot, Producer: producer})
	}
	m.flood.repairSlot = slot
	m.sendMessage(m.selectHonest(m.getEpoch().Signers), request)
}

// isSyncRound is true for every third round, and at most once in four slots.
func isSyncRound(round protocol.Round) bool {
	period := protocol.Slot(max(4, 3*round.GetStride()))
	return round.LastSlot-round.LastSlot%period >= round.FirstSlot
}

func getNextSyncRound(schedule *protocol.Schedule, slot protocol.Slot) protocol.Round {
	round := schedule.GetRound(schedule.GetRound(slot).LastSlot + 1)
	for !isSyncRound(round) {
		round = schedule.GetRound(round.LastSlot + 1)
	}
	return round
}

// falsifyShard returns shard with a valid proof under another root.
func (n *Node) falsifyShard(shard *repair.Shard) *repair.Shard {
	epoch, _ := n.network.Load().GetEpoch(shard.Anchor.View.Epoch) // This node has accepted the block.
	// A tree in memory has no read errors.
	tree, _ := erasure.BuildTree(slices.Repeat([][]byte{shard.Data}, len(epoch.Signers)))
	proof, _ := tree.ProveShard(slices.Index(epoch.Signers, n.config.Self))
	return &repair.Shard{Header: shard.Header, Root: tree.Root, Proof: proof, Data: shard.Data}
}
