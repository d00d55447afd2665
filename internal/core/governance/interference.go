package governance

import (
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// TakesAuthorityFrom reports whether c suspends or removes the named member, or replaces its administration key.
func (c *Change) TakesAuthorityFrom(memberName string) bool {
	return slices.Contains(c.Suspend, memberName) || slices.Contains(c.Remove, memberName) || c.replacesAdministrationKey(memberName)
}

func (c *Change) replacesAdministrationKey(memberName string) bool {
	return slices.ContainsFunc(c.Updates, func(update MemberUpdate) bool {
		return update.Member == memberName && update.AdministrationKey != protocol.PublicKey{}
	})
}

// AssignsKey reports whether c gives key to the named member, for any purpose.
func (c *Change) AssignsKey(memberName string, key protocol.PublicKey) bool {
	return slices.ContainsFunc(c.Updates, func(update MemberUpdate) bool {
		keys := []protocol.PublicKey{update.IdentityKey, update.ConsensusKey, update.PaymentKey, update.AdministrationKey, update.MemoKey}
		return update.Member == memberName && slices.Contains(keys, key)
	})
}

// FindPreemptedKey returns a key of update, by the named member, with which the thief of its administration key could
// invalidate c: no key can be registered twice. From protocol version 2 on, only the memo key lacks a proof of possession.
func (c *Change) FindPreemptedKey(current *protocol.Configuration, memberName string, update *Update) (_ protocol.PublicKey, isFound bool) {
	keys := []protocol.PublicKey{update.MemoKey}
	yieldsAuthority := slices.ContainsFunc(c.Updates, func(proposed MemberUpdate) bool {
		return proposed.Member == memberName && proposed.AdministrationKey == update.AdministrationKey
	})
	if !current.IsVersion2() && c.replacesAdministrationKey(memberName) && !yieldsAuthority {
		keys = append(keys, update.IdentityKey, update.ConsensusKey, update.PaymentKey)
	}
	for _, key := range keys {
		if key != (protocol.PublicKey{}) && c.AssignsKey(memberName, key) {
			return key, true
		}
	}
	return protocol.PublicKey{}, false
}

// removeReplacedSecondaries removes from next the secondary nodes that a member had in current, if change replaces
// its administration key. The thief of that key may have registered them.
func removeReplacedSecondaries(change *Change, current, next *protocol.Configuration) {
	for index := range next.Members {
		if node := next.Members[index]; node.State == protocol.MemberSecondary && change.replacesAdministrationKey(node.GetOwnerName()) {
			ownerIndex := findNode(current.Members, node.GetOwnerName())
			if ownerIndex >= 0 && slices.Contains(current.ListIdentityKeys(protocol.MemberIndex(ownerIndex)), node.Keys.Identity) {
				node.State = protocol.MemberRemoved
			}
		}
	}
}
