package config

import (
	"crypto/ecdh"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"path/filepath"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// KeyDirectoryName is the default directory of the key files, beside the configuration.
const KeyDirectoryName = "keys"

const keyBlockType = "PRIVATE KEY"

// Purpose is what a key is for. The memo key is X25519, and the others are Ed25519.
type Purpose string

// The key purposes.
const (
	PurposeIdentity       Purpose = "identity"
	PurposeConsensus      Purpose = "consensus"
	PurposePayment        Purpose = "payment"
	PurposeAdministration Purpose = "administration"
	PurposeMemo           Purpose = "memo"
)

// Purposes lists every key that a member has.
var Purposes = []Purpose{PurposeIdentity, PurposeConsensus, PurposePayment, PurposeAdministration, PurposeMemo}

// PrivateKeys holds a member's private key for each of Purposes.
type PrivateKeys map[Purpose][32]byte

// GenerateKeys returns random keys.
func GenerateKeys() PrivateKeys {
	keys := PrivateKeys{}
	for _, purpose := range Purposes {
		var seed [32]byte
		rand.Read(seed[:])
		keys[purpose] = seed
	}
	return keys
}

// GetPublicKey returns the public half of the key for purpose.
func (k PrivateKeys) GetPublicKey(purpose Purpose) protocol.PublicKey {
	if purpose == PurposeMemo {
		return protocol.PublicKey(newMemoKey(k[purpose]).PublicKey().Bytes())
	}
	return protocol.NewSigner(k[purpose]).GetPublicKey()
}

// GetPublicKeys returns the keys as the ledger lists them.
func (k PrivateKeys) GetPublicKeys() protocol.MemberKeys {
	return protocol.MemberKeys{
		Identity:       k.GetPublicKey(PurposeIdentity),
		Consensus:      k.GetPublicKey(PurposeConsensus),
		Payment:        k.GetPublicKey(PurposePayment),
		Administration: k.GetPublicKey(PurposeAdministration),
		Memo:           []protocol.PublicKey{k.GetPublicKey(PurposeMemo)},
	}
}

// ListSigners returns the signer of each Ed25519 key.
func (k PrivateKeys) ListSigners() (signers []protocol.Signer) {
	for purpose, seed := range k {
		if purpose != PurposeMemo {
			signers = append(signers, protocol.NewSigner(seed))
		}
	}
	return signers
}

func newMemoKey(seed [32]byte) *ecdh.PrivateKey {
	key, err := ecdh.X25519().NewPrivateKey(seed[:])
	if err != nil {
		panic(err) // Any 32 bytes are a valid X25519 key.
	}
	return key
}

// GetKeyPath returns the file of one key in a key directory.
func GetKeyPath(directory string, purpose Purpose) string {
	return filepath.Join(directory, string(purpose)+".key")
}

// WriteKeys creates one file per purpose in directory, or none if one of them exists.
func WriteKeys(directory string, keys PrivateKeys) error {
	return ExternalKeys(nil).WriteKeys(directory, keys)
}

// WriteKeys is the function WriteKeys with the references to e instead of their private keys.
func (e ExternalKeys) WriteKeys(directory string, keys PrivateKeys) error {
	for _, purpose := range Purposes {
		if err := CheckAbsent(GetKeyPath(directory, purpose)); err != nil {
			return err
		}
	}
	for _, purpose := range Purposes {
		if err := e.WriteKey(GetKeyPath(directory, purpose), keys, purpose); err != nil {
			return err
		}
	}
	return nil
}

// WriteKey creates a private file with one key in PKCS #8 PEM, the format of OpenSSL.
func WriteKey(path string, purpose Purpose, seed [32]byte) error {
	var key any = ed25519.NewKeyFromSeed(seed[:])
	if purpose == PurposeMemo {
		key = newMemoKey(seed)
	}
	encoded, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return err
	}
	return CreateFile(path, pem.EncodeToMemory(&pem.Block{Type: keyBlockType, Bytes: encoded}), PrivateMode)
}

// ReadSigningKey returns the seed of the Ed25519 key in a private file.
func ReadSigningKey(path string) ([32]byte, error) {
	data, err := readPrivateFile(path)
	if err != nil {
		return [32]byte{}, err
	}
	return parseSigningKey(path, data)
}

func parseSigningKey(path string, data []byte) ([32]byte, error) {
	key, err := parseKey[ed25519.PrivateKey](path, data, "Ed25519")
	if err != nil {
		return [32]byte{}, err
	}
	return [32]byte(key.Seed()), nil
}

// ReadMemoKey returns the X25519 key in a private file.
func ReadMemoKey(path string) ([32]byte, error) {
	data, err := readPrivateFile(path)
	if err != nil {
		return [32]byte{}, err
	}
	key, err := parseKey[*ecdh.PrivateKey](path, data, "X25519")
	if err != nil {
		return [32]byte{}, err
	}
	return [32]byte(key.Bytes()), nil
}

func parseKey[Key any](path string, data []byte, algorithm string) (key Key, _ error) {
	if block, _ := pem.Decode(data); block != nil && block.Type == keyBlockType {
		parsed, _ := x509.ParsePKCS8PrivateKey(block.Bytes)
		if key, hasAlgorithm := parsed.(Key); hasAlgorithm {
			return key, nil
		}
	}
	return key, fmt.Errorf("%s is not an %s private key in PKCS #8 PEM", path, algorithm)
}
