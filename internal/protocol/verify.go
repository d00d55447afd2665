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
	entries []SignatureCheck
}

// SignatureCheck is one signature to verify.
type SignatureCheck struct {
	Key       PublicKey
	Message   []byte
	Signature Signature
}

// Add adds the signature of key over content in domain.
func (c *SignatureChecks) Add(key PublicKey, domain Domain, content []byte, signature Signature) {
	c.entries = append(c.entries, SignatureCheck{key, BuildSignedMessage(domain, c.Network.GenesisHash, content), signature})
}

func verifyEd25519(entries []SignatureCheck) []bool {
	if len(entries) == 0 {
		return nil
	}
	if entry := &entries[0]; len(entries) == 1 {
		return []bool{cachedVerifier.VerifyWithOptions(entry.Key[:], entry.Message, entry.Signature[:], verifyOptions)}
	}
	verifier := ed25519.NewBatchVerifierWithCapacity(len(entries))
	for index := range entries {
		entry := &entries[index]
		cachedVerifier.AddWithOptions(verifier, entry.Key[:], entry.Message, entry.Signature[:], verifyOptions)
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
	if slices.Contains(c.Network.VerifySignatures(c.entries), false) {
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
	for entryIndex, isValid := range network.VerifySignatures(checks.entries) {
		if !isValid {
			errs[owners[entryIndex]] = ErrInvalidSignature
		}
	}
	return errs
}
