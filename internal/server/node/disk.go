package node

import (
	"context"
	"fmt"

	"github.com/lindqvist-cooperative/ledger/internal/storage/diskmonitor"
)

// From minReservedEntryCount entries on, a node may have files of the archive that are worth deleting.
const minReservedEntryCount = 1 << 12

// openDiskMonitor releases the reserve of a full disk for the pruning in openSnapshots.
func (n *node) openDiskMonitor() error {
	n.disk = &diskmonitor.Monitor{FS: n.fileSystem, Directory: n.DataDirectory, Logger: n.Logger}
	if n.History.Retention == 0 || !n.disk.IsSpaceCritical() {
		return nil
	}
	return n.disk.ReleaseReserve()
}

func (n *node) runDiskMonitor(ctx context.Context) error {
	return n.disk.Run(ctx, []string{lockFileName, blocksDirectoryName, stateDirectoryName, outboxDirectoryName}, n.getReserveSizeBytes)
}

// getReserveSizeBytes returns the space that a start on a full disk needs to delete what the node can.
func (n *node) getReserveSizeBytes() int64 {
	switch {
	case n.blocks.HasSealedSegment():
		return diskmonitor.ReserveSizeBytes
	case n.state.GetHead().Checkpoint.LedgerSize >= minReservedEntryCount:
		return diskmonitor.MinReserveSizeBytes
	}
	return 0
}

// checkIsRunning returns context.Canceled once the node is asked to stop.
func (n *node) checkIsRunning() error {
	select {
	case <-n.done:
		return context.Canceled
	default:
		return nil
	}
}

// listStorageWarnings returns what threatens or limits the stored history.
func (n *node) listStorageWarnings() (warnings []string) {
	if warning := n.disk.GetWarning(); warning != "" {
		warnings = append(warnings, warning)
	}
	warnings = append(warnings, n.archive.ListWarnings()...)
	if warning := n.snapshots.GetUnattestedWarning(); warning != "" {
		warnings = append(warnings, warning)
	}
	if err := n.snapshots.GetPruningError(); err != nil {
		warnings = append(warnings, fmt.Sprintf("history beyond the retention period is not being deleted: %v", err))
	}
	if count := n.state.GetCoverage().CountGapEntries(); count > 0 {
		warning := fmt.Sprintf("this member's history has a gap of %d ledger entries that a snapshot skipped or a backup cannot prove: "+
			"until the node has fetched them from another member, its statements and events are incomplete", count)
		if n.state.CheckIDCoverage(n.member) != nil {
			warning += ", and it cannot tell whether an ID was paid, so it refuses files and undated IDs, and by default all IDs if the gap precedes protocol version 4"
		}
		if n.backfill.GetStatus().IsStalled {
			warning += "; the backfill is stalled, because no reachable node supplies the missing entries: bring such a node online, or run lindqvist restore --fill-gaps"
		}
		warnings = append(warnings, warning)
	}
	if err := n.state.CheckReferences(); err != nil {
		warnings = append(warnings, fmt.Sprintf("searches, payment files and returns get 503: %v", err))
	}
	for _, disputed := range n.state.GetDisputedRanges() {
		warnings = append(warnings, fmt.Sprintf("the backfill of the positions %d to %d could not confirm their times, so the times of this member's entries there may be wrong",
			disputed.FirstPosition, disputed.EndPosition-1))
	}
	return warnings
}
