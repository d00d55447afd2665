package tokenstore

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// createRelease4Token returns a token without a CreatorHash.
func (m *member) createRelease4Token(store *Store, creator *Token, name string) *Token {
	m.now = m.now.Add(time.Second)
	created, err := store.CreateToken(creator, client.TokenRequest{Name: name, Scopes: allScopes}, currencies, 0)
	require.NoError(m.t, err)
	token := store.FindToken(created.Secret)
	token.CreatorHash = protocol.Hash{}
	return token
}

func TestRevocationEndsTheDescendantsOfRelease4ButNoNamesake(t *testing.T) {
	m := newMember(t, 1)
	store := m.openStore(vfs.NewCrashableMem())
	child := m.createRelease4Token(store, m.createRelease4Token(store, store.root, "stolen"), "child")
	grandchild := m.createRelease4Token(store, child, "grandchild")
	require.NoError(t, store.DiscardToken(child)) // Release 0.4.0 revoked only the token itself.
	require.False(t, grandchild.IsRevoked(), "the upgrade ends no token")
	namesake := m.createRelease4Token(store, store.root, "child")
	unrelated := m.createRelease4Token(store, namesake, "unrelated")
	_, err := store.RevokeToken("stolen")
	require.NoError(t, err)
	require.Equal(t, []bool{true, false, false}, []bool{grandchild.IsRevoked(), namesake.IsRevoked(), unrelated.IsRevoked()})
}

func TestApprovalOfRelease4EndsWithItsApprover(t *testing.T) {
	m := newMember(t, 2)
	store := m.openStore(vfs.NewCrashableMem())
	secret := m.createToken(store, client.TokenLimit{ApprovalThreshold: "5"})
	m.createRelease4Token(store, store.root, "treasurer")
	m.requireError(ErrApprovalRequired, m.payAmount(store, secret, 6))
	approval := store.ListApprovals()[0]
	approval.Decision, approval.DecidedBy = Approved, "treasurer"
	store.mergeState(sharedState{Approvals: []Approval{approval}})
	require.Equal(t, Approved, store.ListApprovals()[0].Decision)
	_, err := store.RevokeToken("treasurer")
	require.NoError(t, err)
	successor := m.createRelease4Token(store, store.root, "treasurer")
	store = m.restartAfterPowerLoss(store)
	store.mergeState(sharedState{Approvals: []Approval{approval}}) // A node of that release sends it again.
	m.requireError(ErrApprovalRequired, m.payAmount(store, secret, 6))
	_, err = store.DecideApproval(successor, approval.ID, client.ApprovalApproved)
	require.NoError(t, err)
	m.requireError(nil, m.payAmount(store, secret, 6))
}
