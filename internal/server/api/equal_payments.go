package api

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/operationbuilder"
	"github.com/lindqvist-cooperative/ledger/internal/server/duplicatecheck"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore/memberhistory"
)

// placeholderID stands for the absent ID of a transfer that is only checked.
const placeholderID = "ffffffff-ffff-ffff-ffff-ffffffffffff"

func (s *queryService) newDuplicateCheck() *duplicatecheck.Check {
	return duplicatecheck.NewCheck(duplicatecheck.Index{Self: s.Self, Keyring: s.Keyring}, s.Network, s.Store, s.PredecessorIDs)
}

// separablePaymentError refuses a row that its file's command may send again at once, as a separate payment or another row of that file.
type separablePaymentError struct{ error }

func (e separablePaymentError) Unwrap() error { return e.error }

// transferBuilder builds the transfers of one request, whose duplicate checks share a checkpoint.
type transferBuilder struct {
	service *submissionService
	check   *duplicatecheck.Check // Nil until a transfer needs it.
	// mayServeReleasedCommand is the result of mayBeReleasedFileRequest.
	mayServeReleasedCommand bool
	// refusesWholeRequest makes the first refusal by an unrequested check requestErr, so that a released file command pays no part of a paid file.
	refusesWholeRequest bool
	requestErr          error
}

// buildTransfer is submissionService.buildOperation, with the duplicate check that transfer asks for.
func (b *transferBuilder) buildTransfer(transfer *client.TransferRequest) (protocol.Operation, error) {
	operation, err := b.service.buildPlaintextOperation(protocol.KindTransfer, operationbuilder.Fields(*transfer))
	if err == nil && transfer.DuplicateCheck != nil {
		return b.sealCheckedTransfer(operation, transfer.Creditor, *transfer.DuplicateCheck)
	} else if err == nil && b.mayServeReleasedCommand && mayBeReleasedRow(&operation) {
		operation, err = b.sealCheckedTransfer(operation, transfer.Creditor, client.DuplicateCheck{Origin: duplicatecheck.ReleasedCommandOrigin})
		if err = explainUnrequestedCheck(err); b.refusesWholeRequest {
			b.requestErr = cmp.Or(b.requestErr, err)
		}
		return operation, err
	} else if err == nil && b.service.mayAdmitVersion3Expiry() {
		operation.SetVersion3Request(true, nil)
	}
	return b.service.sealMemo(operation, err)
}

func (b *transferBuilder) sealCheckedTransfer(operation protocol.Operation, creditorIdentifier string, options client.DuplicateCheck) (protocol.Operation, error) {
	payment, err := b.checkTransfer(&operation, creditorIdentifier, options)
	if payment != nil && !payment.IsUnpaid {
		err = newEqualPaymentProblem("the transfer %s; if it is a new payment, allow equal payments", b.service.describeEqualPayment(payment))
		if payment.HasStatedID {
			err = separablePaymentError{err}
		}
	}
	return b.service.sealMemo(operation, b.service.refuseUnlessRepeat(&operation, err))
}

func (b *transferBuilder) checkTransfer(operation *protocol.Operation, creditorIdentifier string, options client.DuplicateCheck) (*duplicatecheck.Payment, error) {
	if b.check == nil {
		b.check = b.service.newDuplicateCheck()
	}
	payment, err := b.check.CheckTransfer(operation, options)
	if err == nil && (payment == nil || payment.IsUnpaid) {
		var formerPayment *duplicatecheck.Payment
		formerPayment, err = b.findPaymentToFormerCreditor(*operation, creditorIdentifier, options)
		payment = cmp.Or(formerPayment, payment)
	}
	return payment, b.service.convertCheckError(err)
}

// appendEqualPayment appends the payment because of which transfer, which has index in its request, would be refused.
func (b *transferBuilder) appendEqualPayment(payments []client.EqualPayment, index int, transfer client.TransferRequest) ([]client.EqualPayment, error) {
	transfer.ID, transfer.DuplicateCheck = cmp.Or(transfer.ID, placeholderID), cmp.Or(transfer.DuplicateCheck, &client.DuplicateCheck{})
	operation, err := b.service.buildPlaintextOperation(protocol.KindTransfer, operationbuilder.Fields(transfer))
	if err != nil {
		problem := *b.service.convertToProblem(b.service.getReadiness().replaceStaleError(err))
		problem.Detail = fmt.Sprintf("transfers.%d: %s", index, problem.Detail)
		return nil, &problem
	}
	payment, err := b.checkTransfer(&operation, transfer.Creditor, *transfer.DuplicateCheck)
	if payment == nil {
		return payments, err
	}
	description := b.service.describeEqualPayment(payment)
	description.Index = index
	return append(payments, description), nil
}

// checkReturn gives operation, whose memo is plaintext, its fingerprint, and fails if it may repeat an earlier return.
func (s *submissionService) checkReturn(operation *protocol.Operation, allowsEqual bool) error {
	payment, err := s.newDuplicateCheck().CheckReturn(operation, allowsEqual)
	if payment != nil {
		err = newEqualPaymentProblem("the transfer already has the return %s of %s, which was paid at %s, and one of the two has no RtrId; "+
			"if this is a new return, allow equal payments", payment.Operation.ID, s.formatMoney(payment.Operation.Amount, operation.Currency),
			s.Network.GetSlotTime(payment.Slot).Format(time.RFC3339))
	}
	return s.refuseUnlessRepeat(operation, s.convertCheckError(err))
}

// refuseUnlessRepeat returns refusal, unless the ID of operation is known. The outbox then responds with its state or a conflict.
func (s *submissionService) refuseUnlessRepeat(operation *protocol.Operation, refusal error) error {
	if refusal != nil {
		if _, err := s.findState(operation.GetKey()); err == nil {
			return nil
		}
	}
	return refusal
}

func (s *queryService) convertCheckError(err error) error {
	if errors.Is(err, duplicatecheck.ErrHistoryGap) {
		return newRefusal(http.StatusServiceUnavailable, client.CodeUnavailable, "%v%s", err, s.describeStalledBackfill())
	} else if errors.Is(err, duplicatecheck.ErrUnavailable) {
		return newRefusal(http.StatusServiceUnavailable, client.CodeUnavailable, "%v", err)
	} else if errors.Is(err, duplicatecheck.ErrEqualsPredecessorTransfer) {
		return newEqualPaymentProblem("%v", err)
	}
	return err
}

func newEqualPaymentProblem(format string, arguments ...any) *client.Problem {
	return withReason("AM05", newProblem(http.StatusConflict, client.CodeEqualPayment, format, arguments...))
}

func (s *submissionService) describeEqualPayment(payment *duplicatecheck.Payment) client.EqualPayment {
	description := client.EqualPayment{
		ID: payment.Operation.ID.String(), Status: client.StatusFinal, Position: payment.Position,
		Time: s.Network.GetSlotTime(payment.Slot), HasOrigin: payment.HasOrigin, RetriedID: payment.RetriedID,
		HasStatedID: payment.HasStatedID, MayBeSeparate: payment.MayBeSeparate, FilePositions: payment.FilePositions,
	}
	for _, earlier := range payment.Earlier {
		description.Earlier = append(description.Earlier, client.EarlierPayment{
			ID: earlier.Operation.ID.String(), Position: earlier.Position, Time: s.Network.GetSlotTime(earlier.Slot), MayBeSeparate: earlier.MayBeSeparate,
		})
	}
	for _, entry := range payment.Entries {
		description.Entries = append(description.Entries, s.describeEqualEntry(entry))
	}
	if payment.IsReserved {
		description.Status = client.StatusReserved
	} else if payment.IsUnpaid {
		description.Status = client.StatusRejected
	}
	return description
}

func (s *submissionService) describeEqualEntry(entry duplicatecheck.EqualEntry) client.EqualEntry {
	description := client.EqualEntry{ID: entry.ID.String(), Position: entry.Position, Time: s.Network.GetSlotTime(entry.Slot)}
	if entry.Origin != (protocol.Origin{}) {
		description.Origin = hex.EncodeToString(entry.Origin[:])
	}
	if idsHash := duplicatecheck.GetIDsHash(entry.Origin); idsHash != nil {
		description.IDsHash, description.KeyGeneration = hex.EncodeToString(idsHash), entry.KeyGeneration
	}
	if entry.Payment != nil {
		description.PaymentID, description.PaymentTime = entry.Payment.Operation.ID.String(), s.Network.GetSlotTime(entry.Payment.Slot)
		description.IsReserved = entry.Payment.IsReserved
	}
	return description
}

// sumReturns returns the sum of the returns of transfer, which is final at position. Once the ledger has evicted that
// sum, only the history of a party has it.
func (s *queryService) sumReturns(transfer *protocol.Operation, position uint64) (uint64, error) {
	records := s.Store.GetHead().Records
	if records.HasReturnedAmount(transfer.Creditor, position) || !memberhistory.IsParty(s.Self, transfer) {
		return records.GetReturnedAmount(transfer.Creditor, position), nil
	}
	total, err := s.newDuplicateCheck().SumReturns(transfer.Creditor, position)
	return total, s.convertCheckError(err)
}

// addEvictedTotal gives the proof of basis what a client needs to sign a return whose earlier total the ledger has evicted.
func (s *submissionService) addEvictedTotal(proof *client.OriginalProof, basis ledger.Entry) (err error) {
	original, originalErr := basis.Operation.GetOriginal(basis.Position)
	head := s.Store.GetHead() // If the sum includes a later return, the ledger rejects the one that states it.
	if originalErr == nil && original.Creditor == s.Self && head.Configuration.IsVersion4() && !head.Records.HasReturnedAmount(s.Self, original.Position) {
		proof.CheckedSlot = uint64(head.Checkpoint.Slot)
		proof.ReturnedMinorUnits, err = s.newDuplicateCheck().SumReturns(s.Self, original.Position)
	}
	return s.convertCheckError(err)
}

func (s *submissionService) newEqualPaymentsRoute() route {
	return route{id: "findEqualPayments", method: http.MethodPost, path: "/v1/transfers/equal", handle: s.findEqualPayments, isSearch: true,
		summary: "List the transfers that their duplicate check would refuse, and send none", request: client.BulkRequest{}, hasProtobufRequest: true, response: client.EqualPaymentList{}}
}

// findEqualPayments needs the scope submit, because it can confirm a guessed memo as a submission can.
func (s *submissionService) findEqualPayments(writer http.ResponseWriter, request *http.Request) error {
	if _, err := s.checkSynced(); err != nil {
		return err
	}
	body := &scheduledBody{ReadCloser: request.Body, ctx: request.Context(), service: s}
	defer body.permit.Release()
	request.Body = body
	builder, payments, index := transferBuilder{service: s}, []client.EqualPayment{}, 0
	var firstErr error
	comparison := newStatedRowComparison(request)
	err := decodeBulk(writer, request, "transfers", func(transfer *client.TransferRequest, err error) {
		paymentCount := len(payments)
		if firstErr = cmp.Or(firstErr, err); firstErr == nil {
			payments, firstErr = builder.appendEqualPayment(payments, index, *transfer)
		}
		if firstErr == nil && len(payments) == paymentCount {
			firstErr = comparison.addRow(&builder, index, *transfer)
		}
		index++
	})
	if err = cmp.Or(err, firstErr); err != nil {
		return err
	}
	return writeJSON(writer, http.StatusOK, &client.EqualPaymentList{EqualPayments: comparison.mergePayments(payments, index)})
}

// FindEqualPayments is that of client.Client.
func (s *submissionService) FindEqualPayments(ctx context.Context, transfers []client.TransferRequest) (payments []client.EqualPayment, _ error) {
	builder := transferBuilder{service: s}
	_, err := s.checkSynced()
	for index := 0; index < len(transfers) && err == nil; index++ {
		if ctx.Err() != nil {
			return nil, ctx.Err()
		}
		payments, err = builder.appendEqualPayment(payments, index, transfers[index])
	}
	if err != nil {
		return nil, s.convertToProblem(err)
	}
	return payments, nil
}

func (s *submissionService) newEqualReturnsRoute() route {
	return route{id: "checkEqualReturns", method: http.MethodPost, path: "/v1/returns/equal", handle: s.checkEqualReturns, isSearch: true,
		summary: "Check a return against the earlier ones, and send nothing", request: client.ReturnRequest{}, response: client.EqualPaymentList{}}
}

func (s *submissionService) checkEqualReturns(writer http.ResponseWriter, request *http.Request) error {
	var body client.ReturnRequest
	if err := decodeBody(writer, request, maxOperationBodyBytes, &body); err != nil {
		return err
	} else if err := s.CheckEqualReturns(request.Context(), body); err != nil {
		return err
	}
	return writeJSON(writer, http.StatusOK, &client.EqualPaymentList{EqualPayments: []client.EqualPayment{}})
}

// CheckEqualReturns is that of client.Client.
func (s *submissionService) CheckEqualReturns(_ context.Context, request client.ReturnRequest) error {
	_, err := s.checkSynced()
	if err == nil {
		_, err = s.buildLinked(s.findState, protocol.KindReturn, operationbuilder.LinkedFields(request))
	}
	if err != nil {
		return s.convertToProblem(err)
	}
	return nil
}
