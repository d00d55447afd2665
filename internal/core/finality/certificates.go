package finality

import (
	"maps"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// viewState is what a node has received for one view.
type viewState struct {
	// certificates and tallies are indexed by the kinds notarize, finalize and skip.
	certificates [protocol.VoteTieBreak]*protocol.Certificate
	tallies      [protocol.VoteTieBreak]tally
}

// getNotarization returns proof that the view is notarized, or nil. A finalization is such proof,
// because an honest signer casts finalize only on a notarization.
func (s *viewState) getNotarization() *protocol.Certificate {
	if s == nil {
		return nil
	}
	if finalization := s.certificates[protocol.VoteFinalize]; finalization != nil {
		return finalization
	}
	return s.certificates[protocol.VoteNotarize]
}

func (s *viewState) getSkipCertificate() *protocol.Certificate {
	if s == nil {
		return nil
	}
	return s.certificates[protocol.VoteSkip]
}

func (m *Machine) getOrCreateView(number uint64) *viewState {
	state := m.views[number]
	if state == nil {
		state = &viewState{}
		m.views[number] = state
	}
	return state
}

// certificateSource decides whether a new certificate is logged and forwarded.
type certificateSource uint8

const (
	sourceLog   certificateSource = iota // Neither.
	sourceLocal                          // Logged.
	sourcePeer                           // Logged and forwarded. Includes those assembled from votes.
)

func (m *Machine) addPeerCertificates(certificates []*protocol.Certificate) {
	for _, certificate := range certificates {
		m.addCertificate(certificate, sourcePeer)
	}
}

func (m *Machine) addCertificate(certificate *protocol.Certificate, source certificateSource) {
	if certificate.View.Epoch > m.epoch.Number {
		return // The machine cannot store it, and its output would make the vote filter drop the votes for it.
	}
	// No verifier has checked a certificate that was assembled from votes or read from the log.
	if certificate.View.Epoch == m.epoch.Number && m.config.Network.GetProvenEpochs().CheckFinalization(certificate.Statement) != nil {
		return
	}
	if certificate.Kind.HasCheckpoint() && m.announced.addStatement(certificate.Statement) {
		m.output.Certificates = append(m.output.Certificates, certificate)
	}
	isStored := certificate.View.Epoch == m.epoch.Number && m.storeCertificate(certificate)
	if isStored || !m.isResumed {
		m.checkOwnSignature(certificate)
	}
	if !isStored {
		return
	}
	// A signer logs every certificate, so each vote follows its justification in the log.
	if m.isSigner && source != sourceLog {
		m.appendRecord(encodeCertificateRecord(certificate))
	}
	if m.isSigner && source == sourcePeer && certificate.View.Number+maxForwardedViewAge >= m.view {
		m.forwardCertificate(certificate)
	}
}

func (m *Machine) storeCertificate(certificate *protocol.Certificate) bool {
	number := certificate.View.Number
	if certificate.Kind == protocol.VoteTieBreak || number <= m.finalView || (number < m.lowestView && certificate.Kind != protocol.VoteFinalize) {
		return false
	}
	state := m.getOrCreateView(number)
	if state.certificates[certificate.Kind] != nil {
		return false
	}
	state.certificates[certificate.Kind] = certificate
	for _, signature := range certificate.Signatures {
		m.detectDoubleVote(state, protocol.Vote{Statement: certificate.Statement, VoteSignature: signature})
	}
	if certificate.Kind == protocol.VoteSkip {
		m.statistics.SkippedViewCount++
	} else {
		m.anchorView = max(m.anchorView, number)
	}
	if certificate.Kind == protocol.VoteFinalize {
		m.final, m.finalView = certificate, number
		m.statistics.FinalizationCount++
		m.delay.recordFinalization(m.clock.elapsed)
		m.pull.finalizationDeadline = never
	}
	m.updateViews(number)
	m.recordSlotCertificate(certificate)
	return true
}

// updateViews restores the invariants of the view numbers after certifiedView gained a certificate.
func (m *Machine) updateViews(certifiedView uint64) {
	if certifiedView >= m.view {
		m.view = certifiedView + 1
		m.pull.lagDeadline = never
	}
	m.lowestView = max(m.finalView, m.anchorView-min(m.anchorView, maxRetainedViewCount))
	maps.DeleteFunc(m.views, func(number uint64, _ *viewState) bool { return number < m.lowestView })
	m.recordProgress()
}

// findNotarized returns the statement that a held certificate notarizes at position. Position 0 is the start of the epoch.
func (m *Machine) findNotarized(position uint64) (protocol.Statement, bool) {
	if position == 0 {
		start := protocol.Statement{View: m.qualifyView(0), Checkpoint: protocol.Checkpoint{Block: m.config.Network.GenesisHash}}
		if m.transition != nil {
			start.Checkpoint = protocol.Checkpoint{Block: m.transition.Checkpoint.Block, Slot: m.transition.Checkpoint.Slot}
		}
		return start, true
	}
	if notarization := m.views[position].getNotarization(); notarization != nil {
		return notarization.Statement, true
	}
	return protocol.Statement{}, false
}

// statementSet remembers the latest maxAnnouncedCount statements.
type statementSet struct {
	members     map[protocol.Statement]struct{}
	ring        []protocol.Statement
	oldestIndex int
}

// addStatement reports whether statement is new.
func (s *statementSet) addStatement(statement protocol.Statement) bool {
	if _, isMember := s.members[statement]; isMember {
		return false
	}
	if s.members == nil {
		s.members = map[protocol.Statement]struct{}{}
	}
	s.members[statement] = struct{}{}
	if len(s.ring) < maxAnnouncedCount {
		s.ring = append(s.ring, statement)
		return true
	}
	delete(s.members, s.ring[s.oldestIndex])
	s.ring[s.oldestIndex], s.oldestIndex = statement, (s.oldestIndex+1)%maxAnnouncedCount
	return true
}
