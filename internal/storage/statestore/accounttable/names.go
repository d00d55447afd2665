package accounttable

import (
	"sync"

	"github.com/tidwall/btree"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// nameIndex holds one member's account names in order. Table.mutex guards names.
type nameIndex struct {
	names btree.Set[string]
	scan  sync.Once
}

// ListNames returns up to limit account names of member, in ascending order from firstName on. The first
// call for a member scans the table and keeps its names in memory, so call it only for the node's own.
func (t *Table) ListNames(member protocol.MemberIndex, firstName string, limit int) (names []string) {
	index := t.getNameIndex(member)
	index.scan.Do(func() {
		for account := range t.IterateAccounts() {
			if account.Member == member {
				t.mutex.Lock()
				index.names.Insert(string(account.Name))
				t.mutex.Unlock()
			}
		}
	})
	t.mutex.Lock()
	defer t.mutex.Unlock()
	index.names.Ascend(firstName, func(name string) bool {
		names = append(names, name)
		return len(names) < limit
	})
	return names
}

// getNameIndex returns the index of member, to which Apply adds each new account from then on.
func (t *Table) getNameIndex(member protocol.MemberIndex) *nameIndex {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.nameIndexes == nil {
		t.nameIndexes = map[protocol.MemberIndex]*nameIndex{}
	}
	if t.nameIndexes[member] == nil {
		t.nameIndexes[member] = &nameIndex{}
	}
	return t.nameIndexes[member]
}
