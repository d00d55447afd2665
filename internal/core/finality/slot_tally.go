package finality

import (
	"maps"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/core/slotvote"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// Votes for slots outside this window around the present are dropped and counted.
const (
	maxVoteAge  = 30 * time.Second
	maxVoteLead = 2 * time.Second
)

const tallyPruningInterval = time.Second

// isSlotTallyOpen reports whether votes at position are counted.
func (m *Machine) isSlotTallyOpen(position uint64) bool {
	view, currentView := slotvote.GetView(position), slotvote.GetView(m.view)
	if m.views[position].getNotarization() != nil {
		return true
	}
	if position < m.lowestView || view < currentView || view > currentView+1 {
		return false
	}
	age := m.clock.now.Sub(m.config.Network.GetSlotTime(slotvote.GetSlot(position)))
	return position == slotvote.GetSkipPosition(view) || (age >= -maxVoteLead && age <= maxVoteAge)
}

// admitSlotVote reports whether vote is counted, and notes a certificate that it reveals.
func (m *Machine) admitSlotVote(from protocol.MemberIndex, vote protocol.Vote) bool {
	m.pruneSlotTallies()
	position := vote.View.Number
	if slotvote.GetView(position) > slotvote.GetView(m.view) || (vote.Kind == protocol.VoteFinalize && position > m.anchorView) {
		m.recordLag(from)
	}
	isOpen := m.isSlotTallyOpen(position)
	if !isOpen && position > m.view {
		m.statistics.FutureMessageDropCount++
	}
	return isOpen
}

// pruneSlotTallies bounds the tallies while no certificate does. Votes trigger it, because a signer also counts
// them while it casts none.
func (m *Machine) pruneSlotTallies() {
	if m.clock.elapsed < m.slotVoter.nextPruningTime {
		return
	}
	m.slotVoter.nextPruningTime = m.clock.elapsed + tallyPruningInterval
	maps.DeleteFunc(m.views, func(position uint64, _ *viewState) bool {
		return position != m.view-1 && !m.isSlotTallyOpen(position)
	})
}
