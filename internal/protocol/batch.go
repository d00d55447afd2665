package protocol

import (
	"crypto/sha256"
	"errors"
	"fmt"

	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
)

// Reference names a recent final block. A batch's expiries are within the maximum lifetime of that
// block's time, so a batch that is too early now cannot become valid later.
type Reference struct {
	Slot  Slot
	Block Hash
}

// Batch is one or more operations of one member under one signature. The signature check is
// stateless; execution checks that Key has authority for Member.
type Batch struct {
	Member     MemberIndex
	Key        PublicKey
	Reference  Reference
	Extensions Extensions
	Operations []Operation
	Signature  Signature
	// AttemptProof is set only in protocol version 3, for a batch of expiry markers without Extensions.
	AttemptProof *AttemptProof
	// Countersignature is set only from protocol version 5 on.
	Countersignature *Countersignature

	// Digest is the signed content and the batch's identity: the SHA-256 of the encoded key,
	// reference and operation count, followed by each operation's hash. It also covers a Countersignature,
	// which the signed content omits.
	Digest Hash
	// Encoded is the encoding of the batch, with the envelopes that Operations hold.
	Encoded []byte
	// NeedsVersion2 reports whether the batch is invalid in an epoch of protocol version 1. Decoding sets it.
	NeedsVersion2 bool
	// NeedsVersion4 reports whether the batch is invalid in an epoch before protocol version 4. Decoding sets it.
	NeedsVersion4 bool
	// NeedsVersion5 reports whether the batch has an attestation, which is invalid before protocol version 5. Decoding sets it.
	NeedsVersion5 bool

	memos    batchMemos
	deferred *deferredSignature
}

var errEmptyBatch = errors.New("a batch needs at least one operation")

// extensionsMarker precedes the extensions of a batch. In version 1 it is an invalid operation count.
const extensionsMarker = 0

// BuildBatch encodes operations, which must have one Member, and signs them with sign, which
// receives the complete message to sign.
func BuildBatch(genesisHash Hash, key PublicKey, reference Reference, operations []Operation,
	sign func(message []byte) (Signature, error)) (*Batch, error) {
	return BuildExtendedBatch(genesisHash, key, reference, nil, operations, sign)
}

// BuildExtendedBatch is BuildBatch for a batch with extensions.
func BuildExtendedBatch(genesisHash Hash, key PublicKey, reference Reference, extensions Extensions, operations []Operation,
	sign func(message []byte) (Signature, error)) (*Batch, error) {
	return buildBatch(genesisHash, key, reference, encodeExtensionsSection(extensions), operations, sign)
}

func encodeExtensionsSection(extensions Extensions) []byte {
	if len(extensions) == 0 {
		return nil
	}
	return codec.AppendBytes([]byte{extensionsMarker}, extensions)
}

// appendBatchHeader receives the encoded extensions or AttemptProof, with their marker, as section.
func appendBatchHeader(buffer []byte, key PublicKey, reference Reference, section []byte, operationCount int) []byte {
	buffer = reference.Block.AppendTo(codec.AppendUint(append(buffer, key[:]...), reference.Slot))
	return codec.AppendUint(append(buffer, section...), operationCount)
}

func buildBatch(genesisHash Hash, key PublicKey, reference Reference, section []byte, operations []Operation,
	sign func(message []byte) (Signature, error)) (*Batch, error) {
	if len(operations) == 0 {
		return nil, errEmptyBatch
	}
	const maxFixedSizeBytes = 192
	sizeBytes := maxFixedSizeBytes + len(section)
	for index := range operations {
		sizeBytes += operations[index].GetMaxSizeBytes()
	}
	encoded := appendBatchHeader(make([]byte, 0, sizeBytes), key, reference, section, len(operations))
	for index := range operations {
		encoded = operations[index].AppendTo(encoded)
	}
	batch, err := DecodeBatch(append(encoded, make([]byte, len(Signature{}))...))
	if err != nil {
		return nil, err
	}
	if batch.Signature, err = sign(BuildSignedMessage(DomainBatch, genesisHash, batch.Digest[:])); err != nil {
		return nil, fmt.Errorf("sign batch: %w", err)
	}
	copy(batch.Encoded[len(batch.Encoded)-len(Signature{}):], batch.Signature[:])
	return batch, nil
}

// SignBatch is SignExtendedBatch for a batch without extensions.
func SignBatch(genesisHash Hash, signer Signer, reference Reference, operations []Operation) (*Batch, error) {
	return SignExtendedBatch(genesisHash, signer, reference, nil, operations)
}

// DecodeBatch decodes one batch that fills data.
func DecodeBatch(data []byte) (*Batch, error) { return codec.Decode(data, ReadBatch) }

// ReadBatch decodes a batch that has every envelope, and computes its hashes.
func ReadBatch(reader *codec.Reader) *Batch {
	batch := readFilteredBatch(reader)
	if !batch.IsWhole() {
		reader.Fail("an operation has the descriptor of its memo, expected the envelope")
	}
	return batch
}

func readFilteredBatch(reader *codec.Reader) *Batch {
	batch := &Batch{}
	startOffset := reader.GetOffset()
	batch.Operations = make([]Operation, batch.readHeader(reader, true))
	if len(batch.Operations) == 0 {
		reader.Fail("%w", errEmptyBatch)
		return batch
	}
	batch.memos.headerSizeBytes = reader.GetOffset() - startOffset
	hasher := sha256.New()
	hasher.Write(reader.GetBytesSince(startOffset))
	for index := range batch.Operations {
		operation := &batch.Operations[index]
		envelopeHash := operation.readFields(reader, false)
		if operation.Member != batch.Operations[0].Member {
			reader.Fail("operation %d has member %d, expected %d", index, operation.Member, batch.Operations[0].Member)
		}
		if reader.GetError() != nil {
			return batch
		}
		hasher.Write(operation.Hash[:])
		if operation.IsDetachable() {
			batch.addMemo(index, &envelopeHash)
		}
		batch.NeedsVersion2 = batch.NeedsVersion2 || operation.NeedsVersion2()
		batch.NeedsVersion4 = batch.NeedsVersion4 || operation.NeedsVersion4()
	}
	if !batch.IsWhole() {
		batch.memos.envelopeHashes = nil
	}
	if batch.AttemptProof != nil {
		batch.AttemptProof.checkMarkers(reader, batch.Operations)
	}
	hasher.Sum(batch.Digest[:0])
	if batch.Countersignature != nil {
		batch.Countersignature.signedDigest = batch.computeSignedDigest(reader.GetBytesSince(startOffset)[:batch.memos.headerSizeBytes])
	}
	batch.Member = batch.Operations[0].Member
	batch.Signature = ReadSignature(reader)
	if batch.Encoded = reader.GetBytesSince(startOffset); batch.GetSizeBytes() > batch.getMaxSizeBytes() {
		reader.Fail("batch size %d exceeds the maximum %d", batch.GetSizeBytes(), batch.getMaxSizeBytes())
	}
	return batch
}

// readHeader decodes what precedes the operations. allowsProof permits an AttemptProof or an attestation.
func (b *Batch) readHeader(reader *codec.Reader, allowsProof bool) (operationCount int) {
	reader.ReadInto(b.Key[:])
	b.Reference = Reference{Slot: ReadSlot(reader), Block: ReadHash(reader)}
	if allowsProof {
		b.readAttestation(reader)
	}
	if operationCount = reader.ReadCount("operation count", MaxBatchOperationCount); operationCount != extensionsMarker {
		return operationCount
	}
	b.NeedsVersion2 = true
	if encoded := reader.ReadBytes("extensions size", maxExtensionsBytes); len(encoded) == 0 && allowsProof && !b.NeedsVersion5 && reader.GetError() == nil {
		b.AttemptProof = readAttemptProof(reader)
		b.NeedsVersion4 = b.AttemptProof.needsVersion4
	} else {
		b.Extensions = checkExtensions(reader, encoded)
		b.NeedsVersion4 = b.Extensions.needsVersion4()
	}
	return reader.ReadCount("operation count", MaxBatchOperationCount)
}

// AppendTo appends the encoding of b.
func (b *Batch) AppendTo(buffer []byte) []byte { return append(buffer, b.Encoded...) }

// IsValidIn reports whether the protocol version of configuration has every kind and extension that b uses.
func (b *Batch) IsValidIn(configuration *Configuration) bool {
	return (!b.NeedsVersion2 || configuration.IsVersion2()) && (b.AttemptProof == nil || configuration.IsVersion3()) &&
		(!b.NeedsVersion4 || configuration.IsVersion4()) && (!b.NeedsVersion5 || configuration.IsVersion5())
}

// CountSignatures returns the signatures in b, which count toward Parameters.MaxBlockSignatures.
func (b *Batch) CountSignatures() int {
	count := 1
	if b.AttemptProof != nil || b.Countersignature != nil {
		count++
	}
	for index := range b.Operations {
		if b.Operations[index].Kind == KindExchange {
			count++
		}
	}
	return count
}

// CollectSignatures implements Signed.
func (b *Batch) CollectSignatures(checks *SignatureChecks) error {
	signedDigest := b.getSignedDigest()
	checks.Add(b.Key, DomainBatch, signedDigest[:], b.Signature)
	if countersignature := b.Countersignature; countersignature != nil {
		checks.Add(countersignature.Key, DomainAttestation, signedDigest[:], countersignature.Signature)
	}
	if proof := b.AttemptProof; proof != nil {
		checks.Add(proof.Key, DomainBatch, proof.Digest[:], proof.Signature)
	}
	for index := range b.Operations {
		if operation := &b.Operations[index]; operation.Kind == KindExchange {
			leg, err := DecodeCounterLeg(operation.Payload)
			if err != nil {
				return fmt.Errorf("counter leg of operation %s: %w", operation.ID, err)
			}
			checks.Add(leg.Key, DomainExchange, GetExchangeTerms(operation, &leg), leg.Signature)
		}
	}
	return nil
}
