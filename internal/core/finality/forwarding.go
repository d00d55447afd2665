package finality

import (
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// forwardCertificate sends a new certificate on if this signer is a forwarder of its view: to the
// other regions' forwarders, and to the holders of the regions that it serves. A holder thus
// receives slotForwarderCount copies, whatever the size of the network.
func (m *Machine) forwardCertificate(certificate *protocol.Certificate) {
	forwarders := m.GetForwarders(certificate.View.Number)
	ownRegionIndex := m.committee.regionIndexes[m.config.Self]
	if !slices.Contains(forwarders[ownRegionIndex], m.config.Self) {
		return
	}
	var servingRegionIndexes []int
	for regionIndex := range forwarders {
		if len(forwarders[regionIndex]) > 0 {
			servingRegionIndexes = append(servingRegionIndexes, regionIndex)
		}
	}
	var recipients []protocol.MemberIndex
	for regionIndex, region := range m.committee.regions {
		servingRegionIndex := regionIndex
		if len(forwarders[regionIndex]) == 0 { // The other regions take turns for one without a live signer.
			turn := certificate.View.Number + uint64(regionIndex)
			servingRegionIndex = servingRegionIndexes[turn%uint64(len(servingRegionIndexes))]
		}
		switch {
		case servingRegionIndex != ownRegionIndex:
			recipients = append(recipients, forwarders[regionIndex]...)
		case certificate.Kind.HasCheckpoint():
			recipients = append(recipients, m.epoch.GetRegionHolders(region.name)...)
		default: // Only signers use skip and tie-break certificates.
			recipients = append(recipients, region.signers...)
		}
	}
	m.statistics.ForwardedCertificateCount++
	m.sendMessage(recipients, NewCertificateMessage(certificate))
}

// selectRegionalSigners returns, by region index, the count live signers with the highest priority in view.
func (m *Machine) selectRegionalSigners(view uint64, count int) [][]protocol.MemberIndex {
	forwarders := make([][]protocol.MemberIndex, len(m.committee.regions))
	for _, signer := range m.committee.computePriorityOrder(view) {
		if selected := &forwarders[m.committee.regionIndexes[signer]]; len(*selected) < count && m.isLive(signer) {
			*selected = append(*selected, signer)
		}
	}
	return forwarders
}
