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

// idStates caches, for one page, the state of each ID. Finding it takes time in proportion to the ID's attempts before protocol version 4.
type idStates map[protocol.OperationKey]outbox.State

// resolveRow returns the row of a listing or search for entry, which is one of the member's history. An unpaid entry
// before protocol version 4 has none if another attempt followed it. For another member's ID, only the attempts in the
// member's history count, because a node need not hold the others.
func (s *queryService) resolveRow(entry ledger.Entry, cache idStates) (row outbox.State, hasRow bool, err error) {
	row = outbox.NewEventState(entry)
	key := row.Operation.GetKey()
	if s.mayBePaid(row) {
		return row, true, nil
	}
	current, isCached := cache[key]
	if !isCached {
		current, err = s.findState(key)
	}
	if isHistoryPruned(err) && key.Member != s.Self && !s.hasGapAfter(entry.Position) {
		hasRow, err = s.Store.IsDecidingOwnEntry(entry)
		return row, hasRow, err
	}
	if errors.Is(err, outbox.ErrNotCurrent) && s.isRemoved() {
		current, _, err = s.findStateAtRemoval(key)
	}
	if err != nil {
		return row, false, err
	}
	cache[key] = current
	hasRow = current.Status == row.Status && current.Position == row.Position && current.Marker == row.Marker
	isMarker := current.Status == outbox.StatusExpired && !current.HasPosition()
	isOwnAttempt := current.Operation != nil && !isMarker && current.Outcome != protocol.OutcomeCancelled && memberhistory.IsParty(s.Self, current.Operation)
	if hasRow || key.Member == s.Self || isOwnAttempt {
		return current, hasRow, nil
	}
	row.IsSuperseded = true
	hasRow, err = s.Store.IsDecidingOwnEntry(entry)
	return row, hasRow, err
}

// findStateAtRemoval returns the last attempt of key that has an entry or an expiry marker. At a removed member it replaces
// a look-up that fails with outbox.ErrNotCurrent: that ledger never becomes current, and no later attempt can pay the member.
func (s *queryService) findStateAtRemoval(key protocol.OperationKey) (state outbox.State, isFound bool, _ error) {
	resolution, err := s.Store.ResolveID(key)
	state = outbox.DecideState(&resolution)
	return state, err == nil && state.Operation != nil, err
}

// isHistoryPruned reports whether lookupErr, a result of findState, is due to missing history.
func isHistoryPruned(lookupErr error) bool {
	problem, _ := errors.AsType[*client.Problem](lookupErr)
	return statestore.IsPruned(lookupErr) || (problem != nil && problem.Code == client.CodeHistoryPruned)
}

func (s *queryService) hasGapAfter(position uint64) bool {
	return slices.ContainsFunc(s.Store.GetCoverage().Gaps, func(gap statestore.Gap) bool { return gap.EndPosition > position })
}

func (s *queryService) isRemoved() bool {
	members := s.Store.GetHead().Configuration.Members
	return int(s.Self) < len(members) && members[s.Self].State == protocol.MemberRemoved
}

// isOwnOutcomeUndetermined reports whether lookupErr hides the outcome of an ID whose debtor or known creditor is the member.
func (s *queryService) isOwnOutcomeUndetermined(key protocol.OperationKey, lookupErr error) bool {
	if !errors.Is(lookupErr, outbox.ErrUndetermined) || (key.Member != s.Self && s.isRemoved()) {
		return false
	}
	resolution, err := s.Store.ResolveID(key)
	return key.Member == s.Self || err != nil || slices.ContainsFunc([]ledger.Entry{resolution.Entry, resolution.Marker}, func(entry ledger.Entry) bool {
		return entry.Operation != nil && memberhistory.IsParty(s.Self, outbox.NewEventState(entry).Operation)
	})
}

// addHistoryEntry adds entry, or the transfer that it decides, unless another attempt of that ID supersedes it. A cancellation has
// no row, since it holds its transfer only if it went through the node that had that.
func (l *transferListing) addHistoryEntry(entry ledger.Entry, cache idStates) (err error) {
	if entry.Operation.Kind == protocol.KindCancellation {
		return nil
	}
	if entry.Operation.Kind.IsDecision() {
		link, _ := entry.Operation.DecodeLink() // Execution decoded it.
		if entry, err = l.Store.ReadOwnEntry(link.Position); err != nil {
			return err
		}
	}
	row, hasRow, err := l.resolveRow(entry, cache)
	if errors.Is(err, outbox.ErrAnnounced) || errors.Is(err, outbox.ErrOutdatedSignature) { // A later attempt follows it.
		return nil
	}
	if errors.Is(err, outbox.ErrNotCurrent) {
		l.undetermined = append(l.undetermined, client.TransferKey{Debtor: l.getMemberName(entry.Operation.Member), ID: entry.Operation.ID.String()})
		return nil
	}
	if hasRow {
		l.states = append(l.states, row)
	}
	return err
}
