package finality

import (
	"slices"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/core/slotvote"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// SlotChain is the signer's view of the DAG and the ledger.
type SlotChain interface {
	// SelectVotes returns the votes that are ready. Every checkpoint is validated, executed and within the caps.
	SelectVotes(now time.Time, request VoteRequest) VoteSelection
	// Extends is a slotvote.Ancestry.
	Extends(block, ancestor protocol.Hash) bool
	// GetBlockDelayBound returns Δ for the delivery of blocks, which is at least networkDelayBound.
	GetBlockDelayBound(now time.Time, networkDelayBound time.Duration) time.Duration
}

// VoteRequest describes the votes that a signer could cast. It is comparable.
type VoteRequest struct {
	Anchor protocol.Anchor
	// AfterSlot is below the slot of every candidate.
	AfterSlot protocol.Slot
}

// VoteSelection is the response to a VoteRequest.
type VoteSelection struct {
	// Candidates are on one chain through the block that Justification notarizes, in ascending order of slot.
	Candidates    []Candidate
	Justification protocol.View
	// RetryAt is when the selection may change without any event.
	RetryAt time.Time
}

// Candidate is a checkpoint with the slot of its position. That is the slot of its block, or of a
// descendant that a cap excludes.
type Candidate struct {
	Slot       protocol.Slot
	Checkpoint protocol.Checkpoint
}

// slotVoter is the state of a signer in an epoch.
type slotVoter struct {
	history *slotvote.History
	pacer   slotvote.Pacer
	// adoptedLock is the highest finalize vote that an override may have taken from a peer, without its notarization.
	// It raises the lock only up to the anchor: a quorum has logged the notarization of a finalized position, and
	// a lock above every notarization would bar all notarize votes.
	adoptedLock uint64
	// unfinalized has the notarized positions above the last finalization, in ascending order.
	unfinalized []uint64
	// checkedAnchor is the highest anchor that detectConflict has compared with its predecessor.
	checkedAnchor protocol.Anchor
	// requestedView is the highest view that a signer needs in order to vote again.
	requestedView uint64
	// nextGrantTime follows the last grant, and the entry into enteredView, by viewChangeInterval.
	nextGrantTime time.Duration
	enteredView   uint64
	turn          nominatorTurn
	// failedTurnCount counts the nominators' turns since the last finalization.
	failedTurnCount uint64
	// returnedSigners have reset the raise of Δ since the last finalization.
	returnedSigners []protocol.MemberIndex
	// deadline is the next timer, and maintenanceDeadline the next periodic work.
	deadline, maintenanceDeadline time.Duration
	nextPruningTime, noticeSentAt time.Duration
}

func (m *Machine) newSlotVoter() *slotVoter {
	voter := &slotVoter{history: slotvote.NewHistory(m.config.SlotChain.Extends), pacer: slotvote.NewPacer(m.config.Network, m.clock.now)}
	if m.transition != nil {
		voter.pacer.RecordProgress(m.clock.now, m.transition.Checkpoint.Slot)
	}
	for key, vote := range m.log.votes {
		if key.view.Epoch == m.epoch.Number {
			voter.recordVote(vote.Statement, m.log.isAdoptable(key.view))
		}
	}
	return voter
}

func (v *slotVoter) recordVote(vote protocol.Statement, mayBeAdopted bool) {
	if mayBeAdopted && vote.Kind == protocol.VoteFinalize {
		v.adoptedLock = max(v.adoptedLock, vote.View.Number)
	} else {
		v.history.RecordVote(vote)
	}
}

func (v *slotVoter) applyAdoptedLock(anchorPosition uint64) {
	v.history.RaiseLock(min(v.adoptedLock, anchorPosition))
}

func (m *Machine) recordSlotCertificate(certificate *protocol.Certificate) {
	voter, position := m.slotVoter, certificate.View.Number
	switch certificate.Kind {
	case protocol.VoteNotarize:
		index, _ := slices.BinarySearch(voter.unfinalized, position)
		voter.unfinalized = slices.Insert(voter.unfinalized, index, position)
	case protocol.VoteFinalize:
		voter.pacer.RecordProgress(m.clock.now, slotvote.GetSlot(position))
		voter.failedTurnCount, voter.returnedSigners = 0, nil
	}
	if view := slotvote.GetView(m.view); view > voter.enteredView {
		voter.enteredView, voter.nextGrantTime = view, m.clock.elapsed+viewChangeInterval
	}
	firstIndex, _ := slices.BinarySearch(voter.unfinalized, max(m.finalView+1, m.lowestView))
	voter.unfinalized = slices.Delete(voter.unfinalized, 0, firstIndex)
	voter.history.ForgetVotesBelow(m.lowestView)
}

func (m *Machine) advanceSlotVoting() {
	voter := m.slotVoter
	voter.applyAdoptedLock(m.anchorView)
	if m.clock.elapsed >= voter.maintenanceDeadline {
		voter.maintenanceDeadline = m.clock.elapsed + retransmissionInterval
		m.retransmitSlotVotes()
		m.requestViewIfBlocked()
		m.resetDelayIfSignerReturned()
	}
	voter.deadline = voter.maintenanceDeadline
	if !m.log.isViewOpen(m.qualifyView(m.view)) {
		return
	}
	voter.history.RaiseLock(m.log.getLowestLock(m.epoch.Number))
	if view := slotvote.GetView(m.view); view < voter.requestedView {
		m.castVote(protocol.Statement{Kind: protocol.VoteSkip, View: m.qualifyView(slotvote.GetSkipPosition(view))})
	}
	delayBound := m.config.SlotChain.GetBlockDelayBound(m.clock.now, m.delay.getBound())
	if m.isStallOlderThanStart() {
		voter.pacer.JoinStall()
	}
	timers, isAgreed := m.agreeOnTurns(delayBound)
	turnSlot, nextTurnSlot := voter.pacer.GetNominatorTurn(m.clock.now, timers.DelayBound)
	m.scheduleSlotVoting(m.config.Network.GetSlotTime(nextTurnSlot))
	if voter.turn.isActive = isAgreed && turnSlot > timers.TimeoutSlot; voter.turn.isActive {
		m.followNominator(turnSlot, timers.DelayBound)
		return
	}
	m.detectConflict()
	m.castSlotFinalizeVotes(0)
	selection := m.config.SlotChain.SelectVotes(m.clock.now, m.buildVoteRequest())
	m.scheduleSlotVoting(selection.RetryAt)
	m.castSelectedVotes(selection, delayBound)
}

func (m *Machine) scheduleSlotVoting(deadline time.Time) {
	if waitTime := deadline.Sub(m.clock.now); waitTime > 0 {
		m.slotVoter.deadline = min(m.slotVoter.deadline, m.clock.elapsed+waitTime)
	}
}

func (m *Machine) buildVoteRequest() VoteRequest {
	history := m.slotVoter.history
	anchor, _ := m.findNotarized(m.anchorView)
	request := VoteRequest{Anchor: anchor.GetAnchor()}
	if highest := max(m.anchorView, history.GetLastVote().View.Number); slotvote.GetView(highest) == slotvote.GetView(m.view) {
		request.AfterSlot = slotvote.GetSlot(highest)
	} else if last := history.GetLastVote(); last.Checkpoint.Slot > 0 && last.Checkpoint.Slot <= m.config.Network.GetSlotAt(m.clock.now) {
		request.AfterSlot = last.Checkpoint.Slot - 1 // A vote for an ancestor would bar the finalize vote for that block.
	}
	return request
}

// castSelectedVotes delays a vote that conflicts with the last one, which may still be finalized.
func (m *Machine) castSelectedVotes(selection VoteSelection, delayBound time.Duration) {
	if len(selection.Candidates) == 0 {
		return
	}
	extends, last := m.config.SlotChain.Extends, m.slotVoter.history.GetLastVote()
	if last.View.Number > m.anchorView && !extends(selection.Candidates[0].Checkpoint.Block, last.Checkpoint.Block) {
		anchor, _ := m.findNotarized(m.anchorView)
		switchTime := m.slotVoter.pacer.GetSwitchTime(extends(last.Checkpoint.Block, anchor.Checkpoint.Block), delayBound)
		if m.clock.now.Before(switchTime) {
			m.scheduleSlotVoting(switchTime)
			return
		}
	}
	for _, candidate := range selection.Candidates {
		m.castSlotNotarizeVote(candidate, selection.Justification.Number)
	}
}

// castSlotNotarizeVote is the only path to a notarize vote.
func (m *Machine) castSlotNotarizeVote(candidate Candidate, justifiedPosition uint64) {
	position := slotvote.PackPosition(slotvote.GetView(m.view), candidate.Slot)
	vote := protocol.Statement{Kind: protocol.VoteNotarize, View: m.qualifyView(position), Checkpoint: candidate.Checkpoint}
	justification, isHeld := m.findNotarized(justifiedPosition)
	if isHeld && m.slotVoter.history.PermitsNotarize(vote, justification) {
		m.castVote(vote)
		m.slotVoter.pacer.RecordVote(m.clock.now)
	}
}

// castSlotFinalizeVotes is the only path to a finalize vote. It covers the notarizations from firstPosition on.
func (m *Machine) castSlotFinalizeVotes(firstPosition uint64) {
	for _, position := range m.slotVoter.unfinalized {
		vote, _ := m.findNotarized(position)
		vote.Kind = protocol.VoteFinalize
		if position >= firstPosition && !m.log.hasVote(vote) && m.slotVoter.history.PermitsFinalize(vote) {
			m.castVote(vote)
		}
	}
}

// detectConflict compares each new anchor with the previous one, once its block is held.
func (m *Machine) detectConflict() {
	voter, extends := m.slotVoter, m.config.SlotChain.Extends
	if voter.checkedAnchor.View.Number == m.anchorView {
		return
	}
	notarization := m.views[m.anchorView].getNotarization()
	block, previous := notarization.Checkpoint.Block, voter.checkedAnchor.Block
	if !extends(block, block) {
		return
	}
	voter.checkedAnchor = notarization.GetAnchor()
	if extends(previous, previous) && !extends(block, previous) && !extends(previous, block) {
		m.statistics.ConflictCount++
	}
}

// retransmitSlotVotes queues the latest own votes that have been without a certificate for an interval.
func (m *Machine) retransmitSlotVotes() {
	lastSlot := m.config.Network.GetSlotAt(m.clock.now.Add(-retransmissionInterval))
	if last := m.slotVoter.history.GetLastVote().View.Number; last > m.anchorView && slotvote.GetSlot(last) < lastSlot {
		m.queueLoggedVote(protocol.VoteNotarize, last)
	}
	if lock := m.slotVoter.history.GetLock(); lock > m.finalView && slotvote.GetSlot(lock) < lastSlot {
		m.queueLoggedVote(protocol.VoteFinalize, lock)
	}
	m.queueLoggedVote(protocol.VoteSkip, slotvote.GetSkipPosition(slotvote.GetView(m.view)))
}
