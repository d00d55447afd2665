package finality

import (
	"slices"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// This file has the read-only queries of the packages voterelay and consensus.

// GetEpoch returns the epoch in which the machine votes.
func (m *Machine) GetEpoch() *protocol.Epoch { return m.epoch }

// GetDelayBound returns the current Δ.
func (m *Machine) GetDelayBound() time.Duration { return m.delay.getBound() }

// GetForwarders returns, by region, the live signers that forward the certificates of a view of the
// current epoch.
func (m *Machine) GetForwarders(view uint64) [][]protocol.MemberIndex {
	if m.slotVoter != nil {
		return m.selectRegionalSigners(view, slotForwarderCount)
	}
	return m.selectRegionalSigners(view, regionForwarderCount)
}

// BuildCertificateRequest returns a request for the certificates that the machine lacks.
func (m *Machine) BuildCertificateRequest() *CertificateRequest {
	return &CertificateRequest{Progress: m.getProgress()}
}

// IsCertificateNeeded reports whether a notarization or finalization of statement is still awaited.
func (m *Machine) IsCertificateNeeded(statement protocol.Statement) bool {
	if statement.View.Epoch != m.epoch.Number || m.isEpochEnded() {
		return false
	}
	if statement.Kind == protocol.VoteNotarize {
		return statement.View.Number >= m.view
	}
	return statement.View.Number > m.finalView && m.views[statement.View.Number].getSkipCertificate() == nil
}

// FindSplitView returns the current view if it is regular and no checkpoint can reach a quorum in it.
func (m *Machine) FindSplitView() (protocol.View, bool) {
	return m.qualifyView(m.view), m.slotVoter == nil && m.view >= m.getTieBreakEndView() && m.isNotarizationUnreachable()
}

// ListSplitVotes returns the counted notarize votes of the view that FindSplitView found, by statement.
func (m *Machine) ListSplitVotes() []*protocol.Certificate {
	var groups []*protocol.Certificate
	for group := range slices.Values(m.views[m.view].tallies[protocol.VoteNotarize].groups) {
		groups = append(groups, assembleCertificate(&group))
	}
	return groups
}

// FindNotarization returns the held notarization or finalization of view, or nil.
func (m *Machine) FindNotarization(view protocol.View) *protocol.Certificate {
	if view.Epoch != m.epoch.Number {
		return nil
	}
	return m.views[view.Number].getNotarization()
}
