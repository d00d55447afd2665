package tokenstore

import (
	"errors"
	"strconv"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/operationbuilder"
)

// newApprovedPayment returns a store in which the token with secret may pay 6.
func newApprovedPayment(t *testing.T) (m *member, store *Store, secret string) {
	m = newMember(t, 1)
	store = m.openStore(vfs.NewCrashableMem())
	secret = m.createToken(store, client.TokenLimit{ApprovalThreshold: "5"})
	m.requireError(ErrApprovalRequired, m.payAmount(store, secret, 6))
	m.decidePayment(store, client.ApprovalApproved)
	return m, store, secret
}

func (m *member) decidePayment(store *Store, status string) {
	_, err := store.DecideApproval(store.root, store.ListApprovals()[0].ID, status)
	m.requireError(nil, err)
}

func TestDecisionSurvivesPowerLoss(t *testing.T) {
	m, store, secret := newApprovedPayment(t)
	m.decidePayment(store, client.ApprovalDeclined)
	m.requireError(ErrApprovalDeclined, m.payAmount(m.restartAfterPowerLoss(store), secret, 6))
}

func TestApprovalCoversOnlyItsToken(t *testing.T) {
	m, store, _ := newApprovedPayment(t)
	_, err := store.RevokeToken("clerk")
	m.requireError(nil, err)
	m.requireError(ErrApprovalRequired, m.payAmount(store, m.createToken(store, client.TokenLimit{ApprovalThreshold: "5"}), 6))
}

func TestTokenWithLimitsCannotCreateTokens(t *testing.T) {
	store := newMember(t, 1).openStore(vfs.NewCrashableMem())
	_, err := store.CreateToken(store.root, client.TokenRequest{
		Name: "clerk", Scopes: []client.Scope{client.ScopeSubmit, client.ScopeOperate}, Limits: []client.TokenLimit{{Currency: "JPY", Daily: "1"}},
	}, currencies, 0)
	if fieldErr, _ := errors.AsType[*operationbuilder.FieldError](err); fieldErr == nil || fieldErr.Field != "limits" {
		t.Fatalf("error %v, expected one for the field limits", err)
	}
}

func TestDailyLimitAppliesToTheSumOfABatch(t *testing.T) {
	m, payment := newMember(t, 1), Payment{Amount: 60, Currency: currencies[0].Code}
	store := m.openStore(vfs.NewCrashableMem())
	spending, err := store.BeginSpending(store.FindToken(m.createToken(store, client.TokenLimit{Daily: "100"})), []Payment{payment, payment})
	m.requireError(nil, err)
	m.requireError(ErrLimitExceeded, spending.AuthorizePayments(0, 1))
}

func TestRevocationSurvivesPowerLoss(t *testing.T) {
	m, store, secret := newApprovedPayment(t)
	_, err := store.RevokeToken("clerk")
	m.requireError(nil, err)
	require.True(t, m.restartAfterPowerLoss(store).FindToken(secret).IsRevoked())
}

func TestNewTokenPaysAfterTheClockIsSetBack(t *testing.T) {
	m := newMember(t, 1)
	store := m.openStore(vfs.NewCrashableMem())
	m.now = m.now.Add(-time.Hour)
	m.requireError(nil, m.payAmount(store, m.createToken(store, client.TokenLimit{Daily: "100"}), 100))
}

func TestTokenCountIsBounded(t *testing.T) {
	store, records := newMember(t, 1).openStore(vfs.NewCrashableMem()), make([]tokenRecord, maxTokenCount)
	for index := range records {
		records[index].Definition.Hash = hashSecret(strconv.Itoa(index))
	}
	store.mergeState(sharedState{Tokens: records})
	_, err := store.CreateToken(store.root, client.TokenRequest{Name: "clerk", Scopes: []client.Scope{client.ScopeRead}}, nil, 0)
	require.ErrorIs(t, err, ErrLimitExceeded)
}
