package protocol

// ListKeys returns the keys at indexes that depend only on their purpose and memo generation.
func (k *MemberKeys) ListKeys() []PublicKey {
	return append([]PublicKey{k.Identity, k.Consensus, k.Payment, k.Administration}, k.Memo...)
}

// ownedKey is a key of any node of one member.
type ownedKey struct {
	memberName string
	key        PublicKey
	isMemoKey  bool
}

// collectChangedKeys returns the keys of next that previous does not list for the same node and purpose.
func collectChangedKeys(previous, next *Configuration) map[ownedKey]bool {
	changedKeys := map[ownedKey]bool{}
	for index := range next.Members {
		previousKeys := new(previous.GetMemberKeys(MemberIndex(index))).ListKeys()
		keys := next.Members[index].Keys.ListKeys()
		for keyIndex, key := range keys {
			if keyIndex >= len(previousKeys) || key != previousKeys[keyIndex] {
				changedKeys[ownedKey{next.Members[index].GetOwnerName(), key, keyIndex >= len(keys)-len(next.Members[index].Keys.Memo)}] = true
			}
		}
	}
	return changedKeys
}

// FindKeyEpoch returns the first known epoch before endNumber that lists key for the named member.
func (n *Network) FindKeyEpoch(memberName string, key PublicKey, endNumber uint32) (number uint32, isFound bool) {
	return n.findKeyEpoch(memberName, key, endNumber, true)
}

// FindSigningKeyEpoch is FindKeyEpoch without the memo keys, which a member can register without possessing them.
func (n *Network) FindSigningKeyEpoch(memberName string, key PublicKey, endNumber uint32) (number uint32, isFound bool) {
	return n.findKeyEpoch(memberName, key, endNumber, false)
}

func (n *Network) findKeyEpoch(memberName string, key PublicKey, endNumber uint32, includesMemoKeys bool) (number uint32, isFound bool) {
	epochs, previous := *n.epochs.Load(), &Configuration{}
	for number := range min(endNumber, uint32(len(epochs))) {
		epoch := epochs[number]
		epoch.changedKeysOnce.Do(func() { epoch.changedKeys = collectChangedKeys(previous, epoch.Configuration) })
		if epoch.changedKeys[ownedKey{memberName, key, false}] || epoch.changedKeys[ownedKey{memberName, key, includesMemoKeys}] {
			return number, true
		}
		previous = epoch.Configuration
	}
	return 0, false
}
