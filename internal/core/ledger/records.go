package ledger

import (
	"encoding/binary"
	"iter"
	"math"

	"github.com/tidwall/btree"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
)

// Table is one key space of Records. The values are stored and hashed, so add new ones last.
type Table uint8

// The tables. Numbers in keys are big-endian, so that keys sort by them.
const (
	tablePolicies          Table = iota // Member, account -> protocol.AccountPolicy, unless it is automatic.
	tableReservations                   // Debtor, ID -> Reservation.
	tableDeadlines                      // Deadline, position -> key in tableReservations.
	tableIncoming                       // Creditor, position -> key in tableReservations.
	tableReservationCounts              // Debtor, creditor -> count.
	tableReservedAmounts                // Debtor, account -> amount.
	tableClock                          // The state of the reservation clock.
	tableLogRoots                       // Ledger size -> the slot that extended that log, and its root.
	tableReturnedAmounts                // Creditor, position -> amount.
	tableReturnCounts                   // Creditor -> count of its keys in tableReturnedAmounts.
	tableReturnMinimums                 // Creditor -> lowest position that it can return.
	tableEntryBuckets                   // Member -> used tokens, and the ledger time of the last charge.
	tableAccountBytes                   // Member -> its use of accountPool.
	tableReservationBytes               // Debtor -> its use of reservationPool.
	tableRetriable                      // Ledger size after a chain block -> its slot, its first position, and a bit per retriable rejection.
	tableMarkerSlots                    // Member -> the slot of its last expiry marker.
	tableLastEntrySlot                  // The empty key -> the slot of the last entry.
	tableWindowPauses                   // First slot -> end slot of a windowPause.
	tableMarkers                        // Like tableRetriable, with a bit per expiry marker of protocol version 3.
	tableFirstVersion3Slot              // The empty key -> the result of GetFirstVersion3Slot.
	tableSettleBySlots                  // Reservation.settleBySlot, position -> key in tableReservations.
	tableFences                         // Member, suffix, subject -> what fences.go defines for the suffix.
	tableFingerprints                   // Member, digest -> fingerprintWrites.
	tableFingerprintSlots               // Slot -> the keys that its chain block wrote to tableFingerprints, concatenated.
	tableFingerprintTotals              // The number of those keys, and the last evicted slot.
	tableSequences                      // Member, protocol.SequenceID -> sequenceState.
	tableBufferedBatches                // Key in tableSequences, index -> encoded batch.
	tableSequenceBytes                  // Member -> its use of sequencePool.
	tableBufferBytes                    // Member -> its use of bufferPool.
	tableEntryCounts                    // First member -> countGroup, as variable-length integers.
	tableVersion4EndSlot                // The empty key -> the result of findVersion4EndSlot.

	tableCount
)

// treeDegree keeps nodes small, because each chain block copies the nodes that it changes.
const treeDegree = 16

type recordTree = btree.Map[string, string]

// Records is the keyed state of protocol version 2: ordered tables of nonempty values. It is immutable and
// shares its unchanged tree nodes with the records of other blocks, so a reorganization, a snapshot and a
// query each need only a Summary (journal/decisions/ledger/keyed-state.md). Nil has no records.
type Records struct {
	trees        [tableCount]recordTree
	policyFilter *policyFilter
}

// Record is a key with its value. As a change, an empty Value deletes the key.
type Record struct {
	Table      Table
	Key, Value string
}

// AppendTo appends the encoding of r.
func (r Record) AppendTo(buffer []byte) []byte {
	return codec.AppendBytes(codec.AppendBytes(codec.AppendUint(buffer, r.Table), []byte(r.Key)), []byte(r.Value))
}

// ReadRecord decodes a record. The result does not alias the input.
func ReadRecord(reader *codec.Reader) Record {
	table := Table(reader.ReadBounded("table", uint64(tableCount-1)))
	return Record{table, string(reader.ReadBytes("key size", math.MaxInt32)), string(reader.ReadBytes("value size", math.MaxInt32))}
}

// GetValue returns the value of key, or the empty string.
func (r *Records) GetValue(table Table, key string) string {
	if r == nil {
		return ""
	}
	value, _ := r.trees[table].Get(key)
	return value
}

// GetNumber returns a value that setNumber stored, or 0.
func (r *Records) GetNumber(table Table, key string) uint64 {
	return decodeNumber(r.GetValue(table, key))
}

func decodeNumber(value string) uint64 {
	number, _ := binary.Uvarint([]byte(value))
	return number
}

func (r *Records) countKeys(table Table) int {
	if r == nil {
		return 0
	}
	return r.trees[table].Len()
}

// CountRecords returns the number of records in all tables.
func (r *Records) CountRecords() (count int) {
	for table := range tableCount {
		count += r.countKeys(table)
	}
	return count
}

// IterateTable yields the keys from firstKey on with their values, in ascending order.
func (r *Records) IterateTable(table Table, firstKey string) iter.Seq2[string, string] {
	return func(yield func(key, value string) bool) {
		if r != nil {
			r.trees[table].Ascend(firstKey, yield)
		}
	}
}

// findFirst returns the lowest key from firstKey on. The value is empty if there is none.
func (r *Records) findFirst(table Table, firstKey string) (key, value string) {
	for key, value := range r.IterateTable(table, firstKey) {
		return key, value
	}
	return "", ""
}

// IterateFrames yields the canonical encoding of all records, in frames that end at the first record
// boundary from targetSizeBytes on. A frame is valid until the next.
func (r *Records) IterateFrames(targetSizeBytes int) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		var frame []byte
		for table := range tableCount {
			for key, value := range r.IterateTable(table, "") {
				if len(frame) >= targetSizeBytes {
					if !yield(frame) {
						return
					}
					frame = frame[:0]
				}
				frame = Record{table, key, value}.AppendTo(frame)
			}
		}
		if len(frame) > 0 {
			yield(frame)
		}
	}
}

// ApplyFrame returns r with the changes in frame, which is a sequence of encoded records.
func (r *Records) ApplyFrame(frame []byte) (*Records, error) {
	if len(frame) == 0 {
		return r, nil
	}
	return codec.Decode(frame, func(reader *codec.Reader) *Records {
		changed := r.copyForWriting()
		for reader.HasMore() {
			changed.applyChange(ReadRecord(reader))
		}
		return changed
	})
}

// copyForWriting returns records that copy a shared node before they change it. It does not write to r.
func (r *Records) copyForWriting() *Records {
	copied := &Records{}
	if r != nil {
		*copied = *r // Copy also writes to its receiver.
	}
	for table := range copied.trees {
		if r == nil {
			copied.trees[table] = *btree.NewMap[string, string](treeDegree)
		} else {
			copied.trees[table] = *copied.trees[table].Copy()
		}
	}
	return copied
}

func (r *Records) applyChange(change Record) {
	if change.Table == tablePolicies && change.Value != "" {
		r.policyFilter = r.policyFilter.addKey(change.Key)
	}
	if change.Value == "" {
		r.trees[change.Table].Delete(change.Key)
	} else {
		r.trees[change.Table].Set(change.Key, change.Value)
	}
}

// setValue stores value under key in the executing layer. An empty value deletes the key.
func (e *execution) setValue(table Table, key, value string) {
	if len(e.layer.RecordChanges) == 0 {
		e.layer.Records = e.layer.Records.copyForWriting()
	}
	change := Record{table, key, value}
	e.layer.Records.applyChange(change)
	e.layer.RecordChanges = change.AppendTo(e.layer.RecordChanges)
}

// setNumber stores number under key. Zero deletes the key.
func (e *execution) setNumber(table Table, key string, number uint64) {
	var value []byte
	if number > 0 {
		value = binary.AppendUvarint(nil, number)
	}
	e.setValue(table, key, string(value))
}

// addNumber adds delta modulo 2^64, so a negated delta subtracts.
func (e *execution) addNumber(table Table, key string, delta uint64) {
	e.setNumber(table, key, e.layer.Records.GetNumber(table, key)+delta)
}

// encodeMemberKey returns member followed by suffix.
func encodeMemberKey(member protocol.MemberIndex, suffix []byte) string {
	return string([]byte{byte(member >> 8), byte(member)}) + string(suffix)
}

// decodeMemberKey returns the member at the start of key.
func decodeMemberKey(key string) protocol.MemberIndex {
	return protocol.MemberIndex(key[0])<<8 | protocol.MemberIndex(key[1])
}

func encodeNumberKey(number uint64) string { return string(binary.BigEndian.AppendUint64(nil, number)) }

// decodeNumberKey returns the number at the start of key.
func decodeNumberKey(key string) uint64 { return binary.BigEndian.Uint64([]byte(key)) }
