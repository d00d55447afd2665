package memo

import (
	"crypto/ecdh"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"crypto/subtle"
	"fmt"
	"math"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// Sealer encrypts memos for a client that holds no memo key. All its memos share one ephemeral key, so
// that the sealer and each recipient agree on a secret once. It is safe for concurrent use.
type Sealer struct {
	genesisHash protocol.Hash
	privateKey  *ecdh.PrivateKey
	publicKey   protocol.PublicKey
	secrets     secretCache
}

// NewSealer returns a sealer with a random key, which decrypts its memos for as long as it exists.
func NewSealer(genesisHash protocol.Hash) *Sealer { return newSealer(genesisHash, generateKey()) }

func generateKey() (key Key) {
	rand.Read(key[:])
	return key
}

func newPrivateKey(seed Key) *ecdh.PrivateKey {
	privateKey, err := ecdh.X25519().NewPrivateKey(seed[:])
	if err != nil {
		panic(err) // Any 32 bytes are an X25519 key.
	}
	return privateKey
}

func newSealer(genesisHash protocol.Hash, seed Key) *Sealer {
	privateKey := newPrivateKey(seed)
	return &Sealer{genesisHash: genesisHash, privateKey: privateKey, publicKey: getPublicKey(privateKey)}
}

// Seal encrypts plaintext. debtorKeys and creditorKeys are the members' MemberKeys.Memo. The envelope
// is random, so a retry must resend the same batch. An empty plaintext stays empty.
func (s *Sealer) Seal(operation *protocol.Operation, debtorKeys, creditorKeys []protocol.PublicKey, plaintext []byte) ([]byte, error) {
	return s.sealWithKey(operation, debtorKeys, creditorKeys, generateKey(), plaintext)
}

func (s *Sealer) sealWithKey(operation *protocol.Operation, debtorKeys, creditorKeys []protocol.PublicKey, key Key, plaintext []byte) ([]byte, error) {
	if err := checkPlaintextSize(plaintext); err != nil || len(plaintext) == 0 {
		return nil, err
	}
	binding := newContext(s.genesisHash, operation, formatEphemeral)
	if err := binding.selectNewestKeys(debtorKeys, creditorKeys); err != nil {
		return nil, err
	}
	commitment := binding.deriveValue(purposeCommitment, key, sha256.Sum256(plaintext))
	keyMaterial := append(make([]byte, 0, ephemeralMaterialSizeBytes), s.publicKey[:]...)
	for _, recipientKey := range []protocol.PublicKey{debtorKeys[binding.debtorGeneration], creditorKeys[binding.creditorGeneration]} {
		wrapped, err := s.wrapKey(&binding, recipientKey, commitment, key)
		if err != nil {
			return nil, err
		}
		keyMaterial = append(keyMaterial, wrapped[:]...)
	}
	return binding.buildEnvelope(key, commitment, keyMaterial, plaintext), nil
}

func (c *memoContext) selectNewestKeys(debtorKeys, creditorKeys []protocol.PublicKey) error {
	if min(len(debtorKeys), len(creditorKeys)) < 1 || max(len(debtorKeys), len(creditorKeys)) > math.MaxUint8 {
		return fmt.Errorf("the debtor has %d memo keys and the creditor %d, expected 1 to %d", len(debtorKeys), len(creditorKeys), math.MaxUint8)
	}
	c.debtorGeneration, c.creditorGeneration = byte(len(debtorKeys)-1), byte(len(creditorKeys)-1)
	return nil
}

func (s *Sealer) wrapKey(binding *memoContext, recipientKey protocol.PublicKey, commitment, key Key) (Key, error) {
	secret, err := s.secrets.getSecret(keyPair{s.privateKey, recipientKey})
	return binding.maskKey(secret, commitment, key), err
}

// sealWithSecret is Sealer.Seal with an ephemeral key and a memo key that secret and plaintext determine.
func (c *memoContext) sealWithSecret(operation *protocol.Operation, debtorKeys, creditorKeys []protocol.PublicKey, secret Key, plaintext []byte) ([]byte, error) {
	digest := sha256.Sum256(plaintext)
	sealer := newSealer(c.genesisHash, c.deriveValue(purposeEphemeralKey, secret, digest))
	return sealer.sealWithKey(operation, debtorKeys, creditorKeys, c.deriveValue(purposeMemoKey, secret, digest), plaintext)
}

// maskKey wraps or unwraps key. The commitment depends on key, so no pad wraps two keys, even for
// two memos with one ID and one secret.
func (c *memoContext) maskKey(secret, commitment, key Key) Key {
	pad := c.deriveValue(purposeWrapping, secret, commitment)
	subtle.XORBytes(key[:], key[:], pad[:])
	return key
}

// unwrapKey returns the memo key that an envelope with an ephemeral key has wrapped for one of its two recipients.
func (e *envelope) unwrapKey(secrets *secretCache, privateKey *ecdh.PrivateKey, isDebtor bool) (Key, error) {
	ephemeralKey, wrappedKeys := protocol.PublicKey(e.keyMaterial), e.keyMaterial[len(protocol.PublicKey{}):]
	if isVerifiableFormat(e.format) {
		if !isDebtor {
			wrappedKeys = wrappedKeys[len(e.getDebtorPart()):]
		}
		secret, err := agreeOnSecret(privateKey, ephemeralKey) // No other memo has this secret, so it is not cached.
		return e.maskKey(secret, Key(e.commitment), Key(wrappedKeys)), err
	}
	if !isDebtor {
		wrappedKeys = wrappedKeys[len(Key{}):]
	}
	secret, err := secrets.getSecret(keyPair{privateKey, ephemeralKey})
	return e.maskKey(secret, Key(e.commitment), Key(wrappedKeys)), err
}

// agreeOnSecret returns the secret that the owners of the two keys share.
func agreeOnSecret(privateKey *ecdh.PrivateKey, peerKey protocol.PublicKey) (Key, error) {
	publicKey, err := ecdh.X25519().NewPublicKey(peerKey[:])
	if err != nil {
		return Key{}, fmt.Errorf("memo key %s: %w", peerKey, err)
	}
	point, err := privateKey.ECDH(publicKey)
	if err != nil {
		return Key{}, fmt.Errorf("memo key %s: %w", peerKey, err)
	}
	return deriveSecret(point)
}

func deriveSecret(point []byte) (Key, error) {
	secret, err := hkdf.Key(sha256.New, point, nil, "lindqvist/memo", len(Key{}))
	if err != nil {
		return Key{}, fmt.Errorf("derive memo secret: %w", err)
	}
	return Key(secret), nil
}

func getPublicKey(privateKey *ecdh.PrivateKey) protocol.PublicKey {
	return protocol.PublicKey(privateKey.PublicKey().Bytes())
}
