package byzantine

import (
	"slices"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/replica"
)

const lagNoticeInterval = 2 * time.Second

// sendFalseLagNotice tells the honest members that this node is far behind.
func (m *machine) sendFalseLagNotice() {
	if !m.behaviors.hasAny(falseLagNotice) || m.now.Before(m.nextLagNoticeAt) {
		return
	}
	m.nextLagNoticeAt = m.now.Add(lagNoticeInterval)
	m.sendMessage(m.selectHonest(m.getEpoch().Peers), replica.NewLagNotice())
}

// listFalselyReportedProducers returns as many honest producers as release 0.3.0 would quarantine.
func (m *machine) listFalselyReportedProducers() []protocol.MemberIndex {
	epoch := m.getEpoch()
	honest := m.selectHonest(epoch.Producers)
	return honest[:min(len(honest), (len(epoch.Producers)-1)/3, protocol.MaxLateProducerCount)]
}

// listFalseWithholdingReports lists the last honest producers twice, which reports them as withholding. They are a
// third of all producers, because nodes ignore a region that reports more.
func (m *machine) listFalseWithholdingReports() []protocol.MemberIndex {
	producers := m.getEpoch().Producers
	honest := m.selectHonest(producers)
	return slices.Repeat(honest[len(honest)-min(len(honest), (len(producers)-1)/3, protocol.MaxLateProducerCount/2):], 2)
}
