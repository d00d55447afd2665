package tokenstore

import (
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/storage/durablefile"
)

// A copy of the directory lacks the payments and declines since it was taken, so neither its daily sums nor its
// approvals may be used. The usage file names the directory in which it was written, which identifies a copy.

// isCopy reports whether usage was written in another directory. Release 0.2.0 recorded none.
func (s *Store) isCopy(usage usageState) bool {
	return usage.DirectoryID != "" && !durablefile.HasFileID(s.config.Directory, usage.DirectoryID)
}

// isOverwrittenFile reports whether usage was written to another file than the one that has it, as after cp -a into the directory.
func (s *Store) isOverwrittenFile(usage usageState) bool {
	return usage.FileID != "" && !durablefile.HasFileID(s.usageFile.getPath(), usage.FileID)
}

// getRestoreTimeLocked returns the time from which the store has every token and every use of an approval at this node.
func (s *Store) getRestoreTimeLocked() time.Time {
	if s.overwriteTime.After(s.startTime) {
		return s.overwriteTime
	}
	return s.startTime
}

// ResolveOverwrite treats today's limits as spent if the usage file was overwritten and mayLackCharges reports true. Otherwise the
// ledger and the outbox have every charge that the file lacks. The node's ledger must be current.
func (s *Store) ResolveOverwrite(mayLackCharges func() bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.isOverwritten {
		return
	}
	s.isOverwritten = false
	s.usageFile.version.Add(1)
	tokens := *s.tokensByHash.Load()
	for key, current := range s.usages {
		if token := tokens[key.Token]; token != nil && mayLackCharges() {
			current.advanceDay(getDay(s.config.GetLedgerTime()))
			current.spent, current.isRecounting = token.findLimit(key.Currency).Daily, true
		}
	}
}

// resetApprovals durably requires a new decision for every approved payment. Another node of the member
// that has the decision sends it again. Any approval may have been used since the copy.
func (s *Store) resetApprovals() error {
	for _, approval := range s.ListApprovals() {
		if approval.Decision == Approved {
			s.deleteApprovalLocked(approval)
			approval.Decision, approval.DecidedBy = Waiting, ""
		}
		approval.IsUntracked = true
		s.mergeApprovalLocked(approval)
	}
	return s.stateFile.syncChanges()
}
