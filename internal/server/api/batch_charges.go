package api

import (
	"net/http"
	"sync"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/replica/outbox"
	"github.com/lindqvist-cooperative/ledger/internal/server/tokenstore"
)

// batchCharges holds the credentials that the payments of client-signed batches would carry if the node had signed them. Each is
// kept until its payment ends, so the outbox and the member's reservations bound their number. A restart loses them, and the
// payments that were open then stay charged.
type batchCharges struct {
	charges sync.Map // protocol.OperationKey -> tokenstore.Charge.
}

// takeCharge returns the charge of the payment with key, if any, and deletes it unless isReserved.
func (b *batchCharges) takeCharge(key protocol.OperationKey, isReserved bool) tokenstore.Charge {
	value, _ := b.charges.Load(key)
	charge, isFound := value.(tokenstore.Charge)
	if isFound && !isReserved {
		b.charges.Delete(key)
	}
	return charge
}

// beginBatchSubmission is beginSignedSubmission for a client-signed batch.
func (s *server) beginBatchSubmission(request *http.Request, batch *protocol.Batch, options responseOptions, refusal error) outbox.SubmitOptions {
	credential := s.encodeCredential(getToken(request))
	submitOptions := s.beginSignedSubmission(request, batch.Operations, options, refusal)
	authorize := submitOptions.Authorize
	if authorize == nil || credential == nil || !getToken(request).HasDailyLimit() {
		return submitOptions
	}
	submitOptions.Authorize = func(indexes ...int) error {
		err := authorize(indexes...)
		for _, index := range indexes {
			if payment := &batch.Operations[index]; err == nil && isOwnPayment(s.Self, payment) {
				s.charges.batches.charges.Store(payment.GetKey(), tokenstore.Charge{Credential: credential, Amount: payment.Amount, Currency: payment.Currency})
			}
		}
		return err
	}
	return submitOptions
}
