package outboxservice

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/replica/outbox"
)

// runBesideRelease030 runs test on protocol version 3, at a node whose member has another one that announces retries.
func runBesideRelease030(t *testing.T, test func(t *testing.T, c *cluster, node *fixture)) {
	synctest.Test(t, func(t *testing.T) {
		founding := protocoltest.NewVersion3Fixture(4, 4, 4)
		members := &founding.Genesis.Configuration.Members
		*members = append(*members, new((*members)[0].NewSecondary(1, "127.0.0.1:1",
			protocoltest.GetSigner(0, "secondary identity").GetPublicKey(), protocoltest.GetSigner(0, "secondary consensus").GetPublicKey())))
		c := newClusterFrom(t, founding)
		c.commitBlock(nil)
		test(t, c, c.nodes[0])
	})
}

// commitRejection returns the retry, under the same ID, of a transfer that lacked funds.
func (c *cluster) commitRejection(number uint64) protocol.Operation {
	retry := newTransfer(number, 5, c.getLedgerTimeMs()+10*clusterBlockMs)
	retry.SetPredecessor(protocol.NewPredecessor(c.commitBlock([]*protocol.Batch{c.chain.SignBatch(newTransfer(number, 1<<40, 0))}).FirstPosition))
	return retry
}

// announceRetry sends the message of release 0.3.0, and returns once the node has confirmed it.
func (f *fixture) announceRetry(retry protocol.Operation) {
	const sequence, surplusCount = 7, 0
	list := []outbox.Announcement{{ID: retry.ID, Predecessor: retry.GetPredecessor(), ExpiresAtMs: retry.ExpiresAtMs}}
	require.NoError(f.t, f.HandleFrame(4, TypeAnnouncements, append(codec.AppendList([]byte{sequence}, list, appendAnnouncement), surplusCount)))
	require.Equal(f.t, []byte{sequence, 0, 0}, receiveValue(f.t, f.confirmations).AppendTo(nil))
}

func TestConfirmedAnnouncementSurvivesAPowerLoss(t *testing.T) {
	runBesideRelease030(t, func(t *testing.T, c *cluster, node *fixture) {
		retry, unsent := c.commitRejection(1), c.commitRejection(2)
		node.announceRetry(retry)
		node.restartAfterPowerLoss()
		c.commitBlock(nil)
		requireResults(t, append(node.lookUpOperation(retry), node.lookUpOperation(unsent)...), outbox.ErrAnnounced, outbox.StatusRejected)
		requireResults(t, node.submitOperations(newTransfer(1, 1<<40, 0), retry), outbox.ErrAnnounced, outbox.ErrAnnounced)
	})
}

func TestAnnouncementEndsWithItsAttempt(t *testing.T) {
	runBesideRelease030(t, func(t *testing.T, c *cluster, node *fixture) {
		rejected, lost := c.commitRejection(1), c.commitRejection(2)
		rejected.Amount = 1 << 40
		node.announceRetry(rejected)
		node.announceRetry(lost)
		c.commitBlock([]*protocol.Batch{c.chain.SignBatch(rejected)})
		requireResults(t, append(node.lookUpOperation(rejected), node.lookUpOperation(lost)...), outbox.StatusRejected, outbox.ErrAnnounced)
		for c.getLedgerTimeMs() <= lost.ExpiresAtMs {
			c.commitBlock(nil)
		}
		requireResults(t, node.lookUpOperation(lost), outbox.StatusRejected)
	})
}

func TestNodeThatLostItsAnnouncementsWaitsForTheLifetime(t *testing.T) {
	runBesideRelease030(t, func(t *testing.T, c *cluster, node *fixture) {
		earlier := c.commitRejection(1)
		c.commitBlock(nil)
		require.NoError(t, node.stopService())
		node.config.FS = vfs.NewCrashableMem()
		node.openService()
		later := c.commitRejection(2)
		requireResults(t, append(node.lookUpOperation(earlier), node.lookUpOperation(later)...), outbox.ErrNotCurrent, outbox.StatusRejected)
		for endMs := node.lostOffersTimeMs; c.getLedgerTimeMs() <= endMs; {
			c.commitBlock(nil)
		}
		requireResults(t, node.lookUpOperation(earlier), outbox.StatusRejected)
	})
}

func TestNodeReportsNoRejectionOnceAnUnannouncedRetryMayBeAcknowledged(t *testing.T) {
	runBesideRelease030(t, func(t *testing.T, c *cluster, node *fixture) {
		retry := c.commitRejection(1)
		time.Sleep(5 * time.Second)
		requireResults(t, node.lookUpOperation(retry), outbox.StatusRejected)
		time.Sleep(time.Millisecond)
		requireResults(t, append(node.lookUpOperation(retry), node.submitOperations(newTransfer(1, 1<<40, 0))...), outbox.ErrNotCurrent, outbox.ErrNotCurrent)
	})
}

func TestRetryOfAnotherNodeIsReportedOnceEveryCurrentCheckpointHasIt(t *testing.T) {
	runBesideRelease030(t, func(t *testing.T, c *cluster, node *fixture) {
		retry := c.commitRejection(1)
		requireResults(t, append(node.submitOperations(retry), node.submitSigned(retry)...), outbox.ErrAwaitsVersion4, outbox.ErrAwaitsVersion4)
		c.commitBlock([]*protocol.Batch{c.chain.SignBatch(retry)})
		requireResults(t, node.submitOperations(retry), outbox.ErrAnnounced)
		time.Sleep(protocol.MaxFinalityLag + time.Second)
		requireResults(t, node.submitOperations(retry), outbox.StatusFinal)
	})
}

func selectVersion3(config *Config) {
	genesis := *config.Network.Genesis
	genesis.Configuration.ProtocolVersion = protocol.Version3
	config.Network = protocol.NewNetwork(&genesis)
	config.Store.(*fixture).head = ledger.NewGenesisSummary(config.Network, nil)
}
