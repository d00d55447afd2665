package protocol

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
)

// ExternalSigner is a Signer whose private key is in another process, so that signing blocks and can fail.
// Its Sign returns the zero signature on failure.
type ExternalSigner interface {
	Signer
	// RequestSignature returns a signature that it has verified.
	RequestSignature(ctx context.Context, message []byte) (Signature, error)
}

// findExternalSigner returns nil if the key with which signer signs is in memory.
func findExternalSigner(signer Signer) ExternalSigner {
	if set, isSet := signer.(*KeySet); isSet {
		signer = set.Signer
	}
	external, _ := signer.(ExternalSigner)
	return external
}

// RequestSignature signs message with any signer, and returns the error of an ExternalSigner.
func RequestSignature(ctx context.Context, signer Signer, message []byte) (Signature, error) {
	if external := findExternalSigner(signer); external != nil {
		return external.RequestSignature(ctx, message)
	}
	return signer.Sign(message), nil
}

// deferredSignature is what a batch of an ExternalSigner needs to get its signature. Decoding never creates one.
type deferredSignature struct {
	signer  ExternalSigner
	message []byte
	signed  atomic.Pointer[Batch]
}

// SignExtendedBatch builds a batch without blocking. For an ExternalSigner the result has its final Digest and size,
// but no signature: send only the result of its RequestSigned.
func SignExtendedBatch(genesisHash Hash, signer Signer, reference Reference, extensions Extensions, operations []Operation) (*Batch, error) {
	return signBatchSection(genesisHash, signer, reference, encodeExtensionsSection(extensions), operations)
}

func signBatchSection(genesisHash Hash, signer Signer, reference Reference, section []byte, operations []Operation) (*Batch, error) {
	var deferred *deferredSignature
	batch, err := buildBatch(genesisHash, signer.GetPublicKey(), reference, section, operations, func(message []byte) (Signature, error) {
		if external := findExternalSigner(signer); external != nil {
			deferred = &deferredSignature{signer: external, message: message}
			return Signature{}, nil
		}
		return signer.Sign(message), nil
	})
	if err == nil {
		batch.deferred = deferred
	}
	return batch, err
}

// GetSigned returns b with its signature, or nil while that needs RequestSigned.
func (b *Batch) GetSigned() *Batch {
	if b.deferred == nil {
		return b
	}
	return b.deferred.signed.Load()
}

// RequestSigned returns b with its signature, which it requests if necessary. It is safe for concurrent use.
func (b *Batch) RequestSigned(ctx context.Context) (*Batch, error) {
	if signed := b.GetSigned(); signed != nil {
		return signed, nil
	}
	signature, err := b.deferred.signer.RequestSignature(ctx, b.deferred.message)
	if err != nil {
		return nil, fmt.Errorf("sign batch: %w", err)
	}
	signed, err := DecodeBatch(slices.Concat(b.Encoded[:len(b.Encoded)-len(signature)], signature[:]))
	b.deferred.signed.Store(signed)
	return signed, err
}
