package protocol

import "github.com/lindqvist-cooperative/ledger/internal/protocol/codec"

// batchMemos is what decoding records about the detachable memos of a batch.
type batchMemos struct {
	headerSizeBytes int // What precedes the first operation in Batch.Encoded.
	// detachedSizeBytes is what the core omits of the whole encoding, and missingSizeBytes what Batch.Encoded omits.
	detachedSizeBytes, missingSizeBytes int
	// envelopeHashes has one element per operation, so that building the core hashes nothing. It is nil unless the batch was decoded whole.
	envelopeHashes []Hash
}

// addMemo records the detachable memo of the operation at index.
func (b *Batch) addMemo(index int, envelopeHash *Hash) {
	operation := &b.Operations[index]
	sizeBytes := operation.getDetachedSizeBytes()
	b.memos.detachedSizeBytes += sizeBytes
	if operation.LacksEnvelope() {
		b.memos.missingSizeBytes += sizeBytes
		return
	}
	if b.memos.envelopeHashes == nil {
		b.memos.envelopeHashes = make([]Hash, len(b.Operations))
	}
	b.memos.envelopeHashes[index] = *envelopeHash
}

// DecodeFilteredBatch is DecodeBatch for a batch that may lack envelopes.
func DecodeFilteredBatch(data []byte) (*Batch, error) { return codec.Decode(data, readFilteredBatch) }

// GetSizeBytes returns the size of the whole encoding, which limits and quotas count, also if b lacks envelopes.
func (b *Batch) GetSizeBytes() int { return len(b.Encoded) + b.memos.missingSizeBytes }

// GetCoreSizeBytes returns the number of bytes that AppendCore appends.
func (b *Batch) GetCoreSizeBytes() int { return b.GetSizeBytes() - b.memos.detachedSizeBytes }

// IsWhole reports whether b has every envelope.
func (b *Batch) IsWhole() bool { return b.memos.missingSizeBytes == 0 }

// HasEnvelopesOf reports whether b has the envelope of every operation in which member is a party.
func (b *Batch) HasEnvelopesOf(member MemberIndex) bool {
	if b.IsWhole() {
		return true
	}
	for index := range b.Operations {
		if operation := &b.Operations[index]; operation.LacksEnvelope() && operation.IsParty(member) {
			return false
		}
	}
	return true
}

// AppendCore appends the encoding of b with a descriptor for each detachable memo. It is equal at every node.
func (b *Batch) AppendCore(buffer []byte) []byte {
	if b.memos.missingSizeBytes == b.memos.detachedSizeBytes {
		return b.AppendTo(buffer)
	}
	return b.appendOperations(buffer, func(index int, buffer []byte) []byte {
		if b.memos.envelopeHashes == nil {
			return b.Operations[index].AppendCore(buffer)
		}
		return b.Operations[index].appendCore(buffer, &b.memos.envelopeHashes[index])
	})
}

// appendOperations appends the header and the signature of b around the result of appendOperation for each index.
func (b *Batch) appendOperations(buffer []byte, appendOperation func(index int, buffer []byte) []byte) []byte {
	buffer = append(buffer, b.Encoded[:b.memos.headerSizeBytes]...)
	for index := range b.Operations {
		buffer = appendOperation(index, buffer)
	}
	return append(buffer, b.Encoded[len(b.Encoded)-len(b.Signature):]...)
}

// attachEnvelopes attaches each nonempty result of getEnvelope to the operation at its index. b must not be shared yet.
func (b *Batch) attachEnvelopes(getEnvelope func(index int) []byte) error {
	attachedSizeBytes := 0
	for index := range b.Operations {
		if envelope := getEnvelope(index); len(envelope) > 0 {
			if err := b.Operations[index].AttachEnvelope(envelope); err != nil {
				return err
			}
			attachedSizeBytes += b.Operations[index].getDetachedSizeBytes()
		}
	}
	if attachedSizeBytes > 0 {
		b.memos.missingSizeBytes -= attachedSizeBytes
		b.Encoded = b.appendOperations(make([]byte, 0, len(b.Encoded)+attachedSizeBytes), func(index int, buffer []byte) []byte {
			return b.Operations[index].AppendTo(buffer)
		})
	}
	return nil
}
