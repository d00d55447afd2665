package archive

import (
	"bytes"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/core/governance"
	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/storage/durablefile"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore"
)

// requireTrueClaims requires that node has every entry whole that it claims.
func (c *testCluster) requireTrueClaims(node *testNode) {
	c.t.Helper()
	c.requireWholeEntries(node, node.GetWholeRanges())
}

// replaceFilteredRanges restarts node with the file that release 0.4.0 writes for filtered.
func (c *testCluster) replaceFilteredRanges(node *testNode, filtered Ranges) {
	node.stop()
	require.NoError(c.t, durablefile.ReplaceFrame(node.memory, node.FilteredRangesPath, filtered.appendTo(nil)))
	c.restartNode(node)
}

// addSigner commits the votes that make node a signer, and returns the first position of that epoch.
func (c *testCluster) addSigner(node *testNode) uint64 {
	change := &governance.Change{Roles: []governance.Roles{{Member: node.Network.GetCurrentEpoch().GetMemberName(node.Self), IsSigner: true}}}
	for member := node.Self; !node.Network.GetCurrentEpoch().IsSigner(node.Self); member-- {
		c.commitBlock(c.chain.SignBatch(governance.Action{Type: governance.ActionPropose, Change: change}.BuildOperation(member, protocol.OperationID{9, 1}, 0),
			governance.Action{Type: governance.ActionReady, Change: change}.BuildOperation(member, protocol.OperationID{9, 2}, 0)))
	}
	node.filter = nil
	return uint64(len(c.entries))
}

func TestRestartedSubscriberClaimsNoFilteredEntry(t *testing.T) {
	for name, restart := range map[string]func(*testCluster, *testNode){"stop": (*testCluster).restartNode, "power loss": (*testCluster).cutPower} {
		t.Run(name, func(t *testing.T) {
			runClusterTest(t, false, 0, func(t *testing.T, c *testCluster) {
				c.setSpaceCritical(true)
				for range 6 {
					c.commitBlocks(1)
					restart(c, c.nodes[7])
					c.commitBlocks(2)
					synctest.Wait()
					require.Empty(t, c.nodes[7].GetWholeRanges())
				}
			})
		})
	}
}

func TestFalseClaimsOfRelease4AreRepairedBeforePruning(t *testing.T) {
	runClusterTest(t, true, 0, func(t *testing.T, c *testCluster) {
		c.setSpaceCritical(true)
		c.commitBlocks(testBlockCount)
		for _, node := range c.nodes[testSignerCount:] {
			c.replaceFilteredRanges(node, c.getLedgerRange().subtractRanges(Range{25, 50}, Range{300, 325}))
			require.Empty(t, node.GetWholeRanges())
		}
		c.setSpaceCritical(false)
		c.pruneAll()
		waitForQuiescence()
		c.requireShares(c.nodes[:]...)
	})
}

// Only the keepers' cores and the parties' own histories remain.
func TestEntriesThatHoldersDeletedOnFalseClaimsAreRecoveredFromTheirParties(t *testing.T) {
	runClusterTest(t, true, 0, func(t *testing.T, c *testCluster) {
		c.setSpaceCritical(true)
		c.commitBlocks(2)
		for _, node := range c.nodes[:testSignerCount] {
			node.isReleased = true
			c.restartNode(node)
			require.NoError(t, c.pruneNode(node))
			node.isReleased = false
			c.restartNode(node)
		}
		for _, node := range c.nodes[testSignerCount:] {
			c.replaceFilteredRanges(node, Ranges{{0, 25}})
			require.NoError(t, c.pruneNode(node))
		}
		c.requireExport(c.nodes[0])
		c.setSpaceCritical(false)
		waitForQuiescence()
		c.requireShares(c.nodes[:]...)
		for _, node := range c.nodes {
			require.Equal(t, c.getShare(node), node.getChunkRanges(&node.chunks, &node.cores))
			require.Empty(t, node.cores.getHeldRanges())
		}
	})
}

// A party that has skipped a part of the ledger, or lags, lacks the audit path of its entry in the keeper's ledger size.
func TestPartyWithoutAnAuditPathSuppliesItsEnvelopes(t *testing.T) {
	runClusterTest(t, false, 0, func(t *testing.T, c *testCluster) {
		const partyCount = 2
		c.setSpaceCritical(true)
		transfer := protocoltest.NewTransfer(0, 0, 1, 1, 0)
		transfer.Memo = bytes.Repeat([]byte{1}, 96)
		transfer.MarkDetachable()
		c.commitBlock(c.chain.SignBatch(transfer))
		for _, node := range c.nodes[:testSignerCount] {
			node.isReleased = true
			c.restartNode(node)
			require.NoError(t, c.pruneNode(node))
			node.isReleased = false
			c.restartNode(node)
		}
		later := c.chain.CommitBlock(1, c.chain.SignBatch(protocoltest.NewTransfer(1, 2, 3, 1, 0)))
		for _, node := range c.nodes[partyCount:] {
			c.commitDiff(node, later)
		}
		forged := c.entries[0]
		forged.Operation = new(*forged.Operation)
		forged.Operation.Memo = bytes.Repeat([]byte{2}, 96)
		c.rewriters.Store(protocol.MemberIndex(0), func(sent body) body {
			if _, isResponse := sent.(page); isResponse {
				return page{statestore.ProvenPage{Entries: []ledger.Entry{forged}}}
			}
			return sent
		})
		c.setSpaceCritical(false)
		waitForQuiescence()
		falseResponseCount := 0.0
		for _, node := range c.nodes[testSignerCount:] {
			entries, err := node.ReadEntries(0, 1)
			require.NoError(t, err)
			require.Equal(t, encodeEntries(c.entries, ledger.AppendEntry), encodeEntries(entries, ledger.AppendEntry))
			falseResponseCount += readCounter(node.metrics.falseResponses)
		}
		require.Positive(t, falseResponseCount)
	})
}

func TestNewSignerKeepsUnconfirmedEntries(t *testing.T) {
	for name, prepare := range map[string]func(*testCluster, *testNode){
		"without a restart":  func(*testCluster, *testNode) {},
		"after a power loss": (*testCluster).cutPower,
		"with the marks of release 0.4.0": func(c *testCluster, node *testNode) {
			c.replaceFilteredRanges(node, Ranges{{0, testSegmentEntryCount}})
		},
	} {
		t.Run(name, func(t *testing.T) {
			runClusterTest(t, true, 0, func(t *testing.T, c *testCluster) {
				c.setSpaceCritical(true)
				c.commitBlocks(1)
				node := c.nodes[7]
				first := c.addSigner(node)
				c.commitBlocks(1)
				prepare(c, node)
				require.NoError(t, c.pruneNode(node))
				c.requireWholeEntries(node, Ranges{{first, first + testBlockEntryCount}})
			})
		})
	}
}

func TestOutdatedOrLaterFileOfFilteredRangesCausesNoFalseClaim(t *testing.T) {
	for name, knownEnd := range map[string]uint64{"outdated": 0, "later": 3 * testBlockEntryCount} {
		t.Run(name, func(t *testing.T) {
			runClusterTest(t, false, 0, func(_ *testing.T, c *testCluster) {
				c.setSpaceCritical(true)
				c.commitBlocks(2)
				c.replaceFilteredRanges(c.nodes[7], Ranges{{knownEnd, protocol.MaxPosition}})
				c.commitBlocks(2)
				c.cutPower(c.nodes[7])
				synctest.Wait()
				c.requireTrueClaims(c.nodes[7])
			})
		})
	}
}

// copyAbandonedArchive restarts node with the archive of a ledger that has other entries from the second block on.
func (c *testCluster) copyAbandonedArchive(node *testNode, abandoned *vfs.MemFS) {
	node.stop()
	require.NoError(c.t, node.memory.RemoveAll("/archive"))
	_, err := vfs.Clone(abandoned, node.memory, "/archive", "/archive", vfs.CloneSync)
	require.NoError(c.t, err)
	c.restartNode(node)
}

func TestArchiveOfAnAbandonedLedgerIsReplaced(t *testing.T) {
	const blockCount = 12
	var abandoned *vfs.MemFS
	runClusterTest(t, false, 1, func(_ *testing.T, c *testCluster) {
		c.commitBlock(c.chain.SignBatch(protocoltest.NewTransfer(1<<20, 0, 1, 999, 0)))
		c.commitBlocks(blockCount - 2)
		waitForQuiescence()
		c.nodes[7].stop()
		abandoned = c.nodes[7].memory
	})
	for name, copyBlockCount := range map[string]int{"before the ledger continues": 1, "before pruning": blockCount, "after pruning": blockCount + 1} {
		t.Run(name, func(t *testing.T) {
			runClusterTest(t, false, min(copyBlockCount, blockCount), func(t *testing.T, c *testCluster) {
				node := c.nodes[7]
				if waitForQuiescence(); copyBlockCount > blockCount {
					c.pruneAll()
				}
				c.copyAbandonedArchive(node, abandoned)
				require.Empty(t, node.GetWholeRanges().subtractRanges(c.getLedgerRange()...))
				c.commitBlocks(max(0, blockCount-copyBlockCount))
				c.pruneAll()
				c.requireExport(node)
				waitForQuiescence()
				c.requireWholeEntries(node, c.getLedgerRange())
			})
		})
	}
}

func TestUnreadableFileIsFetchedAgain(t *testing.T) {
	runClusterTest(t, false, 4, func(t *testing.T, c *testCluster) {
		waitForQuiescence()
		c.pruneAll()
		node := c.nodes[7]
		files, err := node.chunks.listFiles(0, "")
		require.NoError(t, err)
		path := node.chunks.getChunkPath(files[0])
		var isReplaced atomic.Bool
		node.stop()
		c.startNode(node.Self, node, errorfs.Wrap(node.memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpCreate && strings.HasPrefix(operation.Path, node.chunks.getSegmentPath(0)) {
				isReplaced.Store(true)
			} else if operation.Kind == errorfs.OpOpen && operation.Path == path && !isReplaced.Load() {
				return os.ErrPermission
			}
			return nil
		})), false)
		c.requireExport(node)
		waitForQuiescence()
		c.requireWholeEntries(node, c.getLedgerRange())
	})
}

func TestSlowSourceDelaysOnlyItsTurn(t *testing.T) {
	runClusterTest(t, false, 0, func(t *testing.T, c *testCluster) {
		c.setSpaceCritical(true)
		c.commitBlocks(testBlockCount)
		const slowMember = 2
		slow, node := c.nodes[slowMember], c.nodes[7]
		waitForQuiescence()
		// It is the only claimant in the node's region, and responds with one entry after 4 s.
		c.rewriters.Store(protocol.MemberIndex(slowMember), func(sent body) body {
			sentPage, isPage := sent.(page)
			if !isPage || len(sentPage.Entries) < 2 {
				return sent
			}
			time.Sleep(4 * time.Second)
			first := sentPage.Entries[0].Position
			shortened, err := slow.buildPage(pageRequest{Range: Range{first, first + 1}, ledgerSize: min(getSegmentRange(slow.Network.Timing, first).End, uint64(len(c.entries)))})
			require.NoError(t, err)
			return shortened
		})
		node.isSpaceCritical.Store(false)
		time.Sleep(3 * testMergeDepth)
		c.requireWholeEntries(node, c.getLedgerRange())
	})
}

func TestKeepersThatLagServeAPrunedPage(t *testing.T) {
	runClusterTest(t, true, 1, func(t *testing.T, c *testCluster) {
		waitForQuiescence()
		keepers := ListKeepers(c.fixture.Genesis, c.nodes[0].Network.GetCurrentEpoch(), 0)
		node := c.nodes[slices.IndexFunc(c.nodes[:], func(node *testNode) bool { return !slices.Contains(keepers, node.Self) })]
		require.NoError(t, c.pruneNode(node))
		diff := c.chain.CommitBlock(1, c.chain.SignBatch(protocoltest.NewTransfer(1<<20, 0, 1, 1, 0)))
		c.commitDiff(node, diff)
		entries, err := node.FetchEntries(t.Context(), 0, 10)
		require.NoError(t, err)
		require.True(t, bytes.Equal(encodeEntries(c.entries[:10], ledger.AppendEntryCore), encodeEntries(entries, ledger.AppendEntryCore)))

		for _, other := range c.nodes {
			c.rewriters.Store(other.Self, func(sent body) body {
				if _, isPage := sent.(page); isPage {
					return page{}
				}
				return sent
			})
		}
		_, err = node.FetchEntries(t.Context(), 0, 10)
		require.Error(t, err)
		require.False(t, statestore.IsPruned(err), "the keepers claim the page: %v", err)
	})
}

func TestSignersThatLackLostEntriesCanBeRemoved(t *testing.T) {
	runClusterTest(t, true, 0, func(t *testing.T, c *testCluster) {
		c.loseBlocks(2)
		c.exchangeRoles()
		waitForQuiescence()
		require.NoError(t, checkRemovals(c.nodes[7], 0, 1, 2))
		c.nodes[0].stop()
		waitForQuiescence()
		require.ErrorContains(t, checkRemovals(c.nodes[7], 0, 1, 2), "once their keepers hold the positions 0 to 49")
	})
}

func TestStatusHasTheKeeperCountBeforeTheFirstPoll(t *testing.T) {
	runClusterTest(t, true, 1, func(t *testing.T, c *testCluster) {
		node := c.nodes[0]
		node.isCatchingUp.Store(true)
		c.restartNode(node)
		require.Equal(t, Status{KeeperCount: testKeeperCount, Quorum: 3, IsPollPending: true}, node.GetStatus())
		node.isCatchingUp.Store(false)
		waitForQuiescence()
		require.False(t, node.GetStatus().IsPollPending)
	})
}

func TestFalseClaimHidesNoLostEntry(t *testing.T) {
	for name, omitsEverySecondClaim := range map[string]bool{"steady claim": false, "claim that alternates with none": true} {
		t.Run(name, func(t *testing.T) {
			runClusterTest(t, true, testSegmentEntryCount/4, func(t *testing.T, c *testCluster) {
				waitForQuiescence()
				c.pruneAll()
				lost, node := Range{testSegmentEntryCount, 2 * testSegmentEntryCount}, c.nodes[0]
				for _, other := range c.nodes {
					other.stop()
					require.NoError(t, other.memory.RemoveAll(other.chunks.getSegmentPath(lost.First)))
				}
				keepers := ListKeepers(c.fixture.Genesis, node.Network.GetCurrentEpoch(), 1)
				liar := c.nodes[slices.IndexFunc(c.nodes[:], func(other *testNode) bool { return other != node && !slices.Contains(keepers, other.Self) })]
				var inventoryCount atomic.Int64
				c.rewriters.Store(liar.Self, func(sent body) body {
					claimed, isInventory := sent.(inventory)
					if !isInventory {
						return sent
					} else if claimed.held = claimed.held.addRanges(lost); omitsEverySecondClaim && inventoryCount.Add(1)%2 == 0 {
						claimed.held = nil
					}
					return claimed
				})
				for _, other := range c.nodes {
					c.restartNode(other)
				}
				waitForQuiescence()
				for range 20 {
					time.Sleep(testMergeDepth / 4)
					require.EqualValues(t, testSegmentEntryCount, node.GetStatus().UnavailableEntryCount)
					require.True(t, statestore.IsPruned(node.CheckRangeIsAvailable(t.Context(), 0, lost.End)))
				}
			})
		})
	}
}

func TestPromotionStartsAHandoverAtTheFormerPrimary(t *testing.T) {
	runClusterTest(t, true, 0, func(t *testing.T, c *testCluster) {
		c.setSpaceCritical(true)
		c.commitBlocks(2)
		node := c.nodes[0]
		node.stop()
		next := *node.Network.GetCurrentEpoch().Configuration
		former := next.Members[0]
		next.Number, next.Members = 1, append(slices.Clone(next.Members), new(former.NewSecondary(1, former.Address, former.Keys.Identity, former.Keys.Consensus)))
		next.Members[0] = new(*former)
		next.Members[0].Keys.Identity = protocol.PublicKey{1}
		node.Network.AddEpoch(&next)
		node.Self = testMemberCount
		require.EqualValues(t, len(c.entries), node.GetStatus().HandoverEntryCount)
	})
}

func TestNewHoldersCompleteEntriesThatTheKeepersMissed(t *testing.T) {
	runClusterTest(t, true, 0, func(t *testing.T, c *testCluster) {
		c.setSpaceCritical(true)
		keepers := ListKeepers(c.fixture.Genesis, c.nodes[0].Network.GetCurrentEpoch(), 0)
		holder := c.nodes[slices.IndexFunc(c.nodes[:], func(node *testNode) bool { return !slices.Contains(keepers, node.Self) })]
		require.True(t, holder.Network.GetCurrentEpoch().HasRole(holder.Self))
		holder.filter = &holder.Self // It was a secondary node then.
		c.commitBlocks(2)
		for _, node := range c.nodes {
			node.isReleased = node != holder
			c.restartNode(node)
			require.NoError(t, c.pruneNode(node))
			node.isReleased = false
			c.restartNode(node)
		}
		c.setSpaceCritical(false)
		waitForQuiescence()
		c.requireShares(c.nodes[:]...)
	})
}

func TestChunkBeyondTheLedgerIsComparedAgainOnceTheLedgerGrows(t *testing.T) {
	var abandoned *vfs.MemFS
	runClusterTest(t, false, 0, func(_ *testing.T, c *testCluster) {
		c.setSpaceCritical(true)
		c.commitBlocks(1)
		c.commitBlock(c.chain.SignBatch(protocoltest.NewTransfer(1<<20, 0, 1, 999, 0)))
		c.setSpaceCritical(false)
		waitForQuiescence()
		c.nodes[7].stop()
		abandoned = c.nodes[7].memory
	})
	runClusterTest(t, false, 1, func(_ *testing.T, c *testCluster) {
		node := c.nodes[7]
		c.copyAbandonedArchive(node, abandoned)
		c.requireWholeEntries(node, c.getLedgerRange())
		c.commitBlocks(1)
		c.requireExport(node)
	})
}
