package finality

import (
	"slices"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/core/slotvote"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// nominatorTurn is the last resort of protocol version 2: one signer selects among the existing chains.
type nominatorTurn struct {
	isActive     bool
	position     uint64
	nominator    protocol.MemberIndex
	hasNominated bool
}

// followNominator votes only for the turn's nomination. It raises no lock from before the turn, so an
// honest nominator knows every honest lock.
func (m *Machine) followNominator(slot protocol.Slot, delayBound time.Duration) {
	turn, position := &m.slotVoter.turn, slotvote.PackPosition(slotvote.GetView(m.view), slot)
	if position > turn.position {
		m.startNominatorTurn(position)
	}
	nominationTime := m.config.Network.GetSlotTime(slotvote.GetSlot(turn.position)).Add(delayBound)
	if m.scheduleSlotVoting(nominationTime); turn.nominator == m.config.Self && !turn.hasNominated && !m.clock.now.Before(nominationTime) {
		m.nominateChain(delayBound)
	}
	nomination := m.peers[turn.nominator].latestNomination
	if nomination != nil && nomination.View == m.qualifyView(turn.position) && m.slotVoter.history.GetLastVote().View.Number < turn.position {
		m.voteForNomination(nomination)
	}
	m.castSlotFinalizeVotes(turn.position)
}

func (m *Machine) startNominatorTurn(position uint64) {
	live := slices.DeleteFunc(m.committee.computePriorityOrder(position), func(signer protocol.MemberIndex) bool { return !m.isLive(signer) })
	m.slotVoter.turn = nominatorTurn{isActive: true, position: position, nominator: live[0]}
	// A turn without a quorum says nothing about Δ.
	if len(live) >= m.epoch.Quorum {
		m.slotVoter.failedTurnCount++
		m.delay.recordViewStart(m.clock.elapsed, m.slotVoter.failedTurnCount)
		m.statistics.TieBreakViewCount++
	}
	if notarization := m.views[m.anchorView].getNotarization(); notarization != nil {
		m.sendMessage(live[:1], NewCertificateMessage(notarization))
	}
}

func (m *Machine) nominateChain(delayBound time.Duration) {
	anchor, _ := m.findNotarized(m.anchorView)
	block, isSelected := m.config.Chain.SelectNomination(m.clock.now, anchor.GetAnchor(), m.clock.now.Add(-delayBound))
	turn := &m.slotVoter.turn
	if !isSelected || m.anchorView >= turn.position {
		return
	}
	turn.hasNominated = true
	message := &NominationMessage{Nomination: Nomination{View: m.qualifyView(turn.position), Nominator: m.config.Self, AnchorView: m.anchorView, Block: block}}
	message.Nomination.Sign(m.config.Network.GenesisHash, m.signer)
	if notarization := m.views[m.anchorView].getNotarization(); notarization != nil {
		message.Certificates = append(message.Certificates, notarization)
	}
	m.peers[m.config.Self].latestNomination = &message.Nomination
	m.sendMessage(slices.Clone(m.epoch.Signers), message)
}

// voteForNomination accepts a block of any age: its finalization ends the turns, and regular votes resume.
func (m *Machine) voteForNomination(nomination *Nomination) {
	justification, isHeld := m.findNotarized(nomination.AnchorView)
	if !isHeld {
		return
	}
	checkpoint, verdict := m.config.Chain.EvaluateNomination(m.clock.now, justification.GetAnchor(), nomination.Block, nomination.Nominator, time.Time{})
	if verdict == VerdictAccepted {
		m.castSlotNotarizeVote(Candidate{slotvote.GetSlot(nomination.View.Number), checkpoint}, nomination.AnchorView)
	}
	if verdict != VerdictPending {
		m.peers[nomination.Nominator].latestNomination = nil
	}
}
