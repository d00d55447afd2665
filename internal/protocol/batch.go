package protocol

import (
	"crypto/sha256"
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
	Operations []Operation
	Signature  Signature

	// Digest is the signed content and the batch's identity: the SHA-256 of the encoded key,
	// reference and operation count, followed by each operation's hash.
	Digest Hash
	// Encoded is the encoding of the whole batch.
	Encoded []byte
}

// BuildBatch encodes operations, which must have one Member, and signs them with sign, which
// receives the complete message to sign.
func BuildBatch(genesisHash Hash, key PublicKey, reference Reference, operations []Operation,
	sign func(message []byte) (Signature, error)) (*Batch, error) {
	const fixedSizeBytes = 64 // Bounds the fixed-size fields and length prefixes of an operation.
	sizeBytes := 3 * fixedSizeBytes
	for index := range operations {
		operation := &operations[index]
		sizeBytes += fixedSizeBytes + len(operation.DebitAccount) + len(operation.CreditAccount) + len(operation.Memo) + len(operation.Payload)
	}
	encoded := append(make([]byte, 0, sizeBytes), key[:]...)
	encoded = reference.Block.AppendTo(codec.AppendUint(encoded, reference.Slot))
	encoded = codec.AppendUint(encoded, len(operations))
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

// SignBatch is BuildBatch with an in-memory key.
func SignBatch(genesisHash Hash, signer Signer, reference Reference, operations []Operation) (*Batch, error) {
	return BuildBatch(genesisHash, signer.GetPublicKey(), reference, operations,
		func(message []byte) (Signature, error) { return signer.Sign(message), nil })
}

// DecodeBatch decodes one batch that fills data.
func DecodeBatch(data []byte) (*Batch, error) { return codec.Decode(data, ReadBatch) }

// ReadBatch decodes a batch and computes its hashes.
func ReadBatch(reader *codec.Reader) *Batch {
	batch := &Batch{}
	startOffset := reader.GetOffset()
	reader.ReadInto(batch.Key[:])
	batch.Reference = Reference{Slot: ReadSlot(reader), Block: ReadHash(reader)}
	batch.Operations = make([]Operation, reader.ReadCount("operation count", MaxBatchOperationCount))
	if len(batch.Operations) == 0 {
		reader.Fail("a batch needs at least one operation")
		return batch
	}
	hasher := sha256.New()
	hasher.Write(reader.GetBytesSince(startOffset))
	for index := range batch.Operations {
		operation := &batch.Operations[index]
		if *operation = ReadOperation(reader); operation.Member != batch.Operations[0].Member {
			reader.Fail("operation %d has member %d, expected %d", index, operation.Member, batch.Operations[0].Member)
		}
		if reader.GetError() != nil {
			return batch
		}
		hasher.Write(operation.Hash[:])
	}
	hasher.Sum(batch.Digest[:0])
	batch.Member = batch.Operations[0].Member
	batch.Signature = ReadSignature(reader)
	if batch.Encoded = reader.GetBytesSince(startOffset); len(batch.Encoded) > MaxBatchSizeBytes {
		reader.Fail("batch size %d exceeds the maximum %d", len(batch.Encoded), MaxBatchSizeBytes)
	}
	return batch
}

// AppendTo appends the encoding of b.
func (b *Batch) AppendTo(buffer []byte) []byte { return append(buffer, b.Encoded...) }

// CountSignatures returns the signatures in b, which count toward Parameters.MaxBlockSignatures.
func (b *Batch) CountSignatures() int {
	count := 1
	for index := range b.Operations {
		if b.Operations[index].Kind == KindExchange {
			count++
		}
	}
	return count
}

// CollectSignatures implements Signed.
func (b *Batch) CollectSignatures(checks *SignatureChecks) error {
	checks.Add(b.Key, DomainBatch, b.Digest[:], b.Signature)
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
