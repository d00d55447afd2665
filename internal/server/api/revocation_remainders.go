package api

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/replica/outbox"
	"github.com/lindqvist-cooperative/ledger/internal/server/tokenstore"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore"
)

// Before protocol version 5, a fence does not end a reserved transfer, a descendant's payment, or another token's payment that
// the revoked one has approved. No version's fence ends a client-signed payment. A revocation succeeds only once none of those can pay.

// maxListedRemainderCount bounds the remainders that one response names.
const maxListedRemainderCount = 20

// endRemainders cancels the pending payments that the tokens of a revocation of name have approved. It names what can still pay.
func (s *submissionService) endRemainders(ctx context.Context, name string) error {
	tokens, requestTime := s.Tokens.ListAffectedTokens(name), s.Tokens.GetTime()
	credentials := []protocol.Credential{protocol.NewCredential(name, 0)}
	for _, token := range tokens {
		credentials = append(credentials, token.GetCredential())
	}
	coverageTime, nodeRemovalTime := s.findFenceCoverageTime(credentials), s.findRecentNodeRemovalTime()
	var gap tokenstore.RecordGap
	var gapErr error
	waitUntil(ctx, revocationTimeout, func() bool {
		gap, gapErr = s.Tokens.FindRecordGap(s.getTokenLedger(), name, requestTime, nodeRemovalTime, coverageTime)
		return gapErr != nil || ((!gap.AwaitsPeer || !s.mayPayFrom(gap.ApprovalsEndTime)) && !s.isAwaitingPeerTokens(gap))
	})
	remainders, err := s.endApprovedPayments(ctx, tokens, requestTime, coverageTime)
	if err = cmp.Or(gapErr, err); err != nil {
		return err
	}
	reservations, err := s.describeOpenReservations(append(credentials, protocol.NewCredential(name, protocol.MaxPosition)), gap, coverageTime)
	if remainders = slices.Concat(remainders, s.describeRecordGap(gap), reservations); err != nil || len(remainders) == 0 {
		return err
	}
	return newRefusal(http.StatusServiceUnavailable, client.CodeUnavailable, "token %q is revoked, but these can still pay: %s; then repeat the request",
		name, strings.Join(remainders[:min(len(remainders), maxListedRemainderCount)], "; "))
}

// findFenceCoverageTime returns the time from which the fences of credentials end everything that a node has signed for those
// tokens, for their descendants or under their approvals. It is zero if the ledger began with protocol version 5.
func (s *submissionService) findFenceCoverageTime(credentials []protocol.Credential) time.Time {
	head, transitions := s.Store.GetHead(), s.Store.GetTransitions()
	index := slices.IndexFunc(transitions, func(transition statestore.Transition) bool { return transition.Configuration.IsVersion5() })
	switch isUnfenced := func(credential protocol.Credential) bool { return !head.Records.IsFenced(s.Self, credential) }; {
	case slices.ContainsFunc(credentials, isUnfenced):
	case s.Network.Configuration.IsVersion5():
		return time.Time{}
	case index >= 0: // A node that is behind the activation admits operations for that long.
		return s.Network.GetSlotTime(transitions[index].Certificate.Checkpoint.Slot).Add(protocol.MaxFinalityLag)
	}
	return time.UnixMilli(math.MaxInt64)
}

// findRecentNodeRemovalTime returns when the ledger last removed one of the member's several nodes, or zero if nothing that such
// a node signed can still execute. A replaced identity key counts as a removal, since another machine can have the new one.
func (s *submissionService) findRecentNodeRemovalTime() time.Time {
	for number, transition := range slices.Backward(s.Store.GetTransitions()) {
		endTime := s.Network.GetSlotTime(transition.Certificate.Checkpoint.Slot)
		if !s.mayPayFrom(endTime.Add(protocol.MaxFinalityLag)) {
			break
		}
		epoch, _ := s.Network.GetEpoch(uint32(number)) // Every ended epoch is known.
		keys, nextKeys := epoch.ListIdentityKeys(s.Self), transition.Configuration.ListIdentityKeys(s.Self)
		if len(keys) > 1 && slices.ContainsFunc(keys, func(key protocol.PublicKey) bool { return !slices.Contains(nextKeys, key) }) {
			return endTime
		}
	}
	return time.Time{}
}

// mayPayFrom reports whether an operation or a counter leg that the member signed before endTime can still execute.
func (s *submissionService) mayPayFrom(endTime time.Time) bool {
	head := s.Store.GetHead()
	return s.isWithinMaxLifetime(endTime) &&
		head.Governance.GetMemberTimes(s.Self).CutoffAtMs <= endTime.UnixMilli() && outbox.CanMemberPay(head.Configuration, s.Self)
}

// isWithinMaxLifetime reports whether the ledger time is at most max_lifetime_ms after endTime.
func (s *submissionService) isWithinMaxLifetime(endTime time.Time) bool {
	return s.Network.GetSlotTimeMs(s.Store.GetHead().Checkpoint.Slot) <= endTime.UnixMilli()+s.Network.Timing.MaxLifetimeMs
}

// isAwaitingPeerTokens reports whether another node may honor a descendant that this one lacks. Before protocol version 5, that node can
// run release 0.4.0, where the descendant outlasts a revoked payment key or a suspension, and pays once the member can pay again.
func (s *submissionService) isAwaitingPeerTokens(gap tokenstore.RecordGap) bool {
	configuration := s.Store.GetHead().Configuration
	canRunRelease4 := !configuration.IsVersion5() && configuration.Members[s.Self].State != protocol.MemberRemoved
	return gap.AwaitsPeerTokens && s.isWithinMaxLifetime(gap.DescendantsEndTime) && (canRunRelease4 || s.mayPayFrom(gap.DescendantsEndTime))
}

// describeRecordGap returns one description while a token or an approval can pay of which the node has no record.
func (s *submissionService) describeRecordGap(gap tokenstore.RecordGap) []string {
	if s.isAwaitingPeerTokens(gap) {
		return []string{"any token that it created under release 0.4.0 at another node of the member, until that node runs this release, has caught up and responds, or is removed"}
	}
	endTime := slices.MaxFunc([]time.Time{gap.DescendantsEndTime, gap.ApprovalsEndTime}, time.Time.Compare)
	if !s.mayPayFrom(endTime) {
		return nil
	}
	subject := "any token that it created or payment that it approved and that a new or restored tokens directory lacks, or that only a removed node recorded, or one whose identity key was replaced"
	if gap.AwaitsPeer {
		subject = "any payment that it approved at another node of the member, unless that node runs this release and responds"
	}
	return []string{fmt.Sprintf("%s, until %s or the revocation of the payment key",
		subject, time.UnixMilli(endTime.UnixMilli()+s.Network.Timing.MaxLifetimeMs).UTC().Format(time.RFC3339Nano))}
}

// describeOpenReservations describes up to maxListedRemainderCount reserved transfers that their creditors can still accept, and that a
// fence of one of credentials selects or that may stem from gap.
func (s *submissionService) describeOpenReservations(credentials []protocol.Credential, gap tokenstore.RecordGap, coverageTime time.Time) (descriptions []string, _ error) {
	head, bounds := s.Store.GetHead(), map[[8]byte]uint64{}
	for _, credential := range credentials {
		bounds[credential.NameHash] = max(bounds[credential.NameHash], credential.LedgerSize)
	}
	if !head.Configuration.IsActive(s.Self) {
		return nil, nil // No creditor can accept them.
	}
	for reservation := range head.Records.IterateOutgoingReservations(s.Self, protocol.OperationID{}) {
		minAdmissionTime := time.UnixMilli(s.Network.GetSlotTimeMs(reservation.GetSlot()) - s.Network.Timing.MaxLifetimeMs)
		if minAdmissionTime.After(coverageTime) || head.CheckReservationRevocations(s.Network, reservation) != protocol.OutcomeApplied {
			continue
		}
		entry, err := s.Store.ReadOwnEntry(reservation.Position)
		if err != nil {
			return nil, newRefusal(http.StatusServiceUnavailable, client.CodeUnavailable,
				"the token is revoked, but may have requested the reserved transfer %s, which this node cannot read: %v; repeat the request", reservation.ID, err)
		}
		credential, err := protocol.DecodeCredential(protocol.GetRequesterCredential(entry.Operation.GetCredential()))
		subject := "its reserved transfer " + reservation.ID.String()
		if bound, isSelected := bounds[credential.NameHash]; err != nil || !isSelected || credential.LedgerSize > bound {
			if err != nil || !s.Tokens.MayStemFromGap(gap, entry.Operation, credential, minAdmissionTime) {
				continue
			}
			subject = fmt.Sprintf("the reserved transfer %s, of whose token or approval this node has no record", reservation.ID)
		}
		descriptions = append(descriptions, fmt.Sprintf("%s, unless %s refuses it or it times out at %s", subject,
			s.getMemberName(reservation.Creditor), s.Network.GetSlotTime(head.Records.GetDeadlineSlot(reservation)).UTC().Format(time.RFC3339)))
		if len(descriptions) == maxListedRemainderCount {
			break
		}
	}
	return descriptions, nil
}

// endApprovedPayments returns a description of each approval of approvers under which a payment can still be made.
func (s *submissionService) endApprovedPayments(ctx context.Context, approvers []*tokenstore.Token, requestTime, coverageTime time.Time) (descriptions []string, _ error) {
	if !slices.ContainsFunc(approvers, func(token *tokenstore.Token) bool { return token.HasScope(client.ScopeApprove) }) {
		return nil, nil
	}
	listApprovals := func() []tokenstore.Approval {
		return slices.DeleteFunc(s.Tokens.ListApprovalsBy(approvers), func(approval tokenstore.Approval) bool {
			return s.Tokens.IsEndedByFence(s.getTokenLedger(), approval, coverageTime) && s.isSignedByNode(approval)
		})
	}
	isUseUnknown := func(approval tokenstore.Approval) bool { return !s.Tokens.IsUseKnown(approval, requestTime) }
	waitUntil(ctx, requestTime.Add(revocationTimeout).Sub(s.Tokens.GetTime()), func() bool { return !slices.ContainsFunc(listApprovals(), isUseUnknown) })
	ctx, cancel := context.WithTimeout(ctx, revocationTimeout)
	defer cancel()
	for _, approval := range listApprovals() {
		description, err := s.endApprovedPayment(ctx, approval, !isUseUnknown(approval))
		if err != nil {
			return nil, err
		} else if description != "" {
			descriptions = append(descriptions, description)
		}
	}
	return descriptions, nil
}

// isSignedByNode reports whether the payment of approval was requested, and if known sent, without a client's signature.
func (s *submissionService) isSignedByNode(approval tokenstore.Approval) bool {
	state, _, err := s.findApprovedState(approval)
	return err == nil && (s.isOffer(state.Operation) || state.Operation.GetCredential() != nil)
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
