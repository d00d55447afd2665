package protocol

import (
	"crypto/sha256"
	"errors"
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
)

// From protocol version 5 on, a batch can carry the attestation of a node of its member that the member's history has none of its IDs,
// or only entries that execution still remembers, and confirms the totals that its returns state.
// See journal/decisions/payments/attested-ids.md.

// The markers precede the extensions of a batch. In earlier protocol versions they are invalid operation counts,
// and so large that no batch with an excess of operations has them.
const (
	// attestationMarker is covered by the batch's signature.
	attestationMarker = 1<<14 - 2 + iota
	// countersignatureMarker is followed by a Countersignature. The batch's signature covers neither.
	countersignatureMarker
)

// CountersignatureSizeBytes is what Countersign adds to the encoding of a batch, including the marker.
const CountersignatureSizeBytes = 2 + len(PublicKey{}) + len(Signature{})

// MaxCountersignedSizeBytes bounds a batch with its Countersignature, for which clients leave no room.
const MaxCountersignedSizeBytes = MaxBatchSizeBytes + CountersignatureSizeBytes

// Countersignature attests a batch that a client has signed.
type Countersignature struct {
	Key       PublicKey // The identity key of the attesting node.
	Signature Signature

	// signedDigest is the Batch.Digest of the batch without the countersignature. Both signatures cover it.
	signedDigest Hash
}

// SignNodeBatch is SignExtendedBatch for a node that has checked the IDs of operations against its member's history.
// The batch is attested if the protocol version of configuration permits that.
func SignNodeBatch(configuration *Configuration, genesisHash Hash, signer Signer, reference Reference, extensions Extensions, operations []Operation) (*Batch, error) {
	var section []byte
	if configuration.IsVersion5() {
		section = codec.AppendUint(nil, attestationMarker)
	}
	return signBatchSection(genesisHash, signer, reference, append(section, encodeExtensionsSection(extensions)...), operations)
}

// Countersign returns b with a Countersignature by identitySigner, which replaces any other. It fails if b has an attestation
// under its own signature, or is the result of an ExternalSigner.
func (b *Batch) Countersign(genesisHash Hash, identitySigner Signer) (*Batch, error) {
	if b.deferred != nil {
		return nil, errors.New("the batch awaits the signature of an external signer")
	}
	key, digest := identitySigner.GetPublicKey(), b.getSignedDigest()
	signature := identitySigner.Sign(BuildSignedMessage(DomainAttestation, genesisHash, digest[:]))
	prefix, suffix := b.splitAtCountersignature(b.Encoded)
	return DecodeBatch(slices.Concat(prefix, codec.AppendUint(nil, countersignatureMarker), key[:], signature[:], suffix))
}

// splitAtCountersignature returns what precedes and follows the section of the Countersignature in encoded, which starts like b.Encoded.
func (b *Batch) splitAtCountersignature(encoded []byte) (prefix, suffix []byte) {
	offset := len(b.Key) + len(codec.AppendUint(nil, b.Reference.Slot)) + len(b.Reference.Block)
	if b.Countersignature == nil {
		return encoded[:offset], encoded[offset:]
	}
	return encoded[:offset], encoded[offset+CountersignatureSizeBytes:]
}

// computeSignedDigest receives the encoded header of b, which has a Countersignature.
func (b *Batch) computeSignedDigest(header []byte) Hash {
	content := slices.Concat(b.splitAtCountersignature(header))
	for index := range b.Operations {
		content = b.Operations[index].Hash.AppendTo(content)
	}
	return sha256.Sum256(content)
}

func (b *Batch) getMaxSizeBytes() int {
	if b.Countersignature != nil {
		return MaxCountersignedSizeBytes
	}
	return MaxBatchSizeBytes
}

func (b *Batch) getSignedDigest() *Hash {
	if b.Countersignature != nil {
		return &b.Countersignature.signedDigest
	}
	return &b.Digest
}

// readAttestation decodes the section that follows the reference, if it starts with one of the markers.
func (b *Batch) readAttestation(reader *codec.Reader) {
	lookahead := *reader
	switch lookahead.ReadBounded("marker", countersignatureMarker) {
	case attestationMarker:
		*reader, b.NeedsVersion5 = lookahead, true
	case countersignatureMarker:
		*reader, b.NeedsVersion5, b.Countersignature = lookahead, true, &Countersignature{}
		reader.ReadInto(b.Countersignature.Key[:])
		b.Countersignature.Signature = ReadSignature(reader)
	}
}

// IsAttestedIn reports whether b has an attestation under its own signature, or by a node that configuration lists for its member.
func (b *Batch) IsAttestedIn(configuration *Configuration) bool {
	if b.Countersignature == nil {
		return b.NeedsVersion5
	}
	return int(b.Member) < len(configuration.Members) && slices.Contains(configuration.ListIdentityKeys(b.Member), b.Countersignature.Key)
}
