// Package memo encrypts memos so that only the debtor and the creditor can read them.
//
// Each memo has its own key. An envelope is
//
//	format | debtor key generation | creditor key generation | commitment | key material | ciphertext
//
// The ciphertext is AES-256-CTR under the memo key. The commitment hashes the memo key, the
// operation's context and the plaintext. It authenticates the envelope and, unlike a GCM tag, is valid
// for one key only, so the debtor, the creditor and a receipt can never obtain different plaintexts.
package memo

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// Errors of opening a memo. None affects the operation that carries it.
var (
	ErrNotAddressed = errors.New("the memo is addressed to other members")
	ErrUnreadable   = errors.New("the memo cannot be decrypted")
	// ErrDetached says nothing about the envelope, which other nodes hold.
	ErrDetached = errors.New("the operation holds only the descriptor of its memo")
)

// Key decrypts one memo and reveals nothing about any other.
type Key [32]byte

// The envelope formats, which differ in their key material.
const (
	// formatPairwise holds a salt, from which the two members' shared secret derives the memo key.
	formatPairwise = 1
	// formatEphemeral holds an ephemeral public key, then the memo key wrapped for each member.
	formatEphemeral = 2
	// formatVerifiablePairwise and formatVerifiableEphemeral are the forms of protocol version 3; see verifiable.go.
	formatVerifiablePairwise  = 3
	formatVerifiableEphemeral = 4
)

const (
	headerSizeBytes = 3
	prefixSizeBytes = headerSizeBytes + sha256.Size
	saltSizeBytes   = 16
	// ephemeralMaterialSizeBytes covers the public key and two wrapped keys.
	ephemeralMaterialSizeBytes = 3 * len(Key{})
)

// purpose separates the uses of memoContext.deriveValue.
type purpose byte

const (
	purposeSalt purpose = iota
	purposeMemoKey
	purposeCommitment
	purposeWrapping
	purposeEphemeralKey
)

// memoContext is what an envelope is bound to. An envelope that is copied to another ledger, member or
// operation ID does not open.
type memoContext struct {
	genesisHash                          protocol.Hash
	debtor, creditor                     protocol.MemberIndex
	id                                   protocol.OperationID
	format                               byte
	debtorGeneration, creditorGeneration byte // Indexes in MemberKeys.Memo.
}

func newContext(genesisHash protocol.Hash, operation *protocol.Operation, format byte) memoContext {
	return memoContext{genesisHash: genesisHash, debtor: operation.Member, creditor: operation.GetCounterparty(), id: operation.ID, format: format}
}

// deriveValue is a one-step key derivation: SHA-256 over a secret and fixed-length information. The
// input length is constant, so length extension does not apply, and it fills two blocks.
func (c *memoContext) deriveValue(use purpose, secret Key, value [32]byte) Key {
	var buffer [119]byte
	input := append(append(buffer[:0], c.format<<4|byte(use)), secret[:]...)
	input = binary.BigEndian.AppendUint16(c.genesisHash.AppendTo(input), uint16(c.debtor))
	input = append(binary.BigEndian.AppendUint16(input, uint16(c.creditor)), c.id[:]...)
	return sha256.Sum256(append(append(input, c.debtorGeneration, c.creditorGeneration), value[:]...))
}

func (c *memoContext) buildEnvelope(key, commitment Key, keyMaterial, plaintext []byte) []byte {
	encoded := make([]byte, 0, prefixSizeBytes+len(keyMaterial)+len(plaintext))
	encoded = append(append(append(encoded, c.format, c.debtorGeneration, c.creditorGeneration), commitment[:]...), keyMaterial...)
	applyKeyStream(key, encoded[len(encoded):cap(encoded)], plaintext)
	return encoded[:cap(encoded)]
}

// zeroCounter starts every key stream, which is safe because a key encrypts one plaintext.
var zeroCounter [aes.BlockSize]byte

func newCipher(key Key) cipher.Block {
	block, err := aes.NewCipher(key[:])
	if err != nil {
		panic(err) // A Key has a valid AES key size.
	}
	return block
}

func applyKeyStream(key Key, destination, source []byte) {
	cipher.NewCTR(newCipher(key), zeroCounter[:]).XORKeyStream(destination, source)
}

// decryptFirstBlock is applyKeyStream for at most aes.BlockSize bytes, without a copy of the key schedule.
func decryptFirstBlock(key Key, ciphertext []byte) []byte {
	plaintext := make([]byte, aes.BlockSize)
	newCipher(key).Encrypt(plaintext, zeroCounter[:])
	return plaintext[:subtle.XORBytes(plaintext, plaintext, ciphertext)]
}

// envelope is a parsed memo that aliases its operation.
type envelope struct {
	memoContext
	commitment, keyMaterial, ciphertext []byte
}

func parseEnvelope(genesisHash protocol.Hash, operation *protocol.Operation) (envelope, error) {
	encoded, endOffset := operation.Memo, prefixSizeBytes
	switch {
	case operation.LacksEnvelope():
		return envelope{}, ErrDetached
	case len(encoded) > 0 && encoded[0] == formatPairwise:
		endOffset += saltSizeBytes
	case len(encoded) > 0 && encoded[0] == formatEphemeral:
		endOffset += ephemeralMaterialSizeBytes
	case len(encoded) > 0 && encoded[0] == formatVerifiablePairwise:
		endOffset += len(protocol.PublicKey{}) + saltSizeBytes + creditorPartSizeBytes
	case len(encoded) > 0 && encoded[0] == formatVerifiableEphemeral:
		endOffset += len(protocol.PublicKey{}) + len(Key{}) + creditorPartSizeBytes
	default:
		return envelope{}, fmt.Errorf("%w: unknown envelope format", ErrUnreadable)
	}
	if size := len(encoded) - endOffset; size < 1 || size > protocol.MaxMemoPlaintextBytes {
		return envelope{}, fmt.Errorf("%w: ciphertext size is %d, expected 1 to %d", ErrUnreadable, size, protocol.MaxMemoPlaintextBytes)
	}
	parsed := envelope{newContext(genesisHash, operation, encoded[0]), encoded[headerSizeBytes:prefixSizeBytes], encoded[prefixSizeBytes:endOffset], encoded[endOffset:]}
	parsed.debtorGeneration, parsed.creditorGeneration = encoded[1], encoded[2]
	return parsed, nil
}

func (e *envelope) decryptWithKey(key Key) ([]byte, error) {
	plaintext := make([]byte, len(e.ciphertext))
	applyKeyStream(key, plaintext, e.ciphertext)
	if expected := e.deriveValue(purposeCommitment, key, sha256.Sum256(plaintext)); subtle.ConstantTimeCompare(expected[:], e.commitment) != 1 {
		return nil, fmt.Errorf("%w: the commitment does not match", ErrUnreadable)
	}
	return plaintext, nil
}

// OpenWithKey returns the plaintext of the operation's memo under a key from Keyring.DiscloseKey.
// At most one key and one plaintext pass for an operation.
func OpenWithKey(genesisHash protocol.Hash, operation *protocol.Operation, key Key) ([]byte, error) {
	parsed, err := parseEnvelope(genesisHash, operation)
	if err != nil {
		return nil, err
	}
	return parsed.decryptWithKey(key)
}

// NamesUnlistedKey reports whether the envelope of operation names a key generation that configuration does not
// list. Such a memo would be unreadable when its operation executes, and readable after a later rotation. From protocol
// version 3 on, it also reports a verifiable envelope for another public key than the creditor's.
func NamesUnlistedKey(configuration *protocol.Configuration, operation *protocol.Operation) bool {
	header := operation.GetMemoHeader().Prefix
	if len(header) > 0 && isVerifiableFormat(header[0]) {
		return configuration.IsVersion3() && namesWrongCreditorKey(configuration, operation)
	}
	if len(header) < headerSizeBytes || (header[0] != formatPairwise && header[0] != formatEphemeral) {
		return false
	}
	return !areGenerationsListed(configuration, operation)
}

// areGenerationsListed requires an operation whose memo has a header.
func areGenerationsListed(configuration *protocol.Configuration, operation *protocol.Operation) bool {
	isListed := func(member protocol.MemberIndex, generation byte) bool {
		return int(member) < len(configuration.Members) && int(generation) < len(configuration.Members[member].Keys.Memo)
	}
	header := operation.GetMemoHeader().Prefix
	return isListed(operation.Member, header[1]) && isListed(operation.GetCounterparty(), header[2])
}

func checkPlaintextSize(plaintext []byte) error {
	if len(plaintext) > protocol.MaxMemoPlaintextBytes {
		return fmt.Errorf("memo size %d exceeds the maximum %d", len(plaintext), protocol.MaxMemoPlaintextBytes)
	}
	return nil
}
