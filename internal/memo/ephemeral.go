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

// SealForMembers encrypts plaintext for a client that holds no memo key. debtorKeys and creditorKeys
// are the members' MemberKeys.Memo. The envelope is random, so a retry must resend the same batch.
// An empty plaintext stays empty.
func SealForMembers(genesisHash protocol.Hash, operation *protocol.Operation, debtorKeys, creditorKeys []protocol.PublicKey, plaintext []byte) ([]byte, error) {
	if err := checkPlaintextSize(plaintext); err != nil || len(plaintext) == 0 {
		return nil, err
	}
	if min(len(debtorKeys), len(creditorKeys)) < 1 || max(len(debtorKeys), len(creditorKeys)) > math.MaxUint8 {
		return nil, fmt.Errorf("the debtor has %d memo keys and the creditor %d, expected 1 to %d", len(debtorKeys), len(creditorKeys), math.MaxUint8)
	}
	binding := newContext(genesisHash, operation, formatEphemeral)
	binding.debtorGeneration, binding.creditorGeneration = byte(len(debtorKeys)-1), byte(len(creditorKeys)-1)
	ephemeralKey, err := ecdh.X25519().GenerateKey(rand.Reader)
	if err != nil {
		return nil, fmt.Errorf("generate ephemeral memo key: %w", err)
	}
	var key Key
	if _, err := rand.Read(key[:]); err != nil {
		return nil, fmt.Errorf("generate memo key: %w", err)
	}
	ephemeralPublicKey := getPublicKey(ephemeralKey)
	keyMaterial := append(make([]byte, 0, ephemeralMaterialSizeBytes), ephemeralPublicKey[:]...)
	for _, recipientKey := range []protocol.PublicKey{debtorKeys[binding.debtorGeneration], creditorKeys[binding.creditorGeneration]} {
		secret, err := agreeOnSecret(ephemeralKey, recipientKey)
		if err != nil {
			return nil, err
		}
		wrapped := binding.maskKey(secret, ephemeralPublicKey, key)
		keyMaterial = append(keyMaterial, wrapped[:]...)
	}
	return binding.buildEnvelope(key, keyMaterial, plaintext, sha256.Sum256(plaintext)), nil
}

// maskKey wraps or unwraps key with a pad that is used once.
func (c *memoContext) maskKey(secret Key, ephemeralKey protocol.PublicKey, key Key) Key {
	pad := c.deriveValue(purposeWrapping, secret, ephemeralKey)
	subtle.XORBytes(key[:], key[:], pad[:])
	return key
}

// unwrapKey returns the memo key of an ephemeral envelope for one of its two recipients.
func (e *envelope) unwrapKey(privateKey *ecdh.PrivateKey, isDebtor bool) (Key, error) {
	ephemeralKey, wrappedKeys := protocol.PublicKey(e.keyMaterial), e.keyMaterial[len(protocol.PublicKey{}):]
	if !isDebtor {
		wrappedKeys = wrappedKeys[len(Key{}):]
	}
	secret, err := agreeOnSecret(privateKey, ephemeralKey)
	return e.maskKey(secret, ephemeralKey, Key(wrappedKeys)), err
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
	secret, err := hkdf.Key(sha256.New, point, nil, "lindqvist/memo", len(Key{}))
	if err != nil {
		return Key{}, fmt.Errorf("derive memo secret: %w", err)
	}
	return Key(secret), nil
}

func getPublicKey(privateKey *ecdh.PrivateKey) protocol.PublicKey {
	return protocol.PublicKey(privateKey.PublicKey().Bytes())
}
