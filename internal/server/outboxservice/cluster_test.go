package outboxservice

import (
	"errors"
	"maps"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/core/ledger/chaintest"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

const (
	clusterBlockMs          = 500
	clusterLifetimeMs       = 3 * clusterBlockMs
	clusterWindowBlockCount = 8
)

// cluster is the services of members 0 and 1, and of any secondary nodes of member 0, on one ledger.
// It needs the virtual time of synctest.
type cluster struct {
	t         *testing.T
	nodes     []*fixture
	ledger    *fixture // Only its store is used.
	chain     *chaintest.Chain
	genesis   *ledger.Summary
	diffs     []*ledger.Diff
	inTransit []*protocol.Batch
}

func newCluster(t *testing.T) *cluster { return newClusterFrom(t, protocoltest.NewFixture(4, 4, 4)) }

func newClusterFrom(t *testing.T, founding *protocoltest.Fixture) *cluster {
	genesis := founding.Genesis
	genesis.StartTime, genesis.Timing.SlotMs = time.Now().Truncate(time.Second), 20
	genesis.Timing.DuplicateWindowMs, genesis.Configuration.Parameters.DefaultLifetimeMs = clusterWindowBlockCount*clusterBlockMs, clusterLifetimeMs
	c := &cluster{t: t, chain: chaintest.NewChain(t, founding)}
	c.genesis = c.chain.State.GetHead()
	c.ledger = &fixture{head: c.genesis, entries: map[protocol.OperationKey]ledger.Entry{}}
	c.addNode(0)
	c.addNode(1)
	return c
}

func (c *cluster) addNode(member protocol.MemberIndex) {
	c.nodes = append(c.nodes, newFixture(c.t, func(config *Config) {
		genesis := *c.chain.Network.Genesis
		config.Network = protocol.NewNetwork(&genesis)
		config.Self, config.PaymentSigner = member, protocoltest.GetSigner(member, "payment")
		config.Store.(*fixture).head = c.genesis
	}))
}

// setDuplicateWindow must precede the first request. It leaves the genesis hash unchanged.
func (c *cluster) setDuplicateWindow(window time.Duration) {
	synctest.Wait()
	c.chain.Network.Timing.DuplicateWindowMs = window.Milliseconds()
	for _, node := range c.nodes {
		node.config.Network.Timing.DuplicateWindowMs = window.Milliseconds()
	}
}

func (c *cluster) getLedgerTimeMs() int64 {
	return c.nodes[0].getExpiryMs(c.ledger.head.Checkpoint.Slot)
}

// collectBatches returns the batches that were ever sent and can still get entries. Node 0 receives those of node 1.
func (c *cluster) collectBatches() []*protocol.Batch {
	synctest.Wait()
	for index, node := range c.nodes {
		for len(node.sent) > 0 {
			batch := <-node.sent
			if index == 1 {
				c.nodes[0].HandleBatches(1, []*protocol.Batch{batch})
			}
			if !slices.ContainsFunc(c.inTransit, func(known *protocol.Batch) bool { return known.Digest == batch.Digest }) {
				c.inTransit = append(c.inTransit, batch)
			}
		}
	}
	c.inTransit = slices.DeleteFunc(c.inTransit, func(batch *protocol.Batch) bool {
		return ledger.GetLateDeadlineMs(c.chain.Network, batch.Reference) < c.getLedgerTimeMs() &&
			!slices.ContainsFunc(batch.Operations, func(operation protocol.Operation) bool { return operation.ExpiresAtMs >= c.getLedgerTimeMs() })
	})
	return slices.Clone(c.inTransit)
}

// commitBlock executes batches, and tells the nodes that are neither syncing nor lagging.
func (c *cluster) commitBlock(batches []*protocol.Batch, lagging ...*fixture) *ledger.Diff {
	time.Sleep(time.Until(time.UnixMilli(c.getLedgerTimeMs() + clusterBlockMs)))
	diff := c.chain.CommitBlock(c.chain.Network.Timing.CountSlots(clusterBlockMs), batches...)
	c.diffs = append(c.diffs, c.ledger.storeDiff(diff))
	for _, node := range c.nodes {
		if !node.isSyncing.Load() && !slices.Contains(lagging, node) {
			c.deliverDiffs(node)
		}
	}
	return diff
}

func (c *cluster) deliverDiffs(node *fixture) {
	for _, diff := range c.diffs[node.GetHead().Height:] {
		node.HandleCommit([]*ledger.Diff{node.storeDiff(diff)})
		synctest.Wait()
		node.canReportExpiries = !node.isSyncing.Load() && !node.hasGap.Load()
	}
}

// catchUpNodes makes each syncing node ready. A node that is ready already recovers its missing history.
func (c *cluster) catchUpNodes() {
	for _, node := range c.nodes {
		if !node.isSyncing.Load() {
			node.storeMutex.Lock()
			node.entries = maps.Clone(c.ledger.entries)
			node.storeMutex.Unlock()
			node.hasGap.Store(false)
		}
		c.deliverDiffs(node)
		node.isSyncing.Store(false)
	}
}

// nodeImage is the durable state of a node.
type nodeImage struct {
	fs      *vfs.MemFS
	head    *ledger.Summary
	entries map[protocol.OperationKey]ledger.Entry
	hasGap  bool
}

func (f *fixture) captureImage() *nodeImage {
	return &nodeImage{f.fs.CrashClone(vfs.CrashCloneCfg{}), f.head, maps.Clone(f.entries), f.hasGap.Load()}
}

// restoreImage restarts the node from image. It is then syncing.
func (f *fixture) restoreImage(image *nodeImage) {
	requireError(f.t, nil, f.stopService())
	f.fs, f.head = image.fs.CrashClone(vfs.CrashCloneCfg{}), image.head
	clear(f.entries)
	maps.Copy(f.entries, image.entries)
	f.config.FS, f.canReportExpiries = f.fs, false
	f.isSyncing.Store(true)
	f.hasGap.Store(image.hasGap)
	f.startService()
}

// getRefusal returns the SubmitOptions.Refusal that the API sets.
func (f *fixture) getRefusal() error {
	if f.isSyncing.Load() {
		return errors.New("syncing")
	}
	return nil
}

// requireEmpty checks that every attempt is terminal and has left the totals.
func (f *fixture) requireEmpty() {
	f.t.Helper()
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if actual := f.machine.CountPending(); actual > 0 {
		f.t.Errorf("node %d: expected an empty outbox, actual %d operations", f.config.Self, actual)
	}
}
