package byzantine

import (
	"slices"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/core/submission"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// These attacks send blocks so late that no repair distributes them, and to some signers only.
const (
	// hiddenBranch builds a chain for hiddenBranchDuration of each hiddenBranchPeriod. It then lists and merges that chain, and withholds its votes.
	hiddenBranch = "hidden-branch"
	// unmergedBatches repeats the batches that it gets in late blocks, each for fewer than a third of the signers.
	unmergedBatches = "unmerged-batches"
)

const (
	// A block that is hiddenBlockDelay late is still live, and too old to make finality overdue.
	hiddenBlockDelay     = 9500 * time.Millisecond
	hiddenBranchDuration = 20 * time.Second
	hiddenBranchPeriod   = 2*hiddenBranchDuration + hiddenBlockDelay
	// maxHiddenBlockCount large blocks fit in one mergeset.
	maxHiddenBlockCount = 40

	unmergedBlockDelay    = 1500 * time.Millisecond
	maxUnmergedBatchCount = 64
)

type oldBlockState struct {
	// hidden is the chain that this member has not merged yet.
	hidden  []*protocol.Block
	batches []*protocol.Batch
}

// runsAttack reports whether this member now runs one of the attacks above, for which behavior has no bits left.
func (m *machine) runsAttack(name string) bool {
	return m.behaviors != 0 && slices.Contains(m.config.Behaviors, name)
}

// selectHiddenBranchTactics returns the other tactics of hiddenBranch at elapsed.
func selectHiddenBranchTactics(elapsed time.Duration) behavior {
	if elapsed%hiddenBranchPeriod < hiddenBranchDuration+hiddenBlockDelay {
		return emptyInventory
	}
	return obstruction | fullInventory
}

// produceHiddenBlock extends the hidden chain, or merges it in a timely block.
func (m *machine) produceHiddenBlock(header protocol.Header) {
	state := &m.oldBlocks
	if m.behaviors.hasAny(fullInventory) {
		if count := len(state.hidden); count > 0 && !slices.Contains(header.Parents, state.hidden[count-1].Hash) {
			header.Parents = []protocol.Hash{header.Parents[0], state.hidden[count-1].Hash}
		}
		block := m.signBlock(header, nil)
		state.hidden = nil
		m.runAfter(0, func() {
			m.acceptOwnBlock(block)
			m.publishBlock(block, nil)
		})
		return
	}
	startTime, _ := m.config.GetStartTime()
	if m.now.Sub(startTime)%hiddenBranchPeriod >= hiddenBranchDuration || len(state.hidden) == maxHiddenBlockCount {
		return
	}
	if header.Parents = header.Parents[:1]; len(state.hidden) > 0 {
		previous := state.hidden[len(state.hidden)-1]
		header.Anchor, header.Parents = previous.Anchor, []protocol.Hash{previous.Hash}
	}
	block, epoch := m.signBlock(header, m.getLargeBlock(&header).Batches), m.getEpoch()
	state.hidden = append(state.hidden, block)
	signers := m.selectHonest(epoch.Signers)
	recipients := signers[:max(0, epoch.Quorum-(len(epoch.Signers)-len(signers)))] // With the Byzantine signers they are a quorum.
	m.runAfter(hiddenBlockDelay, func() {
		m.shareBlock(block)
		m.sendMessage(recipients, &BlockMessage{block})
	})
}

// collectBatches keeps the first batches that routers send to this member.
func (m *machine) collectBatches(message protocol.Message) {
	if received, hasBatches := message.(*submission.BatchMessage); hasBatches && m.runsAttack(unmergedBatches) {
		for _, batch := range received.Batches {
			isKnown := slices.ContainsFunc(m.oldBlocks.batches, func(other *protocol.Batch) bool { return other.Digest == batch.Digest })
			if !isKnown && len(m.oldBlocks.batches) < maxUnmergedBatchCount {
				m.oldBlocks.batches = append(m.oldBlocks.batches, batch)
			}
		}
	}
}

// produceUnmergedBlock gives the block to the next group of honest producers, which is too small to acknowledge it.
func (m *machine) produceUnmergedBlock(header protocol.Header) {
	epoch := m.getEpoch()
	groups := slices.Collect(slices.Chunk(m.selectHonest(epoch.Producers), max(1, len(epoch.Signers)-epoch.Quorum)))
	m.producer.blockCount++
	m.runAfter(unmergedBlockDelay, func() {
		block := m.signBlock(header, m.oldBlocks.batches)
		m.node.Blocks.AddBlock(block)
		m.sendMessage(groups[m.producer.blockCount%len(groups)], &BlockMessage{block})
	})
}
