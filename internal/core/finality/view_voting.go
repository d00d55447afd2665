package finality

import (
	"slices"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// voterState holds the timers of a signer that may vote.
type voterState struct {
	// startedView is the latest view whose timers are set.
	startedView uint64
	// isTieBreak, tieBreakStartTime and voteDeadline describe startedView.
	isTieBreak        bool
	tieBreakStartTime time.Duration
	// voteDeadline ends the wait for a nomination or a tie-break certificate.
	voteDeadline time.Duration
	// requestedEndView is the highest own tie-break vote of startedView.
	requestedEndView uint64
	// timeouts outlive their views, because a view that ends early can still leave finality behind.
	timeouts               []viewTimeout
	retransmissionDeadline time.Duration
	hasNewNotarization     bool
	// failedView is the highest view with an own skip vote or a skip certificate.
	failedView uint64
	// hasRepeatedFailure means that a request for a long tie-break window is due.
	hasRepeatedFailure bool
}

type viewTimeout struct {
	view     uint64
	deadline time.Duration
}

func (v *voterState) getDeadline(elapsed time.Duration) time.Duration {
	deadline := v.retransmissionDeadline
	if v.voteDeadline > elapsed {
		deadline = min(deadline, v.voteDeadline)
	}
	for _, timeout := range v.timeouts {
		deadline = min(deadline, timeout.deadline)
	}
	return deadline
}

func (m *Machine) advanceVoting() {
	if m.clock.elapsed >= m.voter.retransmissionDeadline {
		m.retransmitVotes()
	}
	if m.voter.hasNewNotarization {
		m.voter.hasNewNotarization = false
		m.castFinalizeVotes()
	}
	if m.log.isViewOpen(m.qualifyView(m.view)) {
		if m.voter.startedView != m.view {
			m.startView()
		}
		// A signer that has not voted follows a tie-break certificate that arrives after the view's start.
		if !m.voter.isTieBreak && m.view < m.getTieBreakEndView() && !m.hasNotarizeVote() {
			m.startTieBreak()
		}
		m.tryNotarize()
		if m.isNotarizationUnreachable() && m.castSkipVote() {
			m.statistics.EarlySkipCount++
		}
	}
	m.voter.timeouts = slices.DeleteFunc(m.voter.timeouts, func(timeout viewTimeout) bool {
		isDue := m.clock.elapsed >= timeout.deadline
		if isDue {
			m.handleTimeout(timeout.view)
		}
		return isDue || timeout.view <= m.finalView
	})
	if m.voter.hasRepeatedFailure {
		m.voter.hasRepeatedFailure = false
		m.requestTieBreak(longWindow)
	}
}

// isNotarizationUnreachable reports whether the current view's votes are split so that no checkpoint
// reaches a quorum with the missing votes of all live signers. Byzantine signers alone cannot cause that,
// whether they vote or disconnect: it takes an honest signer that disagrees or is unreachable too.
func (m *Machine) isNotarizationUnreachable() bool {
	state := m.views[m.view]
	if state == nil || len(state.tallies[protocol.VoteNotarize].groups) < 2 {
		return false
	}
	votes, expectedCount := &state.tallies[protocol.VoteNotarize], 0
	for signerIndex, signer := range m.epoch.Signers {
		if votes.findGroup(signerIndex) == nil && m.isLive(signer) {
			expectedCount++
		}
	}
	// Without a quorum of live signers the view needs the others, which may be returning.
	if votes.voteCount+expectedCount < m.epoch.Quorum {
		expectedCount = len(m.epoch.Signers) - votes.voteCount
	}
	return votes.largestGroupSize+expectedCount < m.epoch.Quorum
}

func (m *Machine) castSkipVote() bool {
	isCast := m.castVote(protocol.Statement{Kind: protocol.VoteSkip, View: m.qualifyView(m.view)})
	if isCast {
		m.recordFailedView(m.view)
	}
	return isCast
}

// castFinalizeVotes covers past views too: their finalization may be the only one for a long time.
func (m *Machine) castFinalizeVotes() {
	for number := max(m.lowestView, m.finalView+1); number <= m.anchorView; number++ {
		if notarization := m.views[number].getNotarization(); notarization != nil {
			m.castVote(protocol.Statement{Kind: protocol.VoteFinalize, View: notarization.View, Checkpoint: notarization.Checkpoint})
		}
	}
}

func (m *Machine) startView() {
	if m.voter.startedView+1 == m.view { // A node that jumps is behind, which says nothing about Δ.
		m.delay.recordViewStart(m.clock.elapsed, m.view-m.finalView)
	}
	m.voter.startedView, m.voter.isTieBreak, m.voter.voteDeadline = m.view, false, 0
	m.statistics.StartedViewCount++
	m.voter.timeouts = append(m.voter.timeouts, viewTimeout{m.view, m.clock.elapsed + m.getRegularTimeout()})
	if m.view < m.getTieBreakEndView() {
		m.startTieBreak()
	} else if m.voter.requestedEndView > m.view {
		// The certificate for an own request is due together with the one that ended the last view.
		m.voter.voteDeadline = m.clock.elapsed + m.delay.getBound()/2
	}
	m.voter.requestedEndView = 0
	m.renewWindowIfSlow()
}

// startTieBreak makes the started view a tie-break view, and restarts its timeout.
func (m *Machine) startTieBreak() {
	m.voter.isTieBreak, m.voter.tieBreakStartTime = true, m.clock.elapsed
	m.statistics.TieBreakViewCount++
	if index := slices.IndexFunc(m.voter.timeouts, func(timeout viewTimeout) bool { return timeout.view == m.view }); index >= 0 {
		m.voter.timeouts[index].deadline = m.clock.elapsed + 4*m.delay.getBound()
	}
	round := &m.getOrCreateView(m.view).nominations
	round.nominators = m.selectNominators()
	round.isRelay = slices.Contains(slices.Concat(m.selectRegionalSigners(m.view, regionRelayCount)...), m.config.Self)
}

func (m *Machine) hasNotarizeVote() bool {
	_, hasVoted := m.log.votes[voteKey{protocol.VoteNotarize, m.qualifyView(m.view)}]
	return hasVoted
}

// tryNotarize also runs after a skip vote: the notarization may need this vote to end the view.
func (m *Machine) tryNotarize() {
	if m.hasNotarizeVote() {
		return
	}
	selectCandidate := m.selectRegularCandidate
	if m.voter.isTieBreak {
		selectCandidate = m.selectNominatedCandidate
	}
	if candidate, isSelected := selectCandidate(); isSelected {
		m.castVote(protocol.Statement{Kind: protocol.VoteNotarize, View: m.qualifyView(m.view), Checkpoint: candidate})
	}
}

func (m *Machine) selectRegularCandidate() (protocol.Checkpoint, bool) {
	justified, isJustified := m.findJustifiedAnchor(m.anchorView)
	if !isJustified || m.clock.elapsed < m.voter.voteDeadline {
		return protocol.Checkpoint{}, false
	}
	candidate, isSelected := m.config.Chain.SelectCandidate(m.clock.now, justified.anchor)
	return candidate, isSelected && justified.permitsCandidate(candidate)
}

func (m *Machine) handleTimeout(view uint64) {
	if view == m.view && m.castSkipVote() {
		m.statistics.TimeoutCount++
		m.requestTieBreak(shortWindow)
	}
	// Views that are notarized but never finalized fail without a skip certificate.
	m.voter.hasRepeatedFailure = m.voter.hasRepeatedFailure || m.finalView+1 < view
}

// retransmitVotes queues the logged votes that can still matter. It runs only after an interval
// without a new vote, so a healthy signer sends none.
func (m *Machine) retransmitVotes() {
	m.voter.retransmissionDeadline = m.clock.elapsed + retransmissionInterval
	firstView := max(m.finalView, m.view-min(m.view, maxRetransmittedViewCount)) + 1
	for number := firstView; number <= m.view; number++ {
		for kind := range protocol.VoteTieBreak {
			m.queueLoggedVote(kind, number)
		}
	}
	for _, window := range []tieBreakWindow{shortWindow, longWindow} {
		if endView := window.computeEndView(m.view); endView > m.getTieBreakEndView() {
			m.queueLoggedVote(protocol.VoteTieBreak, endView)
		}
	}
}

// admitViewVote reports whether vote is counted, and notes a certificate that it reveals.
func (m *Machine) admitViewVote(from protocol.MemberIndex, vote protocol.Vote) bool {
	number := vote.View.Number
	if number > m.view || (number == m.view && vote.Kind == protocol.VoteFinalize) {
		m.recordLag(from)
	}
	if number > m.view+maxFutureViewCount {
		m.statistics.FutureMessageDropCount++
		return false
	}
	return number >= m.lowestView && number+maxPastViewCount >= m.view
}
