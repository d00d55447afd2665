package tokenstore

import (
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// From protocol version 5 on, an operation states every token whose revocation must end it. The revoking node then needs no
// record of descendants or approvals.

// listAncestors returns the named tokens from which token descends, its creator first. It ends before a creator that the store
// lacks, and before a revoked one that token does not state, which release 0.4.0 has revoked without token.
func (s *Store) listAncestors(token *Token) (ancestors []*Token) {
	for token.CreatedBy != RootName {
		creator := s.findCreatorOfAnyRelease(token)
		if creator == nil || (creator.IsRevoked() && !token.statesCreator()) || slices.Contains(ancestors, creator) { // A forged record can form a cycle.
			break
		}
		ancestors, token = append(ancestors, creator), creator
	}
	return ancestors
}

// ListStatedAncestors returns the ancestors of token in the first protocol.MaxTokenAncestorCount generations. Only earlier releases created more.
func (s *Store) ListStatedAncestors(token *Token) []*Token {
	ancestors := s.listAncestors(token)
	return ancestors[max(0, len(ancestors)-protocol.MaxTokenAncestorCount):]
}

func (s *Store) appendAncestorCredentials(credentials []protocol.Credential, token *Token) []protocol.Credential {
	for _, ancestor := range s.ListStatedAncestors(token) {
		credentials = append(credentials, ancestor.credential)
	}
	return credentials
}

// EncodeCredentials is EncodeCredential with the ancestors of token, and with approver and its ancestors unless approver is nil.
func (s *Store) EncodeCredentials(token, approver *Token) []byte {
	related := s.appendAncestorCredentials(nil, token)
	if approver != nil {
		related = s.appendAncestorCredentials(append(related, approver.credential), approver)
	}
	return protocol.EncodeCredentials(s.getChargedCredential(token), related)
}

// SelectApprover returns the named token that has approved payment of token, or nil. The caller must state it in the payment's
// credential, and no approval by another named token then authorizes payment.
func (s *Store) SelectApprover(token *Token, payment *Payment) *Token {
	payment.statedApprover = new(protocol.Hash)
	if bounds := token.findLimit(payment.Currency); bounds == nil || payment.Amount <= bounds.ApprovalThreshold {
		return nil
	}
	approval, err := s.FindApproval(s.findApprovalID(token, *payment))
	approver := (*s.tokensByHash.Load())[approval.ApproverHash]
	if err != nil || approver == nil || !s.isInForce(approval) {
		return nil
	}
	*payment.statedApprover = approver.Hash
	return approver
}

// omitsApprover reports whether the named approver of approval has decided after SelectApprover.
func (p *Payment) omitsApprover(approval Approval) bool {
	return p.statedApprover != nil && approval.DecidedBy != RootName && *p.statedApprover != approval.ApproverHash
}
