package tokenstore

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
)

// reopenAfterRegistration restarts store on a node that was registered at registrationTime.
func (m *member) reopenAfterRegistration(store *Store, registrationTime time.Time) *Store {
	require.NoError(m.t, store.syncFiles())
	config := store.config
	config.FindRegistrationTime = func() time.Time { return registrationTime }
	m.now = m.now.Add(time.Second)
	reopened, err := Open(config)
	require.NoError(m.t, err)
	reopened.ConfirmTime()
	return reopened
}

func TestNodeThatIsRegisteredAgainGetsItsDailyShareTheNextDay(t *testing.T) {
	for _, knowsToken := range []bool{false, true} {
		m := newMember(t, 2)
		primary, secondary := m.openStore(vfs.NewCrashableMem()), m.openStore(vfs.NewCrashableMem())
		secret := m.createToken(primary, client.TokenLimit{Daily: "100"})
		if knowsToken {
			m.sendState(primary, secondary)
			m.now = m.now.AddDate(0, 0, 2)
		}
		m.now = m.now.Add(time.Minute)
		registrationTime := m.now
		secondary = m.reopenAfterRegistration(secondary, registrationTime)
		m.sendState(primary, secondary)
		m.requireError(ErrLimitExceeded, m.payAmount(secondary, secret, 1))
		m.now = m.now.AddDate(0, 0, 1)
		require.NoError(t, m.payAmount(m.reopenAfterRegistration(secondary, registrationTime), secret, 50))
	}
}
