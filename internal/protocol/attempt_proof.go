package protocol

import (
	"crypto/sha256"
	"slices"

	"github.com/google/uuid"

	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
)

// From protocol version 3 on, an identity key cannot choose the IDs that it writes. Its expiry markers need an AttemptProof,
// and its token revocations a preimage. See journal/bugs/identity-key-consumes-ids.md.

// AttemptProof shows that Key signed a batch with Attempts. It is encoded like that batch, except that a flag precedes
// each operation, and that the other operations are replaced by their hashes.
type AttemptProof struct {
	Key       PublicKey
	Attempts  []Operation
	Digest    Hash // Of the batch.
	Signature Signature

	needsVersion4 bool
}

// attemptProofMarker precedes the AttemptProof of a batch. In version 2 it is an empty list of extensions, which is invalid.
var attemptProofMarker = []byte{extensionsMarker, 0}

// BuildMarkerBatch returns the markers of the operations of source at indexes, which ascend, with their AttemptProof.
func BuildMarkerBatch(genesisHash Hash, signer Signer, reference Reference, source *Batch, indexes []int, expiresAtMs int64) (*Batch, error) {
	section := appendBatchHeader(slices.Clone(attemptProofMarker), source.Key, source.Reference, encodeExtensionsSection(source.Extensions), len(source.Operations))
	var markers []Operation
	for index := range source.Operations {
		operation := &source.Operations[index]
		_, isProven := slices.BinarySearch(indexes, index)
		if section = codec.AppendBool(section, isProven); isProven {
			section, markers = operation.AppendTo(section), append(markers, *operation.BuildExpiryMarker(expiresAtMs, true))
		} else {
			section = operation.Hash.AppendTo(section)
		}
	}
	return buildBatch(genesisHash, signer.GetPublicKey(), reference, append(section, source.Signature[:]...), markers,
		func(message []byte) (Signature, error) { return signer.Sign(message), nil })
}

func readAttemptProof(reader *codec.Reader) *AttemptProof {
	var source Batch
	startOffset := reader.GetOffset()
	operationCount := source.readHeader(reader, false)
	hasher := sha256.New()
	hasher.Write(reader.GetBytesSince(startOffset))
	proof := &AttemptProof{Key: source.Key, needsVersion4: source.NeedsVersion4}
	for index := 0; index < operationCount && reader.GetError() == nil; index++ {
		var hash Hash
		if reader.ReadBool("flag of a proven operation") {
			attempt := ReadOperation(reader)
			proof.Attempts, hash = append(proof.Attempts, attempt), attempt.Hash
			proof.needsVersion4 = proof.needsVersion4 || attempt.NeedsVersion4()
		} else {
			hash = ReadHash(reader)
		}
		hasher.Write(hash[:])
	}
	hasher.Sum(proof.Digest[:0])
	proof.Signature = ReadSignature(reader)
	return proof
}

// checkMarkers fails reader unless markers are exactly those of p.Attempts.
func (p *AttemptProof) checkMarkers(reader *codec.Reader, markers []Operation) {
	if len(markers) != len(p.Attempts) {
		reader.Fail("the batch has %d operations, expected the %d markers of its proven attempts", len(markers), len(p.Attempts))
		return
	}
	for index := range markers {
		if expected := p.Attempts[index].BuildExpiryMarker(markers[index].ExpiresAtMs, true); sha256.Sum256(expected.AppendTo(nil)) != markers[index].Hash {
			reader.Fail("operation %d is not the marker of the proven attempt %s", index, p.Attempts[index].ID)
			return
		}
	}
}

// ListPaymentKeys returns the payment keys that member has had up to the epoch of configuration, the latest first.
// tentativeEpochs ascend, and must include each epoch before configuration that n lacks.
func (n *Network) ListPaymentKeys(configuration *Configuration, member MemberIndex, tentativeEpochs ...*Configuration) (keys []PublicKey) {
	addKey := func(listing *Configuration) {
		if key := listing.GetMemberKeys(member).Payment; key != (PublicKey{}) && (len(keys) == 0 || key != keys[len(keys)-1]) {
			keys = append(keys, key)
		}
	}
	addKey(configuration)
	epochs := *n.epochs.Load()
	for _, epoch := range slices.Backward(tentativeEpochs) {
		if int(epoch.Number) >= len(epochs) {
			addKey(epoch)
		}
	}
	for _, epoch := range slices.Backward(epochs[:min(len(epochs), int(configuration.Number))]) {
		addKey(epoch.Configuration)
	}
	return keys
}

// DeriveRevocationID returns the ID under which protocol version 3 records the token revocation that version 2 records under id.
func DeriveRevocationID(id OperationID) OperationID { return hashRevocationLabel([]byte(id.String())) }

func hashRevocationLabel(label []byte) OperationID {
	const customUUIDVersion = 8
	return uuid.NewHash(sha256.New(), uuid.Nil, append([]byte("lindqvist/revocation-label/"), label...), customUUIDVersion)
}

// BuildTokenRevocation returns the revocation of id in the protocol version of configuration.
func BuildTokenRevocation(configuration *Configuration, member MemberIndex, id OperationID, expiresAtMs int64) Operation {
	revocation := Operation{Kind: KindTokenRevocation, Member: member, Creditor: member, ID: id, ExpiresAtMs: expiresAtMs}
	if configuration.IsVersion3() {
		revocation.ID, revocation.Extensions = DeriveRevocationID(id), revocation.Extensions.ReplaceValue(ExtensionLabel, []byte(id.String()))
	}
	return revocation
}

// HasDerivedID reports whether the ID of the token revocation o is the hash of its label.
func (o *Operation) HasDerivedID() bool {
	return o.ID == hashRevocationLabel(o.Extensions.GetValue(ExtensionLabel))
}
