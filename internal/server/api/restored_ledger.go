package api

import (
	"cmp"
	"net/http"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/server/tokenstore"
)

// checkTokenLedger is checkCreationSize for token and, from protocol version 5 on, for the ancestors that its operations state.
func (s *submissionService) checkTokenLedger(token *tokenstore.Token) error {
	err := s.checkCreationSize(token)
	if !token.IsRoot() && s.Store.GetHead().Configuration.IsVersion5() {
		for _, ancestor := range s.Tokens.ListStatedAncestors(token) {
			err = cmp.Or(err, s.checkCreationSize(ancestor))
		}
	}
	return err
}

// checkApproverLedger is checkTokenLedger for the approver of a payment, which only protocol version 5 states.
func (s *submissionService) checkApproverLedger(approver *tokenstore.Token) error {
	if !s.Store.GetHead().Configuration.IsVersion5() {
		return nil
	}
	return s.checkTokenLedger(approver)
}

// checkCreationSize refuses a token that was created on a longer ledger, as before a loss of every disk. Execution would reject
// an operation with its credential, which uses up the ID. A node that only lags has a checkpoint from before the creation.
func (s *submissionService) checkCreationSize(token *tokenstore.Token) error {
	checkpoint, createdAtSize := s.Store.GetHead().Checkpoint, token.GetCredential().LedgerSize
	age := s.Network.GetSlotTime(checkpoint.Slot).Sub(token.CreatedAt)
	if checkpoint.LedgerSize >= createdAtSize || age <= 0 {
		return nil
	}
	const format = "token %q was created at ledger size %d, but the ledger has only %d entries; if it was restored from backups, revoke the token and create it again"
	if age <= protocol.MaxFinalityLag { // The creating node's clock may have been late.
		return newRefusal(http.StatusServiceUnavailable, client.CodeSyncing, format, token.GetName(), createdAtSize, checkpoint.LedgerSize)
	}
	return newProblem(http.StatusUnauthorized, client.CodeUnauthenticated, format, token.GetName(), createdAtSize, checkpoint.LedgerSize)
}
