package protocol

import (
	"crypto/rand"
	"errors"
	"slices"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519/extra/cache"
)

// ErrInvalidSignature reports that a signature does not match its key and message.
var ErrInvalidSignature = errors.New("invalid signature")

// maxCachedKeyCount bounds the cache of expanded public keys, which take 1.5 KB each.
const maxCachedKeyCount = 4096

var (
	// ZIP-215 makes single and batch verification accept exactly the same signatures.
	verifyOptions  = &ed25519.Options{Verify: ed25519.VerifyOptionsZIP_215}
	cachedVerifier = cache.NewVerifier(cache.NewLRUCache(maxCachedKeyCount))
)

// Signed is a value that carries signatures.
type Signed interface {
	// CollectSignatures runs the stateless validity checks and adds every signature to checks.
	CollectSignatures(checks *SignatureChecks) error
}

// SignatureChecks accumulates signatures for one batch verification.
type SignatureChecks struct {
	Network *Network
	entries []signatureCheck
}

type signatureCheck struct {
	key       PublicKey
	message   []byte
	signature Signature
}

// Add adds the signature of key over content in domain.
func (c *SignatureChecks) Add(key PublicKey, domain Domain, content []byte, signature Signature) {
	c.entries = append(c.entries, signatureCheck{key, BuildSignedMessage(domain, c.Network.GenesisHash, content), signature})
}

// verifyEntries returns the validity of each entry, or nil if all are valid.
func (c *SignatureChecks) verifyEntries() []bool {
	if len(c.entries) == 0 {
		return nil
	}
	if entry := &c.entries[0]; len(c.entries) == 1 {
		return []bool{cachedVerifier.VerifyWithOptions(entry.key[:], entry.message, entry.signature[:], verifyOptions)}
	}
	verifier := ed25519.NewBatchVerifierWithCapacity(len(c.entries))
	for index := range c.entries {
		entry := &c.entries[index]
		cachedVerifier.AddWithOptions(verifier, entry.key[:], entry.message, entry.signature[:], verifyOptions)
	}
	if isValid, results := verifier.Verify(rand.Reader); !isValid {
		return results
	}
	return nil
}

// GetCount returns the number of signatures added, which measures the cost of Verify.
func (c *SignatureChecks) GetCount() int { return len(c.entries) }

// Verify returns ErrInvalidSignature unless every added signature is valid.
func (c *SignatureChecks) Verify() error {
	if slices.Contains(c.verifyEntries(), false) {
		return ErrInvalidSignature
	}
	return nil
}

// Verify checks the stateless rules and the signatures of value.
func (n *Network) Verify(value Signed) error {
	checks := SignatureChecks{Network: n}
	if err := value.CollectSignatures(&checks); err != nil {
		return err
	}
	return checks.Verify()
}

// VerifyAll checks values in one signature batch, and returns an error or nil for each.
func VerifyAll[T Signed](network *Network, values []T) []error {
	checks := SignatureChecks{Network: network}
	errs := make([]error, len(values))
	var owners []int // For each entry of checks, the index of its value.
	for index, value := range values {
		if errs[index] = value.CollectSignatures(&checks); errs[index] != nil {
			checks.entries = checks.entries[:len(owners)]
		}
		for len(owners) < len(checks.entries) {
			owners = append(owners, index)
		}
	}
	for entryIndex, isValid := range checks.verifyEntries() {
		if !isValid {
			errs[owners[entryIndex]] = ErrInvalidSignature
		}
	}
	return errs
}
