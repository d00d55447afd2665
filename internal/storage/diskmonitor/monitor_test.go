package diskmonitor

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

type sizedFS struct {
	vfs.FS
	availableBytes uint64
}

func (fs *sizedFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: fs.availableBytes, TotalBytes: 1 << 40}, nil
}

func TestWarningPrecedesAFullDisk(t *testing.T) {
	fs, startTime := &sizedFS{}, time.Now()
	monitor := Monitor{FS: fs}
	for hour, step := range []struct {
		availableGiB uint64
		expected     string
	}{{500, ""}, {490, ""}, {460, "fills within 24 hours"}, {459, ""}, {4, "nearly full"}, {4, "nearly full"}, {300, ""}} {
		fs.availableBytes = step.availableGiB << 30
		monitor.updateWarning(startTime.Add(time.Duration(hour) * time.Hour))
		if actual := monitor.GetWarning(); !strings.Contains(actual, step.expected) || (actual == "") != (step.expected == "") {
			t.Errorf("hour %d: expected warning %q, actual %q", hour, step.expected, actual)
		}
	}
}

func TestReplacedEntryEndsTheMonitor(t *testing.T) {
	monitor := Monitor{FS: vfs.Default, Directory: t.TempDir()}
	path := filepath.Join(monitor.Directory, "state")
	setupErr := os.Mkdir(path, 0o700)
	err := monitor.Run(t.Context(), []string{"state"}, func() int64 {
		setupErr = errors.Join(setupErr, os.Rename(path, path+".old"), os.Mkdir(path, 0o700))
		return 0
	})
	if setupErr != nil || !errors.Is(err, ErrRemoved) {
		t.Fatalf("expected ErrRemoved, actual %v with setup error %v", err, setupErr)
	}
}

func TestReserveOccupiesSpaceUntilItIsReleased(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("vfs preallocates only on Linux")
	}
	fs := &sizedFS{FS: vfs.Default}
	monitor := Monitor{FS: fs, Directory: t.TempDir(), Logger: slog.Default()}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	requireReserve := func(expected bool, err error) {
		t.Helper()
		var status syscall.Stat_t
		statErr := syscall.Stat(filepath.Join(monitor.Directory, reserveFileName), &status)
		if actual := statErr == nil && status.Blocks*512 >= ReserveSizeBytes && status.Size == 0; err != nil || actual != expected {
			t.Fatalf("has a reserve: expected %t, actual %t with error %v", expected, actual, err)
		}
	}
	requireReserve(false, monitor.Run(ctx, nil, func() int64 { return ReserveSizeBytes }))
	requireReserve(false, errors.Join(monitor.ReleaseReserve(), monitor.RestoreReserve(ReserveSizeBytes)))
	fs.availableBytes = 1 << 40
	requireReserve(false, monitor.Run(ctx, nil, func() int64 { return 0 }))
	requireReserve(true, monitor.Run(ctx, nil, func() int64 { return ReserveSizeBytes }))
	requireReserve(false, monitor.ReleaseReserve())
	requireReserve(true, monitor.RestoreReserve(ReserveSizeBytes))
}

func TestNearlyFullDiskHasTheMinimumReserve(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("vfs preallocates only on Linux")
	}
	monitor := Monitor{FS: &sizedFS{FS: vfs.Default, availableBytes: ReserveSizeBytes}, Directory: t.TempDir(), Logger: slog.Default()}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	requireMinimum := func(err error) {
		t.Helper()
		var status syscall.Stat_t
		err = errors.Join(err, syscall.Stat(filepath.Join(monitor.Directory, reserveFileName), &status))
		if sizeBytes := status.Blocks * 512; err != nil || sizeBytes < MinReserveSizeBytes || sizeBytes >= 2*MinReserveSizeBytes {
			t.Fatalf("expected a reserve of %d bytes, actual %d with error %v", MinReserveSizeBytes, sizeBytes, err)
		}
	}
	requireMinimum(monitor.Run(ctx, nil, func() int64 { return ReserveSizeBytes }))
	requireMinimum(errors.Join(monitor.ReleaseReserve(), monitor.RestoreReserve(monitor.LimitReserveSize(ReserveSizeBytes))))
	if !monitor.HadMinReserve() {
		t.Error("expected HadMinReserve after the release of the minimum reserve")
	}
	if err := monitor.CheckSpaceBeyondReserve(); !errors.Is(err, ErrOnlyReserveLeft) {
		t.Fatalf("expected ErrOnlyReserveLeft for a copy into a reduced reserve, actual %v", err)
	}
}
