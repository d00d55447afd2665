package memo

import (
	"crypto/hmac"
	"crypto/sha256"
	"hash"
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

var fingerprintDomain = []byte("lindqvist/fingerprint")

// Fingerprinter computes digests from which no other member can confirm a guessed memo. It is not safe for concurrent use.
type Fingerprinter struct {
	// Generation is the index of the memo key.
	Generation uint8
	hasher     hash.Hash
}

// NewFingerprinter uses the newest memo key in configuration that the keyring holds.
func (k *Keyring) NewFingerprinter(configuration *protocol.Configuration) (*Fingerprinter, error) {
	for generation, publicKey := range slices.Backward(configuration.Members[k.self].Keys.Memo) {
		if privateKey := k.privateKeys[publicKey]; privateKey != nil {
			return &Fingerprinter{uint8(generation), hmac.New(sha256.New, privateKey.Bytes())}, nil
		}
	}
	return nil, k.newMissingKeysError()
}

// FindFingerprinter returns the Fingerprinter of the memo key with generation in configuration, or nil if the keyring lacks it.
func (k *Keyring) FindFingerprinter(configuration *protocol.Configuration, generation uint8) *Fingerprinter {
	publicKeys := configuration.Members[k.self].Keys.Memo
	if int(generation) >= len(publicKeys) || !k.HasKey(publicKeys[generation]) {
		return nil
	}
	return &Fingerprinter{generation, hmac.New(sha256.New, k.privateKeys[publicKeys[generation]].Bytes())}
}

// ComputeDigest returns the public digest of content.
func (f *Fingerprinter) ComputeDigest(content []byte) protocol.FingerprintDigest {
	f.hasher.Reset()
	f.hasher.Write(fingerprintDomain)
	f.hasher.Write(content)
	return protocol.FingerprintDigest(f.hasher.Sum(nil))
}

// HasKey reports whether the keyring holds the private key of publicKey.
func (k *Keyring) HasKey(publicKey protocol.PublicKey) bool { return k.privateKeys[publicKey] != nil }
