package faulttest

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
	"github.com/lindqvist-cooperative/ledger/internal/recovery/snapshot"
	"github.com/lindqvist-cooperative/ledger/internal/server/config"
	"github.com/lindqvist-cooperative/ledger/internal/storage/diskmonitor"
	"github.com/lindqvist-cooperative/ledger/internal/tools/devnet"
	"github.com/lindqvist-cooperative/ledger/internal/tools/devnet/devnettest"
)

// diskCapacityFileName is beside a node's configuration. If it exists at a start, it describes a boundedDisk.
const diskCapacityFileName = "disk-capacity"

// boundedDisk fails every write while directory occupies capacityBytes or more.
type boundedDisk struct {
	vfs.FS
	directory     string
	capacityBytes uint64
}

func limitCapacity(unbounded vfs.FS, capacityPath string) vfs.FS {
	var disk boundedDisk
	text, _ := os.ReadFile(capacityPath)
	if _, err := fmt.Sscanf(string(text), "%d %q", &disk.capacityBytes, &disk.directory); err != nil {
		return unbounded
	}
	disk.FS = errorfs.Wrap(unbounded, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		isWrite := operation.Kind == errorfs.OpFileWrite || operation.Kind == errorfs.OpFileWriteAt
		if isWrite && sumAllocatedBytes(disk.directory) >= disk.capacityBytes {
			return &os.PathError{Op: "write", Path: operation.Path, Err: syscall.ENOSPC}
		}
		return nil
	}))
	return disk
}

func (d boundedDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: d.capacityBytes, AvailBytes: d.capacityBytes - min(d.capacityBytes, sumAllocatedBytes(d.directory))}, nil
}

// sumAllocatedBytes skips the files that are deleted during the walk.
func sumAllocatedBytes(path string) (sizeBytes uint64) {
	_ = filepath.Walk(path, func(_ string, information fs.FileInfo, err error) error {
		if err == nil {
			sizeBytes += 512 * uint64(information.Sys().(*syscall.Stat_t).Blocks)
		}
		return nil
	})
	return sizeBytes
}

func TestShorterRetentionRecoversANodeWithAFullDisk(t *testing.T) {
	testtier.RequireFull(t)
	const index, longRetention = 3, "720h"
	timing := protocol.GetDefaultTiming()
	timing.MergeDepthMs, timing.EpochGraceMs = 4000, 4000
	timing.ArchiveKeeperCount = signerCount // No retention period frees a keeper's segments. This member alone is no keeper of the first.
	c := startCluster(t, devnet.Layout{NodeCount: signerCount + 1, Timing: &timing, AdjustConfig: func(_ string, file *config.File) error {
		file.History.Retention, file.History.Archive = longRetention, config.ArchiveShare
		return nil
	}})
	for sumAllocatedBytes(c.getPath(index, "reserve")) < diskmonitor.ReserveSizeBytes {
		requests := make([]client.TransferRequest, 4000)
		for offset := range requests {
			requests[offset] = newTransfer(0)
			requests[offset].Memo = strings.Repeat("m", 1900)
		}
		_, err := c.retryingClients[index].SubmitTransfers(newContext(t), requests, client.Options{Wait: true})
		requireNoError(t, err)
		if sizeBytes := sumAllocatedBytes(c.getPath(index, "blocks")); sizeBytes > 2*diskmonitor.ReserveSizeBytes {
			t.Fatalf("expected a reserve beside %d bytes of blocks, actual none", sizeBytes)
		}
	}
	// Pruning ends at the savepoint. This little data causes none, but a start without one writes one.
	loadEnd := time.Now()
	c.waitForStatus(t, index, func(status client.StatusReport) bool {
		return status.Checkpoint.Time.Sub(loadEnd) > 2*snapshot.GetMinRetention(timing)
	})
	c.killNodes(t, index)
	requireNoError(t, os.Remove(c.getPath(index, "state/savepoint")))
	c.startNodes(t, index)
	c.waitForStatus(t, index, isReady)
	c.killNodes(t, index)

	// A start frees Pebble's preallocated logs, so the capacity is below the current use.
	directory := c.Nodes[index].DataDirectory
	capacity := fmt.Appendf(nil, "%d %q", sumAllocatedBytes(directory)-16<<20, directory)
	requireNoError(t, os.WriteFile(filepath.Join(filepath.Dir(directory), diskCapacityFileName), capacity, 0o600))
	c.startNodes(t, index)
	devnettest.RequireText(t, c.waitForFailure(t, index), "shorten history.retention")

	configPath := filepath.Join(filepath.Dir(directory), "node.toml")
	text, err := os.ReadFile(configPath)
	requireNoError(t, err)
	requireNoError(t, os.WriteFile(configPath, []byte(strings.ReplaceAll(string(text), longRetention, snapshot.GetMinRetention(timing).String())), 0o600))
	c.startNodes(t, index)
	devnettest.WaitUntil(t, "the deletion of the first block segment", func() bool {
		_, err := os.Stat(c.getPath(index, "blocks/log/0000000001.log"))
		return errors.Is(err, os.ErrNotExist)
	})
	c.sendTransfer(t, index, 0)
}
