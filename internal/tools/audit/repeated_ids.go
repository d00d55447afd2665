package audit

import (
	"cmp"
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// maxRepeatedIDCount bounds the elements of Report.RepeatedIDs.
const maxRepeatedIDCount = 100_000

// RepeatedID is an entry that took effect, although an earlier one had decided its ID.
type RepeatedID struct {
	Member          string `json:"member"`
	ID              string `json:"id"`
	EarlierPosition uint64 `json:"earlier_position"`
	Position        uint64 `json:"position"`
	// IsPaidTwice is false if the earlier entry is a rejection or an expiry, whose retry can have paid.
	IsPaidTwice bool `json:"is_paid_twice"`

	memberIndex protocol.MemberIndex
}

// The effects of an entry on its ID.
const (
	effectNone byte = iota
	effectUnpaid
	effectApplied
	effectMarker
)

// getEffect ignores governance actions and token revocations, which nodes send again after the duplicate window.
func getEffect(entry ledger.Entry) byte {
	switch kind := entry.Operation.Kind; {
	case kind == protocol.KindGovernance || kind.RevokesToken():
		return effectNone
	case kind == protocol.KindExpiryMarker:
		return effectMarker
	case entry.Outcome.IsRejection():
		return effectUnpaid
	}
	return effectApplied
}

// getConsumedKey returns the key of operation, or for an expiry marker that of the expired attempt.
func getConsumedKey(operation *protocol.Operation) protocol.OperationKey {
	if operation.Kind == protocol.KindExpiryMarker {
		return operation.GetKey().ToggleExpiryMarker()
	}
	return operation.GetKey()
}

// repeatFinder receives the entries of each ID in ledger order.
type repeatFinder struct {
	// outcomes has the first applied entry of each ID of the current partition, or else its last entry.
	outcomes map[protocol.OperationKey]idOutcome
	repeats  []RepeatedID
	count    uint64
}

type idOutcome struct {
	position  uint64
	isApplied bool
}

// addEntry counts an applied entry after an unpaid one only in protocol version 4, since earlier versions retried under the same ID.
func (f *repeatFinder) addEntry(key protocol.OperationKey, position uint64, effect byte, isVersion4 bool) {
	switch effect {
	case effectNone:
		return
	case effectMarker:
		key = key.ToggleExpiryMarker()
	}
	earlier, isUsed := f.outcomes[key]
	if isUsed && effect == effectApplied && (earlier.isApplied || isVersion4) {
		f.count++
		f.repeats = append(f.repeats, RepeatedID{ID: key.ID.String(), EarlierPosition: earlier.position, Position: position, IsPaidTwice: earlier.isApplied, memberIndex: key.Member})
		if len(f.repeats) == 2*maxRepeatedIDCount {
			f.keepFirstRepeats()
		}
	}
	if !earlier.isApplied {
		f.outcomes[key] = idOutcome{position, effect == effectApplied}
	}
}

func (f *repeatFinder) keepFirstRepeats() {
	slices.SortFunc(f.repeats, func(left, right RepeatedID) int { return cmp.Compare(left.Position, right.Position) })
	f.repeats = f.repeats[:min(len(f.repeats), maxRepeatedIDCount)]
}

// describeRepeats returns the first repeats in ledger order.
func (f *repeatFinder) describeRepeats(configuration *protocol.Configuration) []RepeatedID {
	f.keepFirstRepeats()
	for index := range f.repeats {
		f.repeats[index].Member = configuration.GetMemberName(f.repeats[index].memberIndex)
	}
	return f.repeats
}
