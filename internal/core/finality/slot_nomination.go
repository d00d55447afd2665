package finality

import (
	"slices"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/core/slotvote"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// nominatorTurn is the last resort: one signer selects among the existing chains.
type nominatorTurn struct {
	isActive     bool
	position     uint64
	nominator    protocol.MemberIndex
	hasNominated bool
	// liveSigners were live at startedAt.
	liveSigners []protocol.MemberIndex
	startedAt   time.Duration
}

// followNominator votes only for the turn's nomination. Until that vote it raises no lock from before the turn, so an
// honest nominator knows every honest lock. From then on it does, since a far signer's vote can take longer than a turn.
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
	if m.slotVoter.history.GetLastVote().View.Number == turn.position {
		m.castSlotFinalizeVotes(0)
	} else {
		m.castSlotFinalizeVotes(turn.position)
	}
}

func (m *Machine) startNominatorTurn(position uint64) {
	live := slices.DeleteFunc(m.committee.computePriorityOrder(position), func(signer protocol.MemberIndex) bool { return !m.isLive(signer) })
	// A turn in which no quorum has voted says nothing about Δ: a connected signer may be unable to vote.
	if m.countVotersSince(m.slotVoter.turn.startedAt) >= m.epoch.Quorum {
		m.slotVoter.failedTurnCount++
		m.delay.recordViewStart(m.clock.elapsed, m.slotVoter.failedTurnCount)
	}
	m.slotVoter.turn = nominatorTurn{isActive: true, position: position, nominator: live[0], liveSigners: live, startedAt: m.clock.elapsed}
	if len(live) >= m.epoch.Quorum {
		m.statistics.TieBreakViewCount++
	}
	if notarization := m.views[m.anchorView].getNotarization(); notarization != nil {
		m.sendMessage(live[:1], NewCertificateMessage(notarization))
	}
}

func (m *Machine) recordIfStallVote(vote protocol.Vote) {
	if slot := slotvote.GetSlot(vote.View.Number); m.slotVoter.pacer.IsStallSlot(slot) {
		m.peers[vote.Signer].stallSlot = max(m.peers[vote.Signer].stallSlot, slot)
	}
}

// isStallOlderThanStart reports whether other signers have kept running since the last finalization: one
// of them nominates, or more than can be Byzantine have voted between it and this signer's start.
func (m *Machine) isStallOlderThanStart() bool {
	voterCount := 0
	for _, signer := range m.epoch.Signers {
		peer := &m.peers[signer]
		if peer.latestNomination != nil && peer.latestNomination.View.Compare(m.qualifyView(m.finalView)) > 0 {
			return true
		}
		if peer.stallSlot > 0 && m.slotVoter.pacer.IsStallSlot(peer.stallSlot) {
			voterCount++
		}
	}
	return voterCount > len(m.epoch.Signers)-m.epoch.Quorum
}

// countVotersSince counts this signer, and those from which a notarize or finalize vote arrived after since. A signer
// whose last vote has no certificate repeats it, so it counts even if the turns are too short for new ones.
func (m *Machine) countVotersSince(since time.Duration) (count int) {
	for _, signer := range m.epoch.Signers {
		if signer == m.config.Self || m.peers[signer].votedAt > since {
			count++
		}
	}
	return count
}

// resetDelayIfSignerReturned shortens the turns for a signer whose absence may have made them fail. Each signer
// can do that once per stall, so Byzantine ones cannot keep Δ low.
func (m *Machine) resetDelayIfSignerReturned() {
	voter := m.slotVoter
	if !voter.turn.isActive || m.delay.raiseCount == 0 {
		return
	}
	for _, signer := range m.epoch.Signers {
		if m.isLive(signer) && !slices.Contains(voter.turn.liveSigners, signer) && !slices.Contains(voter.returnedSigners, signer) {
			voter.returnedSigners = append(voter.returnedSigners, signer)
			m.delay.raiseCount, voter.failedTurnCount = 0, 0
		}
	}
}

func (m *Machine) countLiveSigners() (count int) {
	for _, signer := range m.epoch.Signers {
		if m.isLive(signer) {
			count++
		}
	}
	return count
}

// nominateChain does nothing while no quorum is live. Nobody forwards a nomination, so it could not get a certificate,
// and each vote for it would stay in a vote log until the stall ends.
func (m *Machine) nominateChain(delayBound time.Duration) {
	if m.countLiveSigners() < m.epoch.Quorum {
		return
	}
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
