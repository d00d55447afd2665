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
	// isTieBreak and nominationDeadline describe startedView.
	isTieBreak         bool
	nominationDeadline time.Duration
	// timeouts outlive their views, because a view that ends early can still leave finality behind.
	timeouts               []viewTimeout
	retransmissionDeadline time.Duration
	hasNewNotarization     bool
}

type viewTimeout struct {
	view     uint64
	deadline time.Duration
}

func (v *voterState) getDeadline(elapsed time.Duration) time.Duration {
	deadline := v.retransmissionDeadline
	if v.nominationDeadline > elapsed {
		deadline = min(deadline, v.nominationDeadline)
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
		m.tryNotarize()
		// Fewer disagreeing votes must not trigger a skip: lying signers alone could cast them.
		if state := m.views[m.view]; state != nil && !state.tallies[protocol.VoteNotarize].isQuorumReachable(m.epoch) &&
			m.castVote(protocol.Statement{Kind: protocol.VoteSkip, View: m.qualifyView(m.view)}) {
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
}

// castVote signs statement if the log permits it. It is the only place that signs a vote.
func (m *Machine) castVote(statement protocol.Statement) bool {
	if !m.log.permitsVote(statement) {
		return false
	}
	vote := protocol.SignVote(m.config.Network.GenesisHash, m.config.Self, m.signer, statement)
	m.logVote(vote)
	m.outgoingVotes = append(m.outgoingVotes, vote)
	m.voter.retransmissionDeadline = m.clock.elapsed + retransmissionInterval
	m.statistics.CastVoteCount++
	return true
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
	m.voter.startedView, m.voter.isTieBreak = m.view, m.view < m.getTieBreakEndView()
	m.statistics.StartedViewCount++
	timeout := m.getRegularTimeout()
	if m.voter.isTieBreak {
		m.statistics.TieBreakViewCount++
		timeout = 4 * m.delay.getBound()
		m.voter.nominationDeadline = m.clock.elapsed + 3*m.delay.getBound()/2
		m.getOrCreateView(m.view).nominations.nominators = m.selectNominators()
	}
	m.voter.timeouts = append(m.voter.timeouts, viewTimeout{m.view, m.clock.elapsed + timeout})
}

// tryNotarize also runs after a skip vote: the notarization may need this vote to end the view.
func (m *Machine) tryNotarize() {
	view := m.qualifyView(m.view)
	if _, hasVoted := m.log.votes[voteKey{protocol.VoteNotarize, view}]; hasVoted {
		return
	}
	selectCandidate := m.selectRegularCandidate
	if m.voter.isTieBreak {
		selectCandidate = m.selectNominatedCandidate
	}
	if candidate, isSelected := selectCandidate(); isSelected {
		m.castVote(protocol.Statement{Kind: protocol.VoteNotarize, View: view, Checkpoint: candidate})
	}
}

func (m *Machine) selectRegularCandidate() (protocol.Checkpoint, bool) {
	justified, isJustified := m.findJustifiedAnchor(m.anchorView)
	if !isJustified {
		return protocol.Checkpoint{}, false
	}
	candidate, isSelected := m.config.Chain.SelectCandidate(m.clock.now, justified.anchor)
	return candidate, isSelected && justified.permits(candidate)
}

func (m *Machine) handleTimeout(view uint64) {
	if view == m.view && m.castVote(protocol.Statement{Kind: protocol.VoteSkip, View: m.qualifyView(view)}) {
		m.statistics.TimeoutCount++
	}
	if endView := computeTieBreakEndView(view); m.finalView+1 < view && endView > m.getTieBreakEndView() {
		m.castVote(protocol.Statement{Kind: protocol.VoteTieBreak, View: m.qualifyView(endView)})
	}
}

// retransmitVotes queues the logged votes that can still matter. It runs only after an interval
// without a new vote, so a healthy signer sends none.
func (m *Machine) retransmitVotes() {
	m.voter.retransmissionDeadline = m.clock.elapsed + retransmissionInterval
	queueVote := func(kind protocol.VoteKind, number uint64) {
		if vote, isLogged := m.log.votes[voteKey{kind, m.qualifyView(number)}]; isLogged && !slices.Contains(m.outgoingVotes, vote) {
			m.outgoingVotes = append(m.outgoingVotes, vote)
			m.statistics.RetransmittedVoteCount++
		}
	}
	firstView := max(m.finalView, m.view-min(m.view, maxRetransmittedViewCount)) + 1
	for number := firstView; number <= m.view; number++ {
		for kind := range protocol.VoteTieBreak {
			queueVote(kind, number)
		}
	}
	if endView := computeTieBreakEndView(m.view); endView > m.getTieBreakEndView() && m.finalView+1 < m.view {
		queueVote(protocol.VoteTieBreak, endView)
	}
}

// flushVotes is the only path on which an own vote leaves the machine before it is counted.
func (m *Machine) flushVotes() {
	for votes := range slices.Chunk(m.outgoingVotes, maxMessageVoteCount) {
		message := &VoteMessage{Votes: votes}
		for _, vote := range votes {
			if state := m.views[vote.View.Number]; vote.Kind == protocol.VoteNotarize && state != nil && state.nominations.followed != nil {
				message.Citations = append(message.Citations, Citation{vote.View, state.nominations.followed.Nominator})
			}
		}
		m.output.SyncedMessages = append(m.output.SyncedMessages, protocol.Envelope{Recipients: slices.Clone(m.epoch.Signers), Message: message})
	}
	m.outgoingVotes = nil
}
