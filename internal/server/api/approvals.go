package api

import (
	"cmp"
	"context"
	"net/http"
	"time"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
	"github.com/lindqvist-cooperative/ledger/internal/replica/outbox"
	"github.com/lindqvist-cooperative/ledger/internal/server/tokenstore"
)

const declinePollInterval = 10 * time.Millisecond

func (s *submissionService) listApprovals(writer http.ResponseWriter, request *http.Request) error {
	options, err := parseResponseOptions(request)
	if err != nil {
		return err
	}
	// The list has no cursor, and each memo can expand, so it is streamed.
	stream := newResponseStream(writer, jsonContentType)
	defer stream.finishResponse()
	stream.appendStrings(`{"approvals":[`)
	for index, approval := range s.Tokens.ListRelevantApprovals(s.Store.HasPermanentOutcome) {
		if index > 0 {
			stream.appendStrings(",")
		}
		stream.err = cmp.Or(stream.err, s.historyWorkers.RunStep(request.Context(), func() error {
			description, err := s.describeApproval(approval, options.omitMemos)
			stream.appendJSON(&description)
			return cmp.Or(err, stream.err)
		}))
		if stream.writeChunkIfFull(); stream.err != nil {
			break
		}
	}
	stream.appendStrings("]}\n")
	return nil
}

func (s *submissionService) decideApproval(writer http.ResponseWriter, request *http.Request) error {
	options, err := parseResponseOptions(request)
	if err != nil {
		return err
	}
	var id protocol.Hash
	if err := id.UnmarshalText([]byte(request.PathValue("approval_id"))); err != nil {
		return newFieldProblem(http.StatusBadRequest, "approval_id", "%v", err)
	}
	var body client.ApprovalRequest
	if err := decodeBody(writer, request, maxOperationBodyBytes, &body); err != nil {
		return err
	}
	if err := s.confirmToken(request); err != nil {
		return err
	}
	isBehind := s.Tokens.MayLackPeerState()
	approval, err := s.Tokens.FindApproval(id)
	if err != nil && isBehind {
		err = tokenstore.ErrDeferred
	}
	if err != nil {
		return err
	}
	state, _, err := s.findApprovedState(approval)
	if err != nil {
		return err
	}
	if known, mayPay := s.findPayingState(state.Operation); body.Status == client.ApprovalDeclined && mayPay && known.Status.IsTerminal() {
		return s.describeDeclineOfSentPayment(approval, state.Operation, known) // It keeps the name of its approver.
	}
	if approval, err = s.Tokens.DecideApproval(getToken(request), id, body.Status); err != nil {
		return err
	}
	s.Logger.Info("approval decided", "token", getToken(request).GetName(), "status", approval.Decision.String(), "approval_id", id, "id", state.Operation.ID.String())
	s.submissionLog.syncRecords()
	if approval.Decision == tokenstore.Declined {
		if err := s.confirmDecline(request.Context(), approval, state.Operation); err != nil {
			return err
		}
	}
	description, err := s.describeApproval(approval, options.omitMemos)
	if err != nil {
		return err
	}
	return writeJSON(writer, http.StatusOK, &description)
}

func isUnpaid(state outbox.State) bool {
	return state.Status == outbox.StatusExpired || state.Status == outbox.StatusRejected
}

func describeLateDecline(approval tokenstore.Approval, status string) error {
	return newProblem(http.StatusConflict, client.CodeApprovalUsed,
		"the payment of approval %s was sent before the decline, which cannot stop it; its status is %s", approval.ID, status)
}

// findPayingState returns the state of the ID of payment, and whether that is paid or can still be paid. The content does not
// count: a resent message has another memo, and a node without the memo key cannot compare two encryptions.
func (s *submissionService) findPayingState(payment *protocol.Operation) (_ outbox.State, mayPay bool) {
	state, err := s.findState(payment.GetKey())
	return state, err == nil && !isUnpaid(state) && state.Operation.Kind != protocol.KindCancellation
}

// describeDeclineOfSentPayment takes the state of the ID of payment, which is the operation of approval.
func (s *submissionService) describeDeclineOfSentPayment(approval tokenstore.Approval, payment *protocol.Operation, state outbox.State) error {
	description, err := s.describeCurrentState(state, true)
	if err != nil {
		return describeLateDecline(approval, "not known at this node")
	} else if !s.hasEqualContent(state.Operation, payment) {
		return newProblem(http.StatusConflict, client.CodeApprovalUsed, "id %s of approval %s was sent before the decline, which cannot stop it, with other content "+
			"or with a memo that this node cannot compare; its status is %s", payment.ID, approval.ID, description.Status)
	}
	return describeLateDecline(approval, string(description.Status))
}

// confirmDecline returns nil once no node of the member can pay under the approval declined, which concerns payment.
func (s *submissionService) confirmDecline(ctx context.Context, declined tokenstore.Approval, payment *protocol.Operation) error {
	ctx, cancel := context.WithTimeout(ctx, revocationTimeout)
	defer cancel()
	switch state, isFinal := s.publishDecline(ctx, declined.ID, payment); {
	case !isFinal:
		return s.confirmDeclineWithPeers(ctx, declined.ID, payment)
	case !isUnpaid(state):
		return s.describeDeclineOfSentPayment(declined, payment, state)
	}
	return nil
}

// confirmDeclineWithPeers is confirmDecline without a final cancellation: for an offer, in a stall, without a payment key, and
// before protocol version 4.
func (s *submissionService) confirmDeclineWithPeers(ctx context.Context, id protocol.Hash, payment *protocol.Operation) error {
	approval, isConfirmed := s.Tokens.FindConfirmedDecline(id)
	for ; !isConfirmed && ctx.Err() == nil; approval, isConfirmed = s.Tokens.FindConfirmedDecline(id) {
		time.Sleep(declinePollInterval)
	}
	if approval.ID != id {
		return tokenstore.ErrNotFound // It has expired meanwhile.
	}
	state, isSent, err := s.findApprovedState(approval)
	if err != nil {
		return err
	}
	mayHaveRemoteAttempt := s.isOffer(state.Operation) || !s.isOnlyNode()
	known, mayPay := s.findPayingState(payment)
	other, hasOtherApproval := s.findOtherApproval(id, payment)
	switch {
	case mayPay:
		return s.describeDeclineOfSentPayment(approval, payment, known)
	case s.isExpiredUnpaid(payment):
		return nil
	case hasOtherApproval && other.IsUsed:
		return describeLateDecline(other, "not known at this node")
	case hasOtherApproval:
		return newRefusal(http.StatusServiceUnavailable, client.CodeUnavailable,
			"approval %s is declined, but id %s can still pay under approval %s; decline that too, and repeat the request", id, payment.ID, other.ID)
	case approval.IsUsed && (!isSent || mayHaveRemoteAttempt):
		return describeLateDecline(approval, "not known at this node")
	case s.mayHaveUnrecordedUse(approval, state.Operation) && mayHaveRemoteAttempt: // The record of its approval may be missing too.
		return newRefusal(http.StatusServiceUnavailable, client.CodeUnavailable,
			"approval %s is declined, but a node may have sent its payment before it was removed, replaced, restored or upgraded from release 0.2.0; "+
				"look up id %s at each node of the member",
			id, state.Operation.ID)
	case !s.hasReachedLedgerEnd():
		return newRefusal(http.StatusServiceUnavailable, client.CodeUnavailable,
			"approval %s is declined at this node, but that has not caught up since its start, and may lack the payment or another node of the member; repeat the request", id)
	case !isConfirmed:
		return newRefusal(http.StatusServiceUnavailable, client.CodeUnavailable,
			"approval %s is declined at this node, but the member's other nodes have not confirmed that and may still pay; repeat the request, or revoke token %q",
			id, approval.RequestedBy)
	}
	return nil
}

// isExpiredUnpaid reports whether payment is an offer whose expiry the final ledger has passed without paying its ID. Whether a node
// has signed it then no longer matters.
func (s *submissionService) isExpiredUnpaid(payment *protocol.Operation) bool {
	if !s.isOffer(payment) || payment.ExpiresAtMs >= s.Network.GetSlotTimeMs(s.Store.GetHead().Checkpoint.Slot) || s.hasGapAfter(0) {
		return false
	}
	state, err := s.findState(payment.GetKey())
	return (err == nil && isUnpaid(state)) || client.HasCode(err, client.CodeNotFound)
}

// findOtherApproval returns an approval other than that with id under which a node can pay, or may have paid, the ID of payment.
func (s *submissionService) findOtherApproval(id protocol.Hash, payment *protocol.Operation) (_ tokenstore.Approval, isFound bool) {
	if s.isOffer(payment) || s.Store.HasPermanentOutcome(payment.GetKey()) { // Each offer under one ID has its own decline.
		return tokenstore.Approval{}, false
	}
	for _, other := range s.Tokens.ListPaymentApprovals(payment.GetKey()) {
		if other.ID != id && (other.Decision == tokenstore.Approved || (other.IsUsed && !s.isOnlyNode())) {
			return other, true
		}
	}
	return tokenstore.Approval{}, false
}

// mayHaveUnrecordedUse reports whether approval.IsUsed may miss a use. A repeated offer recreates an approval that a
// restored tokens directory lacks, and its counter leg can have been signed from MaxLifetimeMs before its expiry.
func (s *submissionService) mayHaveUnrecordedUse(approval tokenstore.Approval, operation *protocol.Operation) bool {
	earliestSigningTime := time.UnixMilli(operation.ExpiresAtMs - s.Network.Timing.MaxLifetimeMs)
	return approval.IsUntracked || (s.isOffer(operation) && s.Tokens.MayLackUseSince(approval, earliestSigningTime))
}

// isOffer reports whether the operation of an approval is another member's exchange. That debtor can submit it until its expiry.
func (s *submissionService) isOffer(operation *protocol.Operation) bool {
	return operation.Member != s.Self
}

// findApprovedState returns the state of the payment that approval concerns. Unless this node knows it as sent,
// that is pending.
func (s *submissionService) findApprovedState(approval tokenstore.Approval) (_ outbox.State, isSent bool, _ error) {
	operation, err := codec.Decode(approval.EncodedOperation, protocol.ReadOperation)
	if err != nil {
		return outbox.State{}, false, err
	}
	if approval.Decision != tokenstore.Waiting {
		if state, err := s.findState(operation.GetKey()); err == nil && s.hasEqualContent(state.Operation, &operation) {
			isOtherOffer := s.isOffer(&operation) && state.Operation.ExpiresAtMs != operation.ExpiresAtMs
			if !isOtherOffer || !isUnpaid(state) {
				return state, true, nil
			}
		}
	}
	if operation.ExpiresAtMs == 0 {
		operation.ExpiresAtMs = approval.ExpiresAt.UnixMilli()
	}
	return outbox.State{Operation: &operation}, false, nil
}

func (s *submissionService) describeApproval(approval tokenstore.Approval, omitMemo bool) (client.Approval, error) {
	state, isSent, err := s.findApprovedState(approval)
	if err != nil {
		return client.Approval{}, err
	}
	describeState := s.describeEntry
	if isSent {
		describeState = s.describeCurrentState
	}
	operation, err := describeWithMemoFallback(describeState, state, omitMemo)
	return client.Approval{
		ID: approval.ID.String(), Status: approval.Decision.String(), RequestedBy: approval.RequestedBy, DecidedBy: approval.DecidedBy,
		ExpiresAt: approval.ExpiresAt.UTC(), Operation: operation,
	}, err
}
