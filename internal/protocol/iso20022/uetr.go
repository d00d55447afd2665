package iso20022

import (
	"strings"

	"github.com/google/uuid"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// IsUETROf reports whether the transfer with transferID may state uetr: that is its ID, or the ID of which it is a retry.
func IsUETROf(uetr, transferID string) bool {
	firstID, firstErr := uuid.Parse(uetr)
	id, err := uuid.Parse(transferID)
	return firstErr == nil && err == nil && len(uetr) == len(transferID) && protocol.IsInRetryChain(firstID, id)
}

// retryLabelPrefix and an ID form the label of a retry of that ID. No other field leads to it, since protocol.DeriveRetryID is one-way.
const retryLabelPrefix = "retry of "

// FormatRetryLabel returns the label under which a retry whose memo has no UETR keeps firstID as its UETR.
func FormatRetryLabel(firstID string) string { return retryLabelPrefix + firstID }

// selectUETR returns the ID that label names if the transfer with transferID is its retry, and otherwise transferID.
func selectUETR(label, transferID string) string {
	if firstID, hasPrefix := strings.CutPrefix(label, retryLabelPrefix); hasPrefix && IsUETROf(firstID, transferID) {
		return strings.ToLower(firstID)
	}
	return transferID
}
