package protocol

import "fmt"

// MaxUnusedExtensionBytes bounds the extensions that an operation does not need, such as its label. The refusal
// of a recall holds the recall and its transfer whole, and the three must fit maxExtensionsBytes. This is no rule of
// validity: nodes neither accept nor include a larger operation, but execute one that is in a block.
const MaxUnusedExtensionBytes = 1 << 10

// CheckUnusedExtensions returns an error for the first operation of b that exceeds MaxUnusedExtensionBytes.
func (b *Batch) CheckUnusedExtensions() error {
	for index := range b.Operations {
		operation := &b.Operations[index]
		sizeBytes := len(operation.Extensions)
		switch {
		case sizeBytes <= MaxUnusedExtensionBytes:
		case operation.Kind == KindExpiryMarker:
			sizeBytes -= len(operation.Extensions.GetValue(ExtensionExpiredAttempt))
		case operation.Kind == KindReturn, operation.Kind == KindRecall, operation.Kind == KindRecallRefusal:
			sizeBytes -= len(operation.Extensions.GetValue(ExtensionEntryProof))
		}
		if sizeBytes > MaxUnusedExtensionBytes {
			return fmt.Errorf("the label and other extensions of operation %d take %d bytes, which exceeds the maximum %d", index, sizeBytes, MaxUnusedExtensionBytes)
		}
	}
	return nil
}
