package tokenstore

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

var currencies = []protocol.Currency{{Code: protocol.CurrencyCode{'J', 'P', 'Y'}}}

// member is the clock and the node count that the stores of one member share.
type member struct {
	t         *testing.T
	now       time.Time
	nodeCount int
	// removedCount of the nodes are removed.
	removedCount int
	isSyncing    bool
	// removalTime ends the last epoch in which the removed nodes were active, above the ledger size of every token.
	removalTime time.Time
}

func newMember(t *testing.T, nodeCount int) *member {
	return &member{t, time.Date(2030, 1, 31, 12, 0, 0, 0, time.UTC), nodeCount, 0, false, time.Time{}}
}

func (m *member) requireError(expected, actual error) {
	m.t.Helper()
	if !errors.Is(actual, expected) {
		m.t.Fatalf("error %v, expected %v", actual, expected)
	}
}

func (m *member) openStore(fs vfs.FS) *Store { return m.openDirectory(fs, "/tokens") }

func (m *member) openDirectory(fs vfs.FS, directory string) *Store {
	m.now = m.now.Add(time.Second)
	getTime := func() time.Time { return m.now }
	store, err := Open(Config{
		FS: fs, Directory: directory, RootSecret: "secret", GetTime: getTime, GetLedgerTime: getTime, IsCurrent: func() bool { return !m.isSyncing },
		CountRecentNodes: func(_ uint64, since time.Time) int {
			if m.removalTime.Before(since) {
				return m.nodeCount - m.removedCount
			}
			return m.nodeCount
		},
		CountNodes: func() int { return m.nodeCount }, ListPeers: func() []protocol.PublicKey { return make([]protocol.PublicKey, m.nodeCount-m.removedCount-1) },
	})
	m.requireError(nil, err)
	store.ConfirmTime()
	return store
}

func (m *member) restartAfterPowerLoss(store *Store) *Store {
	return m.openStore(store.config.FS.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{}))
}

func (m *member) createToken(store *Store, limit client.TokenLimit) (secret string) {
	limit.Currency = "JPY"
	token, err := store.CreateToken(store.root, client.TokenRequest{Name: "clerk", Scopes: []client.Scope{client.ScopeSubmit}, Limits: []client.TokenLimit{limit}}, currencies, 0)
	m.requireError(nil, err)
	return token.Secret
}

func (m *member) beginPayment(store *Store, secret string, amount uint64) *Spending {
	spending, err := store.BeginSpending(store.FindToken(secret), []Payment{{
		Amount: amount, Currency: currencies[0].Code, Operation: &protocol.Operation{Amount: amount},
		EncodeContent: func(operation *protocol.Operation) []byte { return operation.AppendTo(nil) },
	}})
	m.requireError(nil, err)
	return spending
}

func (m *member) payAmount(store *Store, secret string, amount uint64) error {
	spending := m.beginPayment(store, secret, amount)
	return errors.Join(spending.AuthorizePayments(0), spending.ReleaseHolds())
}

func (m *member) sendState(from, to *Store) []byte {
	parts, err := from.ExportState()
	m.requireError(nil, err)
	for _, part := range parts {
		m.requireError(nil, to.ImportState(protocol.PublicKey{}, part))
	}
	return bytes.Join(parts, nil)
}

func TestDailyLimitSurvivesPowerLossAndAnOlderLedger(t *testing.T) {
	m := newMember(t, 1)
	store := m.openStore(vfs.NewCrashableMem())
	secret := m.createToken(store, client.TokenLimit{Daily: "100"})
	m.requireError(nil, m.beginPayment(store, secret, 30).ReleaseHolds()) // A repeat.
	m.requireError(nil, m.beginPayment(store, secret, 60).AuthorizePayments(0))
	store = m.restartAfterPowerLoss(store)
	m.requireError(ErrLimitExceeded, m.payAmount(store, secret, 41))
	m.requireError(nil, m.payAmount(store, secret, 40))
	for _, dayCount := range []int{-1, 1} {
		m.now = m.now.AddDate(0, 0, dayCount)
		m.requireError(ErrLimitExceeded, m.payAmount(store, secret, 1))
	}
	m.now = m.now.AddDate(0, 0, 1)
	m.requireError(nil, m.payAmount(store, secret, 100))
}

func TestNodesTogetherStayWithinTheDailyLimit(t *testing.T) {
	m := newMember(t, 2)
	stores := []*Store{m.openStore(vfs.NewCrashableMem()), m.openStore(vfs.NewCrashableMem())}
	secret := m.createToken(stores[0], client.TokenLimit{Daily: "12"})
	requireTotal := func(expected int) {
		t.Helper()
		actual := 0
		for _, store := range stores {
			m.sendState(stores[0], store)
			for m.payAmount(store, secret, 1) == nil {
				actual++
			}
		}
		if actual != expected {
			t.Fatalf("the nodes admitted %d, expected %d", actual, expected)
		}
	}
	requireTotal(12)
	stores[1] = m.openStore(vfs.NewCrashableMem()) // A replaced machine.
	stores, m.nodeCount = append(stores, m.openStore(vfs.NewCrashableMem())), 3
	requireTotal(0)
	m.now = m.now.AddDate(0, 0, 1)
	requireTotal(12)
}

func TestRevocationsAndDecisionsReachOtherNodesAndNeverRevert(t *testing.T) {
	m := newMember(t, 2)
	first, second := m.openStore(vfs.NewCrashableMem()), m.openStore(vfs.NewCrashableMem())
	secret := m.createToken(first, client.TokenLimit{ApprovalThreshold: "5"})
	m.requireError(ErrApprovalRequired, m.payAmount(first, secret, 6))
	if bytes.Contains(m.sendState(first, second), []byte(secret)) {
		t.Fatal("the state holds the secret")
	}
	outdated := m.restartAfterPowerLoss(first)
	_, err := second.DecideApproval(second.root, second.ListApprovals()[0].ID, client.ApprovalApproved)
	m.requireError(nil, err)
	m.sendState(second, first)
	m.sendState(outdated, first)
	m.requireError(nil, m.payAmount(m.restartAfterPowerLoss(first), secret, 6))
	m.now = m.now.Add(approvalLifetime)
	m.requireError(ErrApprovalRequired, m.payAmount(first, secret, 6))

	_, err = second.RevokeToken("clerk")
	m.requireError(nil, err)
	m.sendState(second, first)
	m.sendState(outdated, first)
	if !m.restartAfterPowerLoss(first).FindToken(secret).IsRevoked() {
		t.Fatal("the revoked token is valid")
	}
}

func TestTokenCannotGrantAScopeThatItLacks(t *testing.T) {
	m := newMember(t, 1)
	store := m.openStore(vfs.NewCrashableMem())
	operator, err := store.CreateToken(store.root, client.TokenRequest{Name: "operator", Scopes: []client.Scope{client.ScopeOperate}}, nil, 0)
	m.requireError(nil, err)
	_, err = store.CreateToken(store.FindToken(operator.Secret), client.TokenRequest{Name: "payer", Scopes: []client.Scope{client.ScopeSubmit}}, nil, 0)
	m.requireError(ErrForbidden, err)
	_, err = store.CreateToken(store.FindToken(operator.Secret), client.TokenRequest{Name: RootName, Scopes: operator.Scopes}, nil, 0)
	m.requireError(ErrNameConflict, err)
}
