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
	"github.com/stretchr/testify/require"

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
	// No retention period frees a keeper's segments. Only this signer and the secondary node, which has no role, are no keepers of the first.
	const signer, keeper, plain, longRetention = signerCount - 1, signerCount, signerCount + 1, "720h"
	timing := protocol.GetDefaultTiming()
	timing.MergeDepthMs, timing.EpochGraceMs, timing.ArchiveKeeperCount = 4000, 4000, signerCount
	c := startCluster(t, devnet.Layout{NodeCount: keeper + 1, SecondaryCount: 1, Timing: &timing, AdjustConfig: func(_ string, file *config.File) error {
		file.History.Retention, file.History.Archive = longRetention, config.ArchiveAll
		return nil
	}})
	c.payUntilReserved(t, plain, signer)
	loadEnd := time.Now()
	c.waitForKeepers(t, keeper)
	for _, index := range []int{plain, signer} {
		c.waitForStatus(t, index, func(status client.StatusReport) bool {
			return status.Checkpoint.Time.Sub(loadEnd) > 2*snapshot.GetMinRetention(timing)
		})
		c.fillDisk(t, index)
		c.startNodes(t, index)
		devnettest.RequireText(t, c.waitForFailure(t, index), "shorten history.retention")

		c.shortenRetention(t, index, timing)
		firstSegmentPath := c.getPath(index, "blocks/log/0000000001.log")
		if index == signer { // Its earlier runs saw a confirmation, but only a current one counts. It must not spend its reserve on copies either.
			c.killNodes(t, 0, keeper)
			c.startNodes(t, index)
			devnettest.RequireText(t, c.waitForFailure(t, index), "free space on the disk")
			require.FileExists(t, firstSegmentPath)
			require.Less(t, sumAllocatedBytes(c.getPath(index, "archive")), uint64(1<<20))
			c.startNodes(t, 0, keeper)
			c.waitForStatus(t, 0, isReady)
			c.waitForStatus(t, keeper, isReady)
		}
		c.startNodes(t, index)
		devnettest.WaitUntil(t, "the deletion of the first block segment", func() bool {
			_, err := os.Stat(firstSegmentPath)
			return errors.Is(err, os.ErrNotExist)
		})
		c.sendTransfer(t, index, 1)
	}
}

func TestKeeperOfOnlyLaterSegmentsStartsOnAFullDisk(t *testing.T) {
	testtier.RequireFull(t)
	const signer = signerCount - 1 // It is no keeper of the first segment. A pruning step spans several.
	timing := protocol.GetDefaultTiming()
	timing.MergeDepthMs, timing.EpochGraceMs, timing.ArchiveKeeperCount, timing.ArchiveSegmentEntries = 4000, 4000, signerCount, 4096
	c := startCluster(t, devnet.Layout{NodeCount: signerCount + 1, Timing: &timing})
	c.payUntilReserved(t, signer, signer)
	loadEnd := time.Now()
	c.waitForKeepers(t, 0)
	c.waitForStatus(t, signer, func(status client.StatusReport) bool {
		return status.Checkpoint.Time.Sub(loadEnd) > 2*snapshot.GetMinRetention(timing)
	})
	c.fillDisk(t, signer)
	c.shortenRetention(t, signer, timing)
	c.startNodes(t, signer)
	c.waitForStatus(t, signer, isReady)
	c.sendTransfer(t, signer, 1)
}

// payUntilReserved stores so much history that the nodes with the indexes payer and signer have their whole reserves.
func (c *cluster) payUntilReserved(t *testing.T, payer, signer int) {
	for min(sumAllocatedBytes(c.getPath(payer, "reserve")), sumAllocatedBytes(c.getPath(signer, "reserve"))) < diskmonitor.ReserveSizeBytes {
		requests := make([]client.TransferRequest, 4000)
		for offset := range requests {
			requests[offset] = newTransfer(1)
			requests[offset].Memo = strings.Repeat("m", 1900)
		}
		_, err := c.retryingClients[payer].SubmitTransfers(newContext(t), requests, client.Options{Wait: true})
		requireNoError(t, err)
		if sizeBytes := sumAllocatedBytes(c.getPath(payer, "blocks")); sizeBytes > 2*diskmonitor.ReserveSizeBytes {
			t.Fatalf("expected a reserve beside %d bytes of blocks, actual none", sizeBytes)
		}
	}
}

// shortenRetention configures the node with index as the error of a full disk advises.
func (c *cluster) shortenRetention(t *testing.T, index int, timing protocol.Timing) {
	configPath := filepath.Join(filepath.Dir(c.Nodes[index].DataDirectory), "node.toml")
	file, err := config.ReadFile(configPath)
	requireNoError(t, err)
	file.History.Retention, file.History.Archive = snapshot.GetMinRetention(timing).String(), config.ArchiveShare
	text, err := file.Encode()
	requireNoError(t, errors.Join(err, os.WriteFile(configPath, text, 0o600)))
}

// fillDisk stops the node with index, and gives it a disk that its data exceeds.
func (c *cluster) fillDisk(t *testing.T, index int) {
	// Pruning ends at the savepoint. This little data causes none, but a start without one writes one.
	c.killNodes(t, index)
	requireNoError(t, os.Remove(c.getPath(index, "state/savepoint")))
	c.startNodes(t, index)
	c.waitForStatus(t, index, isReady)
	c.killNodes(t, index)

	// A start frees Pebble's preallocated logs, so the capacity is below the current use.
	directory := c.Nodes[index].DataDirectory
	capacity := fmt.Appendf(nil, "%d %q", sumAllocatedBytes(directory)-16<<20, directory)
	requireNoError(t, os.WriteFile(filepath.Join(filepath.Dir(directory), diskCapacityFileName), capacity, 0o600))
}
