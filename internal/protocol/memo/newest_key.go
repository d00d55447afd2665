package memo

// LacksNewestKey reports whether the ledger lists a key for new memos to the member that the keyring does not have.
func (k *Keyring) LacksNewestKey() bool {
	keys := k.getMemberKeys(k.self)
	return len(keys) > 0 && k.privateKeys[keys[len(keys)-1]] == nil
}
