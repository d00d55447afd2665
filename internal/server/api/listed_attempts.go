package api

import (
	"errors"
	"slices"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/platform/storage/statestore"
	"github.com/lindqvist-cooperative/ledger/internal/platform/storage/statestore/memberhistory"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/replica/outbox"
)

// lastPositions caches, for one page, the position of each ID's deciding entry. Resolving an ID takes time in proportion to its attempts.
type lastPositions map[protocol.OperationKey]*uint64

// findLastPosition returns nil for an ID without an entry.
func (s *server) findLastPosition(key protocol.OperationKey, cache lastPositions) (*uint64, error) {
	if position, isCached := cache[key]; isCached {
		return position, nil
	}
	resolution, err := s.Store.ResolveID(key)
	if err != nil || resolution.Entry.Operation == nil {
		return nil, err
	}
	cache[key] = new(resolution.Entry.Position)
	return cache[key], nil
}

// resolveRow returns the row of a listing or search for entry, which is one of the member's history below ledgerSize.
// An entry that moved money is always its own row. An unpaid one is only if the look-up of its ID gives it. Otherwise
// the ID's last entry below ledgerSize stands for the state of the look-up, and its other entries have no row.
func (s *server) resolveRow(entry ledger.Entry, ledgerSize uint64, cache lastPositions) (row outbox.State, hasRow bool, _ error) {
	row, key := outbox.NewFinalState(entry), entry.Operation.GetKey()
	if s.mayBePaid(row) {
		return row, true, nil
	}
	last, err := s.findLastPosition(key, cache)
	if err != nil || (last != nil && *last != entry.Position && *last < ledgerSize) {
		return row, false, err
	}
	current, err := s.findState(key)
	problem, _ := errors.AsType[*client.Problem](err)
	isPruned := statestore.IsPruned(err) || (problem != nil && problem.Code == client.CodeHistoryPruned)
	// A node may lack later entries of another member's ID, and know at most their positions. Outside its gaps, the member's history has all that pay the member.
	if isPruned && key.Member != s.Self && !slices.ContainsFunc(s.Store.GetCoverage().Gaps, func(gap statestore.Gap) bool { return gap.EndPosition > entry.Position }) {
		resolution, err := s.Store.ResolveID(key)
		return row, err == nil && max(resolution.MissingEntry, resolution.MissingMarker) <= entry.ConvertToPredecessor(), err
	}
	// The ledger of a removed member never becomes current, and no later attempt can pay the member.
	if errors.Is(err, outbox.ErrNotCurrent) && s.isRemoved() {
		return row, true, nil
	}
	return current, err == nil, err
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
func (l *transferListing) addHistoryEntry(entry ledger.Entry, cache lastPositions) (err error) {
	if entry.Operation.Kind.IsDecision() {
		link, _ := entry.Operation.DecodeLink() // Execution decoded it.
		if entry, err = l.Store.ReadOwnEntry(link.Position); err != nil {
			return err
		}
	}
	row, hasRow, err := l.resolveRow(entry, l.head.Checkpoint.LedgerSize, cache)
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
