package iso20022

import (
	"github.com/google/uuid"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// IsUETROf reports whether the transfer with transferID may state uetr: that is its ID, or the ID of which it is a retry.
func IsUETROf(uetr, transferID string) bool {
	firstID, firstErr := uuid.Parse(uetr)
	id, err := uuid.Parse(transferID)
	return firstErr == nil && err == nil && len(uetr) == len(transferID) && protocol.IsInRetryChain(firstID, id)
}
