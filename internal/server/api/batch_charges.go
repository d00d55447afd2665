package api

import (
	"net/http"
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
	"github.com/lindqvist-cooperative/ledger/internal/replica/outbox"
	"github.com/lindqvist-cooperative/ledger/internal/server/tokenstore"
)

// The node cannot add a credential to a client-signed payment, so the outbox stores the payment's charge beside it.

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
	credential := protocol.GetRequesterCredential(s.encodeCredential(getToken(request)))
	submitOptions := s.beginSignedSubmission(request, batch.Operations, options, refusal, false)
	authorize := submitOptions.Authorize
	if authorize == nil || credential == nil || !getToken(request).HasDailyLimit() {
		return submitOptions
	}
	submitOptions.Authorize = func(indexes ...int) error {
		err := authorize(indexes...)
		for _, index := range indexes {
			if payment := &batch.Operations[index]; err == nil && isOwnPayment(s.Self, payment) {
				s.Submissions.RecordCharge(payment.GetKey(), encodeCharge(credential, payment))
			}
		}
		return err
	}
	return submitOptions
}
