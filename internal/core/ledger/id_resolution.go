package ledger

import "github.com/lindqvist-cooperative/ledger/internal/protocol"

// IDResult is what a node can state about an ID.
type IDResult uint8

const (
	// IDUnknown means that history which the node lacks may hold the entry that decides the ID.
	IDUnknown IDResult = iota
	// IDAbsent means that the final ledger has neither an entry nor an expiry marker of the ID.
	IDAbsent
	// IDFound means that IDResolution.Entry and IDResolution.Marker decide the ID.
	IDFound
)

// IDResolution is what the final ledger holds about one ID. Expiry markers share the key space of the other
// operations, and an ID can be used again after the duplicate window, so the last entry under a key does not decide
// its ID. An absent Entry has no Operation. See docs/ledger.md.
type IDResolution struct {
	Key protocol.OperationKey
	// Entry is the first entry of the ID that is no rejection, or else its last rejection. It is never a marker.
	Entry Entry
	// Marker is the last expiry marker of the ID. It may be omitted if IsConsumed.
	Marker Entry
	// Collision is the last marker under Key, or other operation under the key of the ID's markers.
	Collision Entry
	// IsMarkerKeyUsed is set if any Collision, also an earlier one, is under the key of the ID's markers.
	IsMarkerKeyUsed bool
	// IsPermanent is set if the activation of protocol version 4 was final before the search, so that no attempt can follow Entry or Marker.
	IsPermanent bool
	// HasVersion4Entry is set if Entry is a lack of funds of that version, which no missing history can have superseded.
	HasVersion4Entry bool

	// Missing wraps ErrPruned, and is set if and only if the result is IDUnknown. Entry and Marker may then be outdated.
	Missing error
	// MissingEntry and MissingMarker name a last entry and a last marker of which the node knows only the position.
	MissingEntry, MissingMarker protocol.Predecessor
	// IsMissingEntryRetriable is set if an attempt can follow MissingEntry.
	IsMissingEntryRetriable bool
	// FirstKnownPosition and FirstKnownSlot end the history that may hide a later entry. They are zero if there is none.
	FirstKnownPosition uint64
	FirstKnownSlot     protocol.Slot
	// IsMissingBeforeVersion4 reports that a part of that history precedes protocol version 4, which first enforced the time of an ID.
	IsMissingBeforeVersion4 bool
	// HasUnknownOutcome is set if the node has given up on an attempt whose lifetime lies in that history.
	HasUnknownOutcome bool
}

// GetResult returns which of the three results r is.
func (r *IDResolution) GetResult() IDResult {
	switch {
	case r.Missing != nil:
		return IDUnknown
	case r.Entry.Operation == nil && r.Marker.Operation == nil:
		return IDAbsent
	}
	return IDFound
}

// IsConsumed reports whether Entry is the outcome of the ID, which no attempt can follow.
func (r *IDResolution) IsConsumed() bool {
	return r.Missing == nil && r.Entry.Operation != nil && (r.HasVersion4Entry || !r.Entry.IsRetriable())
}

// GetDecidingEntry returns whichever of Entry and Marker is the outcome of the ID. It is absent if the ID has none, or the node lacks it.
func (r *IDResolution) GetDecidingEntry() Entry {
	deciding := r.Entry
	if !r.IsConsumed() && r.Marker.Operation != nil {
		deciding = selectLaterEntry(deciding, r.Marker)
	}
	if max(r.MissingEntry, r.MissingMarker) > deciding.ConvertToPredecessor() {
		return Entry{}
	}
	return deciding
}

// IsApplied reports whether Entry was applied or reserved, so that no later entry can change r.
func (r *IDResolution) IsApplied() bool {
	return r.Entry.Operation != nil && !r.Entry.Outcome.IsRejection()
}

// AddEntry accounts for an entry under Key or under the key of its markers. Entries may be added in any order.
func (r *IDResolution) AddEntry(entry Entry) {
	isMarker, hasKey := entry.Operation.Kind == protocol.KindExpiryMarker, entry.Operation.GetKey() == r.Key
	attempt := entry.Operation.DecodeExpiredAttempt()
	switch {
	case isMarker == hasKey, attempt != nil && attempt.Kind == protocol.KindExpiryMarker:
		r.Collision, r.IsMarkerKeyUsed = selectLaterEntry(r.Collision, entry), r.IsMarkerKeyUsed || !hasKey
	case isMarker:
		r.Marker = selectLaterEntry(r.Marker, entry)
	case entry.Outcome.IsRejection():
		if !r.IsApplied() {
			r.Entry = selectLaterEntry(r.Entry, entry)
		}
	case !r.IsApplied() || entry.Position < r.Entry.Position:
		r.Entry = entry
	}
}

func selectLaterEntry(current, added Entry) Entry {
	if current.Operation != nil && current.Position > added.Position {
		return current
	}
	return added
}

// CoversLifetime reports whether the node knows the position of every entry that attempt can have caused.
func (r *IDResolution) CoversLifetime(network *protocol.Network, attempt *protocol.Operation) bool {
	return r.FirstKnownPosition == 0 || attempt.ExpiresAtMs-network.Timing.MaxLifetimeMs >= network.GetSlotTimeMs(r.FirstKnownSlot)
}

// ConvertToPredecessor returns the value that names e, which may be absent.
func (e Entry) ConvertToPredecessor() protocol.Predecessor {
	if e.Operation == nil {
		return protocol.NoPredecessor
	}
	return protocol.NewPredecessor(e.Position)
}
