package protocol

import "github.com/lindqvist-cooperative/ledger/internal/protocol/codec"

// ExtensionTag identifies an optional field of an operation or a batch.
type ExtensionTag uint8

// The extension tags. They are part of the encoding, so add new ones last.
const (
	// ExtensionEntryProof holds the EntryProof of a return, a recall or a recall's refusal.
	ExtensionEntryProof ExtensionTag = iota + 1
	// ExtensionAgreedMemo, with any value, marks an exchange whose counter leg also signs the memo. See also extensionVersion3Request.
	ExtensionAgreedMemo
	// ExtensionPredecessor holds, as a varint, the position of the marker or rejection that an operation follows.
	ExtensionPredecessor
	// ExtensionLabel holds a public label that the debtor chose, or the preimage of a token revocation's ID.
	ExtensionLabel
	// ExtensionExpiredAttempt holds the operation whose expiry a marker records, or that a cancellation cancels.
	ExtensionExpiredAttempt

	// ExtensionFingerprint holds a Fingerprint. It is the first tag of protocol version 4.
	ExtensionFingerprint
	// ExtensionSettleBy holds, as a varint, the last ledger time in Unix milliseconds at which a transfer can settle.
	ExtensionSettleBy
	// ExtensionCredential identifies the named API token that submitted the operation.
	ExtensionCredential
	// ExtensionCounterCredential identifies the named API token that agreed to the counter leg of an exchange.
	ExtensionCounterCredential
	// ExtensionReturnedTotal holds, as a varint, the sum of the earlier returns of a return's original, in minor units.
	ExtensionReturnedTotal
	// ExtensionSequence holds the Sequence of a batch.
	ExtensionSequence

	extensionTagCount
)

// maxExtensionsBytes holds an EntryProof of the largest recall, which includes another.
const maxExtensionsBytes = 12 << 10

// maxProofExtensionsBytes replaces maxExtensionsBytes in protocol version 4 for the kinds that have an EntryProof.
// Version 2 applied transfers whose own extensions reach maxExtensionsBytes.
const maxProofExtensionsBytes = 32 << 10

// Extensions is the encoding of the optional fields of protocol version 2: pairs of a tag and a
// nonempty value, by ascending tag. An operation or batch without any has its version 1 encoding.
// Execution ignores a tag where no rule reads it.
type Extensions []byte

// GetValue returns the value of tag, or nil.
func (e Extensions) GetValue(tag ExtensionTag) []byte {
	if len(e) == 0 {
		return nil
	}
	for storedTag, value := range e.iterateValues {
		if storedTag == tag {
			return value
		}
	}
	return nil
}

func (e Extensions) iterateValues(yield func(ExtensionTag, []byte) bool) {
	for reader := codec.NewReader(e); reader.HasMore(); {
		if !yield(readExtension(reader)) {
			return
		}
	}
}

func readExtension(reader *codec.Reader) (ExtensionTag, []byte) {
	return ExtensionTag(reader.ReadBounded("extension tag", uint64(extensionTagCount-1))), reader.ReadBytes("extension size", maxProofExtensionsBytes)
}

func (e Extensions) needsVersion4() bool {
	if len(e) == 0 {
		return false
	}
	for tag := range e.iterateValues {
		if tag >= ExtensionFingerprint {
			return true
		}
	}
	return false
}

// ReplaceValue returns a copy of e in which tag has value. An empty value removes the tag.
func (e Extensions) ReplaceValue(tag ExtensionTag, value []byte) (replaced Extensions) {
	values := readExtensionValues(codec.NewReader(e))
	values[tag] = value
	for tag, value := range values {
		if len(value) > 0 {
			replaced = codec.AppendBytes(codec.AppendUint(replaced, tag), value)
		}
	}
	return replaced
}

func readExtensionValues(reader *codec.Reader) (values [extensionTagCount][]byte) {
	for previousTag := ExtensionTag(0); reader.HasMore(); {
		tag, value := readExtension(reader)
		if values[tag] = value; tag <= previousTag || len(value) == 0 {
			reader.Fail("extension %d is empty or does not follow tag %d in ascending order", tag, previousTag)
		}
		previousTag = tag
	}
	return values
}

// readExtensions decodes extensions that a flag announced, so they must not be empty.
func readExtensions(reader *codec.Reader, maxSizeBytes int) Extensions {
	return checkExtensions(reader, reader.ReadBytes("extensions size", maxSizeBytes))
}

// checkExtensions fails reader unless encoded holds at least one valid extension.
func checkExtensions(reader *codec.Reader, encoded []byte) Extensions {
	if len(encoded) == 0 {
		reader.Fail("extensions size is 0, expected at least one extension")
	}
	_, err := codec.Decode(encoded, readExtensionValues)
	if err == nil {
		err = Extensions(encoded).checkValues()
	}
	if err != nil {
		reader.Fail("extensions: %w", err)
	}
	return encoded
}
