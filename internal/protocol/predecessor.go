package protocol

import (
	"encoding/binary"

	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
)

// Predecessor is the position, plus one, of the expiry marker or rejection that an operation follows under its ID.
// Later entries have greater values.
type Predecessor uint64

// NoPredecessor is that of an ID's first attempt, and of that attempt's marker.
const NoPredecessor Predecessor = 0

// MaxPosition bounds a position that an operation names.
const MaxPosition = 1<<63 - 1

// NewPredecessor returns the Predecessor that names the entry at position.
func NewPredecessor(position uint64) Predecessor { return Predecessor(position + 1) }

// GetPosition returns the position that p names, or nil.
func (p Predecessor) GetPosition() *uint64 {
	if p == NoPredecessor {
		return nil
	}
	return new(uint64(p) - 1)
}

// GetPredecessor returns the entry that o names. A value that is not one varint names none.
func (o *Operation) GetPredecessor() Predecessor {
	value := o.Extensions.GetValue(ExtensionPredecessor)
	position, size := binary.Uvarint(value)
	if size <= 0 || size != len(value) || position > MaxPosition {
		return NoPredecessor
	}
	return NewPredecessor(position)
}

// SetPredecessor makes o name predecessor. It does not update Hash.
func (o *Operation) SetPredecessor(predecessor Predecessor) {
	var value []byte
	if predecessor != NoPredecessor {
		value = binary.AppendUvarint(nil, *predecessor.GetPosition())
	}
	o.Extensions = o.Extensions.ReplaceValue(ExtensionPredecessor, value)
}

// IsAfterEntry reports whether o names the entry at position or a later one.
func (o *Operation) IsAfterEntry(position uint64) bool {
	return o.GetPredecessor() >= NewPredecessor(position)
}

// BuildExpiryMarker returns the marker of the attempt o. In protocol version 2 it follows the same entry as o, and
// holds a copy of o, so that every node can describe the expiry.
func (o *Operation) BuildExpiryMarker(expiresAtMs int64, isVersion2 bool) *Operation {
	marker := &Operation{Kind: KindExpiryMarker, Member: o.Member, Creditor: o.Member, ID: o.GetKey().ToggleExpiryMarker().ID, ExpiresAtMs: expiresAtMs}
	if !isVersion2 {
		return marker
	}
	marker.SetPredecessor(o.GetPredecessor())
	marker.embedAttempt(o)
	return marker
}

// DecodeExpiredAttempt returns the attempt that o holds, if o is its marker, and otherwise nil.
func (o *Operation) DecodeExpiredAttempt() *Operation {
	if o.Kind != KindExpiryMarker {
		return nil
	}
	attempt, err := codec.Decode(o.Extensions.GetValue(ExtensionExpiredAttempt), ReadOperation)
	if err != nil || attempt.NeedsVersion4() || attempt.GetKey() != o.GetKey().ToggleExpiryMarker() {
		return nil
	}
	return &attempt
}
