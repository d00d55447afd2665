package memo

import (
	"bytes"
	"crypto/ecdh"
	"crypto/hmac"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// Keyring seals and opens the memos of one member. It is safe for concurrent use.
type Keyring struct {
	// SealingSecret is a lasting secret other than a memo key. While the keyring lacks the newest key, it
	// keeps a holder of the retired one from confirming a guessed memo. Set it before the first use.
	SealingSecret [32]byte

	network     *protocol.Network
	self        protocol.MemberIndex
	privateKeys map[protocol.PublicKey]*ecdh.PrivateKey
	secrets     secretCache
}

// NewKeyring returns the keyring of self. privateKeys are X25519 keys in any order, and may include
// one that the ledger does not list yet.
func NewKeyring(network *protocol.Network, self protocol.MemberIndex, privateKeys [][32]byte) (*Keyring, error) {
	if len(privateKeys) == 0 {
		return nil, errors.New("a keyring needs at least one private memo key")
	}
	keyring := &Keyring{network: network, self: self, privateKeys: map[protocol.PublicKey]*ecdh.PrivateKey{}}
	for index, encoded := range privateKeys {
		privateKey, err := ecdh.X25519().NewPrivateKey(encoded[:])
		if err != nil {
			return nil, fmt.Errorf("private memo key %d: %w", index, err)
		}
		keyring.privateKeys[getPublicKey(privateKey)] = privateKey
	}
	return keyring, nil
}

// Seal encrypts plaintext for an operation of the keyring's member. Until a key is rotated, equal
// members, ID and plaintext give an equal envelope. An empty plaintext stays empty.
func (k *Keyring) Seal(operation *protocol.Operation, plaintext []byte) ([]byte, error) {
	return k.sealInFormat(formatPairwise, operation, plaintext)
}

// SealVerifiable is Seal for protocol version 3. While the keyring lacks its newest key, it equals Seal.
func (k *Keyring) SealVerifiable(operation *protocol.Operation, plaintext []byte) ([]byte, error) {
	return k.sealInFormat(formatVerifiablePairwise, operation, plaintext)
}

func (k *Keyring) sealInFormat(format byte, operation *protocol.Operation, plaintext []byte) ([]byte, error) {
	if err := checkPlaintextSize(plaintext); err != nil || len(plaintext) == 0 {
		return nil, err
	}
	binding := newContext(k.network.GenesisHash, operation, format)
	if binding.debtor != k.self {
		return nil, fmt.Errorf("member %d cannot seal a memo of member %d", k.self, binding.debtor)
	}
	creditorKeys := k.getMemberKeys(binding.creditor)
	if len(creditorKeys) == 0 {
		return nil, fmt.Errorf("creditor %d is not a member", binding.creditor)
	}
	privateKey, generation := k.findNewestKey()
	if privateKey == nil {
		return nil, k.newMissingKeysError()
	}
	digest := sha256.Sum256(plaintext)
	if ownKeys := k.getMemberKeys(k.self); int(generation) < len(ownKeys)-1 {
		// A retired key must not open a later memo, so encrypt to the newest public keys as a client does.
		// The secrets are derived, because the node can compare a repeat only by its envelope.
		secret := Key(sha256.Sum256(slices.Concat(privateKey.Bytes(), k.SealingSecret[:])))
		binding.format = formatPairwise
		return binding.sealWithSecret(operation, ownKeys, creditorKeys, secret, plaintext)
	}
	binding.debtorGeneration, binding.creditorGeneration = generation, byte(len(creditorKeys)-1)
	secret, err := k.secrets.getSecret(keyPair{privateKey, creditorKeys[binding.creditorGeneration]})
	if err != nil {
		return nil, err
	}
	// The salt depends on the plaintext, so two plaintexts under one ID never share a key stream.
	derived := binding.deriveValue(purposeSalt, secret, digest)
	salt := derived[:saltSizeBytes]
	key := binding.deriveMemoKey(secret, salt)
	commitment, keyMaterial := binding.deriveValue(purposeCommitment, key, digest), salt
	if format == formatVerifiablePairwise {
		keyMaterial, err = binding.deriveEphemeralKey(key, commitment).buildVerifiableMaterial(&binding, salt, creditorKeys[binding.creditorGeneration], commitment, key)
	}
	return binding.buildEnvelope(key, commitment, keyMaterial, plaintext), err
}

func (c *memoContext) deriveMemoKey(secret Key, salt []byte) Key {
	var padded [32]byte
	copy(padded[:], salt)
	return c.deriveValue(purposeMemoKey, secret, padded)
}

// Open returns the plaintext of the operation's memo, or ErrNotAddressed or ErrUnreadable. An empty
// memo stays empty.
func (k *Keyring) Open(operation *protocol.Operation) ([]byte, error) {
	if len(operation.Memo) == 0 {
		return nil, nil
	}
	_, plaintext, err := k.openEnvelope(operation)
	return plaintext, err
}

// OpenWithPrefix returns the result of Open if that succeeds and starts with prefix, and nil otherwise. It recovers the key
// once, and stops at the first cipher block if that differs from prefix.
func (k *Keyring) OpenWithPrefix(operation *protocol.Operation, prefix string) []byte {
	if len(operation.Memo) < prefixSizeBytes+len(prefix) || !k.isAddressed(operation) {
		return nil
	}
	parsed, err := parseEnvelope(k.network.GenesisHash, operation)
	if err != nil || len(parsed.ciphertext) < len(prefix) {
		return nil
	}
	key, plaintext, err := k.recoverKey(&parsed)
	if err == nil && plaintext == nil && strings.HasPrefix(prefix, string(decryptFirstBlock(key, parsed.ciphertext[:len(prefix)]))) {
		plaintext, err = parsed.decryptWithKey(key)
	}
	if err != nil || !bytes.HasPrefix(plaintext, []byte(prefix)) {
		return nil
	}
	return plaintext
}

func (k *Keyring) isAddressed(operation *protocol.Operation) bool {
	return operation.Member == k.self || operation.GetCounterparty() == k.self
}

// GetPrivateKeys returns a copy of the keys, by public key.
func (k *Keyring) GetPrivateKeys() map[protocol.PublicKey][32]byte {
	keys := map[protocol.PublicKey][32]byte{}
	for publicKey, privateKey := range k.privateKeys {
		keys[publicKey] = [32]byte(privateKey.Bytes())
	}
	return keys
}

// ComputeKeyedDigest returns the HMAC of digest under the oldest memo key, which all nodes of the member keep.
func (k *Keyring) ComputeKeyedDigest(digest protocol.Hash) (protocol.Hash, error) {
	for _, publicKey := range k.getMemberKeys(k.self) {
		if privateKey := k.privateKeys[publicKey]; privateKey != nil {
			hasher := hmac.New(sha256.New, privateKey.Bytes())
			hasher.Write(digest.AppendTo([]byte("lindqvist/label")))
			return protocol.Hash(hasher.Sum(nil)), nil
		}
	}
	return protocol.Hash{}, k.newMissingKeysError()
}

// ComputeNodeProof returns a value by which the node with identityKey shows that it holds the member's newest memo key.
func (k *Keyring) ComputeNodeProof(identityKey protocol.PublicKey) (protocol.Hash, error) {
	privateKey, _ := k.findNewestKey()
	if privateKey == nil {
		return protocol.Hash{}, k.newMissingKeysError()
	}
	hasher := hmac.New(sha256.New, privateKey.Bytes())
	hasher.Write(append([]byte("lindqvist/node-proof"), identityKey[:]...))
	return protocol.Hash(hasher.Sum(nil)), nil
}

func (k *Keyring) newMissingKeysError() error {
	return fmt.Errorf("the keyring holds none of the memo keys that the ledger lists for member %d", k.self)
}

// DiscloseKey returns the key with which anyone can pass the operation to OpenWithKey.
func (k *Keyring) DiscloseKey(operation *protocol.Operation) (Key, error) {
	key, _, err := k.openEnvelope(operation)
	return key, err
}

func (k *Keyring) openEnvelope(operation *protocol.Operation) (Key, []byte, error) {
	if !k.isAddressed(operation) {
		return Key{}, nil, ErrNotAddressed
	}
	parsed, err := parseEnvelope(k.network.GenesisHash, operation)
	if err != nil {
		return Key{}, nil, err
	}
	key, plaintext, err := k.recoverKey(&parsed)
	if err != nil {
		return Key{}, nil, fmt.Errorf("%w: %w", ErrUnreadable, err)
	}
	if plaintext == nil {
		plaintext, err = parsed.decryptWithKey(key)
	}
	if err != nil {
		return Key{}, nil, err
	}
	return key, plaintext, nil
}

// recoverKey also returns the plaintext if it had to decrypt that to select the key.
func (k *Keyring) recoverKey(parsed *envelope) (_ Key, plaintext []byte, _ error) {
	debtorKeys, creditorKeys := k.getMemberKeys(parsed.debtor), k.getMemberKeys(parsed.creditor)
	if int(parsed.debtorGeneration) >= len(debtorKeys) || int(parsed.creditorGeneration) >= len(creditorKeys) {
		return Key{}, nil, fmt.Errorf("key generations %d and %d are not both on the ledger", parsed.debtorGeneration, parsed.creditorGeneration)
	}
	ownKey, peerKey := debtorKeys[parsed.debtorGeneration], creditorKeys[parsed.creditorGeneration]
	isDebtor := parsed.debtor == k.self && (parsed.creditor != k.self || k.privateKeys[ownKey] != nil)
	if !isDebtor {
		ownKey, peerKey = peerKey, ownKey
	}
	privateKey := k.privateKeys[ownKey]
	switch {
	case privateKey == nil:
		return Key{}, nil, fmt.Errorf("the keyring lacks the private key of %s", ownKey)
	case parsed.format == formatEphemeral || parsed.format == formatVerifiableEphemeral:
		key, err := parsed.unwrapKey(&k.secrets, privateKey, isDebtor)
		return key, nil, err
	}
	secret, err := k.secrets.getSecret(keyPair{privateKey, peerKey})
	if parsed.format == formatPairwise {
		return parsed.deriveMemoKey(secret, parsed.keyMaterial), nil, err
	}
	// The salt spares a key agreement, but a receipt proves only the wrapped key.
	key := parsed.deriveMemoKey(secret, parsed.getDebtorPart())
	if isDebtor {
		return key, nil, err
	} else if plaintext, saltErr := parsed.decryptWithKey(key); err == nil && saltErr == nil {
		return key, plaintext, nil
	}
	key, err = parsed.unwrapKey(&k.secrets, privateKey, false)
	return key, nil, err
}

// getMemberKeys returns every generation of a member's public key, or nil for an unknown member.
func (k *Keyring) getMemberKeys(member protocol.MemberIndex) []protocol.PublicKey {
	if members := k.network.GetCurrentEpoch().Members; int(member) < len(members) {
		return members[member].Keys.Memo
	}
	return nil
}

// findNewestKey skips generations that the keyring lacks, so that a node keeps paying between a
// rotation on the ledger and the installation of the new key.
func (k *Keyring) findNewestKey() (*ecdh.PrivateKey, byte) {
	for generation, publicKey := range slices.Backward(k.getMemberKeys(k.self)) {
		if privateKey := k.privateKeys[publicKey]; privateKey != nil {
			return privateKey, byte(generation)
		}
	}
	return nil, 0
}
