package outboxservice

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/replica/outbox"
)

func TestConfirmedAnnouncementSurvivesAPowerLoss(t *testing.T) {
	runInCluster(t, func(t *testing.T, c *cluster, primary *fixture) {
		var isCutOff atomic.Bool
		secondary := c.connectSecondary(time.Millisecond, &isCutOff)
		retry, unsent := c.commitRejection(1), c.commitRejection(2)
		retry.ExpiresAtMs = c.getLedgerTimeMs() + 60_000
		requireResults(t, primary.submitOperations(retry), outbox.StatusPending)
		isCutOff.Store(true)
		time.Sleep(announcementInterval)
		secondary.fs = secondary.fs.CrashClone(vfs.CrashCloneCfg{})
		require.NoError(t, secondary.stopService())
		secondary.config.FS = secondary.fs
		secondary.openService()
		c.commitBlock(nil)
		requireResults(t, append(secondary.lookUpOperation(retry), secondary.lookUpOperation(unsent)...), outbox.ErrAnnounced, outbox.StatusRejected)
	})
}

func TestNodeThatLostItsAnnouncementsWaitsForTheOtherNodeOrTheLifetime(t *testing.T) {
	for _, doesPrimaryReturn := range []bool{true, false} {
		runInCluster(t, func(t *testing.T, c *cluster, primary *fixture) {
			var isCutOff atomic.Bool
			secondary := c.connectSecondary(time.Millisecond, &isCutOff)
			retry, unsent := c.commitRejection(1), c.commitRejection(2)
			retry.ExpiresAtMs = c.getLedgerTimeMs() + 60_000
			requireResults(t, primary.submitOperations(retry), outbox.StatusPending)
			isCutOff.Store(true)
			time.Sleep(announcementInterval)
			require.NoError(t, secondary.stopService())
			secondary.config.FS = vfs.NewCrashableMem()
			secondary.openService()
			c.commitBlock(nil)
			later := c.commitRejection(3)
			requireResults(t, append(secondary.lookUpOperation(retry), secondary.lookUpOperation(later)...), outbox.ErrUndetermined, outbox.StatusRejected)
			if doesPrimaryReturn {
				isCutOff.Store(false)
				time.Sleep(2 * announcementInterval)
				requireResults(t, secondary.lookUpOperation(retry), outbox.ErrAnnounced)
			} else {
				for endMs := secondary.lostOffersTimeMs; c.getLedgerTimeMs() <= endMs; {
					c.commitBlock(nil)
				}
			}
			requireResults(t, secondary.lookUpOperation(unsent), outbox.StatusRejected)
		})
	}
}
