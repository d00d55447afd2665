package finality

import (
	"slices"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// pullState schedules certificate requests. Any of its three deadlines triggers one.
type pullState struct {
	// silenceDeadline passes when no new certificate arrives for a view's timeout.
	silenceDeadline time.Duration
	// finalizationDeadline passes when a notarization stays above the last finalization.
	finalizationDeadline time.Duration
	// lagDeadline passes when a message has revealed a missing certificate and the view is unchanged.
	lagDeadline time.Duration
	// informedPeer sent that message, if hasInformedPeer.
	informedPeer    protocol.MemberIndex
	hasInformedPeer bool
	nextRequestTime time.Duration
}

func (p *pullState) getDeadline() time.Duration {
	return max(p.nextRequestTime, min(p.silenceDeadline, p.finalizationDeadline, p.lagDeadline))
}

// recordProgress updates the timers after a new certificate or epoch.
func (m *Machine) recordProgress() {
	m.needsAdvance = true
	m.pull.silenceDeadline = m.clock.elapsed + m.getRegularTimeout() + protocol.IdleInterval
	if m.anchorView > m.finalView {
		m.pull.finalizationDeadline = min(m.pull.finalizationDeadline, m.clock.elapsed+3*m.delay.getBound())
	}
}

// recordLag schedules a request to peer. The delay lets votes that are in flight make it unnecessary.
func (m *Machine) recordLag(peer protocol.MemberIndex) {
	if m.pull.lagDeadline == never {
		m.pull.lagDeadline = m.clock.elapsed + m.delay.getBound()
		m.pull.informedPeer, m.pull.hasInformedPeer = peer, true
	}
}

// advancePull asks two peers. One rotates through all signers, so Byzantine members cannot capture the requests.
func (m *Machine) advancePull() {
	if m.clock.elapsed >= m.pull.getDeadline() {
		recipients := m.appendLiveSigner(nil, m.epoch.Signers)
		if !m.pull.hasInformedPeer {
			recipients = m.appendLiveSigner(recipients, m.committee.getRegion(m.config.Self).signers)
		} else if !slices.Contains(recipients, m.pull.informedPeer) {
			recipients = append(recipients, m.pull.informedPeer)
		}
		m.sendMessage(recipients, &CertificateRequest{Progress: m.getProgress()})
		m.statistics.CertificateRequestCount++
		m.pull.lagDeadline, m.pull.hasInformedPeer = never, false
		m.pull.nextRequestTime = m.clock.elapsed + requestRetryInterval
	}
}

// appendLiveSigner appends the next live one of signers, in an order that starts differently for each node.
func (m *Machine) appendLiveSigner(recipients, signers []protocol.MemberIndex) []protocol.MemberIndex {
	firstTurn := uint64(m.config.Self) + m.statistics.CertificateRequestCount
	for offset := range uint64(len(signers)) {
		signer := signers[(firstTurn+offset)%uint64(len(signers))]
		if signer != m.config.Self && !slices.Contains(recipients, signer) && m.isLive(signer) {
			return append(recipients, signer)
		}
	}
	return recipients
}

func (m *Machine) getProgress() Progress {
	return Progress{m.qualifyView(m.view), m.finalView, m.anchorView, m.view, 0}
}

// admitRequest applies minRequestInterval to one peer's requests of one type.
func (m *Machine) admitRequest(nextTime *time.Duration) bool {
	if m.clock.elapsed < *nextTime {
		m.statistics.RequestDropCount++
		return false
	}
	*nextTime = m.clock.elapsed + minRequestInterval
	return true
}

func (m *Machine) handleCertificateRequest(from protocol.MemberIndex, request *CertificateRequest) {
	if !m.admitRequest(&m.peers[from].nextRequestTime) {
		return
	}
	if certificates := m.collectMissingCertificates(request.Progress, m.epoch.IsSigner(from)); len(certificates) > 0 {
		m.sendMessage([]protocol.MemberIndex{from}, NewCertificateMessage(certificates...))
	}
}

// collectMissingCertificates returns the held certificates that advance a peer with progress.
// includesSkips adds the skip and tie-break certificates.
func (m *Machine) collectMissingCertificates(progress Progress, includesSkips bool) (certificates []*protocol.Certificate) {
	if progress.View.Epoch > m.epoch.Number {
		return nil
	}
	if progress.View.Epoch < m.epoch.Number {
		// A peer can verify the transition of its own epoch. Anything later tells it to catch up.
		if m.transition != nil && (m.final == nil || m.transition.View.Epoch == progress.View.Epoch) {
			return append(certificates, m.transition)
		}
		return append(certificates, m.final)
	}
	if m.finalView > progress.FinalView {
		certificates = append(certificates, m.final)
	}
	if m.anchorView > max(progress.AnchorView, m.finalView) {
		certificates = append(certificates, m.views[m.anchorView].getNotarization())
	}
	if !includesSkips {
		return certificates
	}
	certificates = m.appendSkipCertificates(certificates, max(m.anchorView+1, progress.FirstUnskippedView))
	if highest := m.views[m.view-1].getSkipCertificate(); highest != nil && m.view > progress.View.Number && !slices.Contains(certificates, highest) {
		certificates = append(certificates, highest)
	}
	return certificates
}

// appendSkipCertificates appends those held for up to maxAttachedSkipCount views from firstView on.
func (m *Machine) appendSkipCertificates(certificates []*protocol.Certificate, firstView uint64) []*protocol.Certificate {
	for number := firstView; number < m.view && number-firstView < maxAttachedSkipCount; number++ {
		if certificate := m.views[number].getSkipCertificate(); certificate != nil {
			certificates = append(certificates, certificate)
		}
	}
	return certificates
}
