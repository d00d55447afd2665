package api

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/memo"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/operationbuilder"
)

// buildOperation returns an operation of this node's member, with its memo encrypted.
func (s *submissionService) buildOperation(kind protocol.OperationKind, fields operationbuilder.Fields) (protocol.Operation, error) {
	return s.sealMemo(s.buildPlaintextOperation(kind, fields))
}

func (s *submissionService) buildPlaintextOperation(kind protocol.OperationKind, fields operationbuilder.Fields) (_ protocol.Operation, err error) {
	fields.Creditor, err = s.resolveIdentifier("creditor", s.restoreFormerMember(fields.ID, fields.Creditor))
	if err != nil {
		return protocol.Operation{}, err
	}
	return operationbuilder.BuildOperation(s.Network.GetCurrentEpoch(), kind, s.Self, fields)
}

// sealMemo encrypts the memo of the result of a builder.
func (s *submissionService) sealMemo(operation protocol.Operation, err error) (protocol.Operation, error) {
	if _, hasSettleBy := operation.GetSettleByMs(); err == nil && hasSettleBy && !s.Network.GetCurrentEpoch().IsVersion4() {
		err = newRefusal(http.StatusServiceUnavailable, client.CodeUnavailable, "settle_by needs protocol version 4, which is not active yet")
	}
	if err == nil {
		seal := s.Keyring.Seal
		if len(operation.Memo) > 0 && s.Network.GetCurrentEpoch().IsVersion3() && s.verifiableMemoLimiter.Allow() {
			seal = s.Keyring.SealVerifiable
		}
		if operation.Memo, err = seal(&operation, operation.Memo); err != nil {
			err = fmt.Errorf("%w: %w", errMemoEncryption, err)
		}
	}
	return operation, err
}

// submitOperation serves a request whose body of type T describes one operation.
func submitOperation[T any](s *submissionService, writer http.ResponseWriter, request *http.Request, build func(*T) (protocol.Operation, error)) error {
	options, err := parseResponseOptions(request)
	if err != nil {
		return err
	}
	var body T
	if err := decodeBody(writer, request, maxOperationBodyBytes, &body); err != nil {
		return err
	}
	readiness := s.getReadiness()
	operation, err := build(&body)
	if err != nil {
		return readiness.replaceStaleError(err)
	}
	operations := []protocol.Operation{operation}
	admission := readiness
	admission.refusal = cmp.Or(readiness.refusal, operationbuilder.CheckNewExchange(s.Network.GetCurrentEpoch(), &operation))
	results := s.Submissions.Submit(request.Context(), operations, s.beginSubmission(request, operations, options, admission))
	if results[0].Err != nil {
		return readiness.replaceStaleError(results[0].Err)
	}
	s.waitForDecision(request.Context(), results[0].State, options)
	description, err := s.describeSubmittedState(results[0].State, newSealedMemo(&body, &operation), options.omitMemos)
	if err != nil {
		return err
	}
	if description.Status.IsTerminal() {
		return writeOperation(writer, http.StatusOK, &description)
	}
	return writeOperation(writer, http.StatusAccepted, &description)
}

func (s *submissionService) submitTransfer(writer http.ResponseWriter, request *http.Request) error {
	return submitOperation(s, writer, request, s.buildTransfer)
}

func (s *submissionService) buildTransfer(transfer *client.TransferRequest) (protocol.Operation, error) {
	return (&transferBuilder{service: s}).buildTransfer(transfer)
}

func (s *submissionService) openAccount(writer http.ResponseWriter, request *http.Request) error {
	return submitOperation(s, writer, request, func(body *client.OpenAccountRequest) (protocol.Operation, error) {
		return s.buildOperation(protocol.KindOpenAccount, operationbuilder.Fields{ID: body.ID, CreditAccount: body.Account, Currency: body.Currency, ExpiresAt: body.ExpiresAt})
	})
}

func (s *submissionService) issueMoney(writer http.ResponseWriter, request *http.Request) error {
	return submitOperation(s, writer, request, func(body *client.IssueRequest) (protocol.Operation, error) {
		return s.buildOperation(protocol.KindIssue, operationbuilder.Fields{ID: body.ID, Creditor: body.Creditor, CreditAccount: body.CreditAccount,
			Amount: body.Amount, Currency: body.Currency, Memo: body.Memo, ExpiresAt: body.ExpiresAt})
	})
}

func (s *submissionService) redeemMoney(writer http.ResponseWriter, request *http.Request) error {
	return submitOperation(s, writer, request, func(body *client.RedeemRequest) (protocol.Operation, error) {
		return s.buildOperation(protocol.KindRedeem, operationbuilder.Fields{ID: body.ID, DebitAccount: body.DebitAccount, Creditor: body.RemovedMember,
			Amount: body.Amount, Currency: body.Currency, Memo: body.Memo, ExpiresAt: body.ExpiresAt})
	})
}

func (s *submissionService) submitExchange(writer http.ResponseWriter, request *http.Request) error {
	return submitOperation(s, writer, request, func(body *client.ExchangeRequest) (protocol.Operation, error) {
		operation, isSealed, err := operationbuilder.BuildExchange(s.Network.GenesisHash, s.Network.GetCurrentEpoch(), s.Self,
			operationbuilder.Fields(body.TransferRequest), operationbuilder.CounterLegFields(body.CounterLeg))
		// Such a counter leg comes from a node that is ahead of this one, which may have paid the request.
		isAhead := err == nil && operation.NeedsVersion4() && !s.Network.GetCurrentEpoch().IsVersion4()
		if isAhead || errors.Is(err, memo.ErrUnknownGeneration) || (err == nil && isSealed && !s.Network.GetCurrentEpoch().IsVersion2()) {
			return operation, newRefusal(http.StatusServiceUnavailable, client.CodeUnavailable,
				"counter_leg.signature names a protocol version or a memo key that this node's ledger does not have yet")
		}
		if isSealed {
			return operation, err
		}
		return s.sealMemo(operation, err)
	})
}
