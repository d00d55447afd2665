package tokenstore

import (
	"cmp"
	"slices"
	"time"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// Before protocol version 5, a revocation ends only the descendants and approvals of which the node has a record. An approval, and a
// token that release 0.4.0 has created, can be in one store alone, so only all stores together have those.
// See journal/bugs/returning-secondary-hides-forgotten-approval.md.

// storeReport is the last part of an ExportState that has all approvals of its sender.
type storeReport struct {
	// RestoreTime is when the sender's store was restored or began.
	RestoreTime   time.Time
	ApprovalCount int
	HasPaymentKey bool `json:",omitzero"`
}

// peerReport is what the store knows of the exports of another node.
type peerReport struct {
	restoreTime time.Time
	// completionTime is when the last export arrived whole. approvalCount counts the approvals since the last storeReport.
	completionTime time.Time
	approvalCount  int
	hasPaymentKey  bool
}

func (s *Store) recordExportLocked(sender protocol.PublicKey, part sharedState) {
	report := s.peerReports[sender]
	report.approvalCount += len(part.Approvals)
	if part.Report != nil {
		if report.approvalCount == part.Report.ApprovalCount {
			report.completionTime = s.config.GetTime()
		}
		report.restoreTime, report.hasPaymentKey, report.approvalCount = part.Report.RestoreTime, part.Report.HasPaymentKey, 0
	}
	s.peerReports[sender] = report
}

// RecordGap has the times before which the tokens of a revocation can have done something that the store has no record of.
// A time is zero if they cannot.
type RecordGap struct {
	DescendantsEndTime, ApprovalsEndTime time.Time
	// AwaitsPeer is set if ApprovalsEndTime results from another node that has not sent its approvals.
	AwaitsPeer bool
	// AwaitsPeerTokens is set if DescendantsEndTime results from another node that may run release 0.4.0, since it has sent no storeReport.
	AwaitsPeerTokens bool
	// hasApprover is set if one of the tokens can approve. The record of an approval expires, but its transfer can stay reserved.
	hasApprover bool
}

// FindRecordGap returns the RecordGap of a revocation of name, whose request began at requestTime. No time exceeds maxEndTime.
// An unknown name can have had every scope. nodeRemovalTime is that of the last removal of one of the member's nodes, or zero.
func (s *Store) FindRecordGap(ledger Ledger, name string, requestTime, nodeRemovalTime, maxEndTime time.Time) (gap RecordGap, _ error) {
	tokens := s.ListAffectedTokens(name)
	isNameKnown := slices.ContainsFunc(tokens, func(token *Token) bool { return token.GetName() == name })
	selectEndTime := func(endTime time.Time, isCapable func(*Token) bool) time.Time {
		endTime = slices.MinFunc([]time.Time{endTime, maxEndTime}, time.Time.Compare)
		if !isNameKnown || slices.ContainsFunc(tokens, func(token *Token) bool { return isCapable(token) && token.CreatedAt.Before(endTime) }) {
			return endTime
		}
		return time.Time{}
	}
	canApprove := func(token *Token) bool { return token.HasScope(client.ScopeApprove) }
	gap.hasApprover = !selectEndTime(maxEndTime, canApprove).IsZero()
	ownTime, peerTimes, hasAllReports := s.listRestoreTimes(requestTime)
	canCreatePayer := func(token *Token) bool {
		return token.HasScope(client.ScopeOperate) && (token.HasScope(client.ScopeSubmit) || canApprove(token))
	}
	mayHaveRemoteDescendant := func(token *Token) bool { return canCreatePayer(token) && s.mayHaveBeenAtRelease4(token) }
	descendantsEndTimes := []time.Time{selectEndTime(ownTime, func(token *Token) bool { return !token.isFromThisRun.Load() && canCreatePayer(token) })}
	for _, peerTime := range peerTimes {
		descendantsEndTimes = append(descendantsEndTimes, selectEndTime(peerTime, mayHaveRemoteDescendant))
	}
	if !nodeRemovalTime.IsZero() {
		descendantsEndTimes = append(descendantsEndTimes, selectEndTime(nodeRemovalTime.Add(protocol.MaxFinalityLag), mayHaveRemoteDescendant))
	}
	gap.DescendantsEndTime = slices.MaxFunc(descendantsEndTimes, time.Time.Compare)
	if isUnknown, wasHeard := s.mayLackTokensOfRelease4(); isUnknown { // Such a node honors a descendant until it gets that one's revocation.
		endTime := selectEndTime(s.config.GetTime().Add(protocol.MaxFinalityLag), func(token *Token) bool {
			return (wasHeard || !token.isFromThisRun.Load()) && canCreatePayer(token)
		})
		if gap.AwaitsPeerTokens = endTime.After(gap.DescendantsEndTime); gap.AwaitsPeerTokens {
			gap.DescendantsEndTime = endTime
		}
	}
	endTimes := []time.Time{selectEndTime(ownTime, func(token *Token) bool { return !token.isFromThisRun.Load() && canApprove(token) })}
	for _, peerTime := range peerTimes {
		endTimes = append(endTimes, selectEndTime(peerTime, canApprove))
	}
	if !nodeRemovalTime.IsZero() { // That node sends no report, and admits nothing once its ledger is that far behind.
		endTimes = append(endTimes, selectEndTime(nodeRemovalTime.Add(protocol.MaxFinalityLag), canApprove))
	}
	if !hasAllReports {
		revocationTime, err := findLastRevocationTime(ledger, tokens)
		if err != nil {
			return gap, err
		}
		// The silent node admits nothing once its ledger is that far behind.
		endTime := selectEndTime(cmp.Or(revocationTime, s.config.GetTime()).Add(protocol.MaxFinalityLag), canApprove)
		endTimes, gap.AwaitsPeer = append(endTimes, endTime), !endTime.IsZero()
	}
	gap.ApprovalsEndTime = slices.MaxFunc(endTimes, time.Time.Compare)
	return gap, nil
}

// listRestoreTimes returns the restore time of this store, and that of each node whose tokens it has. Release 0.4.0 and a node that is
// behind state none, which counts as zero. hasAllReports is set if every other node has sent all its approvals from since on.
func (s *Store) listRestoreTimes(since time.Time) (ownTime time.Time, peerTimes []time.Time, hasAllReports bool) {
	s.ConfirmTime()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.deferred) == 0 {
		for _, report := range s.peerReports {
			peerTimes = append(peerTimes, report.restoreTime)
		}
	}
	hasAllReports = s.holdsForEveryPeer(func(peer protocol.PublicKey) bool { return !s.peerReports[peer].completionTime.Before(since) })
	return cmp.Or(s.getRestoreTimeLocked(), s.config.GetTime()), peerTimes, hasAllReports
}

// mayLackTokensOfRelease4 reports whether another node has sent no storeReport since this one started. The tokens that it sends
// prove nothing without one, because its store can be new or restored. wasHeard is set if such a node has sent anything.
func (s *Store) mayLackTokensOfRelease4() (isUnknown, wasHeard bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.IsShared() {
		return false, false
	}
	for _, peer := range s.config.ListPeers() {
		if s.peerReports[peer].completionTime.IsZero() {
			isUnknown, wasHeard = true, wasHeard || !s.importTimes[peer].IsZero()
		}
	}
	return isUnknown, wasHeard
}

// mayHaveBeenAtRelease4 is false if this process has created token, and every other node that the member has had since had sent a
// storeReport before. A creation at such a node succeeds only once this store has the descendant.
func (s *Store) mayHaveBeenAtRelease4(token *Token) bool {
	upgradedPeers := token.upgradedPeers.Load()
	if upgradedPeers == nil {
		return true
	}
	peers := s.config.ListPeers() // It precedes ListFormerPeers, so that a concurrent removal hides no peer.
	if s.config.ListFormerPeers != nil {
		peers = slices.Concat(peers, s.config.ListFormerPeers(token.CreatedAt.Add(-protocol.MaxFinalityLag)))
	}
	return slices.ContainsFunc(peers, func(peer protocol.PublicKey) bool { return !slices.Contains(*upgradedPeers, peer) })
}

// listUpgradedPeers returns the nodes that have sent a storeReport since this one started.
func (s *Store) listUpgradedPeers() (peers []protocol.PublicKey) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for peer, report := range s.peerReports {
		if !report.completionTime.IsZero() {
			peers = append(peers, peer)
		}
	}
	return peers
}

// findLastRevocationTime returns the time of the last entry that revokes one of tokens, or zero if one of them has none.
func findLastRevocationTime(ledger Ledger, tokens []*Token) (lastTime time.Time, _ error) {
	for _, token := range tokens {
		entry, err := ledger.FindEntry(token.computeRevocationID())
		if entry == nil {
			return time.Time{}, err
		} else if entry.Time.After(lastTime) {
			lastTime = entry.Time
		}
	}
	return lastTime, nil
}

// MayStemFromGap reports whether a descendant or an approval that the store lacks can have caused payment, which states the
// named credential and was admitted at or after admissionTime.
func (s *Store) MayStemFromGap(gap RecordGap, payment *protocol.Operation, credential protocol.Credential, admissionTime time.Time) bool {
	credential.NodeData = ""
	for _, token := range *s.tokensByHash.Load() {
		if token.credential == credential {
			bounds := token.findLimit(payment.Currency)
			return gap.hasApprover && bounds != nil && payment.Amount > bounds.ApprovalThreshold &&
				!slices.ContainsFunc(s.ListPaymentApprovals(payment.GetKey()), func(approval Approval) bool { return approval.IsUsed })
		}
	}
	return !gap.ApprovalsEndTime.Before(admissionTime) || !gap.DescendantsEndTime.Before(admissionTime)
}
