package api

import (
	"bytes"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/iso20022"
	"github.com/lindqvist-cooperative/ledger/internal/replica/outbox"
)

// maxSealedMemoCount is how many memos a waiting request keeps. It covers one group of the Go client.
const maxSealedMemoCount = 256

// sealedMemo spares a response the decryption of the memo that its request has encrypted. The zero value has none.
type sealedMemo struct {
	plaintext string
	envelope  []byte
}

// newSealedMemo takes the operation that was built from item.
func newSealedMemo(item any, operation *protocol.Operation) sealedMemo {
	if transfer, isTransfer := item.(*client.TransferRequest); isTransfer && transfer.Memo != "" {
		return sealedMemo{transfer.Memo, operation.Memo}
	}
	return sealedMemo{}
}

// describeSubmittedState is describeCurrentState for the response to a submission.
func (s *submissionService) describeSubmittedState(state outbox.State, sealed sealedMemo, omitMemo bool) (client.Operation, error) {
	if omitMemo || sealed.plaintext == "" || !bytes.Equal(sealed.envelope, state.Operation.Memo) {
		return describeWithMemoFallback(s.describeCurrentState, state, omitMemo)
	}
	description, err := s.describeCurrentState(state, true)
	description.Memo, description.Payment = sealed.plaintext, iso20022.DecodeDetails(sealed.plaintext)
	return description, err
}

// describeWithMemoFallback marks the memo as unreadable where describeState responds with 503 for a missing memo key.
// It serves the responses that cannot be a refusal, because the request has taken effect or the status is already sent.
func describeWithMemoFallback(describeState func(outbox.State, bool) (client.Operation, error), state outbox.State, omitMemo bool) (client.Operation, error) {
	description, err := describeState(state, omitMemo)
	if !omitMemo && client.HasCode(err, client.CodeUnavailable) {
		description, err = describeState(state, true)
		description.IsMemoUnreadable = true
	}
	return description, err
}
