package ledger

import (
	"encoding/binary"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// From protocol version 4 on, the state counts each member's entries, so that a node which fetches only its own can tell
// that it has them all. See journal/decisions/ledger/entry-counts.md.

// countGroupSize is the number of consecutive members whose counts share a record, because a busy chain block changes most counts.
const countGroupSize = 32

// countGroup is the value of one record in tableEntryCounts.
type countGroup [countGroupSize]uint64

// GetParties returns the members to whose histories operation belongs. They are equal if it has only one.
func GetParties(operation *protocol.Operation) (protocol.MemberIndex, protocol.MemberIndex) {
	// Without a credit account, a zero Creditor is an unused field and not member 0.
	if len(operation.CreditAccount) == 0 {
		return operation.Member, operation.Member
	}
	return operation.Member, operation.Creditor
}

// GetEntryCount returns the number of positions whose entry has member among its GetParties, from the later of the member's
// admission and the activation of protocol version 4 on. It says nothing about earlier entries.
func (r *Records) GetEntryCount(member protocol.MemberIndex) uint64 {
	return r.getCountGroup(int(member) / countGroupSize)[member%countGroupSize]
}

func encodeCountGroupKey(groupIndex int) string {
	return encodeMemberKey(protocol.MemberIndex(groupIndex*countGroupSize), nil)
}

func (r *Records) getCountGroup(groupIndex int) (counts countGroup) {
	value := []byte(r.GetValue(tableEntryCounts, encodeCountGroupKey(groupIndex)))
	for index := range counts {
		count, size := binary.Uvarint(value)
		counts[index], value = count, value[max(0, size):]
	}
	return counts
}

// entryCounter counts the entries of one chain block. The zero value counts none.
type entryCounter struct {
	memberCount int
	groups      []countGroup
}

func newEntryCounter(configuration *protocol.Configuration) entryCounter {
	if !configuration.IsVersion4() {
		return entryCounter{}
	}
	return entryCounter{len(configuration.Members), make([]countGroup, len(configuration.Members)/countGroupSize+1)}
}

func (c entryCounter) addEntry(operation *protocol.Operation) {
	first, second := GetParties(operation)
	if c.addParty(first); second != first {
		c.addParty(second)
	}
}

// addParty ignores an index that no member has yet, which a rejected operation can name.
func (c entryCounter) addParty(member protocol.MemberIndex) {
	if int(member) < c.memberCount {
		c.groups[member/countGroupSize][member%countGroupSize]++
	}
}

func (e *execution) storeEntryCounts(counter entryCounter) {
	var buffer [countGroupSize * binary.MaxVarintLen64]byte
	for groupIndex, added := range counter.groups {
		if added == (countGroup{}) {
			continue
		}
		value := buffer[:0]
		for index, count := range e.layer.Records.getCountGroup(groupIndex) {
			value = binary.AppendUvarint(value, count+added[index])
		}
		e.setValue(tableEntryCounts, encodeCountGroupKey(groupIndex), string(value))
	}
}
