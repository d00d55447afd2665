package outboxservice

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/replica/outbox"
)

func runInCluster(t *testing.T, run func(t *testing.T, c *cluster, own *fixture)) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t)
		run(t, c, c.nodes[0])
	})
}

// dropBatches loses everything that has been sent.
func (c *cluster) dropBatches() {
	c.collectBatches()
	c.inTransit = nil
}

func (c *cluster) commitAllBatches(blockCount int) {
	for range blockCount {
		c.commitBlock(c.collectBatches())
	}
}

func TestExpiryIsPermanentlyInvalidOnlyIfNoNodeCanPayIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		time.Sleep(100 * f.config.Network.GetSlotDuration())
		f.commitBatches(50)
		f.HandleBlock(&protocol.Block{Header: &protocol.Header{Slot: 90}})
		lifetimeMs := f.config.Network.Timing.MaxLifetimeMs
		executed := newTransfer(2, 5, f.getExpiryMs(60))
		results := f.submitOperations(newTransfer(1, 5, f.getExpiryMs(50)-1), executed, newTransfer(3, 5, f.getExpiryMs(100)+lifetimeMs+1), newTransfer(4, 5, f.getExpiryMs(100)+lifetimeMs))
		requireResults(t, results, outbox.ErrInvalidExpiry, outbox.StatusPending, outbox.ErrInvalidExpiry, outbox.ErrUndetermined)
		f.commitBatches(5, f.signBatch(executed))
		requireResults(t, f.waitForResults(results[1:2]), outbox.StatusFinal)
	})
}

func TestForwardedMarkerGetsNoMarker(t *testing.T) {
	runInCluster(t, func(t *testing.T, c *cluster, own *fixture) {
		transfer := newTransfer(1, 5, c.getLedgerTimeMs())
		stale := own.signBatch(*transfer.BuildExpiryMarker(c.getLedgerTimeMs()+1, true))
		c.commitBlock(nil)
		own.HandleBatches(1, []*protocol.Batch{stale})
		c.commitAllBatches(5)
		require.Zero(t, c.ledger.head.Checkpoint.LedgerSize)
	})
}

// addSecondary gives member 0 a secondary node with secondaryIndex.
func addSecondary(config *Config) {
	genesis := *config.Network.Genesis
	configuration := &genesis.Configuration
	secondary := configuration.Members[0].NewSecondary(1, "127.0.0.1:1", protocoltest.GetSigner(9, "identity").GetPublicKey(), protocol.PublicKey{2})
	configuration.Members = append(configuration.Members.Clone(), new(secondary))
	config.Network = protocol.NewNetwork(&genesis)
	config.Store.(*fixture).head = ledger.NewGenesisSummary(config.Network, nil)
}

const secondaryIndex = 4

func TestRemovedSecondaryAcknowledgesNothingAndSendsClientsElsewhere(t *testing.T) {
	for name, change := range map[string]func(*protocol.Member){
		"removed":  func(node *protocol.Member) { node.State = protocol.MemberRemoved },
		"replaced": func(node *protocol.Member) { node.Keys.Identity = protocol.PublicKey{1} },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, addSecondary, func(config *Config) {
				config.IsSecondary, config.IdentitySigner = true, protocoltest.GetSigner(9, "identity")
			})
			paid, stranded := newTransfer(1, 5, f.getExpiryMs(500)), newTransfer(2, 5, f.getExpiryMs(500))
			requireResults(t, f.submitOperations(paid, stranded), outbox.StatusPending, outbox.StatusPending)
			removal := f.buildDiff(1, f.signBatch(paid))
			removal.Configuration = new(*removal.Configuration)
			removal.Configuration.Members = removal.Configuration.Members.Clone()
			change(removal.Configuration.Members[secondaryIndex])
			f.HandleTentativeChain([]*ledger.Diff{removal})
			requireResults(t, f.submitOperations(newTransfer(3, 5, 0)), outbox.ErrUndetermined)
			commitSignal := f.GetCommitSignal()
			f.HandleCommit([]*ledger.Diff{f.storeDiff(removal)})
			receiveValue(t, commitSignal)
			requireResults(t, f.submitOperations(paid, stranded, newTransfer(3, 5, 0)), outbox.StatusFinal, outbox.ErrUndetermined, outbox.ErrUndetermined)
			requireResults(t, append(f.lookUpOperation(stranded), f.submitSigned(newTransfer(4, 5, f.getExpiryMs(500)))...), outbox.ErrUndetermined, outbox.ErrUndetermined)
		})
	}
}

func TestPaymentUnderTheToggledIDBlocksNoTokenRevocation(t *testing.T) {
	runInCluster(t, func(t *testing.T, c *cluster, own *fixture) {
		paid, pending := newTransfer(1, 5, 0), newTransfer(2, 5, 0)
		c.commitBulk([]protocol.Operation{paid, *new(newTransfer(3, 5, 0)).BuildExpiryMarker(0, true)})
		requireResults(t, own.submitOperations(pending), outbox.StatusPending)
		for _, transfer := range []protocol.Operation{pending, paid} {
			revocation := protocol.Operation{Kind: protocol.KindTokenRevocation, ID: transfer.GetKey().ToggleExpiryMarker().ID}
			requireResults(t, own.submitOperations(revocation), outbox.StatusPending)
		}
		c.commitAllBatches(2)
		requireResults(t, own.lookUpOperation(protocol.Operation{ID: paid.GetKey().ToggleExpiryMarker().ID}), outbox.StatusFinal)
	})
}
