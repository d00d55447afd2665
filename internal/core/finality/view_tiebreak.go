package finality

import "github.com/lindqvist-cooperative/ledger/internal/protocol"

// tieBreakWindow is a length of tie-break windows. Their ends are multiples of alignment, so signers
// that vote a few views apart usually name the same one.
type tieBreakWindow struct{ viewCount, alignment uint64 }

var (
	// shortWindow follows one timeout. It prevents a second failure in a row, and costs a healthy
	// network only a few seconds of tie-break views.
	shortWindow = tieBreakWindow{viewCount: 16, alignment: 8}
	// longWindow follows repeated failures, which indicate Byzantine producers or a slow network.
	longWindow = tieBreakWindow{viewCount: tieBreakWindowViewCount, alignment: tieBreakWindowViewCount / 4}
)

// computeEndView returns the first view after the window that a failure of view asks for.
func (w tieBreakWindow) computeEndView(view uint64) uint64 {
	return (view+1)/w.alignment*w.alignment + w.viewCount
}

// permitsEndView reports whether a signer near view can have asked for endView.
func (w tieBreakWindow) permitsEndView(view, endView uint64) bool {
	return endView%w.alignment == 0 && endView >= w.computeEndView(view-min(view, maxPastViewCount)) &&
		endView <= w.computeEndView(view+maxFutureViewCount)
}

// requestTieBreak votes for a window that starts now. A view that failed earlier must not determine
// its end: early skips can pass a whole window within one timeout.
func (m *Machine) requestTieBreak(window tieBreakWindow) {
	if endView := window.computeEndView(m.view); endView > m.getTieBreakEndView() {
		m.voter.requestedEndView = max(m.voter.requestedEndView, endView)
		if !m.castVote(protocol.Statement{Kind: protocol.VoteTieBreak, View: m.qualifyView(endView)}) {
			m.queueLoggedVote(protocol.VoteTieBreak, endView) // A signer that keeps voting never retransmits.
		}
	}
}

// renewWindowIfSlow keeps a long window open on a network whose regular views split even without faults.
// It neither resends the vote nor waits for the certificate, because the other signers may measure less.
func (m *Machine) renewWindowIfSlow() {
	if m.delay.isNetworkSlow() && m.view+windowRenewalViewCount > m.getTieBreakEndView() {
		m.castVote(protocol.Statement{Kind: protocol.VoteTieBreak, View: m.qualifyView(longWindow.computeEndView(m.view))})
	}
}

// recordFailedView notes an own skip vote or a skip certificate for view.
func (m *Machine) recordFailedView(view uint64) {
	if previous := m.voter.failedView; view > previous {
		m.voter.failedView = view
		m.voter.hasRepeatedFailure = m.voter.hasRepeatedFailure || (previous > 0 && view-previous <= repeatedFailureViewCount)
	}
}

func (m *Machine) selectTieBreakTally(endView uint64) *tally {
	if endView > longWindow.computeEndView(m.view+maxFutureViewCount) {
		m.statistics.FutureMessageDropCount++
		return nil
	}
	isPermitted := shortWindow.permitsEndView(m.view, endView) || longWindow.permitsEndView(m.view, endView)
	if !isPermitted || endView <= max(m.view, m.getTieBreakEndView()) {
		return nil
	}
	if m.tieBreakTallies[endView] == nil {
		m.tieBreakTallies[endView] = &tally{}
	}
	return m.tieBreakTallies[endView]
}

func (m *Machine) getTieBreakEndView() uint64 {
	if m.tieBreak == nil {
		return 0
	}
	return m.tieBreak.View.Number
}
