package faulttest

import (
	"errors"
	"fmt"
	"os"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
	"github.com/lindqvist-cooperative/ledger/internal/recovery/snapshot"
	"github.com/lindqvist-cooperative/ledger/internal/server/config"
	"github.com/lindqvist-cooperative/ledger/internal/tools/devnet"
	"github.com/lindqvist-cooperative/ledger/internal/tools/devnet/devnettest"
)

// The two members without a role, which alone have no retention period.
const (
	holderIndex = signerCount + iota
	creditorIndex
)

// runOnVersions3And4 runs test on protocol version 3, where the members without a role hold whole blocks, and on version 4, where they are subscribers.
func runOnVersions3And4(t *testing.T, test func(t *testing.T, version uint32)) {
	testtier.RequireFull(t)
	t.Parallel()
	for _, version := range []uint32{protocol.Version3, protocol.Version4} {
		t.Run(fmt.Sprint("version ", version), func(t *testing.T) {
			t.Parallel()
			test(t, version)
		})
	}
}

func startClusterWithPruningSigners(t *testing.T, version uint32) *cluster {
	timing := protocol.GetDefaultTiming()
	timing.MergeDepthMs, timing.EpochGraceMs = 4000, 4000
	c := startCluster(t, devnet.Layout{NodeCount: creditorIndex + 1, ProtocolVersion: version, Timing: &timing, AdjustConfig: func(_ string, file *config.File) error {
		switch file.Member {
		case devnet.GetMemberName(holderIndex):
		case devnet.GetMemberName(creditorIndex):
			file.History.MaxReplayEntries = 1
		default:
			file.History.Retention = snapshot.GetMinRetention(timing).String()
		}
		return nil
	}})
	devnettest.WaitUntil(t, "the end of the first join", func() bool {
		_, err := os.Stat(c.getPath(creditorIndex, "snapshots/joining"))
		return errors.Is(err, os.ErrNotExist)
	})
	return c
}

// payStoppedCreditor stops the creditor's node, and returns transfers to it that every signer has since pruned.
func (c *cluster) payStoppedCreditor(t *testing.T) []client.Result {
	c.killNodes(t, creditorIndex)
	killedAt, requests := time.Now(), make([]client.TransferRequest, 20)
	for index := range requests {
		requests[index] = newTransfer(creditorIndex)
		requests[index].Memo = "invoice " + requests[index].ID
	}
	credits, err := c.retryingClients[0].SubmitTransfers(newContext(t), requests, client.Options{Wait: true})
	requireNoError(t, err)
	last := c.sendTransfer(t, 1, 2)
	for index := range signerCount {
		// A node that is less than 15 s behind asks for blocks by hash, which the last log segment still has.
		c.waitForStatus(t, index, func(status client.StatusReport) bool {
			return status.History.FirstPosition > *last.Position && status.Checkpoint.Time.Sub(killedAt) > 16*time.Second
		})
	}
	return credits
}

func (c *cluster) requireCredits(t *testing.T, credits []client.Result) {
	t.Helper()
	if message := c.compareOwnResponses(t, creditorIndex, credits); message != "" {
		t.Fatalf("the creditor's node stopped: %s", message)
	}
	statement, err := c.retryingClients[creditorIndex].ReadStatement(newContext(t), client.StatementQuery{Member: devnet.GetMemberName(creditorIndex), Account: "usd"})
	requireNoError(t, err)
	expected, actual := []any{"1000000.00", len(credits), "1000020.00"}, []any{statement.OpeningBalance, len(statement.Entries), statement.ClosingBalance}
	if !reflect.DeepEqual(expected, actual) {
		t.Fatalf("opening balance, entry count and closing balance: expected %v, actual %v", expected, actual)
	}
}

func TestNodeThatKeepsAllHistoryReplaysFromAMemberWithoutARole(t *testing.T) {
	runOnVersions3And4(t, checkHistoryIsCompleteAfterAnOutage)
}

func checkHistoryIsCompleteAfterAnOutage(t *testing.T, version uint32) {
	c := startClusterWithPruningSigners(t, version)
	c.sendTransfer(t, 1, 2)
	c.readLedger(t, creditorIndex, 1)
	credits := c.payStoppedCreditor(t)
	c.startNodes(t, creditorIndex)
	entryCount := uint64(len(credits) + 2)
	if expected, actual := c.readLedger(t, holderIndex, entryCount), c.readLedger(t, creditorIndex, entryCount); !reflect.DeepEqual(expected, actual) {
		t.Fatalf("ledger: expected %+v, actual %+v", expected, actual)
	}
	c.requireCredits(t, credits)
}

func TestNodeWarnsOfAGapUntilItHasBackfilledItsCreditsAndMemos(t *testing.T) {
	runOnVersions3And4(t, checkGapWarningAndBackfill)
}

// moveSignerArchives restarts all signers at once, after replacing target with source in their data directories.
func (c *cluster) moveSignerArchives(t *testing.T, source, target string) {
	signers := make([]int, signerCount)
	for index := range signers {
		signers[index] = index
	}
	c.killNodes(t, signers...)
	for _, index := range signers {
		requireNoError(t, os.RemoveAll(c.getPath(index, target)))
		requireNoError(t, os.Rename(c.getPath(index, source), c.getPath(index, target)))
	}
	c.startNodes(t, signers...)
}

func checkGapWarningAndBackfill(t *testing.T, version uint32) {
	c := startClusterWithPruningSigners(t, version)
	credits := c.payStoppedCreditor(t)
	requireNoError(t, os.RemoveAll(c.Nodes[creditorIndex].DataDirectory))
	c.killNodes(t, holderIndex)
	if version != protocol.Version3 { // The signers' archives, or the debtor's history, could fill the gap before the node is ready.
		c.moveSignerArchives(t, "archive", "archive.hidden")
		c.killNodes(t, 0)
	}
	c.startNodes(t, creditorIndex)
	status := c.waitForStatus(t, creditorIndex, isReady)
	devnettest.RequireText(t, strings.Join(status.Warnings, "\n"), "has a gap of 21 ledger entries")
	if version != protocol.Version3 {
		c.moveSignerArchives(t, "archive.hidden", "archive")
	}
	c.startNodes(t, holderIndex)
	c.waitForStatus(t, creditorIndex, func(status client.StatusReport) bool { return len(status.History.MemberGaps)+len(status.Warnings) == 0 })
	c.requireCredits(t, credits)
	c.killNodes(t, holderIndex, creditorIndex)
	c.startNodes(t, creditorIndex)
	c.requireCredits(t, credits)
}

func TestDeletedDataDirectoryStopsTheNode(t *testing.T) {
	testtier.RequireFull(t)
	t.Parallel()
	c := startCluster(t, devnet.Layout{NodeCount: signerCount})
	requireNoError(t, os.RemoveAll(c.Nodes[0].DataDirectory))
	devnettest.RequireText(t, c.waitForFailure(t, 0), c.Nodes[0].DataDirectory)
}
