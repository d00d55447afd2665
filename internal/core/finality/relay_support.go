package finality

import (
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
	return m.selectRegionalSigners(view, slotForwarderCount)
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

// FindNotarization returns the held notarization or finalization of view, or nil.
func (m *Machine) FindNotarization(view protocol.View) *protocol.Certificate {
	if view.Epoch != m.epoch.Number {
		return nil
	}
	return m.views[view.Number].getNotarization()
}
