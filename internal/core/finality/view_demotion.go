package finality

import (
	"slices"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// demotionList holds the demoted nominators, oldest first. Each signer infers its own from the votes;
// a difference between two signers' lists can only fail a view.
type demotionList []demotion

type demotion struct {
	member  protocol.MemberIndex
	endTime time.Duration
}

func (l demotionList) containsMember(member protocol.MemberIndex) bool {
	return slices.ContainsFunc(l, func(entry demotion) bool { return entry.member == member })
}

// trimDemotions ends the expired demotions, and the oldest beyond half of the signers. That leaves
// honest nominators at the top, and room for all Byzantine members beside honest signers whose message was late.
func (m *Machine) trimDemotions() {
	for len(m.demotions) > 0 && (m.demotions[0].endTime <= m.clock.elapsed || len(m.demotions) > len(m.epoch.Signers)/2) {
		m.demotions = m.demotions[1:]
	}
}

// selectNominators returns the nominators of the current view in priority order, demoted ones last.
func (m *Machine) selectNominators() []protocol.MemberIndex {
	m.trimDemotions()
	var preferred, demoted []protocol.MemberIndex
	for _, signer := range m.committee.computePriorityOrder(m.view) {
		if m.demotions.containsMember(signer) {
			demoted = append(demoted, signer)
		} else if preferred = append(preferred, signer); len(preferred) == nominatorCount {
			return preferred
		}
	}
	return append(preferred, demoted...)[:min(nominatorCount, len(m.epoch.Signers))]
}

// reviewPastViews demotes for each failed view once the view after it has ended too. By then every
// signer has received the same honest votes; at the skip certificate, some are still in transit.
func (m *Machine) reviewPastViews() {
	for m.reviewedView = max(m.reviewedView, m.view-min(m.view, maxPastViewCount)); m.reviewedView+2 < m.view; {
		m.reviewedView++
		if state := m.views[m.reviewedView]; state != nil && state.hasFailed() {
			m.demoteCitedNominator(m.reviewedView, state.nominations.cited)
		}
	}
}

// hasFailed includes a split view whose late notarization prevented a skip certificate.
func (s *viewState) hasFailed() bool {
	isSplit := len(s.tallies[protocol.VoteNotarize].groups) > 1 && s.tallies[protocol.VoteSkip].voteCount > 0
	return s.getSkipCertificate() != nil || (isSplit && s.certificates[protocol.VoteFinalize] == nil)
}

// demoteCitedNominator demotes the best-ranked nominator that a vote in a failed tie-break view
// followed. Had it reached every signer in time with a valid block, the view would have succeeded.
//
// The rank ignores demotions, so signers whose lists differ demote the same one and converge. By their
// own orders, each side would demote a different signer and the difference would persist.
func (m *Machine) demoteCitedNominator(view uint64, cited []protocol.MemberIndex) {
	if view >= m.getTieBreakEndView() {
		return
	}
	order := m.committee.computePriorityOrder(view)
	rank := slices.IndexFunc(order, func(signer protocol.MemberIndex) bool { return slices.Contains(cited, signer) })
	if rank < 0 {
		return
	}
	member := order[rank]
	m.demotions = slices.DeleteFunc(m.demotions, func(entry demotion) bool { return entry.member == member })
	m.demotions = append(m.demotions, demotion{member, m.clock.elapsed + demotionDuration})
	m.statistics.DemotionCount++
	m.trimDemotions()
}
