package faulttest

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
	"github.com/lindqvist-cooperative/ledger/internal/recovery/snapshot"
	"github.com/lindqvist-cooperative/ledger/internal/server/config"
	"github.com/lindqvist-cooperative/ledger/internal/tools/devnet"
	"github.com/lindqvist-cooperative/ledger/internal/tools/devnet/devnettest"
	"github.com/lindqvist-cooperative/ledger/receipt"
)

// compareOwnResponses returns the message with which a node stops, or "" once it has given the expected
// look-up and a valid receipt for each transfer.
func (c *cluster) compareOwnResponses(t *testing.T, index int, transfers []client.Result) (message string) {
	t.Helper()
	genesis, err := os.ReadFile(c.GenesisFile)
	requireNoError(t, err)
	node := c.singleAttemptClients[index]
	hasAllResponses := func() bool {
		for _, expected := range transfers {
			actual, err := node.GetTransfer(t.Context(), expected.Debtor, expected.ID, client.Options{})
			if err != nil || !actual.Status.IsTerminal() {
				return false
			}
			if !reflect.DeepEqual(*expected.Operation, actual) {
				t.Fatalf("transfer: expected %+v, actual %+v", *expected.Operation, actual)
			}
			document, err := node.GetReceipt(t.Context(), expected.Debtor, expected.ID, client.Options{})
			if err != nil {
				return false
			}
			_, err = receipt.Verify(genesis, document)
			requireNoError(t, err)
		}
		return true
	}
	devnettest.WaitUntil(t, "the responses or the exit of "+c.Nodes[index].Member, func() (hasExited bool) {
		hasResponse := hasAllResponses()
		message, hasExited = c.readFailure(t, index)
		return hasExited || hasResponse
	})
	return message
}

// listChunks returns the paths of a node's snapshot chunks, and how many do not match their names.
func (c *cluster) listChunks(t *testing.T, index int) (paths []string, damagedCount int) {
	paths, err := filepath.Glob(c.getPath(index, "snapshots/chunks/"+strings.Repeat("?", 2*sha256.Size)))
	requireNoError(t, err)
	for _, path := range paths {
		if data, err := os.ReadFile(path); err == nil && fmt.Sprintf("%x", sha256.Sum256(data)) != filepath.Base(path) {
			damagedCount++
		}
	}
	return paths, damagedCount
}

func TestCorruptFileOfAPrunedNodeIsNeverServed(t *testing.T) {
	testtier.RequireFull(t)
	t.Parallel()
	const index, transferCount = signerCount, 20
	timing := protocol.GetDefaultTiming()
	timing.MergeDepthMs, timing.EpochGraceMs = 4000, 4000
	c := startCluster(t, devnet.Layout{NodeCount: signerCount + 1, Timing: &timing, AdjustConfig: func(_ string, file *config.File) error {
		if file.Member == devnet.GetMemberName(index) {
			file.History.Retention = snapshot.GetMinRetention(timing).String()
		}
		return nil
	}})
	requests := make([]client.TransferRequest, transferCount)
	for offset := range requests {
		requests[offset] = newTransfer(0)
	}
	transfers, err := c.retryingClients[index].SubmitTransfers(newContext(t), requests, client.Options{Wait: true})
	requireNoError(t, err)
	c.waitForStatus(t, index, func(status client.StatusReport) bool { return status.History.FirstPosition == transferCount })
	c.killNodes(t, index)
	c.startNodes(t, index)
	if message := c.compareOwnResponses(t, index, transfers); message != "" {
		t.Fatalf("the intact node stopped: %s", message)
	}
	c.killNodes(t, index)
	intactCopy := filepath.Join(t.TempDir(), "copy")
	copyDirectory(t, intactCopy, c.Nodes[index].DataDirectory)
	names := findFilesByKind(t, intactCopy)

	for _, kind := range []string{"state/coverage", "state/archive/N.sst", "state/archive/MANIFEST-N"} {
		copyDirectory(t, c.Nodes[index].DataDirectory, intactCopy)
		corruptFile(t, c.getPath(index, names[kind]))
		c.startNodes(t, index)
		message := c.compareOwnResponses(t, index, transfers)
		devnettest.RequireText(t, message, c.getPath(index, names[kind]))
		c.followRecoveryStep(t, index, message)
		if message = c.compareOwnResponses(t, index, transfers); message != "" {
			t.Fatalf("%s: the node stopped again after the recovery step: %s", kind, message)
		}
		c.killNodes(t, index)
	}

	// The ledger does not depend on snapshots, so the node keeps running, and later ones replace them.
	copyDirectory(t, c.Nodes[index].DataDirectory, intactCopy)
	paths, _ := c.listChunks(t, index)
	for _, path := range paths {
		corruptFile(t, path)
	}
	if _, damagedCount := c.listChunks(t, index); damagedCount == 0 {
		t.Fatal("expected damaged snapshot chunks, actual none")
	}
	requireNoError(t, os.Remove(c.Nodes[index].LogFile))
	c.startNodes(t, index)
	if message := c.compareOwnResponses(t, index, transfers); message != "" {
		t.Fatalf("damaged snapshots stopped the node: %s", message)
	}
	devnettest.WaitUntil(t, "a new snapshot with intact chunks", func() bool {
		log, err := os.ReadFile(c.Nodes[index].LogFile)
		requireNoError(t, err)
		paths, damagedCount := c.listChunks(t, index)
		return strings.Contains(string(log), "took a snapshot") && len(paths) > 0 && damagedCount == 0
	})
}
