package protocol

import "fmt"

// MaxUnusedExtensionBytes bounds the extensions that an operation does not need, such as its label. The refusal
// of a recall holds the recall and its transfer whole, and the three must fit maxExtensionsBytes. This is no rule of
// validity: nodes neither accept nor include a larger operation, and protocol version 3 rejects one that is in a block.
const MaxUnusedExtensionBytes = 1 << 10

func (k OperationKind) hasEntryProof() bool {
	return k == KindReturn || k == KindRecall || k == KindRecallRefusal
}

// CountUnusedExtensionBytes returns a number that exceeds MaxUnusedExtensionBytes only if it is the size of those extensions of o.
func (o *Operation) CountUnusedExtensionBytes() int {
	sizeBytes := len(o.Extensions)
	switch {
	case sizeBytes <= MaxUnusedExtensionBytes:
	case o.Kind == KindExpiryMarker, o.Kind == KindCancellation:
		sizeBytes -= len(o.Extensions.GetValue(ExtensionExpiredAttempt))
	case o.Kind.hasEntryProof():
		sizeBytes -= len(o.Extensions.GetValue(ExtensionEntryProof))
	}
	return sizeBytes
}

// CheckUnusedExtensions returns an error for the first operation of b that exceeds MaxUnusedExtensionBytes.
func (b *Batch) CheckUnusedExtensions() error {
	for index := range b.Operations {
		if sizeBytes := b.Operations[index].CountUnusedExtensionBytes(); sizeBytes > MaxUnusedExtensionBytes {
			return fmt.Errorf("the label and other extensions of operation %d take %d bytes, which exceeds the maximum %d", index, sizeBytes, MaxUnusedExtensionBytes)
		}
	}
	return nil
}
