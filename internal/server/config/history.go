package config

import (
	"fmt"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/recovery/snapshot"
)

// RetainAll is the value of history.retention that keeps all history.
const RetainAll = "forever"

// The values of history.archive.
const (
	ArchiveAll   = "all"
	ArchiveShare = "share"
)

// resolveArchive reports whether the node keeps only its share of the archive.
func (r *resolver) resolveArchive(f *File) bool {
	if f.History.Archive != ArchiveAll && f.History.Archive != ArchiveShare {
		r.recordError("history.archive", fmt.Errorf("%q is neither %q nor %q", f.History.Archive, ArchiveAll, ArchiveShare))
	}
	return f.History.Archive == ArchiveShare
}

// resolveHistory validates the history section. genesis is nil if it could not be read.
func (r *resolver) resolveHistory(f *File, genesis *protocol.Genesis) snapshot.Settings {
	settings := snapshot.Settings{MaxReplayEntryCount: f.History.MaxReplayEntries}
	if f.History.AcceptedSnapshot != "" {
		if err := settings.AcceptedManifest.UnmarshalText([]byte(f.History.AcceptedSnapshot)); err != nil {
			r.recordError("history.accepted_snapshot", err)
		}
	}
	if f.History.Retention == RetainAll || genesis == nil {
		return settings
	}
	var err error
	minRetention := snapshot.GetMinRetention(genesis.Timing)
	if settings.Retention, err = time.ParseDuration(f.History.Retention); err != nil || settings.Retention < minRetention {
		r.recordError("history.retention", fmt.Errorf("%q is neither %q nor a duration of at least %s, such as \"720h\"", f.History.Retention, RetainAll, minRetention))
	}
	return settings
}

// resolveIDFilterLimit returns history.max_id_filter_mib in bytes.
func (r *resolver) resolveIDFilterLimit(f *File) int {
	const minMiB, maxMiB = 64, 1 << 20
	limitMiB := f.History.MaxIDFilterMiB
	if limitMiB < minMiB || limitMiB > maxMiB {
		r.recordError("history.max_id_filter_mib", fmt.Errorf("%d is outside the range %d to %d", limitMiB, minMiB, maxMiB))
	}
	return limitMiB << 20
}
