package memo

import (
	"bytes"
	"crypto/sha256"
	"slices"

	"golang.org/x/time/rate"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// The key material of a verifiable envelope, which needs protocol version 3, is
//
//	ephemeral public key | debtor's part | memo key wrapped for the creditor | creditor's public key
//
// The memo key determines the ephemeral key, so whoever has it can rebuild the creditor's part. The ledger
// checks the creditor's public key, which a receipt does not otherwise prove.

// creditorPartSizeBytes covers the creditor's wrapped key and public key.
const creditorPartSizeBytes = 2 * len(Key{})

// A verifiable envelope takes 20 times as long to seal as another, which would saturate a core at 30,000 memos per
// second. A sender uses the other formats beyond these limits. See journal/bugs/receipt-proves-unreadable-memo.md.
const (
	maxVerifiableRatePerSecond = 500
	maxVerifiableBurstCount    = 1000
)

// NewVerifiableLimiter returns the limit on the verifiable envelopes of one node or signer.
func NewVerifiableLimiter() *rate.Limiter {
	return rate.NewLimiter(maxVerifiableRatePerSecond, maxVerifiableBurstCount)
}

func isVerifiableFormat(format byte) bool {
	return format == formatVerifiablePairwise || format == formatVerifiableEphemeral
}

// SealVerifiable is Sealer.Seal for protocol version 3. Each memo has its own ephemeral key.
func SealVerifiable(genesisHash protocol.Hash, operation *protocol.Operation, debtorKeys, creditorKeys []protocol.PublicKey, plaintext []byte) ([]byte, error) {
	return sealVerifiableWithKey(genesisHash, operation, debtorKeys, creditorKeys, generateKey(), plaintext)
}

func sealVerifiableWithKey(genesisHash protocol.Hash, operation *protocol.Operation, debtorKeys, creditorKeys []protocol.PublicKey, key Key, plaintext []byte) ([]byte, error) {
	if err := checkPlaintextSize(plaintext); err != nil || len(plaintext) == 0 {
		return nil, err
	}
	binding := newContext(genesisHash, operation, formatVerifiableEphemeral)
	if err := binding.selectNewestKeys(debtorKeys, creditorKeys); err != nil {
		return nil, err
	}
	commitment := binding.deriveValue(purposeCommitment, key, sha256.Sum256(plaintext))
	ephemeralKey := binding.deriveEphemeralKey(key, commitment)
	debtorPart, err := ephemeralKey.wrapKey(&binding, debtorKeys[binding.debtorGeneration], commitment, key)
	if err != nil {
		return nil, err
	}
	keyMaterial, err := ephemeralKey.buildVerifiableMaterial(&binding, debtorPart[:], creditorKeys[binding.creditorGeneration], commitment, key)
	return binding.buildEnvelope(key, commitment, keyMaterial, plaintext), err
}

// deriveEphemeralKey returns the ephemeral key of the one memo with key.
func (c *memoContext) deriveEphemeralKey(key, commitment Key) *singleUseKey {
	return newSingleUseKey(c.deriveValue(purposeEphemeralKey, key, commitment))
}

func (k *singleUseKey) wrapKey(binding *memoContext, recipientKey protocol.PublicKey, commitment, key Key) (Key, error) {
	secret, err := k.agreeOnSecret(recipientKey)
	return binding.maskKey(secret, commitment, key), err
}

func (k *singleUseKey) buildVerifiableMaterial(binding *memoContext, debtorPart []byte, creditorKey protocol.PublicKey, commitment, key Key) ([]byte, error) {
	wrapped, err := k.wrapKey(binding, creditorKey, commitment, key)
	publicKey := k.computePublicKey()
	return slices.Concat(publicKey[:], debtorPart, wrapped[:], creditorKey[:]), err
}

// getDebtorPart returns the salt or the debtor's wrapped key of a verifiable envelope.
func (e *envelope) getDebtorPart() []byte {
	return e.keyMaterial[len(protocol.PublicKey{}) : len(e.keyMaterial)-creditorPartSizeBytes]
}

func (e *envelope) getCreditorKey() protocol.PublicKey {
	return protocol.PublicKey(e.keyMaterial[len(e.keyMaterial)-len(protocol.PublicKey{}):])
}

// namesWrongCreditorKey is NamesUnlistedKey for an operation with a verifiable format.
func namesWrongCreditorKey(configuration *protocol.Configuration, operation *protocol.Operation) bool {
	header := operation.GetMemoHeader()
	return len(header.CreditorKey) > 0 && (!areGenerationsListed(configuration, operation) ||
		configuration.Members[operation.GetCounterparty()].Keys.Memo[header.Prefix[2]] != protocol.PublicKey(header.CreditorKey))
}

// IsWrappedForCreditor reports whether the owner of the public key that a verifiable envelope names recovers key
// from it. It is false for the other formats, which no third party can check.
func IsWrappedForCreditor(genesisHash protocol.Hash, operation *protocol.Operation, key Key) bool {
	parsed, err := parseEnvelope(genesisHash, operation)
	if err != nil || !isVerifiableFormat(parsed.format) {
		return false
	}
	commitment := Key(parsed.commitment)
	expected, err := parsed.deriveEphemeralKey(key, commitment).buildVerifiableMaterial(&parsed.memoContext, parsed.getDebtorPart(), parsed.getCreditorKey(), commitment, key)
	return err == nil && bytes.Equal(expected, parsed.keyMaterial)
}
