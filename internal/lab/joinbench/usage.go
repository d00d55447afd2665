package joinbench

import (
	"context"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/tools/devnet"
)

const (
	reportInterval = 15 * time.Second
	bytesPerMiB    = 1 << 20
	// ticksPerSecond is the unit of the CPU times in /proc.
	ticksPerSecond = 100
)

// processUsage is zero where /proc is absent.
type processUsage struct {
	residentMiB, peakResidentMiB int
	cpuSeconds                   float64
}

func readProcessUsage(pid int) (usage processUsage) {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	for line := range strings.Lines(string(status)) {
		var name string
		var sizeKiB int
		if _, err := fmt.Sscan(line, &name, &sizeKiB); err == nil && name == "VmRSS:" {
			usage.residentMiB = sizeKiB >> 10
		} else if name == "VmHWM:" {
			usage.peakResidentMiB = sizeKiB >> 10
		}
	}
	const userTimeField = 11 // Counted from the field after the command name.
	statistics, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	if fields := strings.Fields(string(statistics[strings.LastIndexByte(string(statistics), ')')+1:])); len(fields) > userTimeField+1 {
		var userTicks, systemTicks float64
		if _, err := fmt.Sscan(fields[userTimeField]+" "+fields[userTimeField+1], &userTicks, &systemTicks); err == nil {
			usage.cpuSeconds = (userTicks + systemTicks) / ticksPerSecond
		}
	}
	return usage
}

// sumFileSizes ignores the files that are deleted meanwhile.
func sumFileSizes(directory string, names ...string) (sizeBytes int64) {
	for _, name := range names {
		_ = filepath.WalkDir(filepath.Join(directory, name), func(_ string, entry fs.DirEntry, err error) error {
			if err == nil {
				if information, err := entry.Info(); err == nil {
					sizeBytes += information.Size()
				}
			}
			return nil
		})
	}
	return sizeBytes
}

// reportProgress prints the figures of member 0 until ctx ends.
func (r *run) reportProgress(ctx context.Context) {
	for startTime := time.Now(); devnet.Sleep(ctx, reportInterval) == nil; {
		status, err := r.clients[0].GetStatus(ctx)
		if err != nil {
			continue
		}
		directory, usage := r.cluster.Nodes[0].DataDirectory, readProcessUsage(r.cluster.GetPID(0))
		ownBytes := sumFileSizes(directory, "state/history", "state/archive")
		fmt.Fprintf(r.output, "%4.0f s: entries %d to %d; %s; memory %d MiB, CPU %.0f s; disk %d MiB and %d MiB of own entries\n", time.Since(startTime).Seconds(),
			status.History.FirstPosition, status.Checkpoint.LedgerSize, r.latencies.takeSummary(), usage.residentMiB, usage.cpuSeconds,
			(sumFileSizes(directory, ".")-ownBytes)/bytesPerMiB, ownBytes/bytesPerMiB)
	}
}
