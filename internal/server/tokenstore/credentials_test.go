package tokenstore

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

func TestCredentialOmitsACreatorThatRelease4HasRevoked(t *testing.T) {
	m := newMember(t, 1)
	store := m.openStore(vfs.NewCrashableMem())
	creator := m.createRelease4Token(store, store.root, "creator")
	child := m.createRelease4Token(store, creator, "child")
	require.Equal(t, protocol.EncodeCredentials(child.credential, []protocol.Credential{creator.credential}), store.EncodeCredentials(child, nil))
	require.NoError(t, store.DiscardToken(creator))
	require.Equal(t, store.EncodeCredential(child), store.EncodeCredentials(child, nil))
}

func TestApprovalAfterSelectApproverAuthorizesOnlyTheRepeat(t *testing.T) {
	m := newMember(t, 1)
	store := m.openStore(vfs.NewCrashableMem())
	token, approver := store.FindToken(m.createToken(store, client.TokenLimit{ApprovalThreshold: "5"})), m.createRelease4Token(store, store.root, "treasurer")
	transfer := protocoltest.NewTransfer(1, 0, 1, 600, 0)
	payment := Payment{Amount: transfer.Amount, Currency: token.Limits[0].Currency, Operation: &transfer, EncodeContent: func(*protocol.Operation) []byte { return nil }}
	require.Nil(t, store.SelectApprover(token, &payment))
	require.ErrorIs(t, store.CheckPayment(token, payment, false), ErrApprovalRequired)
	_, err := store.DecideApproval(approver, store.ListApprovals()[0].ID, client.ApprovalApproved)
	require.NoError(t, err)
	require.ErrorIs(t, store.CheckPayment(token, payment, false), ErrApprovalRequired)
	require.Equal(t, approver, store.SelectApprover(token, &payment))
	require.NoError(t, store.CheckPayment(token, payment, false))
}
