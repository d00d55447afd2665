package receipt

import (
	"errors"
	"fmt"
	"strings"

	merkleproof "github.com/transparency-dev/merkle/proof"
	"github.com/transparency-dev/merkle/rfc6962"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// VerifyConsistency checks that the log of newer starts with every entry of older, and that both give its entries
// the same member names and amounts. Take both checkpoints from Verify, which checks their certificates; a checkpoint
// from elsewhere has no names to compare. hashes is the RFC 6962 consistency proof between their sizes, in
// hexadecimal; it may come from any node, trusted or not. Newer does not prove the Time, Block and Epoch of older.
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
	switch {
	case newer.members == "":
	case !strings.HasPrefix(newer.members, older.members):
		return errors.New("the older checkpoint names members that the newer one does not")
	case !strings.HasPrefix(newer.currencies, older.currencies):
		return errors.New("the older checkpoint has currencies or exponents that the newer one does not")
	case older.LedgerSize < newer.LedgerSize && older.Time.After(newer.Time):
		return fmt.Errorf("the older checkpoint has the time %s, which is after the newer one's %s", older.Time, newer.Time)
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
