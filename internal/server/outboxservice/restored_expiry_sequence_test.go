package outboxservice

import (
	"slices"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/replica/outbox"
)

// A sequence that is derived from the marker's slot would precede the cursor, and lose the event.
func TestRestoredExpiryFollowsACursorThatHadNotReachedIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		delivered, undelivered := newTransfer(1, 5, f.getExpiryMs(10)), newTransfer(2, 5, f.getExpiryMs(10))
		results := f.submitOperations(undelivered)
		backup := f.fs.CrashClone(vfs.CrashCloneCfg{})
		results = slices.Concat(results, f.submitOperations(delivered))
		f.commitBatches(11, f.signMarker(delivered), f.signMarker(undelivered))
		requireResults(t, f.waitForResults(results), outbox.StatusExpired, outbox.StatusExpired)
		expiries, err := f.ReadExpiries(0, 1)
		require.NoError(t, err)
		require.Equal(t, delivered.ID, expiries[0].Operation.ID)
		f.commitBatches(1)

		require.NoError(t, f.stopService())
		f.config.FS = backup
		f.startService()
		f.commitBatches(1)
		expiries, err = f.ReadExpiries(expiries[0].Sequence, 10)
		require.NoError(t, err)
		require.Len(t, expiries, 1)
		require.Equal(t, undelivered.ID, expiries[0].Operation.ID)
	})
}
