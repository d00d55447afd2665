// Package diskmonitor watches a data directory: that it still exists, and that its disk has space. It
// also holds space in reserve, with which pruning can start on a full disk.
package diskmonitor

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	checkInterval = 250 * time.Millisecond
	// Space is low below lowSpaceBytes or 1 / lowSpaceDivisor of the disk, whichever is less.
	lowSpaceBytes   = 5 << 30
	lowSpaceDivisor = 10
	// The consumption of the last one to two trendWindows predicts whether the disk fills within warningHorizon.
	trendWindow    = time.Hour
	warningHorizon = 24 * time.Hour

	// The reserve file has allocated blocks and the size 0, so a backup copies none of them.
	reserveFileName = "reserve"
	// ReserveSizeBytes covers opening the stores and the pruning steps up to the first deleted segment.
	ReserveSizeBytes = 128 << 20
	// MinReserveSizeBytes covers only opening the stores, after which surplus files of the archive can be deleted.
	MinReserveSizeBytes = 16 << 20
)

// ErrRemoved reports that a watched path was deleted or replaced.
var ErrRemoved = errors.New("deleted or replaced while the node was running")

// ErrOnlyReserveLeft refuses a write after which the next start could not prune.
var ErrOnlyReserveLeft = errors.New("the disk has too little space beyond its reserve")

type sample struct {
	takenAt        time.Time
	availableBytes uint64
}

// Monitor watches one directory. Only GetWarning, IsSpaceCritical and CheckSpaceBeyondReserve may overlap with Run.
type Monitor struct {
	FS        vfs.FS
	Directory string
	Logger    *slog.Logger

	warning                  atomic.Pointer[string]
	olderSample, newerSample sample
	isReserveReleased        bool
	// isReserveReduced is set once the node runs on space that was its reserve.
	isReserveReduced bool
	hadMinReserve    bool
}

// GetWarning describes a lack of space, or returns "".
func (m *Monitor) GetWarning() string {
	if warning := m.warning.Load(); warning != nil {
		return *warning
	}
	return ""
}

// IsSpaceCritical reports whether the disk has too little space to hold the reserve and to run a node.
func (m *Monitor) IsSpaceCritical() bool {
	usage, err := m.FS.GetDiskUsage(m.Directory)
	return err == nil && usage.AvailBytes < 8*ReserveSizeBytes
}

// ReleaseReserve returns the reserved space, if any, to the file system until RestoreReserve.
func (m *Monitor) ReleaseReserve() error {
	path := filepath.Join(m.Directory, reserveFileName)
	information, err := m.FS.Stat(path)
	if errors.Is(err, os.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	// A failed allocation leaves a file that is empty, or nearly whole.
	if status, hasBlocks := information.Sys().(*syscall.Stat_t); hasBlocks {
		m.hadMinReserve = 512*status.Blocks/MinReserveSizeBytes == 1
	}
	m.isReserveReleased = true
	return m.FS.Remove(path)
}

// HadMinReserve reports whether the released reserve had only MinReserveSizeBytes.
func (m *Monitor) HadMinReserve() bool { return m.hadMinReserve }

// RestoreReserve allocates sizeBytes of a released reserve again, so that only pruning ever uses them. It fails if the disk is still full.
func (m *Monitor) RestoreReserve(sizeBytes int64) error {
	if !m.isReserveReleased {
		return nil
	}
	m.isReserveReleased, m.isReserveReduced = false, sizeBytes < ReserveSizeBytes
	return m.allocateReserve(sizeBytes)
}

// CheckSpaceBeyondReserve returns ErrOnlyReserveLeft if a file of ReserveSizeBytes would use the space of a released or reduced reserve.
func (m *Monitor) CheckSpaceBeyondReserve() error {
	if !m.isReserveReleased && !m.isReserveReduced {
		return nil
	}
	usage, err := m.FS.GetDiskUsage(m.Directory)
	if err == nil && usage.AvailBytes < 2*ReserveSizeBytes {
		return ErrOnlyReserveLeft
	}
	return err
}

// LimitReserveSize returns at most MinReserveSizeBytes if a reserve of neededBytes would leave the node no space to run.
func (m *Monitor) LimitReserveSize(neededBytes int64) int64 {
	if usage, err := m.FS.GetDiskUsage(m.Directory); err == nil && usage.AvailBytes < uint64(neededBytes)+2*MinReserveSizeBytes {
		return min(neededBytes, MinReserveSizeBytes)
	}
	return neededBytes
}

// selectReserveSize returns as much of neededBytes as the disk can spare.
func (m *Monitor) selectReserveSize(neededBytes int64) int64 {
	if !m.IsSpaceCritical() {
		return neededBytes
	} else if usage, err := m.FS.GetDiskUsage(m.Directory); err == nil && usage.AvailBytes >= 2*MinReserveSizeBytes {
		return min(neededBytes, MinReserveSizeBytes)
	}
	return 0
}

func (m *Monitor) allocateReserve(sizeBytes int64) error {
	if sizeBytes == 0 {
		return nil
	}
	file, err := m.FS.OpenReadWrite(filepath.Join(m.Directory, reserveFileName), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if err := errors.Join(file.Preallocate(0, sizeBytes), file.Close()); err != nil {
		return fmt.Errorf("reserve %d MiB in %s: %w", sizeBytes>>20, m.Directory, err)
	}
	return nil
}

// Run returns nil when ctx ends, or ErrRemoved once one of the directory's entries watchedNames is not
// the file that it was at the call. It enlarges the reserve to the result of getNeededBytes, as far as space allows.
func (m *Monitor) Run(ctx context.Context, watchedNames []string, getNeededBytes func() int64) error {
	originals := map[string]os.FileInfo{}
	ticker := time.NewTicker(checkInterval)
	defer ticker.Stop()
	for reservedBytes := int64(0); ; {
		for _, name := range watchedNames {
			if err := checkFileIsUnchanged(filepath.Join(m.Directory, name), originals); err != nil {
				return err
			}
		}
		m.updateWarning(time.Now())
		if sizeBytes := m.selectReserveSize(getNeededBytes()); sizeBytes > reservedBytes {
			reservedBytes = sizeBytes
			if err := m.allocateReserve(sizeBytes); err != nil {
				m.Logger.Warn("no space is reserved for pruning on a full disk", "error", err)
			}
		}
		select {
		case <-ctx.Done():
			return nil
		case <-ticker.C:
		}
	}
}

// checkFileIsUnchanged compares path with its element of originals, which the first call adds.
func checkFileIsUnchanged(path string, originals map[string]os.FileInfo) error {
	current, err := os.Stat(path)
	if originals[path] == nil {
		originals[path] = current
	}
	if errors.Is(err, os.ErrNotExist) || (err == nil && !os.SameFile(originals[path], current)) {
		return fmt.Errorf("%s was %w, so later writes would be lost; follow the runbook's steps for a lost disk", path, ErrRemoved)
	}
	return err
}

func (m *Monitor) updateWarning(now time.Time) {
	usage, err := m.FS.GetDiskUsage(m.Directory)
	if err != nil {
		m.warning.Store(new(fmt.Sprintf("the free space of %s is unknown: %v", m.Directory, err)))
		return
	}
	if now.Sub(m.newerSample.takenAt) >= trendWindow {
		m.olderSample, m.newerSample = m.newerSample, sample{now, usage.AvailBytes}
	}
	consumedBytes := float64(m.olderSample.availableBytes) - float64(usage.AvailBytes)
	predictedBytes := consumedBytes * warningHorizon.Seconds() / now.Sub(m.olderSample.takenAt).Seconds()
	var condition string
	switch {
	case usage.AvailBytes < min(lowSpaceBytes, usage.TotalBytes/lowSpaceDivisor):
		condition = "is nearly full"
	case predictedBytes > float64(usage.AvailBytes):
		condition = fmt.Sprintf("fills within %.0f hours at the current rate", warningHorizon.Hours())
	default:
		m.warning.Store(nil)
		return
	}
	m.warning.Store(new(fmt.Sprintf("the disk of %s %s, with %d MiB free: enlarge it, or shorten history.retention with history.archive = \"share\"", m.Directory, condition, usage.AvailBytes>>20)))
}
