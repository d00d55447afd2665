package archive

import (
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/prometheus/client_golang/prometheus"
	prometheusmodel "github.com/prometheus/client_model/go"
	"github.com/stretchr/testify/require"
	"golang.org/x/mod/sumdb/tlog"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore/memberhistory"
)

// testBlockCount gives 12 segments and a part of another.
const testBlockCount = 32

func readCounter(counter prometheus.Counter) float64 {
	var metric prometheusmodel.Metric
	_ = counter.Write(&metric)
	return metric.GetCounter().GetValue()
}

func TestEveryMemberHoldsEveryMemoByDefault(t *testing.T) {
	runClusterTest(t, false, testBlockCount, func(t *testing.T, c *testCluster) {
		require.Empty(t, c.nodes[7].GetWholeRanges(), "filtered blocks are no copy")
		waitForQuiescence()
		require.Empty(t, c.nodes[0].chunks.getHeldRanges(), "whole blocks are a copy")
		require.EqualValues(t, len(c.entries), readCounter(c.nodes[7].metrics.downloadedEntries))
		c.pruneAll()
		waitForQuiescence()
		for _, node := range c.nodes {
			c.cutPower(node)
			c.requireWholeEntries(node, c.getLedgerRange())
		}
	})
}

func TestMembersKeepExactlyTheirSharesAndExportEverything(t *testing.T) {
	runClusterTest(t, true, testBlockCount, func(t *testing.T, c *testCluster) {
		c.pruneAll() // Nothing is confirmed yet, so the holders must copy everything.
		c.requireWholeEntries(c.nodes[0], c.getLedgerRange())
		waitForQuiescence()
		c.commitBlocks(testBlockCount)
		waitForQuiescence()
		c.pruneAll()
		c.requireShares(c.nodes[:]...)
		for _, node := range c.nodes {
			c.requireExport(node)
			require.Equal(t, Status{KeeperCount: 4, Quorum: 3, Ranges: []KeptRange{{c.getLedgerRange()[0], 4}}}, node.GetStatus())
			require.Empty(t, node.ListWarnings())
			proof, err := node.FetchLastEntry(t.Context())
			require.NoError(t, err)
			var path tlog.RecordProof
			for _, hash := range proof.InclusionPath {
				path = append(path, tlog.Hash(hash))
			}
			size, leaf := int64(len(c.entries)), proof.Entry.ComputeLeafHash(protocol.LogFormat{})
			require.NoError(t, tlog.CheckRecord(path, size, tlog.Hash(proof.Certificate.Checkpoint.LogRoot), size-1, tlog.Hash(leaf)))
		}
	})
}

func TestKeeperProvesAMembersEntriesInTheLatestLedger(t *testing.T) {
	runClusterTest(t, true, testBlockCount, func(t *testing.T, c *testCluster) {
		waitForQuiescence()
		c.pruneAll()
		keeper := c.nodes[5]
		c.removeArchive(keeper) // It must fetch the upper nodes too.
		waitForQuiescence()
		c.commitBlocks(3)
		checkpoint := keeper.State.GetHead().Checkpoint
		for _, share := range c.getShare(keeper) {
			for member := range protocol.MemberIndex(testMemberCount) {
				var actual []ledger.Entry
				for position := share.First; position < share.End; {
					entries, coveredEnd, err := keeper.ReadMemberEntries(member, position, share.End, 3)
					require.NoError(t, err)
					actual, position = append(actual, entries...), coveredEnd
				}
				expected := slices.DeleteFunc(slices.Clone(c.entries[share.First:share.End]), func(entry ledger.Entry) bool { return !memberhistory.IsParty(member, entry.Operation) })
				require.Equal(t, encodeEntries(expected, ledger.AppendEntryCore), encodeEntries(actual, ledger.AppendEntryCore))
			}
			for end := share.First + 1; end <= share.End; end++ {
				proven, err := keeper.ReadProvenPage(0, end, checkpoint.LedgerSize, 1000)
				require.NoError(t, err)
				require.NoError(t, verifyPage(proven, protocol.LogFormat{}, end-uint64(len(proven.Entries)), checkpoint.LedgerSize, checkpoint.LogRoot))
			}
		}
	})
}

func TestHoldersKeepARangeUntilTwoThirdsOfItsKeepersHaveIt(t *testing.T) {
	runClusterTest(t, true, 0, func(t *testing.T, c *testCluster) {
		for _, node := range c.nodes[4:] {
			node.isSpaceCritical.Store(true)
		}
		c.commitBlocks(testBlockCount)
		waitForQuiescence()
		c.pruneAll()
		waitForQuiescence()
		holder, expected, unconfirmedCount := c.nodes[0], c.getShare(c.nodes[0]), uint64(0)
		for index, segment := range c.getLedgerRange().splitRanges(testSegmentEntryCount) {
			signerCount := len(slices.DeleteFunc(ListKeepers(c.fixture.Genesis, holder.Network.GetCurrentEpoch(), uint64(index)),
				func(keeper protocol.MemberIndex) bool { return keeper >= testSignerCount }))
			if signerCount < 3 {
				expected, unconfirmedCount = expected.addRanges(segment), unconfirmedCount+segment.End-segment.First
			}
		}
		require.NotEqual(t, c.getShare(holder), expected)
		c.requireWholeEntries(holder, expected)
		require.Equal(t, unconfirmedCount, holder.GetStatus().UnconfirmedEntryCount)
		require.Contains(t, holder.ListWarnings()[0], "fewer than 3 of their 4 keepers")
		require.Contains(t, c.nodes[7].ListWarnings()[0], "too little free space")
		for _, node := range c.nodes[4:] {
			node.isSpaceCritical.Store(false)
		}
		waitForQuiescence()
		c.requireShares(c.nodes[:]...)
		require.Empty(t, holder.ListWarnings())
	})
}

func TestStartOnAFullDiskDeletesOnlyWhatItsOwnPollConfirms(t *testing.T) {
	runClusterTest(t, true, testBlockCount, func(t *testing.T, c *testCluster) {
		waitForQuiescence()
		c.setSpaceCritical(true)
		pruneAtStart := func(node *testNode) {
			node.isCatchingUp.Store(true) // Run polls nothing.
			c.cutPower(node)
			node.PollPeers(t.Context())
			require.NoError(t, c.pruneNode(node))
		}
		pruneAtStart(c.nodes[0])
		c.requireShares(c.nodes[0])
		c.nodes[1].stop()
		for _, node := range c.nodes[2:] {
			node.stop()
		}
		pruneAtStart(c.nodes[1])
		c.requireWholeEntries(c.nodes[1], c.getLedgerRange())
	})
}

func TestSharesAreReplacedAfterWipesRemovalsAndAdmissions(t *testing.T) {
	runClusterTest(t, true, testBlockCount, func(t *testing.T, c *testCluster) {
		c.changeMembers(7, protocol.MemberSuspended, c.nodes[:]...)
		waitForQuiescence()
		c.pruneAll()
		require.Empty(t, c.nodes[7].GetWholeRanges())
		for _, node := range c.nodes {
			c.removeArchive(node)
			waitForQuiescence()
		}
		c.requireShares(c.nodes[:]...)
		c.nodes[6].stop()
		c.changeMembers(6, protocol.MemberRemoved, c.nodes[:]...)
		waitForQuiescence()
		c.requireShares(c.nodes[:6]...)
		c.changeMembers(7, protocol.MemberActive, c.nodes[:]...)
		waitForQuiescence()
		c.requireShares(append(c.nodes[:6:6], c.nodes[7])...)
		require.Equal(t, []KeptRange{{c.getLedgerRange()[0], 4}}, c.nodes[0].GetStatus().Ranges)
	})
}

func TestKeepersOfAnotherAssignmentConfirmNothing(t *testing.T) {
	runClusterTest(t, true, testBlockCount, func(t *testing.T, c *testCluster) {
		waitForQuiescence()
		c.changeMembers(7, protocol.MemberSuspended, c.nodes[0])
		require.Empty(t, c.nodes[0].selectDeletable(c.getLedgerRange()))
		waitForQuiescence()
		require.NoError(t, c.pruneNode(c.nodes[0]))
		c.requireWholeEntries(c.nodes[0], c.getLedgerRange())
	})
}

func TestLyingKeeperCostsOnlyTimeAndIsNotCounted(t *testing.T) {
	for name, rewritePage := range map[string]func(page) body{
		"silent": func(page) body { return nil },
		"empty":  func(page) body { return page{} },
		"altered": func(sent page) body {
			sent.Entries[len(sent.Entries)-1].Slot++
			return sent
		},
		"omitted": func(sent page) body {
			sent.Entries = sent.Entries[1:]
			return sent
		},
		"filtered": func(sent page) body {
			sent.Entries[len(sent.Entries)-1].Operation.DetachMemo()
			return sent
		},
	} {
		t.Run(name, func(t *testing.T) {
			runClusterTest(t, true, testBlockCount, func(t *testing.T, c *testCluster) {
				const liar = 1
				c.rewriters.Store(protocol.MemberIndex(liar), func(sent body) body {
					switch sent := sent.(type) {
					case inventory:
						sent.held = Ranges{{0, 1 << 40}}
						return sent
					case descendants:
						return append(descendants{{1}}, sent[min(1, len(sent)):]...)
					case page:
						if len(sent.Entries) > 0 {
							return rewritePage(sent)
						}
					}
					return sent
				})
				c.pruneAll()
				waitForQuiescence()
				for _, wiped := range c.nodes[5:] {
					c.removeArchive(wiped)
					waitForQuiescence()
				}
				c.requireShares(c.nodes[2:]...)
				c.requireExport(c.nodes[7])
				var actual []Range
				for _, kept := range c.nodes[0].GetStatus().Ranges {
					if kept.KeeperCount < testKeeperCount {
						actual = append(actual, kept.Range)
					}
				}
				require.Equal(t, c.getShare(c.nodes[liar]), newRanges(actual...))
			})
		})
	}
}

func TestFragmentedInventoryIsLimited(t *testing.T) {
	runClusterTest(t, true, 3, func(t *testing.T, c *testCluster) {
		fragments := Ranges{{0, 75}}
		for position := uint64(76); len(fragments) < 1000; position += 2 {
			fragments = append(fragments, Range{position, position + 1})
		}
		c.rewriters.Store(protocol.MemberIndex(1), func(sent body) body {
			if claimed, isInventory := sent.(inventory); isInventory {
				return inventory{claimed.assignmentHash, false, fragments}
			}
			return sent
		})
		waitForQuiescence()
		stored, _ := c.nodes[0].findInventory(1)
		require.Len(t, stored.held, 64)
		require.Equal(t, fragments[0], stored.held[0])
	})
}

func TestDamagedAndDeletedFilesAreFetchedAgain(t *testing.T) {
	runClusterTest(t, true, testBlockCount, func(t *testing.T, c *testCluster) {
		waitForQuiescence()
		c.pruneAll()
		keeper := c.nodes[5]
		keeper.stop()
		flipByte := func(path string, getOffset func(size int64) int64) {
			file, err := keeper.memory.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
			require.NoError(t, err)
			information, _ := file.Stat()
			value := make([]byte, 1)
			_, _ = file.ReadAt(value, getOffset(information.Size()))
			_, err = file.WriteAt([]byte{^value[0]}, getOffset(information.Size()))
			require.NoError(t, err)
			require.NoError(t, file.Close())
		}
		var paths []string
		for _, segment := range c.getShare(keeper).splitRanges(testSegmentEntryCount) {
			files, err := keeper.chunks.listFiles(segment.First, "")
			require.NoError(t, err)
			paths = append(paths, keeper.chunks.getChunkPath(files[0]))
		}
		flipByte(paths[0], func(int64) int64 { return 70 })
		flipByte(paths[1], func(size int64) int64 { return size - 1 })
		flipByte("/archive/"+treeFileName, func(size int64) int64 { return size / 2 })
		c.restartNode(keeper)
		synctest.Wait()
		require.NoError(t, keeper.memory.Remove(paths[2]))
		removed := c.getShare(keeper).splitRanges(testSegmentEntryCount)[2]
		_, err := keeper.ReadEntries(removed.First, removed.End)
		require.True(t, statestore.IsPruned(err), err)
		waitForQuiescence()
		require.EqualValues(t, 3, keeper.chunks.damagedCount.Load())
		c.requireShares(keeper)
		_, err = keeper.memory.Stat(paths[0] + damagedSuffix)
		require.Error(t, err)
	})
}

func TestPowerLossAtEveryWriteOfADownloadLosesNoClaimedEntry(t *testing.T) {
	runClusterTest(t, false, 6, func(t *testing.T, c *testCluster) {
		waitForQuiescence()
		c.pruneAll()
		node := c.nodes[7]
		node.stop()
		require.NoError(t, node.memory.RemoveAll("/archive"))
		var images []*vfs.MemFS
		var claims []Ranges
		random := rand.New(rand.NewPCG(1, 1))
		lock := make(chan struct{}, 1)
		c.startNode(7, node, errorfs.Wrap(node.memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
				lock <- struct{}{}
				claims = append(claims, node.GetWholeRanges())
				images = append(images, node.memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * random.IntN(2), RNG: random}))
				<-lock
			}
			return nil
		})), false)
		waitForQuiescence()
		node.stop()
		require.Greater(t, len(images), 20)
		for index, image := range images {
			node.memory = image
			c.restartNode(node)
			require.Empty(t, claims[index].subtractRanges(node.GetWholeRanges()...))
			time.Sleep(2 * testMergeDepth)
			c.requireWholeEntries(node, c.getLedgerRange())
			node.stop()
		}
	})
}

func TestFullDiskStopsPruningInsteadOfLosingEntries(t *testing.T) {
	runClusterTest(t, false, testBlockCount, func(t *testing.T, c *testCluster) {
		waitForQuiescence()
		var isFull atomic.Bool
		isFull.Store(true)
		node := c.nodes[0]
		node.stop()
		c.startNode(0, node, errorfs.Wrap(node.memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if isFull.Load() && (operation.Kind == errorfs.OpFileWrite || operation.Kind == errorfs.OpFileWriteAt) {
				return syscall.ENOSPC
			}
			return nil
		})), false)
		require.ErrorIs(t, c.pruneNode(node), syscall.ENOSPC)
		c.requireWholeEntries(node, c.getLedgerRange())
		isFull.Store(false)
		require.NoError(t, c.pruneNode(node))
		c.requireWholeEntries(node, c.getLedgerRange())
	})
}

func TestHistoryThatReleasedNodesPrunedIsReportedAndStallsNothing(t *testing.T) {
	runClusterTest(t, true, 0, func(t *testing.T, c *testCluster) {
		for _, node := range c.nodes {
			node.isReleased = true
			c.restartNode(node)
		}
		c.commitBlocks(9) // It ends inside a segment.
		c.pruneAll()
		lost := c.getLedgerRange()
		for _, upgraded := range [][]*testNode{c.nodes[:1], c.nodes[1:]} {
			for _, node := range upgraded {
				node.isReleased = false
				c.restartNode(node)
			}
			c.commitBlocks(testBlockCount)
			waitForQuiescence()
			c.pruneAll()
		}
		waitForQuiescence()
		for _, node := range c.nodes {
			c.requireWholeEntries(node, c.getShare(node).subtractRanges(lost...))
			require.Equal(t, Status{
				KeeperCount: 4, Quorum: 3, Ranges: []KeptRange{{lost[0], 0}, {c.getLedgerRange().subtractRanges(lost...)[0], 4}},
				UnavailableEntryCount: lost.CountPositions(), MissingEntryCount: c.getShare(node).intersectRanges(lost...).CountPositions(),
			}, node.GetStatus())
			_, err := node.FetchEntries(t.Context(), 0, 1)
			require.True(t, statestore.IsPruned(err), err)
			require.True(t, statestore.IsPruned(node.CheckRangeIsAvailable(t.Context(), 0, uint64(len(c.entries)))))
			require.NoError(t, node.CheckRangeIsAvailable(t.Context(), lost[0].End, uint64(len(c.entries))))
		}
	})
}

func TestEntriesCountAsWholeFromTheGainOfARoleOn(t *testing.T) {
	runClusterTest(t, true, 1, func(t *testing.T, c *testCluster) {
		node := c.nodes[7]
		first := c.addSigner(node)
		c.restartNode(node)
		c.commitBlocks(1)
		c.cutPower(node)
		synctest.Wait()
		require.Equal(t, Ranges{{first, first + testBlockEntryCount}}, node.getWholeStateRanges())
	})
}

func TestFilteredEntriesAreNeverServedOrCopiedAsWhole(t *testing.T) {
	runClusterTest(t, false, 0, func(t *testing.T, c *testCluster) {
		node := c.nodes[6]
		node.isSpaceCritical.Store(true)
		c.commitBlocks(4)
		node.stop()
		require.NoError(t, node.memory.Remove(node.FilteredRangesPath))
		c.restartNode(node)
		waitForQuiescence()
		served, err := node.buildPage(pageRequest{Range: Range{0, 10}, ledgerSize: 10})
		require.NoError(t, err)
		require.Empty(t, served.Entries)
		require.Empty(t, node.GetWholeRanges())
		require.NoError(t, c.pruneNode(node))
		require.Empty(t, node.GetWholeRanges())
	})
}

func TestDownloadYieldsToABusyLink(t *testing.T) {
	runClusterTest(t, false, 0, func(t *testing.T, c *testCluster) {
		downloads := newDownloader(c.nodes[7].Service)
		measureWait := func(roundTrip time.Duration) time.Duration {
			c.roundTrip.Store(int64(roundTrip))
			startTime := time.Now()
			downloads.waitForIdleLink(t.Context(), 0)
			return time.Since(startTime)
		}
		require.Equal(t, []time.Duration{0, 0, maxBusyWait, 0},
			[]time.Duration{measureWait(200 * time.Millisecond), measureWait(230 * time.Millisecond), measureWait(260 * time.Millisecond), measureWait(200 * time.Millisecond)})
	})
}

func TestPagesGrowOnlyWhileTheRoundTripLimitsTheRate(t *testing.T) {
	const roundTrip = 200 * time.Millisecond
	for linkMbit, expectedSizeBytes := range map[int]int{10: 256 << 10, 30: 512 << 10, 1000: 2 << 20} {
		downloads := newDownloader(nil)
		downloads.minRoundTrips[0] = roundTrip
		for range 10 {
			downloads.adaptPageSize(0, roundTrip+time.Duration(8*basePageSizeBytes<<downloads.sizeShifts[0]/linkMbit)*time.Microsecond)
		}
		require.Equal(t, expectedSizeBytes, basePageSizeBytes<<downloads.sizeShifts[0])
	}
}

func TestKeepersAreEvenlySpread(t *testing.T) {
	const memberCount, segmentCount = 400, 4000
	genesis := protocoltest.NewFixture(memberCount, 4, 4).Genesis
	epoch := protocol.NewNetwork(genesis).GetCurrentEpoch()
	shareSizes := make([]int, memberCount)
	for segment := range uint64(segmentCount) {
		for _, keeper := range ListKeepers(genesis, epoch, segment) {
			shareSizes[keeper]++
		}
	}
	require.InDelta(t, segmentCount/20, slices.Min(shareSizes), 60)
	require.InDelta(t, segmentCount/20, slices.Max(shareSizes), 60)
}

func TestRangesAgreeWithSetsOfPositions(t *testing.T) {
	const positionCount = 40
	random := rand.New(rand.NewPCG(2, 2))
	drawRanges := func() (drawn Ranges) {
		for range random.IntN(5) {
			first := random.Uint64N(positionCount)
			drawn = drawn.addRanges(Range{first, first + random.Uint64N(10)})
		}
		return drawn
	}
	for range 2000 {
		left, right := drawRanges(), drawRanges()
		var union, intersection, difference []Range
		for position := range uint64(positionCount + 10) {
			isLeft, isRight, element := left.HasPosition(position), right.HasPosition(position), Range{position, position + 1}
			if isLeft || isRight {
				union = append(union, element)
			}
			if isLeft && isRight {
				intersection = append(intersection, element)
			} else if isLeft {
				difference = append(difference, element)
			}
		}
		decoded, err := codec.Decode(left.appendTo(nil), func(reader *codec.Reader) Ranges { return readRanges(reader, positionCount) })
		require.NoError(t, err)
		require.Equal(t, []Ranges{newRanges(union...), newRanges(intersection...), newRanges(difference...), left, left},
			[]Ranges{left.addRanges(right...), left.intersectRanges(right...), left.subtractRanges(right...), newRanges(left.splitRanges(8)...), decoded})
	}
}

func readAnyMessage(messageType protocol.MessageType, reader *codec.Reader) protocol.Message {
	return readMessage(messageType, reader)
}
