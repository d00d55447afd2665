package finality

import (
	"slices"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// nominationRound holds the nominations of one view.
type nominationRound struct {
	// nominators is in priority order. It is nil unless this signer started the view as a tie-break view.
	nominators []protocol.MemberIndex
	// isRelay means that this signer relays the view's nominations to its region.
	isRelay bool
	// received has the first nomination of each signer.
	received []*receivedNomination
	// followed is the nomination that the own notarize vote follows.
	followed *receivedNomination
	// cited has the nominators that notarize votes cite. Each vote adds at most one.
	cited []protocol.MemberIndex
}

type receivedNomination struct {
	Nomination
	sender     protocol.MemberIndex
	verdict    Verdict
	checkpoint protocol.Checkpoint // Set with VerdictAccepted.
	// isRelayDue means that the nominator itself sent it, and that this signer has not relayed it.
	isRelayDue bool
}

func (r *nominationRound) findNomination(nominator protocol.MemberIndex) *receivedNomination {
	for _, nomination := range r.received {
		if nomination.Nominator == nominator {
			return nomination
		}
	}
	return nil
}

func (r *nominationRound) recordCitation(view protocol.View, citations []Citation) {
	index := slices.IndexFunc(citations, func(citation Citation) bool { return citation.View == view })
	if index >= 0 && !slices.Contains(r.cited, citations[index].Nominator) {
		r.cited = append(r.cited, citations[index].Nominator)
	}
}

func (m *Machine) handleViewNomination(from protocol.MemberIndex, message *NominationMessage) {
	nomination, number := message.Nomination, message.Nomination.View.Number
	if !m.isSigner || nomination.View.Epoch != m.epoch.Number || number < m.view {
		return
	}
	if number > m.view || number >= m.getTieBreakEndView() {
		m.recordLag(from)
	}
	if number > m.view+maxFutureViewCount {
		m.statistics.FutureMessageDropCount++
		return
	}
	round := &m.getOrCreateView(number).nominations
	if round.findNomination(nomination.Nominator) != nil {
		return
	}
	round.received = append(round.received, &receivedNomination{
		Nomination: nomination, sender: from, verdict: VerdictPending, isRelayDue: from == nomination.Nominator,
	})
	m.needsAdvance = true
}

// selectNominatedCandidate returns the best accepted nomination: at once if every nominator above it
// is rejected or unreachable, and otherwise 2Δ into the view, or 3Δ if one of them lacks only data.
func (m *Machine) selectNominatedCandidate() (protocol.Checkpoint, bool) {
	round := &m.views[m.view].nominations
	if slices.Contains(round.nominators, m.config.Self) && round.findNomination(m.config.Self) == nil {
		m.nominateBlock(round)
	}
	var waitDuration time.Duration
	for _, nominator := range round.nominators {
		nomination := round.findNomination(nominator)
		if nomination != nil && nomination.verdict == VerdictPending {
			m.evaluateNomination(nomination)
		}
		switch {
		case nomination == nil && m.isLive(nominator):
			waitDuration = max(waitDuration, 2*m.delay.getBound()) // Its view may start Δ later.
		case nomination == nil || nomination.verdict == VerdictRejected:
		case nomination.verdict == VerdictPending: // The others may hold its block, and a fetch takes 2Δ.
			waitDuration = 3 * m.delay.getBound()
		case m.clock.elapsed < m.voter.tieBreakStartTime+waitDuration:
			m.voter.voteDeadline = m.voter.tieBreakStartTime + waitDuration
			return protocol.Checkpoint{}, false
		default:
			round.followed = nomination
			return nomination.checkpoint, true
		}
	}
	return protocol.Checkpoint{}, false
}

// computeExtraHoldTime returns 3Δ for each of up to two skipped views after anchorView. A block that
// Byzantine members showed to few signers takes about 6Δ to reach all, so after a failure nominators choose an older
// one. Voters allow twice that on any network, for a nominator that is itself still fetching.
func (m *Machine) computeExtraHoldTime(anchorView uint64) time.Duration {
	const maxSkippedCount = 2
	return 3 * m.delay.getBound() * time.Duration(min(m.view-anchorView-1, maxSkippedCount))
}

func (m *Machine) nominateBlock(round *nominationRound) {
	justified, isJustified := m.findJustifiedAnchor(m.anchorView)
	if !isJustified {
		return
	}
	heldSince := m.clock.now.Add(-m.delay.getBound())
	if m.delay.isNetworkSlow() { // On a fast one, the older block costs as much as it saves (journal/byzantine-latency.md).
		heldSince = heldSince.Add(-m.computeExtraHoldTime(m.anchorView))
	}
	block, isSelected := m.config.Chain.SelectNomination(m.clock.now, justified.anchor, heldSince)
	if !isSelected {
		return
	}
	nomination := Nomination{View: m.qualifyView(m.view), Nominator: m.config.Self, AnchorView: m.anchorView, Block: block}
	nomination.Sign(m.config.Network.GenesisHash, m.signer)
	round.received = append(round.received, &receivedNomination{Nomination: nomination, sender: m.config.Self, verdict: VerdictPending})
	var certificates []*protocol.Certificate
	if notarization := m.views[m.anchorView].getNotarization(); notarization != nil {
		certificates = append(certificates, notarization)
	}
	certificates = m.appendSkipCertificates(certificates, max(m.anchorView+1, m.view-min(m.view, maxAttachedSkipCount)))
	// Nearly every signer holds the certificates. The forwarders pass on a notarization that Byzantine members
	// completed for this signer alone.
	forwarders := slices.Concat(m.GetForwarders(m.anchorView)...)
	others := slices.DeleteFunc(slices.Clone(m.epoch.Signers), func(signer protocol.MemberIndex) bool { return slices.Contains(forwarders, signer) })
	m.sendMessage(forwarders, &NominationMessage{nomination, certificates})
	m.sendMessage(others, &NominationMessage{Nomination: nomination})
}

// evaluateNomination updates the verdict, and relays a nomination that this signer might follow. It is
// not called for those below an accepted one, so most nominations are never executed or relayed.
func (m *Machine) evaluateNomination(nomination *receivedNomination) {
	justified, isJustified := m.findJustifiedAnchor(nomination.AnchorView)
	if !isJustified {
		if nomination.AnchorView < m.finalView {
			nomination.verdict = VerdictRejected
		} else {
			m.recordLag(nomination.sender)
		}
		return
	}
	heldSince := m.clock.now.Add(-4*m.delay.getBound() - 2*m.computeExtraHoldTime(nomination.AnchorView))
	nomination.checkpoint, nomination.verdict = m.config.Chain.EvaluateNomination(m.clock.now, justified.anchor, nomination.Block, nomination.Nominator, heldSince)
	if nomination.verdict == VerdictAccepted && !justified.permitsCandidate(nomination.checkpoint) {
		nomination.verdict = VerdictRejected
	}
	if nomination.isRelayDue && m.views[m.view].nominations.isRelay && nomination.verdict != VerdictRejected {
		m.sendMessage(slices.Clone(m.committee.getRegion(m.config.Self).signers), &NominationMessage{Nomination: nomination.Nomination})
		nomination.isRelayDue = false
	}
}
