package tokenstore

import (
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
)

func TestPaymentAcrossMidnightKeepsItsDayAfterAPowerLoss(t *testing.T) {
	m := newMember(t, 1)
	store := m.openStore(vfs.NewCrashableMem())
	secret := m.createToken(store, client.TokenLimit{Daily: "100"})
	spending := m.beginPayment(store, secret, 100)
	m.now = m.now.Add(12 * time.Hour)
	store.describeUsage(store.FindToken(secret))
	require.NoError(t, errors.Join(spending.AuthorizePayments(0), spending.ReleaseHolds()))
	restarted := m.restartAfterPowerLoss(store)
	require.Equal(t, store.describeUsage(store.FindToken(secret)), restarted.describeUsage(restarted.FindToken(secret)))
}
