package api

import (
	"errors"
	"slices"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/replica/outbox"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore/memberhistory"
)

// lastEntries caches, for one page, each ID's deciding entry. Resolving an ID takes time in proportion to its attempts.
type lastEntries map[protocol.OperationKey]ledger.Entry

// findLastEntry returns no Operation for an ID without an entry.
func (s *server) findLastEntry(key protocol.OperationKey, cache lastEntries) (ledger.Entry, error) {
	if entry, isCached := cache[key]; isCached {
		return entry, nil
	}
	resolution, err := s.Store.ResolveID(key)
	if err == nil && resolution.Entry.Operation != nil {
		cache[key] = resolution.Entry
	}
	return resolution.Entry, err
}

// resolveRow returns the row of a listing or search for entry, which is one of the member's history below ledgerSize.
// An entry that moved money is always its own row. An unpaid one is only if the look-up of its ID gives it. Otherwise
// the ID's last entry below ledgerSize stands for the state of the look-up, and its other entries have no row.
func (s *server) resolveRow(entry ledger.Entry, ledgerSize uint64, cache lastEntries) (row outbox.State, hasRow bool, _ error) {
	row, key := outbox.NewFinalState(entry), entry.Operation.GetKey()
	if s.mayBePaid(row) {
		return row, true, nil
	}
	last, err := s.findLastEntry(key, cache)
	if err != nil || (last.Operation != nil && last.Position != entry.Position && last.Position < ledgerSize) {
		return row, false, err
	}
	current, err := s.findState(key)
	// A node may lack later entries of another member's ID, and know at most their positions. Outside its gaps, the member's history has all that pay the member.
	if isHistoryPruned(err) && key.Member != s.Self && !s.hasGapAfter(entry.Position) {
		resolution, err := s.Store.ResolveID(key)
		return row, err == nil && max(resolution.MissingEntry, resolution.MissingMarker) <= entry.ConvertToPredecessor(), err
	}
	if errors.Is(err, outbox.ErrNotCurrent) && s.isRemoved() {
		return s.findStateAtRemoval(key)
	}
	return current, err == nil, err
}

// findStateAtRemoval returns the last attempt of key that has an entry or an expiry marker. At a removed member it replaces
// a look-up that fails with outbox.ErrNotCurrent: that ledger never becomes current, and no later attempt can pay the member.
func (s *server) findStateAtRemoval(key protocol.OperationKey) (state outbox.State, isFound bool, _ error) {
	resolution, err := s.Store.ResolveID(key)
	last := resolution.Entry
	if marker := resolution.Marker; marker.ConvertToPredecessor() > last.ConvertToPredecessor() && marker.Operation.DecodeExpiredAttempt() != nil {
		last = marker
	}
	if err != nil || last.Operation == nil {
		return state, false, err
	}
	return outbox.NewEventState(last), true, nil
}

// isHistoryPruned reports whether lookupErr, a result of findState, is due to missing history.
func isHistoryPruned(lookupErr error) bool {
	problem, _ := errors.AsType[*client.Problem](lookupErr)
	return statestore.IsPruned(lookupErr) || (problem != nil && problem.Code == client.CodeHistoryPruned)
}

func (s *server) hasGapAfter(position uint64) bool {
	return slices.ContainsFunc(s.Store.GetCoverage().Gaps, func(gap statestore.Gap) bool { return gap.EndPosition > position })
}

func (s *server) isRemoved() bool {
	members := s.Store.GetHead().Configuration.Members
	return int(s.Self) < len(members) && members[s.Self].State == protocol.MemberRemoved
}

// isOwnOutcomeUndetermined reports whether lookupErr hides the outcome of an ID whose debtor or known creditor is the member.
func (s *server) isOwnOutcomeUndetermined(key protocol.OperationKey, lookupErr error) bool {
	if !errors.Is(lookupErr, outbox.ErrUndetermined) || (key.Member != s.Self && s.isRemoved()) {
		return false
	}
	resolution, err := s.Store.ResolveID(key)
	return key.Member == s.Self || err != nil || slices.ContainsFunc([]ledger.Entry{resolution.Entry, resolution.Marker}, func(entry ledger.Entry) bool {
		return entry.Operation != nil && memberhistory.IsParty(s.Self, outbox.NewEventState(entry).Operation)
	})
}

// addHistoryEntry adds entry, or the transfer that it decides, unless another attempt of that ID supersedes it.
func (l *transferListing) addHistoryEntry(entry ledger.Entry, cache lastEntries) (err error) {
	if entry.Operation.Kind.IsDecision() {
		link, _ := entry.Operation.DecodeLink() // Execution decoded it.
		if entry, err = l.Store.ReadOwnEntry(link.Position); err != nil {
			return err
		}
	}
	row, hasRow, err := l.resolvePaymentRow(entry, l.head.Checkpoint.LedgerSize, cache)
	if errors.Is(err, outbox.ErrAnnounced) || errors.Is(err, outbox.ErrUnconfirmedExpiry) { // A later attempt follows it.
		return nil
	}
	if errors.Is(err, outbox.ErrNotCurrent) {
		l.undetermined = append(l.undetermined, client.TransferKey{Debtor: l.getMemberName(entry.Operation.Member), ID: entry.Operation.ID.String()})
		return nil
	}
	if hasRow && row.Status.HasPosition() && row.Position == entry.Position {
		l.states = append(l.states, row)
	}
	return err
}
