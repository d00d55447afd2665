package api

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/server/tokenstore"
)

// A fence does not end a reserved transfer, or another token's payment that the revoked one has approved. A revocation
// succeeds only once none of those can pay.

// maxListedRemainderCount bounds the remainders that one response names.
const maxListedRemainderCount = 20

// endRemainders cancels the pending payments that the tokens of a revocation of name have approved. It names what can still pay.
func (s *submissionService) endRemainders(ctx context.Context, name string) error {
	tokens := s.Tokens.ListAffectedTokens(name)
	remainders, err := s.endApprovedPayments(ctx, tokens)
	if err != nil {
		return err
	}
	remainders = append(remainders, s.describeForgottenDescendants(name)...)
	credentials := []protocol.Credential{protocol.NewCredential(name, protocol.MaxPosition)}
	for _, token := range tokens {
		credentials = append(credentials, token.GetCredential())
	}
	reservations, err := s.describeOpenReservations(credentials)
	if remainders = append(remainders, reservations...); err != nil || len(remainders) == 0 {
		return err
	}
	return newRefusal(http.StatusServiceUnavailable, client.CodeUnavailable, "token %q is revoked, but these can still pay: %s; then repeat the request",
		name, strings.Join(remainders[:min(len(remainders), maxListedRemainderCount)], "; "))
}

// describeForgottenDescendants returns one description while a token or an approval can pay that stems from a token with name,
// and that the node cannot end because it has no record of it.
func (s *submissionService) describeForgottenDescendants(name string) []string {
	startTime, mayLack := s.Tokens.MayLackDescendants(name)
	head, maxExpiryMs := s.Store.GetHead(), startTime.UnixMilli()+s.Network.Timing.MaxLifetimeMs
	if !mayLack || s.Network.GetSlotTimeMs(head.Checkpoint.Slot) > maxExpiryMs || head.Governance.GetMemberTimes(s.Self).CutoffAtMs > startTime.UnixMilli() ||
		!head.Configuration.IsActive(s.Self) || head.Configuration.GetMemberKeys(s.Self).Payment == (protocol.PublicKey{}) {
		return nil
	}
	return []string{fmt.Sprintf("any token that it created or payment that it approved and that a new or restored tokens directory lacks, until %s or the revocation of the payment key",
		time.UnixMilli(maxExpiryMs).UTC().Format(time.RFC3339Nano))}
}

// describeOpenReservations describes up to maxListedRemainderCount reserved transfers that a fence of one of credentials selects.
func (s *submissionService) describeOpenReservations(credentials []protocol.Credential) (descriptions []string, _ error) {
	head, bounds := s.Store.GetHead(), map[[8]byte]uint64{}
	for _, credential := range credentials {
		bounds[credential.NameHash] = max(bounds[credential.NameHash], credential.LedgerSize)
	}
	if !head.Configuration.IsActive(s.Self) {
		return nil, nil // No creditor can accept them.
	}
	for reservation := range head.Records.IterateOutgoingReservations(s.Self, protocol.OperationID{}) {
		entry, err := s.Store.ReadOwnEntry(reservation.Position)
		if err != nil {
			return nil, newRefusal(http.StatusServiceUnavailable, client.CodeUnavailable,
				"the token is revoked, but may have requested the reserved transfer %s, which this node cannot read: %v; repeat the request", reservation.ID, err)
		}
		credential, err := protocol.DecodeCredential(entry.Operation.GetCredential())
		if bound, isSelected := bounds[credential.NameHash]; err != nil || !isSelected || credential.LedgerSize > bound {
			continue
		}
		descriptions = append(descriptions, fmt.Sprintf("its reserved transfer %s, unless %s refuses it or it times out at %s", reservation.ID,
			s.getMemberName(reservation.Creditor), s.Network.GetSlotTime(head.Records.GetDeadlineSlot(reservation)).UTC().Format(time.RFC3339)))
		if len(descriptions) == maxListedRemainderCount {
			break
		}
	}
	return descriptions, nil
}

// endApprovedPayments returns a description of each approval of approvers under which a payment can still be made.
func (s *submissionService) endApprovedPayments(ctx context.Context, approvers []*tokenstore.Token) (descriptions []string, _ error) {
	if !slices.ContainsFunc(approvers, func(token *tokenstore.Token) bool { return token.HasScope(client.ScopeApprove) }) {
		return nil, nil
	}
	startTime := s.Tokens.GetTime()
	isUseUnknown := func(approval tokenstore.Approval) bool { return !s.Tokens.IsUseKnown(approval, startTime) }
	waitUntil(ctx, revocationTimeout, func() bool { return !slices.ContainsFunc(s.Tokens.ListApprovalsBy(approvers), isUseUnknown) })
	ctx, cancel := context.WithTimeout(ctx, revocationTimeout)
	defer cancel()
	for _, approval := range s.Tokens.ListApprovalsBy(approvers) {
		description, err := s.endApprovedPayment(ctx, approval, !isUseUnknown(approval))
		if err != nil {
			return nil, err
		} else if description != "" {
			descriptions = append(descriptions, description)
		}
	}
	return descriptions, nil
}

// endApprovedPayment returns "" once nothing can pay under approval. isUseKnown states that the member's other nodes have reported its use.
func (s *submissionService) endApprovedPayment(ctx context.Context, approval tokenstore.Approval, isUseKnown bool) (string, error) {
	state, isSent, err := s.findApprovedState(approval)
	if err != nil {
		return "", err
	}
	payment, head, requester := state.Operation, s.Store.GetHead(), s.Tokens.FindRequester(approval)
	switch {
	case !approval.IsUsed && !isSent && isUseKnown && (!s.isOffer(payment) || !s.mayHaveUnrecordedUse(approval, payment)):
		return "", nil
	case head.Records.IsReserved(payment.GetKey()):
		return fmt.Sprintf("the reserved transfer %s that it approved, unless %s refuses it", payment.ID, s.getMemberName(payment.Creditor)), nil
	case state.Status.IsTerminal() || (requester != nil && s.getTokenLedger().IsFenced(requester.GetCredential())):
		return "", nil
	case s.isOffer(payment) && payment.ExpiresAtMs < s.Network.GetSlotTimeMs(head.Checkpoint.Slot):
		return "", nil
	case s.isOffer(payment):
		return fmt.Sprintf("the counter leg of exchange %s that it approved, unless you revoke token %q", payment.ID, approval.RequestedBy), nil
	case !approval.IsUsed && !isSent && approval.Decision != tokenstore.Declined:
		return fmt.Sprintf("payment %s, which another node may have sent, unless you decline approval %s", payment.ID, approval.ID), nil
	}
	if _, isFinal := s.publishDecline(ctx, approval.ID, payment); !isFinal || s.Store.GetHead().Records.IsReserved(payment.GetKey()) {
		return fmt.Sprintf("payment %s that it approved, which is not cancelled yet", payment.ID), nil
	}
	return "", nil
}

// waitUntil reports whether isDone holds within timeout.
func waitUntil(ctx context.Context, timeout time.Duration, isDone func() bool) bool {
	for deadline := time.Now().Add(timeout); !isDone(); time.Sleep(declinePollInterval) {
		if ctx.Err() != nil || time.Now().After(deadline) {
			return false
		}
	}
	return true
}
