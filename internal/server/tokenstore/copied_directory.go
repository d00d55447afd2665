package tokenstore

import "github.com/lindqvist-cooperative/ledger/internal/storage/durablefile"

// A copy of the directory lacks the payments and declines since it was taken, so neither its daily sums nor its
// approvals may be used. The usage file names the directory in which it was written, which identifies a copy.

// isCopy reports whether usage was written in another directory. Release 0.2.0 recorded none.
func (s *Store) isCopy(usage usageState) bool {
	return usage.DirectoryID != "" && !durablefile.HasFileID(s.config.Directory, usage.DirectoryID)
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
