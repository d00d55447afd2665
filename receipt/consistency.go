package receipt

import (
	"fmt"

	merkleproof "github.com/transparency-dev/merkle/proof"
	"github.com/transparency-dev/merkle/rfc6962"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// VerifyConsistency checks that the log of newer starts with every entry of older. Take both
// checkpoints from Verify, which checks their certificates. hashes is the RFC 6962 consistency proof
// between their sizes, in hexadecimal; it may come from any node, trusted or not.
func VerifyConsistency(older, newer Checkpoint, hashes []string) error {
	if older.LedgerSize == 0 || older.LedgerSize > newer.LedgerSize {
		return fmt.Errorf("the older ledger_size is %d, expected 1 to the newer ledger_size %d", older.LedgerSize, newer.LedgerSize)
	}
	roots, err := decodeHashes("log_root", []string{older.LogRoot, newer.LogRoot})
	if err != nil {
		return err
	}
	path, err := decodeHashes("consistency proof", hashes)
	if err != nil {
		return err
	}
	if merkleproof.VerifyConsistency(rfc6962.DefaultHasher, older.LedgerSize, newer.LedgerSize, path, roots[0], roots[1]) != nil {
		return fmt.Errorf("the proof does not show that log root %s of size %d extends log root %s of size %d",
			newer.LogRoot, newer.LedgerSize, older.LogRoot, older.LedgerSize)
	}
	return nil
}

func decodeHashes(name string, texts []string) ([][]byte, error) {
	hashes := make([][]byte, len(texts))
	for index, text := range texts {
		var hash protocol.Hash
		if err := hash.UnmarshalText([]byte(text)); err != nil {
			return nil, fmt.Errorf("%s %d: %w", name, index, err)
		}
		hashes[index] = hash[:]
	}
	return hashes, nil
}
