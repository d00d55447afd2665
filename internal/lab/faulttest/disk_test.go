package faulttest

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
	"github.com/lindqvist-cooperative/ledger/internal/tools/devnet"
	"github.com/lindqvist-cooperative/ledger/internal/tools/devnet/devnettest"
)

// readFailure returns the error message of a node that has exited, and false while it runs.
func (c *cluster) readFailure(t *testing.T, index int) (string, bool) {
	t.Helper()
	if devnettest.IsRunning(c.GetPID(index)) {
		return "", false
	}
	requireNoError(t, c.KillNode(index))
	log, err := os.ReadFile(c.Nodes[index].LogFile)
	requireNoError(t, err)
	_, message, isFound := strings.Cut(string(log), "\nlindqvist: ")
	if !isFound {
		t.Fatalf("%s exited without an error message:\n%s", c.Nodes[index].Member, log[:min(len(log), 4000)])
	}
	requireNoError(t, os.Remove(c.Nodes[index].LogFile))
	return message, true
}

func (c *cluster) waitForFailure(t *testing.T, index int) (message string) {
	t.Helper()
	devnettest.WaitUntil(t, "the exit of "+c.Nodes[index].Member, func() (hasExited bool) {
		message, hasExited = c.readFailure(t, index)
		return hasExited
	})
	return message
}

// requireStopAndRecovery injects a fault, and requires that the node stops with the file and the
// recovery step, stops again if it is restarted too early, and works once the fault has ended.
func (c *cluster) requireStopAndRecovery(t *testing.T, index int, errno syscall.Errno, name string) {
	step := map[syscall.Errno]string{syscall.ENOSPC: "free space on the disk", syscall.EIO: "repair or replace the disk"}[errno]
	faultPath := filepath.Join(filepath.Dir(c.Nodes[index].DataDirectory), diskFaultFileName)
	injectFault := func(path string) {
		requireNoError(t, os.WriteFile(faultPath, fmt.Appendf(nil, "%d %q", errno, path), 0o600))
	}
	injectFault(c.getPath(index, name))
	devnettest.RequireText(t, c.waitForFailure(t, index), c.getPath(index, name), errno.Error(), step)
	injectFault(c.Nodes[index].DataDirectory)
	c.startNodes(t, index)
	devnettest.RequireText(t, c.waitForFailure(t, index), c.Nodes[index].DataDirectory, errno.Error(), step)
	requireNoError(t, os.Remove(faultPath))
	c.startNodes(t, index)
	c.waitForStatus(t, index, func(status client.StatusReport) bool {
		return isReady(status) && (index >= signerCount || isVoting(status))
	})
}

func TestFullDiskOrFailedFsyncStopsTheNodeAndLosesNothing(t *testing.T) {
	testtier.RequireFull(t)
	t.Parallel()
	const firstFaultyIndex = signerCount - 1
	faultsByNode := [][]diskFault{
		{{syscall.EIO, "votes"}, {syscall.ENOSPC, "votes"}, {syscall.ENOSPC, "blocks/log"}, {syscall.EIO, "blocks/log"}},
		{{syscall.EIO, "outbox/log"}, {syscall.ENOSPC, "outbox/log"}, {syscall.ENOSPC, "blocks/index"}, {syscall.ENOSPC, "state/heights"}},
		{{syscall.EIO, "state/chain"}, {syscall.ENOSPC, "state/chain"}, {syscall.ENOSPC, "state/history"}},
	}
	c := startCluster(t, devnet.Layout{NodeCount: firstFaultyIndex + len(faultsByNode)})
	l := c.startLoad(t)
	runConcurrently(t, len(faultsByNode), func(t *testing.T, offset int) {
		for _, fault := range faultsByNode[offset] {
			c.requireStopAndRecovery(t, firstFaultyIndex+offset, fault.errno, fault.pathPrefix)
		}
	})
	if l.stop(); t.Failed() {
		return
	}
	for index := range c.Nodes {
		l.requireAcknowledgedAreFinal(t, index)
	}
	l.requireEachPaysOnce(t)
}
