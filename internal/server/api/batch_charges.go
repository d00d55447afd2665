package api

import (
	"cmp"
	"net/http"
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
	"github.com/lindqvist-cooperative/ledger/internal/replica/outbox"
	"github.com/lindqvist-cooperative/ledger/internal/server/tokenstore"
)

// The node cannot add a credential to a client-signed payment, so the outbox stores the payment's charge beside it. At one of
// several nodes it stores every charge, because another node's copy or cancellation of a payment lacks this node's credential.

func encodeCharge(credential []byte, payment *protocol.Operation) []byte {
	return slices.Concat(payment.Currency[:], codec.AppendUint(nil, payment.Amount), credential)
}

// findCharge returns the charge of payment, which was pending in slot. Its Credential is nil if no token requested payment.
func (c *chargeCounter) findCharge(payment *protocol.Operation, slot protocol.Slot) (tokenstore.Charge, error) {
	if payment.Member != c.Self {
		return c.describeCharge(payment), nil
	}
	encoded, err := c.Submissions.FindCharge(payment.GetKey(), slot)
	if err != nil || encoded == nil {
		return c.describeCharge(payment), err
	}
	return codec.Decode(encoded, func(reader *codec.Reader) (charge tokenstore.Charge) {
		reader.ReadInto(charge.Currency[:])
		charge.Amount, charge.Credential = reader.ReadUint("amount"), reader.ReadRemainder()
		return charge
	})
}

// beginBatchSubmission is beginSignedSubmission for a client-signed batch.
func (s *submissionService) beginBatchSubmission(request *http.Request, batch *protocol.Batch, options responseOptions, refusal error) outbox.SubmitOptions {
	charges := s.listBatchCharges(getToken(request), batch)
	submitOptions := s.beginSignedSubmission(request, batch.Operations, options, refusal, false)
	return s.addChargeRecording(submitOptions, batch.Operations, charges)
}

// addChargeRecording returns submitOptions with an Authorize that stores the charges, by index in operations, of those that it permits.
func (s *submissionService) addChargeRecording(submitOptions outbox.SubmitOptions, operations []protocol.Operation, charges map[int][]byte) outbox.SubmitOptions {
	authorize := submitOptions.Authorize
	if len(charges) == 0 {
		return submitOptions
	}
	submitOptions.Authorize = func(indexes ...int) error {
		if authorize != nil {
			if err := authorize(indexes...); err != nil {
				return err
			}
		}
		for _, index := range indexes {
			if charge := charges[index]; charge != nil {
				s.Submissions.RecordCharge(operations[index].GetKey(), charge)
			}
		}
		return nil
	}
	return submitOptions
}

// listSharedCharges returns, by index in operations, which have their credentials, the encoded charge of each payment of token. It is
// empty at a member's only node.
func (s *submissionService) listSharedCharges(token *tokenstore.Token, operations []protocol.Operation) map[int][]byte {
	if !token.HasDailyLimit() || !s.Tokens.IsShared() {
		return nil
	}
	charges := map[int][]byte{}
	for index := range operations {
		if charge := s.charges.describeCharge(&operations[index]); charge.Credential != nil {
			charges[index] = encodeCharge(charge.Credential, &operations[index])
		}
	}
	return charges
}

// listBatchCharges returns, by index in batch, the encoded charge of each payment of token, and of each pending payment that the
// administration key cancels. Such a cancellation does not hold its attempt.
func (s *submissionService) listBatchCharges(token *tokenstore.Token, batch *protocol.Batch) map[int][]byte {
	charges, credential := map[int][]byte{}, protocol.GetRequesterCredential(s.encodeCredential(token))
	hasAdministrationKey := batch.Member == s.Self && batch.Key == s.Store.GetHead().Configuration.GetMemberKeys(s.Self).Administration
	for index := range batch.Operations {
		operation := &batch.Operations[index]
		if credential != nil && token.HasDailyLimit() && isOwnPayment(s.Self, operation) {
			charges[index] = encodeCharge(credential, operation)
		} else if hasAdministrationKey && operation.Kind == protocol.KindCancellation {
			if state, isFound, err := s.Submissions.GetState(operation.GetKey()); err == nil && isFound && !state.Status.IsTerminal() {
				attempt := cmp.Or(state.Operation.DecodeCancelledAttempt(), state.Operation)
				if charge := s.charges.describeCharge(attempt); charge.Credential != nil {
					charges[index] = encodeCharge(charge.Credential, attempt)
				}
			}
		}
	}
	return charges
}
