package config

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/lindqvist-cooperative/ledger/internal/core/receiptbuilder"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/server/node"
)

// RotatedKeyDirectoryName is the default directory of rotated keys, within the key directory.
const RotatedKeyDirectoryName = "rotated"

// GetRotatedKeyPath returns the file of a rotated key: its purpose, then the start of its public key.
func GetRotatedKeyPath(directory string, purpose Purpose, key protocol.PublicKey) string {
	return filepath.Join(directory, fmt.Sprintf("%s-%x.key", purpose, key[:8]))
}

// addRotatedKeys reads every PURPOSE-*.key in the directory of rotated keys, which may be absent.
func (r *resolver) addRotatedKeys(f *File, keys *node.Keys) {
	const configKey = "keys.rotated_directory"
	directory := r.resolveRequiredPath(configKey, f.Keys.RotatedDirectory)
	entries, err := os.ReadDir(directory)
	if !errors.Is(err, fs.ErrNotExist) {
		r.recordError(configKey, err)
	}
	destinations := map[Purpose]*[][32]byte{
		PurposeIdentity: &keys.Rotated.Identity, PurposeConsensus: &keys.Rotated.Consensus, PurposePayment: &keys.Rotated.Payment, PurposeMemo: &keys.Memo,
	}
	for _, entry := range entries {
		if filepath.Ext(entry.Name()) != ".key" {
			continue
		}
		prefix, _, _ := strings.Cut(strings.TrimSuffix(entry.Name(), ".key"), "-")
		path, destination, read := filepath.Join(directory, entry.Name()), destinations[Purpose(prefix)], ReadSigningKey
		if destination == nil {
			r.recordError(configKey, fmt.Errorf("%s: the name must start with identity, consensus, payment or memo", path))
			continue
		}
		if Purpose(prefix) == PurposePayment {
			seed, err := addPaymentKey(keys, path)
			if r.recordError(configKey, err); seed != nil {
				*destination = append(*destination, *seed)
			}
			continue
		}
		if Purpose(prefix) == PurposeMemo {
			read = ReadMemoKey
		}
		seed, err := read(path)
		r.recordError(configKey, err)
		*destination = append(*destination, seed)
	}
}

// ReadEpochs returns what the epochs file at path proves.
func ReadEpochs(path string, genesis *protocol.Genesis) (*protocol.ProvenEpochs, error) {
	document, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	epochs, err := receiptbuilder.VerifyEpochProof(genesis, document)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return epochs, nil
}

func (r *resolver) readProvenEpochs(f *File, genesis *protocol.Genesis) *protocol.ProvenEpochs {
	if f.EpochsFile == "" || genesis == nil {
		return nil
	}
	return readFileAtKey(r, "epochs_file", f.EpochsFile, func(path string) (*protocol.ProvenEpochs, error) { return ReadEpochs(path, genesis) })
}
