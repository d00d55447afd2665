package faulttest

import (
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/tools/devnet"
	"github.com/lindqvist-cooperative/ledger/internal/tools/devnet/devnettest"
	"github.com/lindqvist-cooperative/ledger/receipt"
)

var (
	fileNumberPattern   = regexp.MustCompile(`[0-9a-f]{5,}`)
	recoveryStepPattern = regexp.MustCompile(`move "([^"]+)"(?: and "([^"]+)")? out of`)
	// detectedKinds lists the files whose damage must stop the node, since the queries depend on them.
	// Damage to another file may instead have no effect.
	detectedKinds = []string{
		"identity", "blocks/log/N.log", "outbox/log/N.log", "outbox/expiries/MANIFEST-N",
		"state/chain/N.log", "state/savepoint", "state/heights.v1", "state/merkle.v1", "state/history.v2/log/N.log",
	}
	// rebuiltKinds lists the files whose damage the node must detect and repair without its operator.
	rebuiltKinds = []string{"blocks/index/N.sst", "blocks/index/MANIFEST-N"}
)

// requireRebuiltIndex requires that a node has logged a rebuild and has no exitMessage. It empties the log.
func (c *cluster) requireRebuiltIndex(t *testing.T, index int, exitMessage string) {
	t.Helper()
	if exitMessage != "" {
		t.Fatalf("expected a rebuilt index, actual exit: %s", exitMessage)
	}
	log, err := os.ReadFile(c.Nodes[index].LogFile)
	requireNoError(t, err)
	devnettest.RequireText(t, string(log), "rebuilding a corrupt index")
	requireNoError(t, os.Truncate(c.Nodes[index].LogFile, 0))
}

// corruptFile flips bits throughout the second and third eighths of a file.
func corruptFile(t *testing.T, path string) {
	data, err := os.ReadFile(path)
	requireNoError(t, err)
	for offset := len(data) / 8; offset <= len(data)*3/8; offset += 13 {
		data[offset] ^= 0x10
	}
	requireNoError(t, os.WriteFile(path, data, 0o600))
}

// findFilesByKind returns the relative path of the largest file of each kind. A kind is a path with
// N in place of its file numbers.
func findFilesByKind(t *testing.T, directory string) map[string]string {
	names, sizes := map[string]string{}, map[string]int64{}
	requireNoError(t, fs.WalkDir(os.DirFS(directory), ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		information, err := entry.Info()
		if kind := fileNumberPattern.ReplaceAllString(name, "N"); err == nil && information.Size() > sizes[kind] {
			names[kind], sizes[kind] = name, information.Size()
		}
		return err
	}))
	return names
}

// readResponses returns the responses of a node that depend on each of its stores.
func (c *cluster) readResponses(t *testing.T, index int, ownTransfers []client.Result) (responses []any, err error) {
	node, ctx, member := c.singleAttemptClients[index], t.Context(), c.Nodes[index].Member
	statement, err := node.ReadStatement(ctx, client.StatementQuery{Member: member, Account: "usd"})
	if err != nil {
		return nil, err
	}
	page, err := node.ReadLedger(ctx, client.LedgerQuery{})
	if err != nil {
		return nil, err
	}
	genesis, err := os.ReadFile(c.GenesisFile)
	requireNoError(t, err)
	responses = []any{statement.Entries, statement.ClosingBalance, page.Entries, page.Checkpoint.LogRoot}
	for offset := 0; offset < len(page.Entries); offset += len(page.Entries) / 12 {
		document, err := node.GetReceipt(ctx, page.Entries[offset].Debtor, page.Entries[offset].ID, client.Options{})
		if err != nil {
			return nil, err
		}
		_, err = receipt.Verify(genesis, document)
		requireNoError(t, err)
	}
	var requests []client.TransferRequest
	for _, sent := range ownTransfers {
		request := newTransfer(0)
		request.ID = sent.ID
		requests = append(requests, request)
	}
	repeats, err := node.SubmitTransfers(ctx, requests, client.Options{})
	for _, repeat := range repeats {
		if repeat.Error != nil {
			return nil, repeat.Error
		}
	}
	return append(responses, repeats), err
}

// compareResponses returns the message with which a node stops, or "" once it gives the expected responses.
func (c *cluster) compareResponses(t *testing.T, index int, ownTransfers []client.Result, expected []any) (message string) {
	t.Helper()
	devnettest.WaitUntil(t, "the responses or the exit of "+c.Nodes[index].Member, func() (hasExited bool) {
		actual, err := c.readResponses(t, index, ownTransfers)
		if err == nil && !reflect.DeepEqual(expected, actual) {
			t.Fatalf("responses: expected %.2000s, actual %.2000s", fmt.Sprint(expected), fmt.Sprint(actual))
		}
		message, hasExited = c.readFailure(t, index)
		return hasExited || err == nil
	})
	return message
}

// followRecoveryStep removes what message says to move, and starts the node.
func (c *cluster) followRecoveryStep(t *testing.T, index int, message string) {
	match := recoveryStepPattern.FindStringSubmatch(message)
	if match == nil {
		t.Fatalf("expected a recovery step in %q", message)
	}
	for _, name := range match[1:] {
		if name != "" {
			requireNoError(t, os.RemoveAll(c.getPath(index, name)))
		}
	}
	c.startNodes(t, index)
}

// copyCompleteDisk stops a node and returns a copy of its data directory that has every kind of file.
func (c *cluster) copyCompleteDisk(t *testing.T, index int) string {
	requireNoError(t, c.SignalNode(index, syscall.SIGTERM))
	devnettest.WaitUntil(t, "the exit", func() bool { return !devnettest.IsRunning(c.GetPID(index)) })
	c.killNodes(t, index)
	// The next start writes a savepoint, a run of the ID index and Pebble's tables.
	requireNoError(t, os.Remove(c.getPath(index, "state/savepoint")))
	c.startNodes(t, index)
	c.waitForStatus(t, index, isReady)
	c.killNodes(t, index)
	directory := filepath.Join(t.TempDir(), "copy")
	copyDirectory(t, directory, c.Nodes[index].DataDirectory)
	return directory
}

func TestCorruptFileStopsTheNodeAndItsRecoveryStepWorks(t *testing.T) {
	t.Parallel()
	const faultyCount, ownTransferCount = 4, 150
	c, transfers := startCluster(t, devnet.Layout{NodeCount: signerCount + faultyCount}), make([][]client.Result, faultyCount)
	runConcurrently(t, faultyCount, func(t *testing.T, offset int) {
		requests := make([]client.TransferRequest, ownTransferCount)
		for index := range requests {
			requests[index] = newTransfer(0)
		}
		var err error
		transfers[offset], err = c.retryingClients[signerCount+offset].SubmitTransfers(newContext(t), requests, client.Options{Wait: true})
		requireNoError(t, err)
	})
	var kinds atomic.Pointer[[]string]
	var nextKindIndex atomic.Int64
	runConcurrently(t, faultyCount, func(t *testing.T, offset int) {
		index := signerCount + offset
		c.readLedger(t, index, faultyCount*ownTransferCount)
		expected, err := c.readResponses(t, index, transfers[offset])
		requireNoError(t, err)
		intactCopy := c.copyCompleteDisk(t, index)
		names := findFilesByKind(t, intactCopy)
		// "outbox/expiries" stands for Pebble's small files in both databases.
		maps.DeleteFunc(names, func(kind, _ string) bool {
			return (strings.Contains(kind, "OPTIONS") || strings.Contains(kind, "checksum")) && !strings.HasPrefix(kind, "outbox/expiries")
		})
		allKinds := slices.Concat(slices.Collect(maps.Keys(names)), detectedKinds, rebuiltKinds, []string{"missing blocks", "snapshots/install"})
		kinds.CompareAndSwap(nil, new(slices.Compact(slices.Sorted(slices.Values(allKinds)))))
		for kindIndex := nextKindIndex.Add(1) - 1; int(kindIndex) < len(*kinds.Load()); kindIndex = nextKindIndex.Add(1) - 1 {
			kind := (*kinds.Load())[kindIndex]
			copyDirectory(t, c.Nodes[index].DataDirectory, intactCopy)
			expectedPath, mustStop := c.getPath(index, names[kind]), slices.Contains(detectedKinds, kind) || strings.HasPrefix(kind, "state/ids")
			if kind == "missing blocks" {
				expectedPath, mustStop = c.getPath(index, "blocks"), true
				requireNoError(t, os.RemoveAll(expectedPath))
			} else if kind == "snapshots/install" { // It exists only between a download and its installation.
				expectedPath, mustStop = c.getPath(index, kind), true
				requireNoError(t, os.WriteFile(expectedPath, []byte("a damaged frame"), 0o600))
			} else if names[kind] != "" || mustStop {
				corruptFile(t, expectedPath)
			}
			c.startNodes(t, index)
			message := c.compareResponses(t, index, transfers[offset], expected)
			t.Logf("%s: %s", kind, message)
			if slices.Contains(rebuiltKinds, kind) {
				c.requireRebuiltIndex(t, index, message)
			} else if message != "" {
				// Pebble does not name its write-ahead log or its options file.
				if !mustStop {
					expectedPath = filepath.Dir(expectedPath)
				}
				devnettest.RequireText(t, message, expectedPath)
				c.followRecoveryStep(t, index, message)
				if message = c.compareResponses(t, index, transfers[offset], expected); message != "" {
					t.Fatalf("%s: the node stopped again after the recovery step: %s", kind, message)
				}
			} else if mustStop {
				t.Errorf("damage to %s did not stop the node", kind)
			}
			c.killNodes(t, index)
		}
	})
}
