package statestore

import (
	"errors"
	"slices"
	"sort"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// maxEarlierEntryCount bounds the markers under an ID's own key that a look-up reads from blocks. Beyond it, the ID is unknown.
const maxEarlierEntryCount = 256

// ResolveID returns what the final ledger holds about the ID of key: its deciding entries, their proven absence, or
// that the store cannot tell. Missing history is no error.
func (s *idResolver) ResolveID(key protocol.OperationKey) (ledger.IDResolution, error) {
	// The coverage precedes the search, because the backfill adds entries before it shortens a gap.
	isOwnMember := key.Member == s.config.Self
	coverage := s.GetCoverage()
	resolution := ledger.IDResolution{Key: key, IsPermanent: s.GetHead().Configuration.IsVersion4()}
	if s.isDecidedByHistory(coverage, key.Member) {
		if mayExist, err := s.history.MayHaveOwnID(key); !mayExist || err != nil {
			return resolution, err
		}
	}
	uncovered := coverage.findUncoveredIDs(isOwnMember)
	missingEntry, unread, err := s.addKeyEntries(&resolution, key)
	if err != nil || resolution.IsApplied() {
		return resolution, err
	}
	resolution.HasVersion4Entry = resolution.Entry.IsRetriable() && s.IsVersion4Entry(resolution.Entry.Position)
	missingMarker, _, err := s.addKeyEntries(&resolution, key.ToggleExpiryMarker())
	// In protocol version 1, no attempt can follow any entry.
	isLast := resolution.IsConsumed() || (resolution.Entry.Operation != nil && !s.GetHead().Configuration.IsVersion2())
	if err != nil || resolution.IsApplied() || (missingEntry == nil && unread == nil && isLast) {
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
		var firstGap Gap
		if isOwnMember && len(coverage.Gaps) > 0 {
			firstGap = coverage.Gaps[0]
		}
		// Execution ignores the time of an ID for one more lifetime after the activation.
		resolution.IsMissingBeforeVersion4 = !s.IsVersion4Entry(firstGap.FirstPosition) || s.MayPredateVersion4(firstGap.FirstSlot)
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
	case unread != nil:
		resolution.Missing = unread
	}
	return resolution, nil
}

// IsDecidingOwnEntry reports whether unpaid, an entry of the member's history, decides its ID among the entries in that
// history. Unlike that of ResolveID, the result does not depend on the store's retention.
func (s *idResolver) IsDecidingOwnEntry(unpaid ledger.Entry) (bool, error) {
	resolution := ledger.IDResolution{Key: unpaid.Operation.GetKey()}
	for end := s.GetHead().Checkpoint.LedgerSize; ; {
		entry, isFound, err := s.history.FindEntry(resolution.Key, end)
		if err != nil || !isFound {
			return err == nil && resolution.Entry.ConvertToPredecessor() == unpaid.ConvertToPredecessor(), err
		}
		if entry.Position > unpaid.Position && unpaid.Outcome.IsRejection() {
			return false, nil
		}
		if err := s.addEntries(&resolution, []ledger.Entry{entry}); err != nil {
			return false, err
		}
		end = entry.Position
	}
}

// IsVersion4Entry reports whether protocol version 4 or a later one executed the committed entry at position.
func (s *idResolver) IsVersion4Entry(position uint64) bool {
	transitions := s.GetTransitions()
	number := sort.Search(len(transitions), func(index int) bool { return position < transitions[index].Certificate.Checkpoint.LedgerSize })
	epoch, err := s.config.Network.GetEpoch(uint32(number))
	return err == nil && epoch.IsVersion4()
}

// addKeyEntries adds the entries under key to resolution. missing is the PrunedError of FindEntry, and unread that of an
// earlier entry which may have paid the ID.
func (s *idResolver) addKeyEntries(resolution *ledger.IDResolution, key protocol.OperationKey) (missing, unread *PrunedError, _ error) {
	last, isFound, err := s.FindEntry(key)
	missing, isPruned := errors.AsType[*PrunedError](err)
	var entries []ledger.Entry
	switch {
	case isFound:
		entries = append(entries, last)
	case !isPruned:
		return nil, nil, err
	case missing.EntryPosition == nil:
		return missing, nil, nil
	default:
		last.Position = *missing.EntryPosition
	}
	// The last marker of the ID supersedes its earlier ones.
	if key == resolution.Key || (isFound && last.Operation.Kind != protocol.KindExpiryMarker) {
		if entries, unread, err = s.appendEarlierEntries(entries, key, last); err != nil {
			return nil, nil, err
		}
	}
	return missing, unread, s.addEntries(resolution, entries)
}

// appendEarlierEntries appends the entries under key that last may hide, the latest first. last has no Operation if it is not held.
func (s *idResolver) appendEarlierEntries(entries []ledger.Entry, key protocol.OperationKey, last ledger.Entry) (_ []ledger.Entry, unread *PrunedError, _ error) {
	consumptions, err := s.listConsumptions(key)
	if err != nil {
		return nil, nil, err
	}
	// Within the duplicate window, only a marker can follow an entry other than a retriable rejection.
	followsRejection := s.GetHead().Records.IsRetriable(last.Position) || (last.Operation != nil && last.Operation.Kind != protocol.KindExpiryMarker)
	timing, next := s.config.Network.Timing, ledger.Consumption{Position: last.Position, Slot: last.Slot}
	for _, earlier := range consumptions {
		if earlier.Position > next.Position {
			continue
		}
		if s.GetHead().Records.IsMarker(earlier.Position) { // In protocol version 3, any operation can follow it.
			followsRejection = false
		}
		isSuperseded := earlier.Position == next.Position || (followsRejection && int64(next.Slot-earlier.Slot)*timing.SlotMs < timing.DuplicateWindowMs)
		if next = earlier; isSuperseded {
			continue
		}
		if !followsRejection && len(entries) > maxEarlierEntryCount {
			return entries, &PrunedError{FirstPosition: last.Position, FirstSlot: last.Slot}, nil
		}
		entry, err := s.ReadOwnEntry(earlier.Position)
		if pruned, isPruned := errors.AsType[*PrunedError](err); isPruned {
			if followsRejection = s.GetHead().Records.IsRetriable(earlier.Position); !followsRejection {
				unread = pruned.omitPosition()
			}
			continue
		} else if err != nil {
			return nil, nil, err
		}
		entries, followsRejection = append(entries, entry), entry.Operation.Kind != protocol.KindExpiryMarker
	}
	// Before the ID index, the member history has the entries of which the member is a party.
	firstKnownPosition, _ := s.GetCoverage().GetFirstKnownID()
	for end := min(last.Position, firstKnownPosition); end > 0; {
		entry, isFound, err := s.history.FindEntry(key, end)
		if err != nil || !isFound {
			return entries, unread, err
		}
		entries, end = append(entries, entry), entry.Position
	}
	return entries, unread, nil
}

// listConsumptions returns those of key in the ID index and then in the indexes of the earlier ranges, each the latest first.
func (s *idResolver) listConsumptions(key protocol.OperationKey) ([]ledger.Consumption, error) {
	return readCovered(s.finalState, func(coverage *Coverage) ([]ledger.Consumption, error) {
		consumptions, err := s.ids.ListInHistory(key)
		consumptions = slices.DeleteFunc(consumptions, func(found ledger.Consumption) bool { return found.Position < coverage.unverifiedIDs.endPosition })
		for _, earlier := range slices.Backward(coverage.earlierRanges) {
			earlierConsumptions, earlierErr := earlier.ids.ListInHistory(key)
			consumptions, err = append(consumptions, earlierConsumptions...), errors.Join(err, earlierErr)
		}
		return consumptions, err
	})
}

// addEntries omits a released reservation that a later use of its ID follows. It paid nothing, and that use may have.
func (s *idResolver) addEntries(resolution *ledger.IDResolution, entries []ledger.Entry) error {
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
	firstPosition, firstSlot := c.GetFirstKnownID()
	if firstPosition == 0 {
		return nil
	}
	unindexed := &PrunedError{FirstPosition: firstPosition, FirstSlot: firstSlot}
	if !isOwnMember {
		return unindexed
	}
	for _, gap := range slices.Backward(c.Gaps) {
		if gap.EndPosition < firstPosition {
			return gap.newError()
		} else if gap.FirstPosition < firstPosition {
			return unindexed
		}
	}
	return nil
}

// CountGaps returns the number of gaps in the member's history.
func (s *idResolver) CountGaps() int { return len(s.GetCoverage().Gaps) }

// StoreUnknownOutcomes durably records that attempts with keys may have executed in history which the store lacks. While it
// lacks that history, FindEntry returns a PrunedError for them, which keeps their IDs from being sent again.
func (s *idResolver) StoreUnknownOutcomes(keys []protocol.OperationKey) error {
	if len(keys) == 0 {
		return nil
	}
	defer s.isSavepointRequested.Store(true) // Its extents then require the marks.
	return s.archive.addUnknownOutcomes(keys)
}
