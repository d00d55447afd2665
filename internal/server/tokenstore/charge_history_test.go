package tokenstore

import (
	"strconv"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/storage/durablefile"
)

func TestSumOfTheLastReleaseGetsNoEarlierRefund(t *testing.T) {
	m := newMember(t, 1)
	store := m.openStore(vfs.NewCrashableMem())
	secret := m.createToken(store, client.TokenLimit{Daily: "100"})
	charges := []Charge{m.chargeAmount(store, secret, 100, ChargeUnpaid, 0)}
	// Release 0.3.0 has admitted the refunded amount again, and has written only the fields that it knows.
	record := map[string]any{"Key": usageKey{store.FindToken(secret).Hash, currencies[0].Code}, "Day": getDay(m.now), "Spent": 100}
	payload, err := json.Marshal(map[string]any{"StartTime": m.now.Add(-time.Hour), "Records": []any{record}})
	require.NoError(t, err)
	require.NoError(t, durablefile.ReplaceFrame(store.config.FS, store.usageFile.getPath(), payload))
	store = m.restartAfterPowerLoss(m.restartAfterPowerLoss(store))
	store.ApplyCharges(charges, 0, 1)
	m.requireError(ErrLimitExceeded, m.payAmount(store, secret, 1))
}

func TestLostSumIsNotLoweredByEarlierRefunds(t *testing.T) {
	m := newMember(t, 2)
	lost, peer := m.openStore(vfs.NewCrashableMem()), m.openStore(vfs.NewCrashableMem())
	secret := m.createToken(lost, client.TokenLimit{Daily: "100"})
	m.sendState(lost, peer)
	charge := m.chargeAmount(lost, secret, 50, ChargeUnpaid, 0)
	replacement := m.openStore(vfs.NewCrashableMem())
	replacement.config.IdentityKey = lost.config.IdentityKey
	m.sendState(peer, replacement)
	replacement.ApplyCharges([]Charge{charge, charge}, 0, 1)
	m.requireError(ErrLimitExceeded, m.payAmount(replacement, secret, 1))
}

func TestChargeIsRefundedAfterARegistrationAndARotation(t *testing.T) {
	m := newMember(t, 1)
	store := m.openStore(vfs.NewCrashableMem())
	rotateKey := func(key protocol.PublicKey) {
		config := store.config
		config.IdentityKey = key
		var err error
		store, err = Open(config)
		require.NoError(t, err)
	}
	rotateKey(protocol.PublicKey{1})
	secret := m.createToken(store, client.TokenLimit{Daily: "100"})
	charges := []Charge{m.chargeAmount(store, secret, 20, ChargeUnpaid, 0)}
	m.nodeCount = 2
	charges = append(charges, m.chargeAmount(store, secret, 30, ChargeUnpaid, 1))
	rotateKey(protocol.PublicKey{2})
	store.ApplyCharges(charges, 0, 2)
	require.Equal(t, "0", getSpentAmount(store))
}

func TestTokensPastTheirRetentionAreDeleted(t *testing.T) {
	m, records := newMember(t, 1), make([]tokenRecord, maxTokenCount)
	store := m.openStore(vfs.NewCrashableMem())
	for index := range records {
		name := "session-" + strconv.Itoa(index)
		records[index].Definition = definition{Hash: hashSecret(name), Request: client.TokenRequest{Name: name, ExpiresAt: m.now}}
	}
	store.mergeState(sharedState{Tokens: records})
	m.now = m.now.AddDate(0, 0, 8)
	m.createToken(store, client.TokenLimit{})
	store.mergeState(sharedState{Tokens: records}) // Another node still has them.
	require.Equal(t, 1, store.CountTokens())
}

func TestNamedTokenCannotCreateTheLastTokens(t *testing.T) {
	m, records := newMember(t, 1), make([]tokenRecord, maxTokenCount-2)
	store := m.openStore(vfs.NewCrashableMem())
	request := client.TokenRequest{Name: "broker", Scopes: []client.Scope{client.ScopeOperate}}
	broker, err := store.CreateToken(store.root, request, nil, 0)
	require.NoError(t, err)
	for index := range records {
		records[index].Definition.Hash = hashSecret(strconv.Itoa(index))
	}
	store.mergeState(sharedState{Tokens: records})
	request.Name = "session"
	_, err = store.CreateToken(store.FindToken(broker.Secret), request, nil, 0)
	require.ErrorIs(t, err, ErrLimitExceeded)
	m.createToken(store, client.TokenLimit{})
}
