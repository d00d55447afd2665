package faulttest

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
	"github.com/lindqvist-cooperative/ledger/internal/recovery/snapshot"
	"github.com/lindqvist-cooperative/ledger/internal/server/config"
	"github.com/lindqvist-cooperative/ledger/internal/tools/devnet"
	"github.com/lindqvist-cooperative/ledger/internal/tools/devnet/devnettest"
)

// newPruningLayout returns a layout in which every node has the shortest retention period.
func newPruningLayout(nodeCount int, archiveSetting string) devnet.Layout {
	timing := protocol.GetDefaultTiming()
	timing.MergeDepthMs, timing.EpochGraceMs = 4000, 4000
	return devnet.Layout{NodeCount: nodeCount, Timing: &timing, AdjustConfig: func(_ string, file *config.File) error {
		file.History.Retention, file.History.Archive = snapshot.GetMinRetention(timing).String(), archiveSetting
		return nil
	}}
}

// payWithMemos makes transferCount final transfers from each of debtors, to the creditors in turn.
func (c *cluster) payWithMemos(t *testing.T, transferCount int, debtors, creditors []int) (results []client.Result) {
	for _, debtor := range debtors {
		requests := make([]client.TransferRequest, transferCount)
		for index := range requests {
			others := slices.DeleteFunc(slices.Clone(creditors), func(creditor int) bool { return creditor == debtor })
			requests[index] = newTransfer(others[index%len(others)])
			requests[index].Memo = "invoice " + requests[index].ID
		}
		paid, err := c.retryingClients[debtor].SubmitTransfers(newContext(t), requests, client.Options{Wait: true})
		require.NoError(t, err)
		for _, result := range paid {
			require.NotNil(t, result.Operation, "%+v", result)
			require.Equal(t, client.StatusFinal, result.Status)
		}
		results = append(results, paid...)
	}
	return results
}

// waitForPruning returns once each of the nodes has pruned the last of transfers.
func (c *cluster) waitForPruning(t *testing.T, transfers []client.Result, indexes ...int) {
	for _, index := range indexes {
		c.waitForStatus(t, index, func(status client.StatusReport) bool {
			return status.History.FirstPosition > *transfers[len(transfers)-1].Position
		})
	}
}

// waitForKeepers returns once each of the nodes has its member's history and its part of the archive, and sees all keepers hold every entry.
func (c *cluster) waitForKeepers(t *testing.T, indexes ...int) {
	t.Helper()
	for _, index := range indexes {
		c.waitForStatus(t, index, func(status client.StatusReport) bool {
			archive := status.Archive
			return isReady(status) && len(status.History.MemberGaps) == 0 && archive != nil && archive.MissingEntryCount == 0 &&
				slices.Equal(archive.Ranges, []client.ArchiveRange{{EndPosition: status.Checkpoint.LedgerSize, KeeperCount: archive.KeeperCount}})
		})
	}
}

// requireMemos requires that the node with index shows the memo of each of transfers of which its member is a party.
func (c *cluster) requireMemos(t *testing.T, index int, transfers []client.Result) {
	t.Helper()
	member, _, _ := strings.Cut(c.Nodes[index].Member, "/")
	ownCount := 0
	for _, transfer := range transfers {
		if transfer.Debtor == member || transfer.Creditor == member {
			actual, err := c.retryingClients[index].GetTransfer(newContext(t), transfer.Debtor, transfer.ID, client.Options{})
			require.NoError(t, err)
			require.Equal(t, "invoice "+transfer.ID, actual.Memo)
			ownCount++
		}
	}
	require.Positive(t, ownCount)
}

func TestNodeKeepsPayingAfterAnOutageAlthoughEveryMemberPrunes(t *testing.T) {
	testtier.RequireFull(t)
	t.Parallel()
	const absent, duplicateWindow = signerCount, 30 * time.Second
	layout, parameters := newPruningLayout(absent+1, config.ArchiveAll), protocol.GetDefaultParameters()
	layout.Timing.MaxLifetimeMs, layout.Timing.DuplicateWindowMs = duplicateWindow.Milliseconds(), duplicateWindow.Milliseconds()
	parameters.DefaultLifetimeMs, layout.Parameters = duplicateWindow.Milliseconds(), &parameters
	c := startCluster(t, layout)
	transfers := c.payWithMemos(t, 10, []int{absent}, []int{0})
	c.killNodes(t, absent)
	killedAt := time.Now()
	transfers = append(transfers, c.payWithMemos(t, 100, []int{1}, []int{2, absent})...)
	c.waitForPruning(t, transfers, 0, 1, 2, 3)

	// With four of five keepers the status shows the loss. With three it warns.
	c.waitForStatus(t, 0, func(status client.StatusReport) bool {
		return status.Archive != nil && slices.Equal(status.Archive.Ranges, []client.ArchiveRange{{EndPosition: 110, KeeperCount: 4}})
	})
	c.killNodes(t, 3)
	c.waitForStatus(t, 0, func(status client.StatusReport) bool {
		return strings.Contains(strings.Join(status.Warnings, "\n"), "fewer than 4 of their 5 keepers hold 110 ledger entries")
	})
	c.startNodes(t, 3)

	// Until the gap's IDs have left the duplicate window, the snapshot alone would let the node pay.
	c.waitForStatus(t, 0, func(status client.StatusReport) bool { return status.Checkpoint.Time.Sub(killedAt) > 2*duplicateWindow })
	c.startNodes(t, absent)
	c.waitForKeepers(t, absent, 0)
	c.requireMemos(t, absent, transfers)
	require.Equal(t, client.StatusFinal, c.sendTransfer(t, absent, 0).Status)
}

// enactChange has every one of voters vote for the change that flags describe, and returns once all nodes of voters have its epoch.
func (c *mixedCluster) enactChange(voters []int, flags ...string) {
	getEpoch := func(index int) uint32 { return c.waitForStatus(c.t, index, isReady).Finality.Epoch }
	epoch, hash := getEpoch(voters[0]), ""
	for number, index := range voters {
		if number > 0 {
			minSize := c.waitForStatus(c.t, voters[number-1], isReady).Checkpoint.LedgerSize
			c.waitForStatus(c.t, index, func(status client.StatusReport) bool { return status.Checkpoint.LedgerSize >= minSize })
			flags = []string{"vote", hash}
		}
		output, err := c.runCommand(newContext(c.t), c.currentBinary, index, append([]string{"governance"}, append(flags, "--key="+c.getFile(index, "keys/administration.key"))...)...)
		if number == 0 {
			require.NoError(c.t, err)
			hash = regexp.MustCompile(`[0-9a-f]{64}`).FindString(output)
		} else if err != nil { // The change may be enacted already.
			c.t.Log(err)
		}
	}
	for _, index := range voters {
		c.waitForStatus(c.t, index, func(status client.StatusReport) bool { return isReady(status) && status.Finality.Epoch > epoch })
	}
}

func joinMemberNames(indexes []int) string {
	var names []string
	for _, index := range indexes {
		names = append(names, devnet.GetMemberName(index))
	}
	return strings.Join(names, ",")
}

func TestSharesOutliveACommitteeChangeARemovalAPowerLossAndWipedParties(t *testing.T) {
	testtier.RequireFull(t)
	t.Parallel()
	const memberCount, secondary, segmentEntryCount = 8, 8, 32
	members := []int{0, 1, 2, 3, 4, 5, 6, 7}
	layout := newPruningLayout(memberCount, config.ArchiveShare)
	layout.Timing.ArchiveSegmentEntries, layout.Timing.ArchiveKeeperCount, layout.SecondaryCount = segmentEntryCount, 4, 1
	c := &mixedCluster{t: t, currentBinary: buildProductionBinary(t), cluster: startCluster(t, layout)}
	transfers := c.payWithMemos(t, 40, members, members)
	backupPath := filepath.Join(t.TempDir(), "backup")
	c.waitForKeepers(t, 1)
	_, err := c.runCommand(newContext(t), c.currentBinary, 1, "backup", "--output", backupPath)
	require.NoError(t, err)

	former, next := joinMemberNames(members[:4]), joinMemberNames(members[4:])
	c.enactChange([]int{4, 5, 6, 7, 0, 1, 2, 3}, "propose", "--add-signer", next, "--add-producer", next, "--remove-signer", former, "--remove-producer", former)
	transfers = append(transfers, c.payWithMemos(t, 20, members, members)...)
	c.enactChange([]int{4, 5, 6, 7, 0, 1, 2}, "propose", "--remove", devnet.GetMemberName(3))
	c.killNodes(t, 3)
	members = slices.Delete(members, 3, 4)
	nodes := append(slices.Clone(members), secondary)
	c.killNodes(t, nodes...)
	c.startNodes(t, nodes...)
	c.waitForPruning(t, transfers, nodes...)
	c.waitForKeepers(t, nodes...)

	// The restored node loses its archive, so that it must download its share again.
	for _, wiped := range [][]int{{0, secondary}, {1, 4}, {2, 5}} {
		c.killNodes(t, wiped...)
		for _, index := range wiped {
			require.NoError(t, os.RemoveAll(c.Nodes[index].DataDirectory))
		}
		if wiped[0] == 1 {
			_, err := runExecutable(newContext(t), c.currentBinary, "restore", "--config", c.getFile(1, "node.toml"), backupPath)
			require.NoError(t, err)
			require.NoError(t, os.RemoveAll(c.getPath(1, "archive")))
		}
		c.startNodes(t, wiped...)
		c.waitForKeepers(t, wiped...)
	}
	for _, index := range nodes {
		c.requireMemos(t, index, transfers)
	}

	// The ledger is idle, so the nodes have pruned its last entry too.
	ledgerSize := c.waitForStatus(t, secondary, func(status client.StatusReport) bool {
		return status.History.FirstPosition == status.Checkpoint.LedgerSize
	}).Checkpoint.LedgerSize
	c.requireAudit(secondary)
	c.requireAudit(2)
	require.Len(t, c.readLedger(t, 0, ledgerSize), int(ledgerSize))
	devnettest.WaitUntil(t, "four copies of each segment", func() bool {
		copies, err := filepath.Glob(filepath.Join(c.Nodes[3].DataDirectory, "../../*/data/archive/[0-9]*"))
		require.NoError(t, err)
		copies = slices.DeleteFunc(copies, func(path string) bool { return strings.HasPrefix(path, c.Nodes[3].DataDirectory) })
		return uint64(len(copies)) == 4*((ledgerSize+segmentEntryCount-1)/segmentEntryCount)
	})
}

func TestUpgradedNodesKeepTheHistoryThatReleasedNodesPrune(t *testing.T) {
	testtier.RequireFull(t)
	t.Parallel()
	const plain = signerCount
	layout := newPruningLayout(plain+1, config.ArchiveAll)
	layout.ProtocolVersion = protocol.Version3
	c := openMixedCluster(t, layout)
	require.NoError(t, c.StartAndWait(newContext(t)))
	lost := c.payWithMemos(t, 21, []int{0}, []int{1})
	c.waitForPruning(t, lost, 0, 1, 2, 3, plain)
	c.replaceBinary(c.currentBinary, 1)

	// The released node recovers the gap of its outage from the one archive.
	c.killNodes(t, plain)
	killedAt := time.Now()
	kept := c.payWithMemos(t, 30, []int{2}, []int{plain})
	c.waitForPruning(t, kept, 0, 1, 2, 3)
	c.waitForStatus(t, 0, func(status client.StatusReport) bool { return status.Checkpoint.Time.Sub(killedAt) > 20*time.Second })
	c.startNodes(t, plain)
	c.waitForStatus(t, plain, func(status client.StatusReport) bool { return isReady(status) && len(status.History.MemberGaps) == 0 })
	c.requireMemos(t, plain, kept)

	for _, index := range []int{0, 2, 3, plain} {
		c.replaceBinary(c.currentBinary, index)
		c.waitForStatus(t, index, isReady)
	}
	expected := []client.ArchiveRange{{EndPosition: 21}, {FirstPosition: 21, EndPosition: 51, KeeperCount: 5}}
	c.waitForStatus(t, 0, func(status client.StatusReport) bool {
		return status.Archive != nil && slices.Equal(expected, status.Archive.Ranges)
	})
	c.requireMemos(t, 0, lost)
	_, err := c.singleAttemptClients[0].ReadLedger(t.Context(), client.LedgerQuery{OmitMemos: true})
	require.True(t, client.HasCode(err, client.CodeHistoryPruned), fmt.Sprint(err))
	problem, _ := errors.AsType[*client.Problem](err)
	require.EqualValues(t, 21, problem.AvailableFrom.Position)
	page, err := c.singleAttemptClients[0].ReadLedger(t.Context(), client.LedgerQuery{From: 21, OmitMemos: true})
	require.NoError(t, err)
	require.Len(t, page.Entries, len(kept))
}

func TestFormerCommitteeIsRemovedOnlyOneMergeDepthAfterItsEpoch(t *testing.T) {
	testtier.RequireFull(t)
	t.Parallel()
	members := []int{0, 1, 2, 3, 4, 5, 6, 7}
	timing := protocol.GetDefaultTiming()
	timing.MergeDepthMs, timing.EpochGraceMs = 20_000, 4000
	layout := devnet.Layout{NodeCount: len(members), Timing: &timing}
	c := &mixedCluster{t: t, currentBinary: buildProductionBinary(t), cluster: startCluster(t, layout)}
	former, next, voters := joinMemberNames(members[:4]), joinMemberNames(members[4:]), []int{4, 5, 6, 7, 0, 1}
	proposeRemoval := func(flags ...string) string {
		output, err := c.runCommand(newContext(t), c.currentBinary, 4, append([]string{"governance", "propose", "--remove", former, "--key=" + c.getFile(4, "keys/administration.key")}, flags...)...)
		return fmt.Sprint(output, err)
	}
	const refusal = "0 of the 4 signers of epoch 0 would remain members"
	require.Contains(t, proposeRemoval("--add-signer", next, "--add-producer", next), refusal)

	c.enactChange(voters, "propose", "--add-signer", next, "--add-producer", next, "--remove-signer", former, "--remove-producer", former)
	changedAt := time.Now()
	require.Contains(t, proposeRemoval(), refusal)
	c.waitForStatus(t, 4, func(status client.StatusReport) bool {
		return status.Checkpoint.Time.Sub(changedAt).Milliseconds() > layout.Timing.MergeDepthMs
	})
	c.waitForKeepers(t, 4)
	require.NotContains(t, proposeRemoval(), "would remain members")
}
