// Package paymentcontent defines when two rows of payment files are equal, whatever their IDs.
package paymentcontent

import (
	"crypto/sha256"
	"strconv"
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
	// IsFormat1 is set if release 0.1.0 wrote the memo.
	IsFormat1 bool
	// format1Digest is the Digest that the transaction has if release 0.1.0 sends it.
	format1Digest protocol.Hash
	// IdentifierDigest omits the customers, whose names release 0.1.0 may have shortened.
	IdentifierDigest protocol.Hash
	MessageID        string
	HasEndToEndID    bool
	HasUETR          bool
}

// HasCrossFormatDigest reports whether the transaction can have another Digest in the other memo format.
func (c *Content) HasCrossFormatDigest() bool {
	return c.IsFormat1 || (c.IsMessage && c.format1Digest != c.Digest)
}

// GetCrossFormatDigest returns a digest of what both memo formats have. It depends on isFormat1, so that a
// search finds only transactions of the other format, and none that differs in the proxy of an account.
func (c *Content) GetCrossFormatDigest(isFormat1 bool) protocol.Hash {
	return hashFields(strconv.FormatBool(isFormat1), string(c.format1Digest[:]))
}

// Describe returns the content of a transfer with the plaintext memo.
func Describe(creditAccount, memo []byte) Content {
	identity, isMessage := iso20022.FindIdentity(memo)
	if !isMessage {
		return Content{Digest: hashFields([]byte("row"), creditAccount, memo)}
	}
	identifiers := []string{iso20022.TypeTransfer, identity.InstructionID, identity.EndToEndID, identity.TransactionID}
	digest := hashFields(append(identifiers, identity.Customers[:]...)...)
	format1Digest := digest
	if identity.Format1Customers != identity.Customers {
		format1Digest = hashFields(append(identifiers, identity.Format1Customers[:]...)...)
	}
	return Content{
		Digest:           digest,
		IsFormat1:        identity.IsFormat1,
		format1Digest:    format1Digest,
		IsMessage:        true,
		HasUETR:          identity.HasUETR,
		IdentifierDigest: hashFields(identifiers...),
		MessageID:        identity.MessageID,
		HasEndToEndID:    identity.EndToEndID != "" && !strings.EqualFold(identity.EndToEndID, iso20022.NotProvided),
	}
}

func hashFields[T string | []byte](fields ...T) protocol.Hash {
	buffer := make([]byte, 0, 1024)
	for _, field := range fields {
		buffer = append(codec.AppendUint(buffer, len(field)), field...)
	}
	return sha256.Sum256(buffer)
}
