package memo

import (
	"errors"
	"fmt"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// Seed determines an envelope: it is a secret, then the key generations of the debtor and the creditor. Both
// parties of an exchange build the envelope from it, so each knows that it can read what the other signs.
type Seed [len(Key{}) + 2]byte

// ErrUnknownGeneration reports a Seed for a memo key that the epoch does not list.
var ErrUnknownGeneration = errors.New("the key generations are not both on the ledger")

// GenerateSeed returns a random seed for the newest of the members' keys.
func GenerateSeed(debtorKeys, creditorKeys []protocol.PublicKey) Seed {
	secret := generateKey()
	return Seed(append(secret[:], byte(len(debtorKeys)-1), byte(len(creditorKeys)-1)))
}

// Seal encrypts plaintext. debtorKeys and creditorKeys are the members' MemberKeys.Memo.
func (s Seed) Seal(genesisHash protocol.Hash, operation *protocol.Operation, debtorKeys, creditorKeys []protocol.PublicKey, plaintext []byte) ([]byte, error) {
	debtorGeneration, creditorGeneration := int(s[len(Key{})]), int(s[len(Key{})+1])
	if debtorGeneration >= len(debtorKeys) || creditorGeneration >= len(creditorKeys) {
		return nil, fmt.Errorf("%w: the seed names %d and %d", ErrUnknownGeneration, debtorGeneration, creditorGeneration)
	}
	binding := newContext(genesisHash, operation, formatEphemeral)
	return binding.sealWithSecret(operation, debtorKeys[:debtorGeneration+1], creditorKeys[:creditorGeneration+1], Key(s[:]), plaintext)
}
