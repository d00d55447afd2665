package statestore

import (
	"errors"
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// maxEarlierEntryCount bounds the entries that one look-up reads by following the positions that they name.
const maxEarlierEntryCount = 64

// ResolveID returns what the final ledger holds about the ID of key: its deciding entries, their proven absence, or
// that the store cannot tell. Missing history is no error.
func (s *Store) ResolveID(key protocol.OperationKey) (ledger.IDResolution, error) {
	// The coverage precedes the search, because the backfill adds entries before it shortens a gap.
	isOwnMember := key.Member == s.config.Self
	uncovered := s.GetCoverage().findUncoveredIDs(isOwnMember)
	resolution := ledger.IDResolution{Key: key}
	missingEntry, err := s.addKeyEntries(&resolution, key)
	if err != nil || resolution.IsApplied() {
		return resolution, err
	}
	missingMarker, err := s.addKeyEntries(&resolution, key.ToggleExpiryMarker())
	// In protocol version 1, no attempt can follow any entry.
	isLast := resolution.IsConsumed() || (resolution.Entry.Operation != nil && !s.GetHead().Configuration.IsVersion2())
	if err != nil || resolution.IsApplied() || (missingEntry == nil && isLast) {
		return resolution, err
	}
	// Prune may have run during the search.
	if current := s.GetCoverage().findUncoveredIDs(isOwnMember); current != nil && (uncovered == nil || current.FirstPosition > uncovered.FirstPosition) {
		uncovered = current
	}
	resolution.MissingEntry, resolution.MissingMarker = missingEntry.getPredecessor(), missingMarker.getPredecessor()
	lastMarker := max(resolution.Marker.ConvertToPredecessor(), resolution.MissingMarker)
	if position := resolution.MissingEntry.GetPosition(); position != nil {
		resolution.IsMissingEntryRetriable = s.GetHead().Records.IsRetriable(*position)
	}
	lastHeld := resolution.Entry.ConvertToPredecessor()
	if marker := resolution.Marker; marker.Operation != nil && marker.Operation.DecodeExpiredAttempt() != nil {
		lastHeld = max(lastHeld, marker.ConvertToPredecessor())
	}
	last := max(lastHeld, lastMarker, resolution.MissingEntry)
	if uncovered != nil && last < protocol.NewPredecessor(uncovered.FirstPosition) {
		resolution.Missing, resolution.FirstKnownPosition, resolution.FirstKnownSlot = uncovered, uncovered.FirstPosition, uncovered.FirstSlot
		resolution.HasUnknownOutcome = missingEntry != nil && missingEntry.EntryPosition == nil
		if resolution.Entry.Operation != nil { // FindEntry has not checked that.
			if resolution.HasUnknownOutcome, err = s.archive.hasUnknownOutcome(key); err != nil {
				return resolution, err
			}
		}
	}
	// A marker of protocol version 2 names only a rejection that an attempt can follow.
	if marker := resolution.Marker.Operation; marker != nil && resolution.MissingEntry != protocol.NoPredecessor && marker.GetPredecessor() >= resolution.MissingEntry {
		resolution.IsMissingEntryRetriable = true
	}
	switch {
	case resolution.MissingEntry != protocol.NoPredecessor && !resolution.IsMissingEntryRetriable:
		resolution.Missing = missingEntry
	case resolution.GetResult() == ledger.IDUnknown:
	case resolution.MissingEntry > lastHeld:
		resolution.Missing = missingEntry.omitPosition()
	case resolution.MissingMarker > lastHeld:
		resolution.Missing = missingMarker.omitPosition()
	case last == protocol.NoPredecessor && !isOwnMember && mayHideEntry(&resolution):
		resolution.Missing = &PrunedError{FirstPosition: resolution.Collision.Position, FirstSlot: resolution.Collision.Slot}
	}
	return resolution, nil
}

// mayHideEntry reports whether a marker has taken the ID's key in the ID index, and may have replaced an entry that it does not name.
func mayHideEntry(resolution *ledger.IDResolution) bool {
	marker := resolution.Collision.Operation
	if marker == nil || marker.GetKey() != resolution.Key {
		return false
	}
	attempt := marker.DecodeExpiredAttempt()
	return attempt == nil || attempt.Kind != protocol.KindExpiryMarker
}

// addKeyEntries adds the entries under key to resolution. It returns the PrunedError of FindEntry, if any, as its first result.
func (s *Store) addKeyEntries(resolution *ledger.IDResolution, key protocol.OperationKey) (*PrunedError, error) {
	last, isFound, err := s.FindEntry(key)
	missing, isPruned := errors.AsType[*PrunedError](err)
	switch {
	case isFound:
	case !isPruned:
		return nil, err
	case missing.EntryPosition == nil:
		return missing, nil
	default:
		last.Position = *missing.EntryPosition
	}
	var entries []ledger.Entry
	isMarker := isFound && last.Operation.Kind == protocol.KindExpiryMarker
	// The last marker of the ID supersedes its earlier ones.
	if key == resolution.Key || (isFound && !isMarker) {
		if entries, err = s.listOwnEntries(key, last.Position); err != nil {
			return nil, err
		}
	}
	if isFound {
		entries = slices.Insert(entries, 0, last)
	}
	if isFound && isMarker == (key == resolution.Key) {
		named, err := s.listNamedEntries(last)
		if err != nil {
			return nil, err
		}
		entries = append(entries, named...)
	}
	return missing, s.addEntries(resolution, entries)
}

// addEntries omits a released reservation that a later use of its ID follows. It paid nothing, and that use may have.
func (s *Store) addEntries(resolution *ledger.IDResolution, entries []ledger.Entry) error {
	for _, entry := range entries {
		if entry.Outcome == protocol.OutcomeReserved && resolution.IsApplied() && entry.Position < resolution.Entry.Position {
			reservation, err := s.FindDecision(entry.Operation, entry.Position)
			if err != nil && !IsPruned(err) {
				return err
			}
			if reservation.Decision != nil && reservation.Decision.Operation.Kind != protocol.KindAcceptance {
				continue
			}
		}
		resolution.AddEntry(entry)
	}
	return nil
}

// listOwnEntries returns the entries under key before position end of which the member is a party, the last one first.
func (s *Store) listOwnEntries(key protocol.OperationKey, end uint64) (entries []ledger.Entry, _ error) {
	for {
		entry, isFound, err := s.history.FindEntry(key, end)
		if err != nil || !isFound {
			return entries, err
		}
		entries, end = append(entries, entry), entry.Position
	}
}

// listNamedEntries returns the held entries that precede entry in the chain of its key and the toggled key, the last one first.
func (s *Store) listNamedEntries(entry ledger.Entry) (entries []ledger.Entry, _ error) {
	key := entry.Operation.GetKey()
	for len(entries) < maxEarlierEntryCount {
		position := entry.Operation.GetPredecessor().GetPosition()
		if position == nil || *position >= entry.Position {
			break
		}
		var err error
		if entry, err = s.ReadOwnEntry(*position); IsPruned(err) {
			break
		} else if err != nil {
			return nil, err
		}
		if namedKey := entry.Operation.GetKey(); namedKey != key && namedKey != key.ToggleExpiryMarker() {
			break
		}
		entries = append(entries, entry)
	}
	return entries, nil
}

// getPredecessor returns the value that names EntryPosition. e may be nil.
func (e *PrunedError) getPredecessor() protocol.Predecessor {
	if e == nil || e.EntryPosition == nil {
		return protocol.NoPredecessor
	}
	return protocol.NewPredecessor(*e.EntryPosition)
}

// omitPosition returns e without EntryPosition, which states that the ID is consumed.
func (e *PrunedError) omitPosition() *PrunedError {
	return &PrunedError{FirstPosition: e.FirstPosition, FirstSlot: e.FirstSlot}
}

// findUncoveredIDs returns where the history starts from which on FindEntry misses no entry of a member, or nil for all history.
func (c *Coverage) findUncoveredIDs(isOwnMember bool) *PrunedError {
	if c.FirstIndexedPosition == 0 {
		return nil
	}
	unindexed := &PrunedError{FirstPosition: c.FirstIndexedPosition, FirstSlot: c.FirstIndexedSlot}
	if !isOwnMember {
		return unindexed
	}
	for _, gap := range slices.Backward(c.Gaps) {
		if gap.EndPosition < c.FirstIndexedPosition {
			return gap.newError()
		} else if gap.FirstPosition < c.FirstIndexedPosition {
			return unindexed
		}
	}
	return nil
}

// CountGaps returns the number of gaps in the member's history.
func (s *Store) CountGaps() int { return len(s.GetCoverage().Gaps) }

// StoreUnknownOutcomes durably records that attempts with keys may have executed in history which the store lacks. While it
// lacks that history, FindEntry returns a PrunedError for them, which keeps their IDs from being sent again.
func (s *Store) StoreUnknownOutcomes(keys []protocol.OperationKey) error {
	if len(keys) == 0 {
		return nil
	}
	return s.archive.addUnknownOutcomes(keys)
}
