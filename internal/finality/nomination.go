package finality

import (
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// nominationRound holds the nominations of one view.
type nominationRound struct {
	// nominators is in priority order. It is nil unless this signer started the view as a tie-break view.
	nominators []protocol.MemberIndex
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
	// relay is the message for this signer's region, until it is sent. Relayed nominations have none.
	relay *NominationMessage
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

func (m *Machine) handleNomination(from protocol.MemberIndex, message *NominationMessage) {
	newCertificates := m.addPeerCertificates(message.Certificates)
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
	received := &receivedNomination{Nomination: nomination, sender: from, verdict: VerdictPending}
	if from == nomination.Nominator {
		// The region most likely holds the certificates that this signer already held.
		received.relay = &NominationMessage{nomination, newCertificates}
	}
	round.received = append(round.received, received)
	m.needsAdvance = true
}

// selectNominatedCandidate returns the best accepted nomination: at once if every nominator above it
// was rejected, and otherwise at the nomination deadline.
func (m *Machine) selectNominatedCandidate() (protocol.Checkpoint, bool) {
	round := &m.views[m.view].nominations
	if slices.Contains(round.nominators, m.config.Self) && round.findNomination(m.config.Self) == nil {
		m.nominateBlock(round)
	}
	canBeOutranked := false
	for _, nominator := range round.nominators {
		nomination := round.findNomination(nominator)
		if nomination != nil && nomination.verdict == VerdictPending {
			m.evaluateNomination(nomination)
		}
		if nomination == nil || nomination.verdict == VerdictPending {
			canBeOutranked = true
		} else if nomination.verdict == VerdictAccepted {
			if canBeOutranked && m.clock.elapsed < m.voter.nominationDeadline {
				break
			}
			round.followed = nomination
			return nomination.checkpoint, true
		}
	}
	return protocol.Checkpoint{}, false
}

func (m *Machine) nominateBlock(round *nominationRound) {
	justified, isJustified := m.findJustifiedAnchor(m.anchorView)
	if !isJustified {
		return
	}
	block, isSelected := m.config.Chain.SelectNomination(m.clock.now, justified.anchor, m.clock.now.Add(-m.delay.getBound()))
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
	m.send(slices.Clone(m.epoch.Signers), &NominationMessage{nomination, certificates})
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
	nomination.checkpoint, nomination.verdict = m.config.Chain.EvaluateNomination(m.clock.now, justified.anchor,
		nomination.Block, nomination.Nominator, m.clock.now.Add(-4*m.delay.getBound()))
	if nomination.verdict == VerdictAccepted && !justified.permits(nomination.checkpoint) {
		nomination.verdict = VerdictRejected
	}
	if nomination.relay != nil && nomination.verdict != VerdictRejected {
		m.send(slices.Clone(m.committee.getRegion(m.config.Self).signers), nomination.relay)
		nomination.relay = nil
	}
}
