package api

import (
	"net/http"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/server/tokenstore"
)

// checkTokenLedger refuses a token that was created on a longer ledger, as before a loss of every disk. Execution would reject
// its operations, which uses up their IDs. A node that only lags has a checkpoint from before the creation.
func (s *submissionService) checkTokenLedger(token *tokenstore.Token) error {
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
