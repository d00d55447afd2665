package forkchoice

import (
	"maps"
	"slices"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/core/dag"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// A producer can withhold its blocks from one region, whose producers are too few to make it late, while every certificate
// needs that region's signers. A header therefore lists a producer twice if it has withheld a block. Release 0.2.0 reads
// that as one report.
//
// A producer is suspected while more than a third of one region's producers report it so, and is then late unless a third
// have more reporters. Those reporters may all be Byzantine, so the regions' reports are void while they name clearly
// more producers than can be Byzantine. They count once their blocks are accepted, because a lagging region delays finality.
// A signer's reports count only while it votes, since no certificate waits for another. No region's reports count while nodes
// coordinate, which needs no trust in a region, or where they have enough producers to do so after any finality lag.
//
// Until a node detects packet loss, it can mistake one retransmission for withholding. Such errors must not end the quarantine of
// an attacker. While only a quorum votes, a suspected signer outside it therefore outranks the other suspects, and does not count
// toward voiding the reports. With more voters, or during coordination, a signer that does not vote is often an honest one that lags.

// regionalReportMargin is how much longer than one rotation a report counts. Byzantine reporters thus cannot change
// the late producers often.
const regionalReportMargin = 15 * time.Second

// maxSuspectedPercent of the producers may be suspected. The excess over a third allows for an honest region's errors.
const maxSuspectedPercent = 50

type regionalState struct {
	// reportSlots has the slot of the latest accepted block with each report.
	reportSlots map[withholdingReport]protocol.Slot
	// suspectedProducers is as of updatedSlot, and has each one's reporters in the regions that suspect it.
	suspectedProducers map[protocol.MemberIndex][]protocol.MemberIndex
	updatedSlot        protocol.Slot
	// suspectedCount includes the producers of void reports.
	suspectedCount int
	// nonVotingSuspects are those of them that are non-voting signers. It is empty while more than a quorum votes or this node coordinates.
	nonVotingSuspects []protocol.MemberIndex
}

type withholdingReport struct{ reporter, producer protocol.MemberIndex }

func (s *Selector) recordWithholdingReports(block *dag.Block) {
	for index, producer := range block.LateProducers {
		if slices.Contains(block.LateProducers[:index], producer) && s.Network.GetCurrentEpoch().IsProducer(producer) {
			report := withholdingReport{block.Producer, producer}
			s.regional.reportSlots[report] = max(s.regional.reportSlots[report], block.Slot)
		}
	}
}

// updateSuspectedProducers drops the reports that have lapsed by slot or that a stall has voided, and counts the rest.
func (s *Selector) updateSuspectedProducers(epoch *protocol.Epoch, slot protocol.Slot) {
	regional, lifetimeSlots := &s.regional, countRotationSlots(epoch)+s.countSlots(regionalReportMargin)
	maps.DeleteFunc(regional.reportSlots, func(report withholdingReport, reportSlot protocol.Slot) bool {
		return reportSlot+lifetimeSlots < slot || reportSlot <= s.lateness.stalledSlot || !epoch.IsProducer(report.reporter)
	})
	regional.updatedSlot, regional.suspectedProducers, regional.suspectedCount, regional.nonVotingSuspects = slot, nil, 0, nil
	if len(regional.reportSlots) == 0 || CanCoordinate(epoch) {
		return
	}
	type regionalReport struct {
		region   string
		producer protocol.MemberIndex
	}
	producerCounts, reporters := map[string]int{}, map[regionalReport][]protocol.MemberIndex{}
	for _, producer := range epoch.Producers {
		producerCounts[epoch.Members[producer].Region]++
	}
	voters := s.listVoters(epoch)
	for report := range regional.reportSlots {
		if isNonVotingSigner(epoch, voters, report.reporter) {
			continue
		}
		key := regionalReport{epoch.Members[report.reporter].Region, report.producer}
		reporters[key] = append(reporters[key], report.reporter)
	}
	regional.suspectedProducers = map[protocol.MemberIndex][]protocol.MemberIndex{}
	for key, members := range reporters {
		if 3*len(members) > producerCounts[key.region] {
			regional.suspectedProducers[key.producer] = append(regional.suspectedProducers[key.producer], members...)
		}
	}
	for producer := range regional.suspectedProducers {
		if len(voters) == epoch.Quorum && !s.IsCoordinating() && isNonVotingSigner(epoch, voters, producer) {
			regional.nonVotingSuspects = append(regional.nonVotingSuspects, producer)
		}
	}
	if regional.suspectedCount = len(regional.suspectedProducers); s.IsCoordinating() || s.AreRegionalReportsVoid() {
		regional.suspectedProducers = nil
	}
}

// AreRegionalReportsVoid reports whether the regions name more than maxSuspectedPercent of the producers, excluding nonVotingSuspects.
func (s *Selector) AreRegionalReportsVoid() bool {
	return 100*(s.regional.suspectedCount-len(s.regional.nonVotingSuspects)) > maxSuspectedPercent*len(s.Network.GetCurrentEpoch().Producers)
}

// isLackedByReporters reports whether most of those that suspect the producer of block have not listed it. The
// Byzantine members of their region may claim to have it.
func (a *Availability) isLackedByReporters(block *dag.Block) bool {
	reporters, holderCount := a.suspectedProducers[block.Producer], 0
	for _, report := range a.reports {
		if slices.Contains(reporters, report.member) && report.includesBlock(block) {
			holderCount++
		}
	}
	return 2*holderCount < len(reporters)
}

// updateLateProducers ranks the suspected producers, and those that the final chain reports, by their reporters.
func (s *Selector) updateLateProducers(epoch *protocol.Epoch, slot protocol.Slot) {
	s.updateSuspectedProducers(epoch, slot)
	scores := map[protocol.MemberIndex]int{}
	for producer, reporters := range s.regional.suspectedProducers {
		if scores[producer] = len(reporters); slices.Contains(s.regional.nonVotingSuspects, producer) {
			scores[producer] += 2 * len(epoch.Producers) // More than both kinds of reports can add.
		}
	}
	for producer, reporterCount := range s.lateness.reporterCounts {
		scores[producer] += reporterCount
	}
	s.schedule.SetLateProducers(selectWorstProducers(epoch, slot, scores))
}
