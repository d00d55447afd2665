package tokenstore

import (
	"maps"
	"slices"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// An approval holds only while its approver is not revoked. See journal/bugs/revoked-approver-approval-pays.md.

// identifyApprover sets the ApproverHash that release 0.4.0 does not store or send. A name that was reused after the request
// selects the earlier token, so the payment may need another approval.
func (s *Store) identifyApprover(approval *Approval) {
	if approval.Decision == Approved && approval.DecidedBy != RootName && approval.ApproverHash == (protocol.Hash{}) {
		approval.ApproverHash = findHolderOfName(s.listNamesakes(approval.DecidedBy), approval.getRequestTime())
	}
}

// isInForce reports whether the root token, or a known token that is not revoked, has approved approval.
func (s *Store) isInForce(approval Approval) bool {
	approver := (*s.tokensByHash.Load())[approval.ApproverHash]
	return approval.Decision == Approved && (approval.DecidedBy == RootName || (approver != nil && !approver.IsRevoked()))
}

// withdrawRevokedDecision returns an unused approval of a revoked approver as waiting. It keeps ApproverHash for ListApprovalsBy.
func (s *Store) withdrawRevokedDecision(approval Approval) Approval {
	approver := (*s.tokensByHash.Load())[approval.ApproverHash]
	if approval.Decision == Approved && !approval.IsUsed && approver != nil && approver.IsRevoked() {
		approval.Decision, approval.DecidedBy = Waiting, ""
	}
	return approval
}

// mayHavePendingUse reports whether an operation that was admitted under the obsolete approval can still execute.
func (s *Store) mayHavePendingUse(approval Approval) bool {
	return approval.ApproverHash != protocol.Hash{} && (approval.IsUsed || approval.IsUntracked) &&
		s.config.GetLedgerTime().Before(approval.ExpiresAt.Add(s.config.MaxLifetime+protocol.MaxFinalityLag))
}

// retainApprovalLocked keeps an obsolete approval for the revocation of its approver, while that can matter.
func (s *Store) retainApprovalLocked(approval Approval) {
	if s.mayHavePendingUse(approval) {
		s.expiredApprovals[approval.ID] = approval
	}
}

// listStoredApprovals is ListApprovals, followed by the expired ones that the store retains.
func (s *Store) listStoredApprovals() []Approval {
	approvals := s.ListApprovals()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.AppendSeq(approvals, maps.Values(s.expiredApprovals))
}

// ListApprovalsBy returns the approvals that one of approvers has given, and that no other token has renewed since.
func (s *Store) ListApprovalsBy(approvers []*Token) []Approval {
	return slices.DeleteFunc(s.listStoredApprovals(), func(approval Approval) bool {
		return !slices.ContainsFunc(approvers, func(token *Token) bool { return token.Hash == approval.ApproverHash })
	})
}

// IsEndedByFence reports whether ledger has fenced the approver of approval, and the first request of approval follows minRequestTime.
func (s *Store) IsEndedByFence(ledger Ledger, approval Approval, minRequestTime time.Time) bool {
	approver := (*s.tokensByHash.Load())[approval.ApproverHash]
	return approver != nil && ledger.IsFenced(approver.credential) && approval.getRequestTime().After(minRequestTime)
}

// FindRequester returns the token that requested approval, or nil.
func (s *Store) FindRequester(approval Approval) *Token {
	return (*s.tokensByHash.Load())[approval.TokenHash]
}

// ListApprovers returns the named tokens whose approvals the request would use.
func (p *Spending) ListApprovers() (approvers []*Token) {
	p.store.mutex.Lock()
	defer p.store.mutex.Unlock()
	for _, id := range p.approvalIDs {
		approval := p.store.approvals[id]
		if approver := (*p.store.tokensByHash.Load())[approval.ApproverHash]; approval.Decision == Approved && approver != nil && !slices.Contains(approvers, approver) {
			approvers = append(approvers, approver)
		}
	}
	return approvers
}
