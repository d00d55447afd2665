package protocol

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"

	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
)

// From protocol version 4 on, an operation can commit to a descriptor of its memo instead of the envelope, so that a node
// can verify and execute it without the envelope. The memo of such an operation is encoded in one of two ways:
//
//	2 * size     | envelope
//	2 * size + 1 | first three bytes | SHA-256 | creditor's public key, if the envelope has one
//
// The second is the descriptor. An encoding that has only descriptors is a core. See journal/decisions/ledger/detached-memos.md.

// MemoForm states what Operation.Memo holds. It is ignored for an empty memo.
type MemoForm uint8

const (
	// MemoInline is an envelope that the operation's hash covers directly. It is never filtered.
	MemoInline MemoForm = iota
	// MemoDetachable is an envelope that the operation's hash covers through its descriptor.
	MemoDetachable
	// MemoDetached is the descriptor of a MemoDetachable.
	MemoDetached
)

const (
	memoPrefixSizeBytes      = 3
	fixedDescriptorSizeBytes = memoPrefixSizeBytes + sha256.Size
	maxDescriptorSizeBytes   = binary.MaxVarintLen16 + fixedDescriptorSizeBytes + len(PublicKey{})
	// minDetachableMemoBytes makes every descriptor smaller than its envelope. Every envelope that opens is larger.
	minDetachableMemoBytes = fixedDescriptorSizeBytes + 1
)

// MemoHeader is what execution may read of a memo. It is equal in every MemoForm.
type MemoHeader struct {
	// Prefix is the first three bytes, or all of a shorter memo: the format and the two key generations.
	Prefix []byte
	// CreditorKey is empty unless the memo is a well-formed envelope of format 3 or 4.
	CreditorKey []byte
}

// locateCreditorKey returns the offsets of MemoHeader.CreditorKey in an envelope, where it precedes the ciphertext.
func locateCreditorKey(format byte, sizeBytes int) (startOffset, endOffset int) {
	switch format {
	case 3:
		endOffset = 147
	case 4:
		endOffset = 163
	}
	if endOffset == 0 || sizeBytes <= endOffset || sizeBytes > endOffset+MaxMemoPlaintextBytes {
		return 0, 0
	}
	return endOffset - len(PublicKey{}), endOffset
}

// GetMemoHeader returns the header of the memo, which aliases Memo.
func (o *Operation) GetMemoHeader() MemoHeader {
	if len(o.Memo) == 0 {
		return MemoHeader{}
	}
	if o.LacksEnvelope() {
		_, offset := binary.Uvarint(o.Memo)
		return MemoHeader{o.Memo[offset:][:memoPrefixSizeBytes], o.Memo[offset+fixedDescriptorSizeBytes:]}
	}
	startOffset, endOffset := locateCreditorKey(o.Memo[0], len(o.Memo))
	return MemoHeader{o.Memo[:min(len(o.Memo), memoPrefixSizeBytes)], o.Memo[startOffset:endOffset]}
}

// GetMemoSizeBytes returns the size of the envelope, also if o lacks it.
func (o *Operation) GetMemoSizeBytes() int {
	if !o.LacksEnvelope() {
		return len(o.Memo)
	}
	sizeField, _ := binary.Uvarint(o.Memo)
	return int(sizeField / 2)
}

// IsDetachable reports whether the hash of o covers the descriptor of its memo.
func (o *Operation) IsDetachable() bool { return o.MemoForm != MemoInline && len(o.Memo) > 0 }

// LacksEnvelope reports whether o has a memo, but holds only its descriptor.
func (o *Operation) LacksEnvelope() bool { return o.MemoForm == MemoDetached && len(o.Memo) > 0 }

// IsParty reports whether the memo of o is addressed to member, whose nodes must therefore hold the envelope.
func (o *Operation) IsParty(member MemberIndex) bool {
	return o.Member == member || o.GetCounterparty() == member
}

// MarkDetachable turns a sealed MemoInline into a MemoDetachable, which needs protocol version 4. It changes
// what is signed, and does not update Hash.
func (o *Operation) MarkDetachable() {
	if o.MemoForm == MemoInline && len(o.Memo) >= minDetachableMemoBytes {
		o.MemoForm = MemoDetachable
	}
}

// DetachMemo replaces a detachable envelope by its descriptor. Hash stays valid.
func (o *Operation) DetachMemo() {
	if o.IsDetachable() && !o.LacksEnvelope() {
		o.Memo, o.MemoForm = o.appendDescriptor(make([]byte, 0, maxDescriptorSizeBytes), nil), MemoDetached
	}
}

// AttachEnvelope is the inverse of DetachMemo. It returns an error unless o holds the descriptor of envelope.
func (o *Operation) AttachEnvelope(envelope []byte) error {
	if !o.LacksEnvelope() || !o.HasEqualEnvelope(&Operation{Memo: envelope}) {
		return fmt.Errorf("operation %s has no descriptor that matches the envelope of %d bytes", o.ID, len(envelope))
	}
	o.Memo, o.MemoForm = envelope, MemoDetachable
	return nil
}

// HasEqualEnvelope reports whether the memos of o and other are the same envelope, whatever their forms.
func (o *Operation) HasEqualEnvelope(other *Operation) bool {
	if o.LacksEnvelope() == other.LacksEnvelope() {
		return bytes.Equal(o.Memo, other.Memo)
	}
	var buffers [2][maxDescriptorSizeBytes]byte
	return bytes.Equal(o.appendDescriptor(buffers[0][:0], nil), other.appendDescriptor(buffers[1][:0], nil))
}

// appendDescriptor hashes the envelope unless envelopeHash is set.
func (o *Operation) appendDescriptor(buffer []byte, envelopeHash *Hash) []byte {
	if o.LacksEnvelope() {
		return append(buffer, o.Memo...)
	}
	if envelopeHash == nil {
		envelopeHash = new(Hash(sha256.Sum256(o.Memo)))
	}
	header := o.GetMemoHeader()
	buffer = append(codec.AppendUint(buffer, 2*len(o.Memo)+1), header.Prefix...)
	return append(append(buffer, envelopeHash[:]...), header.CreditorKey...)
}

// getDetachedSizeBytes returns how much smaller the core of o is than its whole encoding.
func (o *Operation) getDetachedSizeBytes() int {
	if !o.IsDetachable() {
		return 0
	}
	return o.GetMemoSizeBytes() - fixedDescriptorSizeBytes - len(o.GetMemoHeader().CreditorKey)
}

func (o *Operation) appendMemo(buffer []byte) []byte {
	switch {
	case !o.IsDetachable():
		buffer = codec.AppendUint(buffer, len(o.Memo))
	case !o.LacksEnvelope():
		buffer = codec.AppendUint(buffer, 2*len(o.Memo))
	}
	return append(buffer, o.Memo...)
}

func (o *Operation) readDetachableMemo(reader *codec.Reader) {
	startOffset := reader.GetOffset()
	sizeField := int(reader.ReadBounded("memo size field", 2*MaxMemoBytes+1))
	sizeBytes := sizeField / 2
	if sizeBytes < minDetachableMemoBytes {
		reader.Fail("detachable memo size %d is below the minimum %d", sizeBytes, minDetachableMemoBytes)
	}
	if sizeField%2 == 0 {
		o.Memo, o.MemoForm = reader.ReadFixed(sizeBytes), MemoDetachable
	} else if fixedFields := reader.ReadFixed(fixedDescriptorSizeBytes); fixedFields != nil {
		keyStartOffset, keyEndOffset := locateCreditorKey(fixedFields[0], sizeBytes)
		reader.ReadFixed(keyEndOffset - keyStartOffset)
		o.Memo, o.MemoForm = reader.GetBytesSince(startOffset), MemoDetached
	}
}

// AppendCore is AppendTo with the descriptor in place of a detachable envelope.
func (o *Operation) AppendCore(buffer []byte) []byte { return o.appendCore(buffer, nil) }

func (o *Operation) appendCore(buffer []byte, envelopeHash *Hash) []byte {
	if !o.IsDetachable() {
		return o.AppendTo(buffer)
	}
	return o.appendFieldsAfterMemo(o.appendDescriptor(o.appendFieldsBeforeMemo(buffer), envelopeHash))
}

// ComputeHash returns the Hash that decoding o would set.
func (o *Operation) ComputeHash() Hash { return sha256.Sum256(o.AppendCore(nil)) }

// hashCore returns the Hash of an operation that was decoded with a detachable envelope between beforeMemo and afterMemo.
func (o *Operation) hashCore(beforeMemo []byte, envelopeHash *Hash, afterMemo []byte) Hash {
	var buffer [512]byte // It holds the core of a transfer, which therefore needs no allocation.
	return sha256.Sum256(append(o.appendDescriptor(append(buffer[:0], beforeMemo...), envelopeHash), afterMemo...))
}
