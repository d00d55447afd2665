package snapshot

import (
	"bytes"
	"context"
	"math"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/core/governance"
	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/recovery/backfill"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore"
)

// agedBlockCount blocks reach well beyond the duplicate window.
const agedBlockCount = 42

func newOwnEntriesCluster(t *testing.T, fixture *protocoltest.Fixture) *testCluster {
	cluster := newTestClusterFrom(t, fixture)
	time.Sleep(time.Until(fixture.Genesis.StartTime.Add(time.Hour))) // The simulated clock starts before genesis.
	return cluster
}

// newVersion4Cluster has short segments, so that a gap has many ranges.
func newVersion4Cluster(t *testing.T) *testCluster {
	fixture := protocoltest.NewFixture(testSignerCount+1, testSignerCount, testSignerCount)
	fixture.Genesis.Timing.ArchiveSegmentEntries = 64
	return newOwnEntriesCluster(t, fixture)
}

// addPayments adds blocks with ownCount transfers from member 1 to the joiner, and foreignCount to member 2.
func (c *testCluster) addPayments(blockCount, ownCount, foreignCount int) {
	for range blockCount {
		transfers := make([]protocol.Operation, ownCount+foreignCount)
		for index := range transfers {
			transfer := protocoltest.NewTransfer(uint64(len(c.diffs)<<16+index), 1, 2, 1, 0)
			if index < ownCount {
				transfer.Creditor = testJoiner
			}
			transfer.Memo = getTestEnvelope(transfer.ID)
			if c.chain.State.GetHead().Configuration.IsVersion4() {
				transfer.MarkDetachable()
			}
			transfers[index] = transfer
		}
		c.diffs = append(c.diffs, c.chain.CommitBlock(testBlockSlots, c.chain.SignBatch(transfers...)))
	}
}

func (c *testCluster) joinFromSnapshot() *testNode {
	joiner := c.startNode(testJoiner, vfs.NewMem())
	requireDownload(c.t, joiner)
	joiner = c.restartNode(joiner)
	c.commitUpTo(joiner, len(c.diffs))
	require.Error(c.t, joiner.State.CheckIDCoverage(testJoiner))
	return joiner
}

func (c *testCluster) requireOwnHistory(joiner *testNode) {
	c.t.Helper()
	require.Zero(c.t, joiner.State.CountGaps())
	var expected []byte
	for _, diff := range c.diffs {
		for entry := range diff.GetEntries() {
			if entry.Operation.IsParty(testJoiner) {
				expected = ledger.AppendEntry(expected, entry)
			}
		}
	}
	entries, err := joiner.State.ReadMemberEntries(0, math.MaxInt)
	require.NoError(c.t, err)
	var actual []byte
	for _, entry := range entries {
		actual = ledger.AppendEntry(actual, entry)
	}
	require.True(c.t, bytes.Equal(expected, actual), "the member history differs from the ledger")
	for _, entry := range []ledger.Entry{entries[0], entries[len(entries)/2]} {
		_, err := joiner.State.ProveEntry(entry.Position)
		require.NoError(c.t, err)
		_, err = joiner.State.ProveInHead(entry)
		require.NoError(c.t, err)
	}
}

// recovery is one run of the joiner's backfill.
type recovery struct {
	// alter, unless nil, changes a response of the source with the given index.
	alter    func(sourceIndex int, source *statestore.Store, response *backfill.Response)
	duration time.Duration // Zero selects an hour.
	// resolveEnvelope is that of backfill.Config.
	resolveEnvelope func(context.Context, ledger.Entry) (ledger.Entry, bool)

	mutex                  sync.Mutex
	ownCount, foreignCount int
	receivedBytes          int
	highestForeign         uint64
	status                 backfill.Status
}

func (r *recovery) run(t *testing.T, joiner *testNode, sources ...*testNode) *recovery {
	if r.duration == 0 {
		r.duration = time.Hour
	}
	ctx, cancel := context.WithTimeout(t.Context(), r.duration)
	var servers sync.WaitGroup
	defer servers.Wait()
	defer cancel()
	var client *backfill.Service
	services := map[protocol.MemberIndex]*backfill.Service{}
	for sourceIndex, source := range sources {
		service := backfill.NewService(backfill.Config{Network: source.Network, Self: source.Self, State: source.State, Logger: source.Logger, Send: func(envelope protocol.Envelope) {
			response := envelope.Message.(*backfill.Response)
			if r.alter != nil && response.NextPosition != 0 {
				r.alter(sourceIndex, source.State, response)
			}
			r.countResponse(response)
			require.NoError(t, client.HandleFrame(source.Self, response.GetType(), response.AppendTo(nil)))
		}})
		services[source.Self] = service
		servers.Go(func() { require.NoError(t, service.RunServer(ctx)) })
	}
	client = backfill.NewService(backfill.Config{Network: joiner.Network, Self: joiner.Self, State: joiner.State, Logger: joiner.Logger, ResolveEnvelope: r.resolveEnvelope, Send: func(envelope protocol.Envelope) {
		for _, recipient := range envelope.Recipients {
			if service := services[recipient]; service != nil {
				require.NoError(t, service.HandleFrame(joiner.Self, envelope.Message.GetType(), envelope.Message.AppendTo(nil)))
			}
		}
	}})
	require.NoError(t, client.Run(ctx))
	r.status = client.GetStatus()
	return r
}

func (r *recovery) countResponse(response *backfill.Response) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.receivedBytes += len(response.AppendTo(nil))
	for _, entry := range response.Page.Entries {
		if entry.Operation.IsParty(testJoiner) {
			r.ownCount++
		} else {
			r.foreignCount, r.highestForeign = r.foreignCount+1, max(r.highestForeign, entry.Position)
		}
	}
}

func TestRecoveryDownloadsNoOtherMembersEntry(t *testing.T) {
	var receivedBytes []int
	for _, foreignCount := range []int{30, 300} {
		synctest.Test(t, func(t *testing.T) {
			cluster := newOwnEntriesCluster(t, protocoltest.NewFixture(testSignerCount+1, testSignerCount, testSignerCount))
			cluster.addPayments(agedBlockCount, 10, foreignCount)
			signers := cluster.startSigners(0)
			joiner := cluster.joinFromSnapshot()
			result := new(recovery).run(t, joiner, signers...)
			cluster.requireOwnHistory(joiner)
			require.Zero(t, result.foreignCount)
			receivedBytes = append(receivedBytes, result.receivedBytes)
		})
	}
	require.Less(t, receivedBytes[1], receivedBytes[0]*3/2, "only the proofs grow, with the logarithm of the history")
}

func TestRecoveryContinuesAfterFullPages(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newOwnEntriesCluster(t, protocoltest.NewFixture(testSignerCount+1, testSignerCount, testSignerCount))
		cluster.addPayments(agedBlockCount, 500, 10)
		signers := cluster.startSigners(0)
		joiner := cluster.joinFromSnapshot()
		gapSize := joiner.State.GetCoverage().CountGapEntries()
		result := new(recovery).run(t, joiner, signers...)
		cluster.requireOwnHistory(joiner)
		require.EqualValues(t, gapSize/510*500, result.ownCount, "each entry is sent once")
	})
}

// proveAgain gives an altered list of entries a valid proof.
func proveAgain(t *testing.T, source *statestore.Store, response *backfill.Response, entries []ledger.Entry) {
	ledgerSize := source.GetHead().Checkpoint.LedgerSize
	hashes, err := source.ReadProofHashes(statestore.ListProofNodes(entries, ledgerSize), ledgerSize)
	require.NoError(t, err)
	response.Page = statestore.ProvenPage{Entries: entries, Hashes: hashes}
}

func TestFalseSourcesOfOwnEntriesCostOnlyTime(t *testing.T) {
	replaceMemo := func(change func(*protocol.Operation)) func(*testing.T, *statestore.Store, *backfill.Response) {
		return func(_ *testing.T, _ *statestore.Store, response *backfill.Response) {
			response.Page.Entries[0].Operation = new(*response.Page.Entries[0].Operation)
			change(response.Page.Entries[0].Operation)
		}
	}
	for name, alter := range map[string]func(*testing.T, *statestore.Store, *backfill.Response){
		"no entries": func(_ *testing.T, _ *statestore.Store, response *backfill.Response) {
			response.Page = statestore.ProvenPage{}
		},
		"omitted entry": func(t *testing.T, source *statestore.Store, response *backfill.Response) {
			proveAgain(t, source, response, response.Page.Entries[1:])
		},
		"repeated entry": func(t *testing.T, source *statestore.Store, response *backfill.Response) {
			entries := response.Page.Entries
			proveAgain(t, source, response, append(entries[:len(entries)-1], entries[0]))
		},
		"short page": func(t *testing.T, source *statestore.Store, response *backfill.Response) {
			response.NextPosition = response.Page.Entries[0].Position + 1
			proveAgain(t, source, response, response.Page.Entries[:1])
		},
		"false outcome": func(_ *testing.T, _ *statestore.Store, response *backfill.Response) {
			response.Page.Entries[0].Outcome++
		},
		"omitted memo": replaceMemo((*protocol.Operation).DetachMemo),
		"altered memo": replaceMemo(func(operation *protocol.Operation) { operation.Memo = append(slices.Clone(operation.Memo), 0) }),
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				cluster := newVersion4Cluster(t)
				cluster.addPayments(agedBlockCount, 4, 28)
				signers := cluster.startSigners(0)
				joiner := cluster.joinFromSnapshot()
				alterUnlessLast := func(sourceIndex int, source *statestore.Store, response *backfill.Response) {
					if sourceIndex < testSignerCount-1 && len(response.Page.Entries) > 0 {
						alter(t, source, response)
					}
				}
				// Whole pages follow only after several rounds.
				(&recovery{alter: alterUnlessLast, duration: 3 * time.Second}).run(t, joiner, signers[:testSignerCount-1]...)
				require.Error(t, joiner.State.CheckIDCoverage(testJoiner))
				joiner = cluster.restartNode(joiner)
				(&recovery{alter: alterUnlessLast}).run(t, joiner, signers...)
				cluster.requireOwnHistory(joiner)
			})
		})
	}
}

func TestPrunedCounterpartySuppliesTheEntries(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newVersion4Cluster(t)
		cluster.addPayments(agedBlockCount, 4, 28)
		signers := cluster.startSigners(0)
		for range 21 {
			cluster.addPayments(1, 1, 1)
			for _, signer := range signers {
				cluster.commitUpTo(signer, len(cluster.diffs))
			}
		}
		for _, signer := range signers {
			signer.pruneUpTo(t, cluster, cluster.diffs[agedBlockCount].Checkpoint.Slot)
		}
		for _, signer := range signers {
			cluster.commitUpTo(signer, len(cluster.diffs))
		}
		joiner := cluster.joinFromSnapshot()

		result := new(recovery).run(t, joiner, signers[0], signers[2], signers[3])
		require.True(t, result.status.IsStalled)
		require.EqualValues(t, agedBlockCount*4+1, result.status.MissingOwnCount)
		require.Equal(t, cluster.diffs[agedBlockCount].Checkpoint.LedgerSize, joiner.State.GetCoverage().Gaps[0].EndPosition, "whole pages fill what the peers hold")

		require.Zero(t, new(recovery).run(t, joiner, signers...).status)
		cluster.requireOwnHistory(joiner)
	})
}

// pruneUpTo commits further blocks until the savepoints let the node prune up to slot.
func (n *testNode) pruneUpTo(t *testing.T, cluster *testCluster, slot protocol.Slot) {
	for n.State.GetCoverage().BaseSlot < slot {
		hasPruned, err := n.State.Prune(slot, func() error { return nil })
		require.NoError(t, err)
		if !hasPruned {
			cluster.addPayments(1, 0, 1)
			cluster.commitUpTo(n, len(cluster.diffs))
			time.Sleep(time.Minute)
		}
	}
}

func TestHistoryBeforeTheActivationStaysAGapUntilWholePagesCoverIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newOwnEntriesCluster(t, protocoltest.NewVersion3Fixture(testSignerCount+1, testSignerCount, testSignerCount))
		cluster.addPayments(5, 2, 10)
		change := &governance.Change{ProtocolVersion: protocol.Version4}
		for member := protocol.MemberIndex(0); !cluster.chain.State.GetHead().Configuration.IsVersion4(); member++ {
			cluster.diffs = append(cluster.diffs, cluster.chain.CommitOperations(
				governance.Action{Type: governance.ActionPropose, Change: change}.BuildOperation(member, protocol.OperationID{9, 1}, 0),
				governance.Action{Type: governance.ActionReady, Change: change}.BuildOperation(member, protocol.OperationID{9, 2}, 0)))
		}
		activation := cluster.diffs[len(cluster.diffs)-1].Checkpoint
		cluster.addPayments(agedBlockCount, 2, 10)
		signers := cluster.startSigners(0)
		joiner := cluster.joinFromSnapshot()
		result := new(recovery).run(t, joiner, signers...)
		cluster.requireOwnHistory(joiner)
		require.Equal(t, activation.LedgerSize-1, result.highestForeign)
		require.EqualValues(t, activation.LedgerSize-5*2, result.foreignCount)
	})
}

func TestRecoveryFetchesTheTextOfAnOpenProposal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, change := newVersion4Cluster(t), &governance.Change{Admit: []protocol.Member{protocoltest.NewMember(7)}}
		cluster.diffs = append(cluster.diffs, cluster.chain.CommitOperations(governance.Action{Type: governance.ActionPropose, Change: change}.BuildOperation(0, protocol.OperationID{9}, 0)))
		cluster.addPayments(agedBlockCount, 1, 1)
		signers := cluster.startSigners(0)
		joiner := cluster.joinFromSnapshot()
		require.Len(t, joiner.State.ListMissingProposals(), 1)
		new(recovery).run(t, joiner, signers...)
		actual, err := joiner.State.ReadProposedChange(&joiner.State.GetHead().Governance.Proposals[0])
		require.NoError(t, err)
		require.Equal(t, change.ComputeHash(), actual.ComputeHash())
	})
}

func TestNewSecondaryRecoversFromItsPrunedPrimary(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fixture := protocoltest.NewFixture(testSignerCount+1, testSignerCount, testSignerCount)
		members := &fixture.Genesis.Configuration.Members
		*members = append(*members, new((*members)[testJoiner].NewSecondary(1, "127.0.0.1:1",
			protocoltest.GetSigner(0, "secondary identity").GetPublicKey(), protocoltest.GetSigner(0, "secondary consensus").GetPublicKey())))
		cluster := newOwnEntriesCluster(t, fixture)
		cluster.diffs = append(cluster.diffs, cluster.chain.CommitOperations(protocoltest.NewTransfer(1, testJoiner, testJoiner, 1, 0)))
		cluster.addPayments(agedBlockCount, 4, 28)
		primary := cluster.startNode(testJoiner, vfs.NewMem())
		cluster.commitUpTo(primary, len(cluster.diffs))
		primary.pruneUpTo(t, cluster, cluster.diffs[5].Checkpoint.Slot)
		for cluster.addPayments(1, 1, 1); len(cluster.diffs)%4 != 3; { // The head is no snapshot point.
			cluster.addPayments(1, 1, 1)
		}
		cluster.startSigners(0)
		cluster.commitUpTo(primary, len(cluster.diffs))
		secondary := cluster.joinFromSnapshot()
		backfilling := &testNode{Service: &Service{Config: secondary.Config}}
		backfilling.Self = testJoiner + 1
		require.Zero(t, new(recovery).run(t, backfilling, primary).foreignCount)
		cluster.requireOwnHistory(secondary)
	})
}
