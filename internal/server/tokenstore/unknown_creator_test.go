package tokenstore

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// fencedNameLedger has only a fence of the name with nameHash.
type fencedNameLedger struct{ nameHash [8]byte }

func (fencedNameLedger) GetSize() uint64                                      { return 1 }
func (fencedNameLedger) FindGapEnd() *LedgerEntry                             { return nil }
func (fencedNameLedger) FindEntry(protocol.OperationID) (*LedgerEntry, error) { return nil, nil }

func (l fencedNameLedger) IsFenced(credential protocol.Credential) bool {
	return credential.NameHash == l.nameHash
}

// Release 0.4.0 writes only the fence, and has spared the child.
func TestFenceAloneSparesADescendantOfRelease4(t *testing.T) {
	m := newMember(t, 2)
	store := m.openStore(vfs.NewCrashableMem())
	creator := m.createRelease4Token(store, store.root, "creator")
	child := m.createRelease4Token(store, creator, "child")
	for _, token := range []*Token{creator, child} {
		require.NoError(t, store.ApplyLedgerRevocation(token, fencedNameLedger{creator.credential.NameHash}))
	}
	require.True(t, creator.IsRevoked())
	require.True(t, child.IsValid())
}
