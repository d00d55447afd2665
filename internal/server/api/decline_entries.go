package api

import (
	"bytes"
	"context"
	"fmt"
	"time"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/paymentfile"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/replica/outbox"
	"github.com/lindqvist-cooperative/ledger/internal/server/tokenstore"
)

// From protocol version 4 on, a decline is also a ledger entry, so it holds at every node and outlasts the tokens directory. The entry
// of a payment is the cancellation of its ID. An offer has another member's ID, so its entry is a token revocation. So is that of a
// payment whose cancellation the node cannot submit, as without a payment key. A node that can submit it then does.

// declineScanInterval is how often a node searches for the declined payments that it must cancel.
const declineScanInterval = 500 * time.Millisecond

// publishDecline submits the entry of the declined approval with id. It returns the final state of the payment's ID if that is known
// within revocationTimeout. Otherwise the token stores of the member's nodes must confirm the decline.
func (s *submissionService) publishDecline(ctx context.Context, id protocol.Hash, payment *protocol.Operation) (_ outbox.State, isFinal bool) {
	if !s.Store.GetHead().Configuration.IsVersion4() {
		return outbox.State{}, false
	}
	if s.isOffer(payment) {
		s.Submissions.Submit(ctx, s.buildDeclineEntry(id), outbox.SubmitOptions{})
		return outbox.State{}, false
	}
	known, err := s.findState(payment.GetKey())
	if err == nil && known.Operation.Kind != protocol.KindCancellation && !s.hasEqualContent(known.Operation, payment) {
		return known, known.Status.IsTerminal() // The decline must not cancel another payment.
	}
	// The cancellation holds no attempt, since a payment that was never sent is not public.
	cancellations := []protocol.Operation{*protocol.NewCancellation(payment.GetKey(), 0)}
	result := s.Submissions.Submit(ctx, cancellations, outbox.SubmitOptions{WaitTimeout: revocationTimeout})[0]
	if result.Err != nil && ctx.Err() == nil {
		return s.delegateCancellation(ctx, id, payment.GetKey())
	}
	return result.State, result.Err == nil && result.Status.IsTerminal()
}

func (s *submissionService) buildDeclineEntry(approvalID protocol.Hash) []protocol.Operation {
	return s.buildRevocations(s.newRevocationExpiryMs(), []protocol.OperationID{tokenstore.ComputeDeclineID(approvalID)})
}

// delegateCancellation is publishDecline at a node whose outbox has refused the cancellation of key.
func (s *submissionService) delegateCancellation(ctx context.Context, approvalID protocol.Hash, key protocol.OperationKey) (state outbox.State, isFinal bool) {
	if approval, err := s.Tokens.FindApproval(approvalID); err != nil || approval.Decision != tokenstore.Declined {
		return state, false // The revocation of its approver declines nothing.
	}
	if _, err := s.finalizeRevocations(ctx, s.buildDeclineEntry(approvalID)); err != nil || !s.canMemberFence() || !s.Tokens.HasPeerWithPaymentKey() {
		return state, false
	}
	isFinal = waitUntil(ctx, revocationTimeout, func() bool {
		var err error
		state, err = s.findState(key)
		return err == nil && state.Status.IsTerminal()
	})
	return state, isFinal
}

// cancelDeclinedPayments submits the cancellations that delegateCancellation has left, here or at another node, until ctx ends.
func (s *submissionService) cancelDeclinedPayments(ctx context.Context) {
	for ticks := time.Tick(declineScanInterval); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
		if s.Tokens.CountTokens() == 0 || !s.canPublishRevocations() || !s.canMemberFence() {
			continue
		}
		if cancellations := s.buildDelegatedCancellations(); len(cancellations) > 0 {
			s.Submissions.Submit(ctx, cancellations, outbox.SubmitOptions{}) // The next scan repeats a refused one.
		}
	}
}

// buildDelegatedCancellations omits an ID that the node knows, so that no other payment is cancelled.
func (s *submissionService) buildDelegatedCancellations() (cancellations []protocol.Operation) {
	for approvalID, key := range s.Tokens.ListDeclinedPayments() {
		if key.Member != s.Self || s.Store.HasPermanentOutcome(key) || len(cancellations) == maxRepublicationCount {
			continue
		}
		if entry, _ := s.getTokenLedger().FindEntry(tokenstore.ComputeDeclineID(approvalID)); entry == nil || !entry.IsRevocation {
			continue
		}
		if _, err := s.findState(key); client.HasCode(err, client.CodeNotFound) {
			cancellations = append(cancellations, *protocol.NewCancellation(key, 0))
		}
	}
	return cancellations
}

// hasEqualContent ignores the header of the message that carried a payment.
func (s *submissionService) hasEqualContent(left, right *protocol.Operation) bool {
	encodePayment := func(operation *protocol.Operation) []byte {
		return outbox.EncodeContent(operation, []byte(paymentfile.ComputeMemoDigest("", string(s.openMemoOrEnvelope(operation)))))
	}
	return bytes.Equal(encodePayment(left), encodePayment(right))
}

// listDeclineRefusals returns, by index in operations, the error of each declined payment whose ID is cancelled. Its repeat thus
// gets the same refusal before and after the cancellation.
func (s *submissionService) listDeclineRefusals(spending *tokenstore.Spending, operations []protocol.Operation) map[int]error {
	refusals := spending.ListDeclines()
	for index := range refusals {
		if state, err := s.findState(operations[index].GetKey()); err != nil || state.Operation.Kind != protocol.KindCancellation {
			delete(refusals, index)
		}
	}
	return refusals
}

// checkOfferDecline returns an error if the ledger or the outbox has the decline of the offer with approvalID.
func (s *submissionService) checkOfferDecline(approvalID protocol.Hash) error {
	id := tokenstore.ComputeDeclineID(approvalID)
	isPending := s.isPendingRevocation(id)
	entry, err := s.getTokenLedger().FindEntry(id)
	if isPending || entry != nil {
		return fmt.Errorf("%w: the offer of approval %s was declined", tokenstore.ErrApprovalDeclined, approvalID)
	}
	return err
}
