// Package duplicatecheck finds the earlier payments that a row of a payment file, or a return, would repeat under another ID.
//
// It searches the member's history through one checkpoint, and names that checkpoint in the operation's
// protocol.Fingerprint. Execution covers the later entries. journal/decisions/payments/fingerprints.md has the reasons.
package duplicatecheck

import (
	"encoding/binary"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/iso20022"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/memo"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/paymentcontent"
)

// The prefixes of the keys in the member's history. No UTF-8 text starts like them. Stated IDs have keys of their own, so
// a single row with a stated ID reads none of the equal rows that it may follow, however many there are.
const (
	statedKeyPrefix        = "\xfes" // And the content.
	derivedKeyPrefix       = "\xfed" // And the content. The ID is or may be derived from a file's reference.
	returnKeyPrefix        = "\xfer" // And the original's position.
	derivedReturnKeyPrefix = "\xfeq" // The same, for a pacs.004 without a RtrId.
)

// DerivedIDVersion is the UUID version of every ID that a release has derived from a reference.
const DerivedIDVersion = 4

// Index defines the keys by which a Check finds the entries of the member Self.
type Index struct {
	Self    protocol.MemberIndex
	Keyring *memo.Keyring
}

// ListKeys returns the keys of entry. isoMemo is the result of OpenISOMemo. Before
// protocol version 4 nothing marked the rows of files, so with mayPredateVersion4 every outgoing transfer has keys.
func (x Index) ListKeys(entry ledger.Entry, isoMemo []byte, mayPredateVersion4 bool) []string {
	operation := entry.Operation
	if operation.GetAttempt().Kind == protocol.KindReturn {
		return x.listReturnKeys(entry, isoMemo)
	}
	transfer := x.getOwnTransfer(operation)
	if transfer == nil {
		return nil
	}
	fingerprint, hasFingerprint := transfer.GetFingerprint()
	mayBeRow, plaintext := hasFingerprint || mayPredateVersion4, isoMemo
	if plaintext == nil {
		if !mayBeRow {
			return nil
		}
		var err error
		if plaintext, err = x.Keyring.Open(transfer); err != nil && !transfer.LacksEnvelope() {
			return nil // Check.checkMemoKeys covers a missing key.
		}
	}
	content := paymentcontent.Describe(transfer.CreditAccount, plaintext)
	if !mayBeRow && !content.IsMessage {
		return nil
	}
	prefix := statedKeyPrefix
	if isDerivedOrigin(fingerprint.Origin) || (!hasFingerprint && transfer.ID.Version() == DerivedIDVersion && !content.HasUETR) {
		prefix = derivedKeyPrefix
	}
	if transfer.LacksEnvelope() { // The memo is lost. A search compares the fingerprint, or else only the public fields.
		return []string{prefix + encodeContent(transfer, unreadableDigest)}
	}
	var keys []string
	for _, digest := range listIndexedDigests(&content, hasFingerprint) {
		key := prefix + encodeContent(transfer, digest)
		if keys = append(keys, key); content.MessageID != "" {
			keys = append(keys, key+content.MessageID)
		}
	}
	return keys
}

// listIndexedDigests returns the digests under which a stored transfer with content is found.
func listIndexedDigests(content *paymentcontent.Content, hasFingerprint bool) []protocol.Hash {
	if content.IsFormat1 && !hasFingerprint {
		return []protocol.Hash{content.IdentifierDigest}
	} else if content.HasCrossFormatDigest() {
		return []protocol.Hash{content.Digest, content.GetCrossFormatDigest(content.IsFormat1)}
	}
	return []protocol.Hash{content.Digest}
}

// listSearchedDigests returns the results of listIndexedDigests that a transfer equal to content can have.
func listSearchedDigests(content *paymentcontent.Content, mayLackFingerprint bool) []protocol.Hash {
	digests := []protocol.Hash{content.Digest, unreadableDigest}
	if content.IsMessage && mayLackFingerprint {
		digests = append(digests, content.IdentifierDigest)
	}
	if content.HasCrossFormatDigest() {
		digests = append(digests, content.GetCrossFormatDigest(!content.IsFormat1))
	}
	return digests
}

// getOwnTransfer returns the member's transfer that operation is or cancels, or nil.
func (x Index) getOwnTransfer(operation *protocol.Operation) *protocol.Operation {
	if operation = operation.GetAttempt(); operation.Kind != protocol.KindTransfer || operation.Member != x.Self {
		return nil
	}
	return operation
}

func (x Index) listReturnKeys(entry ledger.Entry, isoMemo []byte) (keys []string) {
	attempt := entry.Operation.GetAttempt()
	link, err := attempt.DecodeLink()
	if err != nil {
		return nil
	} else if entry.Outcome == protocol.OutcomeApplied {
		keys = append(keys, encodeReturnKey(returnKeyPrefix, link.Position))
	}
	// An unpaid one leads to its retry, which need not be a pacs.004. Release 0.4.0 gave it no key, and no reindexing adds one.
	if attempt.Member == x.Self && lacksReturnID(attempt, isoMemo) {
		keys = append(keys, encodeReturnKey(derivedReturnKeyPrefix, link.Position))
	}
	return keys
}

// lacksReturnID reports whether the stored return operation, with the memo plaintext, is a pacs.004 without a RtrId.
func lacksReturnID(operation *protocol.Operation, plaintext []byte) bool {
	fingerprint, _ := operation.GetFingerprint()
	return fingerprint.Origin != protocol.Origin{} || iso20022.LacksReturnID(string(plaintext))
}

// encodeContent returns the fixed-size encoding of everything that makes transfer equal to another.
func encodeContent(transfer *protocol.Operation, digest protocol.Hash) string {
	buffer := binary.BigEndian.AppendUint16(make([]byte, 0, 64), uint16(transfer.Creditor))
	return string(digest.AppendTo(append(binary.BigEndian.AppendUint64(buffer, transfer.Amount), transfer.Currency[:]...)))
}

func encodeReturnKey(prefix string, originalPosition uint64) string {
	return string(binary.BigEndian.AppendUint64([]byte(prefix), originalPosition))
}

// OpenISOMemo returns the plaintext memo of operation, or nil unless that is readable and starts with iso20022.MemoPrefix.
func (x Index) OpenISOMemo(operation *protocol.Operation) []byte {
	return x.Keyring.OpenWithPrefix(operation, iso20022.MemoPrefix)
}
