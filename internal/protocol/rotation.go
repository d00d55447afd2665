package protocol

import (
	"cmp"
	"maps"
	"slices"
)

// KeySet holds a member's private keys of one purpose across rotations. As a Signer it uses its
// first key; SelectSigner returns the one that an epoch lists.
type KeySet struct {
	Signer
	signers map[PublicKey]Signer
}

// NewKeySet returns the set of the key with firstSeed and the keys with otherSeeds.
func NewKeySet(firstSeed [32]byte, otherSeeds ...[32]byte) *KeySet {
	others := make([]Signer, len(otherSeeds))
	for index, seed := range otherSeeds {
		others[index] = NewSigner(seed)
	}
	return CombineSigners(NewSigner(firstSeed), others...)
}

// CombineSigners returns the set of the keys of first and others.
func CombineSigners(first Signer, others ...Signer) *KeySet {
	set := &KeySet{Signer: first, signers: map[PublicKey]Signer{}}
	for _, signer := range others {
		set.signers[signer.GetPublicKey()] = signer
	}
	return set
}

// ExtendKeySet returns the set of the keys of signer, which may be a KeySet or nil, and of others, which is not empty.
func ExtendKeySet(signer Signer, others ...Signer) *KeySet {
	if set, isSet := signer.(*KeySet); isSet {
		return CombineSigners(set.Signer, slices.Concat(slices.Collect(maps.Values(set.signers)), others)...)
	}
	return CombineSigners(cmp.Or(signer, others[0]), others...)
}

// SelectSigner returns the signer for one of keys if signer is a KeySet that holds one, and otherwise signer.
func SelectSigner(signer Signer, keys ...PublicKey) Signer {
	set, isSet := signer.(*KeySet)
	for _, key := range keys {
		if isSet && set.signers[key] != nil {
			return set.signers[key]
		}
	}
	return signer
}

// GetMemberKeys returns the keys of member, which are zero if it joins in a later epoch.
func (c *Configuration) GetMemberKeys(member MemberIndex) MemberKeys {
	if int(member) >= len(c.Members) {
		return MemberKeys{}
	}
	return c.Members[member].Keys
}

// IsConsensusKeyRetired reports whether member has been removed, or has replaced the consensus key that it had
// in an earlier epoch. A signature by a retired key says nothing about the member.
func (n *Network) IsConsensusKeyRetired(epochNumber uint32, member MemberIndex) bool {
	epochs := *n.epochs.Load()
	current := epochs[len(epochs)-1]
	if epochNumber >= current.Number || int(member) >= len(current.Members) {
		return false
	}
	return current.Members[member].State == MemberRemoved ||
		current.Members[member].Keys.Consensus != epochs[epochNumber].GetMemberKeys(member).Consensus
}
