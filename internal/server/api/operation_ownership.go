package api

import (
	"bytes"
	"context"
	"fmt"
	"net/http"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
	"github.com/lindqvist-cooperative/ledger/internal/server/tokenstore"
)

// Limits would bound nothing if their token could end or decide payments of any amount. So a token with limits needs the scope
// decide or approve to affect a payment that it has not requested. See journal/bugs/submit-token-cancels-any-payment.md.

func isRestrictedToOwnPayments(token *tokenstore.Token) bool {
	return token.HasLimits() && !token.HasScope(client.ScopeDecide) && !token.HasScope(client.ScopeApprove)
}

func newOwnershipError(token *tokenstore.Token, format string, arguments ...any) error {
	return fmt.Errorf("%w: token %q has limits, so it needs the scope decide to %s", tokenstore.ErrForbidden, token.GetName(), fmt.Sprintf(format, arguments...))
}

// listOwnershipErrors returns, by index in operations, the error of each that would affect a payment of another token or member.
func (s *submissionService) listOwnershipErrors(token *tokenstore.Token, operations []protocol.Operation) map[int]error {
	rowErrors := map[int]error{}
	if !isRestrictedToOwnPayments(token) {
		return rowErrors
	}
	for index := range operations {
		operation := &operations[index]
		if operation.Member != s.Self { // The node only relays it.
			continue
		}
		if err := s.checkOwnership(token, operation); err != nil {
			state, lookupErr := s.findState(operation.GetKey())
			// The repeat of a stored operation, and the cancellation of an ID with an outcome, change nothing.
			isRepeat := lookupErr == nil && (operation.Kind != protocol.KindCancellation || state.Operation.Kind == protocol.KindCancellation || state.Status.IsTerminal())
			if !isRepeat {
				rowErrors[index] = err
			}
		}
	}
	return rowErrors
}

func (s *submissionService) checkOwnership(token *tokenstore.Token, operation *protocol.Operation) error {
	switch {
	case operation.Kind.IsDecision():
		return newOwnershipError(token, "accept or refuse a transfer or a recall")
	case operation.Kind == protocol.KindAccountPolicy:
		return newOwnershipError(token, "set how an account receives")
	case operation.Kind == protocol.KindRecall:
		link, err := operation.DecodeLink()
		if err != nil {
			return newFieldProblem(http.StatusUnprocessableEntity, "original_id", "%v", err)
		} else if err := s.checkRequester(token, link.GetKey(), "recall"); err != nil {
			return err
		}
	case operation.Kind == protocol.KindCancellation:
		if err := s.checkRequester(token, operation.GetKey(), "cancel"); err != nil && !client.IsAbsent(err) {
			return err
		}
	}
	// Any operation consumes its ID, and so ends a payment that awaits its approval under that ID.
	for _, approval := range s.Tokens.ListPaymentApprovals(operation.GetKey()) {
		if approval.RequestedBy != token.GetName() && approval.Decision != tokenstore.Declined && !makesPayment(operation, approval) {
			return newOwnershipError(token, "use or cancel the ID %s, for which another token has requested an approval", operation.ID)
		}
	}
	return nil
}

// makesPayment reports whether operation moves the money that approval concerns, as when a token has replaced another.
func makesPayment(operation *protocol.Operation, approval tokenstore.Approval) bool {
	payment, err := codec.Decode(approval.EncodedOperation, protocol.ReadOperation)
	return err == nil && payment.Kind == operation.Kind && payment.Amount == operation.Amount && payment.Currency == operation.Currency &&
		payment.Creditor == operation.Creditor && bytes.Equal(payment.CreditAccount, operation.CreditAccount) && bytes.Equal(payment.DebitAccount, operation.DebitAccount)
}

// checkRequester returns nil if a token with the name of token has requested the operation with key. verb is for the error.
func (s *submissionService) checkRequester(token *tokenstore.Token, key protocol.OperationKey, verb string) error {
	state, err := s.findState(key)
	if err != nil {
		return err
	}
	encoded := protocol.GetRequesterCredential(state.Operation.GetCredential())
	if encoded == nil { // The outbox has the credential of a client-signed payment.
		charge, err := s.charges.findCharge(state.Operation, max(state.Slot, s.Store.GetHead().Checkpoint.Slot))
		if err != nil {
			return err
		}
		encoded = charge.Credential
	}
	if encoded == nil {
		return newOwnershipError(token, "%s operation %s, which names no token, as those of the root token and of releases before 0.4.0 do", verb, key.ID)
	} else if credential, err := protocol.DecodeCredential(encoded); err != nil || credential.NameHash != token.GetCredential().NameHash {
		return newOwnershipError(token, "%s operation %s, which it has not requested", verb, key.ID)
	}
	return nil
}

// ownFileNode is a localNode whose look-ups fail at an open or paid operation of another token. The cancellation of a file
// would otherwise end that token's unsent rows, whose IDs have no owner yet.
type ownFileNode struct{ *localNode }

func (n ownFileNode) GetTransfer(ctx context.Context, debtor, id string, options client.Options) (client.Operation, error) {
	operation, err := n.localNode.GetTransfer(ctx, debtor, id, options)
	token := getToken(n.request)
	if err != nil || !isRestrictedToOwnPayments(token) || operation.Status == client.StatusRejected || operation.Status == client.StatusExpired {
		return operation, err
	}
	key, err := n.findOperationKey(debtor, id)
	if err == nil && operation.Type != protocol.KindCancellation.String() {
		err = n.checkRequester(token, key, "cancel the file of")
	}
	return operation, n.convertError(err)
}
