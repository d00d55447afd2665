package api

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/replica/outbox"
	"github.com/lindqvist-cooperative/ledger/internal/server/tokenstore"
)

// beginSubmission is beginSignedSubmission for operations that the node will sign. It adds the token's credential to them.
func (s *submissionService) beginSubmission(request *http.Request, operations []protocol.Operation, options responseOptions, readiness readiness) outbox.SubmitOptions {
	s.attributeOperations(request, operations, readiness.mayPredateVersion4)
	submitOptions := s.beginSignedSubmission(request, operations, options, readiness.refusal, true)
	submitOptions.RowErrors = s.addPredecessorErrors(submitOptions.RowErrors, operations)
	submitOptions.MayPredateVersion4 = readiness.mayPredateVersion4
	return s.addChargeRecording(submitOptions, operations, s.listSharedCharges(getToken(request), operations))
}

// beginSignedSubmission logs operations, and returns the options that apply the token's limits to them. The
// caller must then pass both to the outbox. With isUnsigned, it adds the approver of each payment to its credential.
func (s *submissionService) beginSignedSubmission(request *http.Request, operations []protocol.Operation, options responseOptions, refusal error, isUnsigned bool) outbox.SubmitOptions {
	token, tokenErr := getToken(request), s.confirmToken(request)
	isNoDecision := func(operation protocol.Operation) bool { return !operation.Kind.IsDecision() }
	if errors.Is(tokenErr, tokenstore.ErrRevocationUnknown) && s.isOnlyNode() && !slices.ContainsFunc(operations, isNoDecision) {
		tokenErr = nil // No other node could decide, and every incoming payment would time out.
	}
	refusal = cmp.Or(refusal, tokenErr, s.checkTokenLedger(token), checkSegmentLabels(s.Network.GetCurrentEpoch(), operations))
	submitOptions := outbox.SubmitOptions{Refusal: refusal, LimitDefaultExpiry: s.limitDefaultExpiry, Requester: token.GetName()}
	if s.canWait() {
		submitOptions.WaitTimeout = options.waitTimeout
	}
	s.logSubmission(request, operations)
	if !token.HasLimits() || submitOptions.Refusal != nil {
		return submitOptions
	}
	payments := make([]tokenstore.Payment, len(operations))
	for index := range operations {
		if payments[index] = s.describePayment(&operations[index]); isUnsigned {
			s.attributeApproval(token, &payments[index], protocol.ExtensionCredential)
		}
	}
	spending, err := s.beginSpending(request, payments)
	if err != nil {
		submitOptions.Refusal = s.convertToProblem(err)
		return submitOptions
	}
	submitOptions.RowErrors = s.listDeclineRefusals(spending, operations)
	ownershipErrors := s.listOwnershipErrors(token, operations)
	var denial error
	for index, err := range ownershipErrors {
		submitOptions.RowErrors[index], denial = err, err
	}
	submitOptions.Authorize = func(indexes ...int) error {
		for _, index := range indexes { // A client-signed batch has no RowErrors.
			if err := ownershipErrors[index]; err != nil {
				return err
			}
		}
		err := authorizeAttempts(spending, indexes)
		denial = cmp.Or(denial, err)
		return err
	}
	submitOptions.EndAdmission = func() { s.endSpending(request, spending, denial) }
	return submitOptions
}

// beginSpending is tokenstore.Store.BeginSpending with the refunds of every final entry.
func (s *submissionService) beginSpending(request *http.Request, payments []tokenstore.Payment) (*tokenstore.Spending, error) {
	if err := s.updateLimits(request); err != nil {
		return nil, err
	}
	return s.beginApprovedSpending(getToken(request), payments)
}

// updateLimits returns nil once the daily sums and the shares of the request's token follow from a recent enough ledger.
// A node that is behind the token's creation could lack the registration of a node that shares its limits.
func (s *submissionService) updateLimits(request *http.Request) error {
	token := getToken(request)
	isBehindToken := func() bool {
		checkpoint := s.Store.GetHead().Checkpoint
		return token.HasDailyLimit() && s.Tokens.IsShared() && checkpoint.LedgerSize < token.GetCredential().LedgerSize && s.Network.GetSlotTime(checkpoint.Slot).Before(token.CreatedAt)
	}
	if isBehindToken() {
		s.repeatAfterCommits(request.Context(), responseOptions{waitDeadline: time.Now().Add(originalWaitTimeout)}, isBehindToken)
	}
	if isBehindToken() {
		return newRefusal(http.StatusServiceUnavailable, client.CodeSyncing, "this node's ledger precedes the creation of token %q; repeat the request, or use another node", token.GetName())
	}
	if err := s.checkTokenLedger(token); err != nil {
		return err
	}
	return s.charges.countCharges(request.Context())
}

// beginApprovedSpending is tokenstore.Store.BeginSpending with the ledger's declines, and its revocations of the approvers.
func (s *submissionService) beginApprovedSpending(token *tokenstore.Token, payments []tokenstore.Payment) (*tokenstore.Spending, error) {
	spending, err := s.Tokens.BeginSpending(token, payments)
	if err != nil {
		return nil, err
	}
	if err := spending.ApplyLedgerDeclines(s.getTokenLedger()); err != nil {
		return nil, errors.Join(err, spending.ReleaseHolds())
	}
	for _, approver := range spending.ListApprovers() {
		if err := cmp.Or(s.searchRevocation(approver), s.checkApproverLedger(approver)); err != nil {
			return nil, errors.Join(err, spending.ReleaseHolds())
		}
	}
	return spending, nil
}

func authorizeAttempts(spending *tokenstore.Spending, indexes []int) error {
	err := spending.AuthorizePayments(indexes...)
	if errors.Is(err, tokenstore.ErrApprovalRequired) {
		return fmt.Errorf("%w; %w", err, outbox.ErrPostponedRow)
	}
	return err
}

// endSpending only logs a failed write, after which the file overstates what the token has spent.
func (s *submissionService) endSpending(request *http.Request, spending *tokenstore.Spending, denial error) {
	if denial != nil {
		s.logDenial(request, getToken(request), denial)
	}
	if err := spending.ReleaseHolds(); err != nil {
		s.Logger.Error("failed to store a token's usage", "token", getToken(request).GetName(), "error", err)
	}
}

// isOwnPayment reports whether member signs operation, and operation takes from its accounts or from its cap as an issuer.
func isOwnPayment(member protocol.MemberIndex, operation *protocol.Operation) bool {
	memberEffect, _ := operation.Kind.GetEffects()
	return operation.Member == member && (memberEffect == protocol.EffectDebit || operation.Kind == protocol.KindIssue)
}

// describePayment returns what operation takes from the member.
func (s *submissionService) describePayment(operation *protocol.Operation) tokenstore.Payment {
	if !isOwnPayment(s.Self, operation) {
		return tokenstore.Payment{}
	}
	return tokenstore.Payment{Amount: operation.Amount, Currency: operation.Currency, Operation: operation, EncodeContent: s.encodeContent, IsSamePayment: s.hasEqualContent}
}

// encodeContent leaves out what differs between repeats: the expiry, signatures, proofs and the memo's encryption.
func (s *submissionService) encodeContent(operation *protocol.Operation) []byte {
	return outbox.EncodeContent(operation, s.openMemoOrEnvelope(operation))
}

func (s *submissionService) openMemoOrEnvelope(operation *protocol.Operation) []byte {
	plaintext, err := s.Keyring.Open(operation)
	if err != nil {
		return operation.Memo
	}
	return plaintext
}

// describeOffer returns what the counter leg of exchange takes from the member. Each expiry makes another offer.
func (s *submissionService) describeOffer(exchange protocol.Operation, leg protocol.CounterLeg) tokenstore.Payment {
	exchange.Payload = leg.AppendTo(nil)
	if !exchange.HasAgreedMemo() {
		exchange.Memo = nil // It is plaintext, and the counter leg does not sign it.
	}
	var offer tokenstore.Offer
	if exchange.Extensions.GetValue(protocol.ExtensionCounterCredential) != nil {
		offer = tokenstore.NewOffer(&exchange)
	}
	return tokenstore.Payment{Amount: leg.Amount, Currency: leg.Currency, Operation: &exchange, Offer: offer, EncodeContent: func(terms *protocol.Operation) []byte {
		return binary.BigEndian.AppendUint64(s.encodeContent(terms), uint64(terms.ExpiresAtMs))
	}}
}

// signLimitedCounterLeg is SignCounterLeg within the limits of the request's token. The signature is as good
// as a payment, so it is charged unless the same token has had one for the same offer.
// It adds the approver to the credential of exchange.
func (s *submissionService) signLimitedCounterLeg(request *http.Request, exchange *protocol.Operation, leg protocol.CounterLeg) (protocol.CounterLeg, error) {
	s.logSubmission(request, []protocol.Operation{*exchange})
	s.submissionLog.syncRecords()
	token, payment := getToken(request), s.describeOffer(*exchange, leg)
	var requestID protocol.Hash
	if token.HasLimits() { // A backup holds it, and must confirm no guess of the root token.
		requestID = token.ComputePaymentID(payment)
		if err := cmp.Or(s.checkOfferDecline(requestID), s.updateLimits(request)); err != nil {
			return protocol.CounterLeg{}, err
		}
		s.attributeApproval(token, &payment, protocol.ExtensionCounterCredential)
		exchange.Extensions = payment.Operation.Extensions
	}
	return s.Submissions.SignCounterLeg(*exchange, leg, requestID, func(isRepeat, isSigned bool) error {
		err := s.confirmToken(request)
		if err != nil || !token.HasLimits() {
			return err
		}
		if !isSigned {
			if err = s.Tokens.CheckPayment(token, payment, isRepeat); err != nil {
				s.logDenial(request, token, err)
			}
			return err
		}
		spending, err := s.beginApprovedSpending(token, []tokenstore.Payment{payment})
		if err != nil {
			return err
		}
		if isRepeat {
			spending.MarkCharged(0)
		}
		denial := spending.AuthorizePayments(0)
		s.endSpending(request, spending, denial)
		return denial
	})
}
