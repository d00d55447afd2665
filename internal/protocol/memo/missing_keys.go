package memo

import (
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// LacksAnyKey reports whether the ledger lists a key of the member, of any generation, that the keyring does not have.
func (k *Keyring) LacksAnyKey() bool {
	return slices.ContainsFunc(k.getMemberKeys(k.self), func(key protocol.PublicKey) bool { return k.privateKeys[key] == nil })
}
