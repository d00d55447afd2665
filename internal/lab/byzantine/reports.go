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

// listFalselyReportedProducers returns the third of the honest producers that the honest final blocks report most often.
func (m *machine) listFalselyReportedProducers() []protocol.MemberIndex {
	epoch, reportCounts := m.getEpoch(), map[protocol.MemberIndex]int{}
	block, _, _ := m.core.GetForkChoice()
	for remainingCount := len(epoch.Producers); block != nil && remainingCount > 0; remainingCount-- {
		for _, final := range append(slices.Clone(block.GetMergeset()), block) {
			if m.isColluder(final.Producer) {
				continue
			}
			for _, producer := range final.LateProducers {
				reportCounts[producer]++
			}
		}
		block = block.SelectedParent
	}
	honest := m.selectHonest(epoch.Producers)
	slices.SortStableFunc(honest, func(a, b protocol.MemberIndex) int { return reportCounts[b] - reportCounts[a] })
	return honest[:min(len(honest), (len(epoch.Producers)-1)/3, protocol.MaxLateProducerCount)]
}

// listFalseWithholdingReports lists the last honest producers twice, which reports them as withholding. They are a
// third of all producers, because nodes ignore a region that reports more.
func (m *machine) listFalseWithholdingReports() []protocol.MemberIndex {
	producers := m.getEpoch().Producers
	honest := m.selectHonest(producers)
	return slices.Repeat(honest[len(honest)-min(len(honest), (len(producers)-1)/3, protocol.MaxLateProducerCount/2):], 2)
}
