package backup

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

const (
	// SignatureFileName is the entry before the checksums. It signs the checksums of all earlier entries.
	SignatureFileName = "SIGNATURES"
	// maxSignatureFileSizeBytes holds the signatures of over 4,000 keys.
	maxSignatureFileSizeBytes = 1 << 20
	// signingTimeout bounds the wait for external signers.
	signingTimeout = 10 * time.Second
)

type keySignature struct {
	Key       protocol.PublicKey `json:"key"`
	Signature []byte             `json:"signature"`
}

// buildSignedMessage needs no genesis hash: the checksums cover the data directory's identity file.
func buildSignedMessage(checksums []byte) []byte {
	digest := sha256.Sum256(checksums)
	return protocol.BuildSignedMessage(protocol.DomainBackup, protocol.Hash{}, digest[:])
}

func signChecksums(signers []protocol.Signer, checksums []byte) (*bytes.Reader, error) {
	message, signatures := buildSignedMessage(checksums), make([]keySignature, len(signers))
	ctx, cancel := context.WithTimeout(context.Background(), signingTimeout)
	defer cancel()
	for index, signer := range signers {
		signature, err := protocol.RequestSignature(ctx, signer, message)
		if err != nil {
			return nil, err
		}
		signatures[index] = keySignature{signer.GetPublicKey(), signature[:]}
	}
	content, err := json.Marshal(signatures)
	return bytes.NewReader(content), err
}

// verifySignatures returns the keys in the signature file content, all of which signed checksums.
func verifySignatures(content, checksums []byte) (keys []protocol.PublicKey, _ error) {
	if len(content) == 0 {
		return nil, nil
	}
	var signatures []keySignature
	if err := json.Unmarshal(content, &signatures); err != nil {
		return nil, fmt.Errorf("%w: decode %s: %w", ErrDamaged, SignatureFileName, err)
	}
	message := buildSignedMessage(checksums)
	for _, signed := range signatures {
		if !ed25519.Verify(signed.Key[:], message, signed.Signature) {
			return nil, fmt.Errorf("%w: its files were altered after key %s signed them", ErrDamaged, signed.Key)
		}
		keys = append(keys, signed.Key)
	}
	return keys, nil
}

// IsSignedBy reports whether every one of signers signed the archive.
func (s Summary) IsSignedBy(signers []protocol.Signer) bool {
	return !slices.ContainsFunc(signers, func(signer protocol.Signer) bool { return !slices.Contains(s.SigningKeys, signer.GetPublicKey()) })
}
