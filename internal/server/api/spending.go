package api

import (
	"cmp"
	"net/http"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/replica/outbox"
	"github.com/lindqvist-cooperative/ledger/internal/server/tokenstore"
)

// beginSubmission logs operations, and returns the options that apply the token's limits to them. The
// caller must then pass both to the outbox.
func (s *server) beginSubmission(request *http.Request, operations []protocol.Operation, options responseOptions, refusal error) outbox.SubmitOptions {
	token, submitOptions := getToken(request), outbox.SubmitOptions{Refusal: cmp.Or(refusal, s.confirmToken(request))}
	if s.canWait() {
		submitOptions.WaitTimeout = options.waitTimeout
	}
	s.logSubmission(request, operations)
	if !token.HasLimits() || submitOptions.Refusal != nil {
		return submitOptions
	}
	payments := make([]tokenstore.Payment, len(operations))
	for index := range operations {
		payments[index] = s.describePayment(&operations[index])
	}
	spending, err := s.Tokens.BeginSpending(token, payments)
	if err != nil {
		submitOptions.Refusal = s.convertToProblem(err)
		return submitOptions
	}
	var denial error
	submitOptions.Authorize = func(indexes ...int) error {
		err := spending.AuthorizePayments(indexes...)
		denial = cmp.Or(denial, err)
		return err
	}
	submitOptions.EndAdmission = func() { s.endSpending(request, spending, denial) }
	return submitOptions
}

// endSpending only logs a failed write, after which the file overstates what the token has spent.
func (s *server) endSpending(request *http.Request, spending *tokenstore.Spending, denial error) {
	if denial != nil {
		s.logDenial(request, getToken(request), denial)
	}
	if err := spending.ReleaseHolds(); err != nil {
		s.Logger.Error("failed to store a token's usage", "token", getToken(request).GetName(), "error", err)
	}
}

// describePayment returns what operation takes from the member's accounts or from its cap as an issuer.
func (s *server) describePayment(operation *protocol.Operation) tokenstore.Payment {
	memberEffect, _ := operation.Kind.GetEffects()
	if operation.Member != s.Self || (memberEffect != protocol.EffectDebit && operation.Kind != protocol.KindIssue) {
		return tokenstore.Payment{}
	}
	return tokenstore.Payment{Amount: operation.Amount, Currency: operation.Currency, Operation: operation, EncodeContent: s.encodeContent}
}

// encodeContent leaves out what differs between repeats: the expiry, signatures, proofs and the memo's encryption.
func (s *server) encodeContent(operation *protocol.Operation) []byte {
	content := *operation
	content.ExpiresAtMs, content.Extensions, content.Payload = 0, nil, outbox.GetPayloadContent(operation)
	if plaintext, err := s.Keyring.Open(operation); err == nil {
		content.Memo = plaintext
	}
	return content.AppendTo(nil)
}

// signLimitedCounterLeg is SignCounterLeg within the limits of the request's token. The signature is as good
// as a payment, so each new one is charged.
func (s *server) signLimitedCounterLeg(request *http.Request, exchange protocol.Operation, leg protocol.CounterLeg) (protocol.CounterLeg, error) {
	s.logSubmission(request, []protocol.Operation{exchange})
	return s.Submissions.SignCounterLeg(exchange, leg, func() error {
		err := s.confirmToken(request)
		if err != nil || !getToken(request).HasLimits() {
			return err
		}
		terms := exchange
		terms.Memo, terms.Payload = nil, leg.AppendTo(nil) // An offer's memo is plaintext.
		spending, err := s.Tokens.BeginSpending(getToken(request), []tokenstore.Payment{{
			Amount: leg.Amount, Currency: leg.Currency, Operation: &terms,
			EncodeContent: func(terms *protocol.Operation) []byte { return terms.AppendTo(nil) },
		}})
		if err != nil {
			return err
		}
		denial := spending.AuthorizePayments(0)
		s.endSpending(request, spending, denial)
		return denial
	})
}
