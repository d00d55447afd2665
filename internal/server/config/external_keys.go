package config

import (
	"bytes"
	"fmt"

	"github.com/lindqvist-cooperative/ledger/internal/platform/sshagent"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/server/node"
)

// ExternalKeys holds the keys that an SSH agent has, which replace those of a PrivateKeys.
type ExternalKeys map[Purpose]*sshagent.Signer

// GetSigner returns the external key for purpose, or else that of keys.
func (e ExternalKeys) GetSigner(keys PrivateKeys, purpose Purpose) protocol.Signer {
	if external := e[purpose]; external != nil {
		return external
	}
	return protocol.NewSigner(keys[purpose])
}

// GetPublicKey returns the public half of the external key for purpose, or else that of keys.
func (e ExternalKeys) GetPublicKey(keys PrivateKeys, purpose Purpose) protocol.PublicKey {
	if external := e[purpose]; external != nil {
		return external.GetPublicKey()
	}
	return keys.GetPublicKey(purpose)
}

// WriteKey creates a file with the reference to the external key for purpose, or else with the key of keys.
func (e ExternalKeys) WriteKey(path string, keys PrivateKeys, purpose Purpose) error {
	if external := e[purpose]; external != nil {
		return CreateFile(path, external.FormatReference(), PrivateMode)
	}
	return WriteKey(path, purpose, keys[purpose])
}

// ReadSigner returns the signer for a file with an Ed25519 private key, or with a reference to an external key.
func ReadSigner(path string) (protocol.Signer, error) {
	seed, external, err := readSeedOrReference(path)
	if external != nil {
		return external, nil
	}
	return protocol.NewSigner(seed), err
}

// readSeedOrReference reads path only once, because it may be a pipe. A reference is public, so its file may have any mode.
func readSeedOrReference(path string) (seed [32]byte, external *sshagent.Signer, _ error) {
	data, mode, err := readLimitedFile(path)
	if err != nil {
		return seed, nil, err
	}
	if !bytes.Contains(data, []byte("-----BEGIN")) {
		if external, err = sshagent.ParseReference(data); err != nil {
			return seed, nil, fmt.Errorf("%s is not an Ed25519 private key in PKCS #8 PEM, nor the SSH public key of an external key: %w", path, err)
		}
		return seed, external, nil
	}
	if err := checkPrivateMode(path, mode); err != nil {
		return seed, nil, err
	}
	seed, err = parseSigningKey(path, data)
	return seed, nil, err
}

// addPaymentKey adds the external key at path to keys and returns nil, or returns the private key at path.
func addPaymentKey(keys *node.Keys, path string) (*[32]byte, error) {
	seed, external, err := readSeedOrReference(path)
	if external != nil {
		keys.ExternalPayment = append(keys.ExternalPayment, external)
		return nil, nil
	}
	return &seed, err
}
