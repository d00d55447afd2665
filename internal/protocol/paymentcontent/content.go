// Package paymentcontent defines when two rows of payment files are equal, whatever their IDs.
package paymentcontent

import (
	"crypto/sha256"
	"strings"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/iso20022"
)

// Content describes a transfer. Two transfers are equal if their creditors, amounts, currencies and digests are.
type Content struct {
	// Digest covers the identifiers and customers of a pacs.008 transaction, and otherwise the credit account and the memo.
	// All nodes of a member must compute the same value, so it changes only with the protocol version.
	Digest protocol.Hash
	// The remaining fields are zero unless the memo is a pacs.008 transaction.
	IsMessage bool
	// Format1Digest is the Digest that the transaction has if release 0.1.0 sent it.
	Format1Digest protocol.Hash
	MessageID     string
	HasEndToEndID bool
	HasUETR       bool
}

// Describe returns the content of a transfer with the plaintext memo.
func Describe(creditAccount, memo []byte) Content {
	identity, isMessage := iso20022.FindIdentity(memo)
	if !isMessage {
		return Content{Digest: hashFields([]byte("row"), creditAccount, memo)}
	}
	identifiers := []string{iso20022.TypeTransfer, identity.InstructionID, identity.EndToEndID, identity.TransactionID}
	return Content{
		Digest:        hashFields(append(identifiers, identity.Customers...)...),
		IsMessage:     true,
		HasUETR:       identity.HasUETR,
		Format1Digest: hashFields(identifiers...),
		MessageID:     identity.MessageID,
		HasEndToEndID: identity.EndToEndID != "" && !strings.EqualFold(identity.EndToEndID, iso20022.NotProvided),
	}
}

func hashFields[T string | []byte](fields ...T) protocol.Hash {
	buffer := make([]byte, 0, 1024)
	for _, field := range fields {
		buffer = append(codec.AppendUint(buffer, len(field)), field...)
	}
	return sha256.Sum256(buffer)
}
