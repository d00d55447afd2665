package memberhistory

import (
	"math"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
)

// The first byte of a record is its type, which also versions its format.
const (
	// forwardRecordType continues the history at its ledger size.
	forwardRecordType = 1
	// backfillRecordType lies in a gap. The records of one gap are appended from its end to its start.
	backfillRecordType = 2
)

// Line is one posting of a statement.
type Line struct {
	Entry   ledger.Entry
	Posting ledger.Posting
	Balance uint64 // After the posting.
}

// GetBalanceBefore returns the balance of the account before the posting.
func (l *Line) GetBalanceBefore() uint64 {
	if l.Posting.IsDebit {
		return l.Balance + l.Posting.Amount
	}
	return l.Balance - l.Posting.Amount
}

// item is an entry with the member's postings. They are stored, so reading needs no rule of execution.
type item struct {
	ledger.Entry
	lines []Line
}

// Range is consecutive positions of the ledger.
type Range struct {
	FirstPosition, EndPosition uint64 // EndPosition is exclusive.
	// FirstSlot is that of the entry at FirstPosition. Only a range in a gap needs it.
	FirstSlot protocol.Slot
}

func (r Range) hasPosition(position uint64) bool {
	return r.FirstPosition <= position && position < r.EndPosition
}

// recordHeader states that its record has all of the member's entries in Range, unless that is in a gap. Forward
// records continue the log, and the ranges of records with entries never overlap.
type recordHeader struct {
	recordType uint8
	member     protocol.MemberIndex
	ledgerSize uint64 // Of the history with this record.
	Range
}

// record is a header, followed by items in ledger order.
type record struct {
	recordHeader
	items []item
}

func (h recordHeader) appendTo(buffer []byte) []byte {
	buffer = codec.AppendUint(codec.AppendUint(append(buffer, h.recordType), h.member), h.ledgerSize)
	return codec.AppendUint(codec.AppendUint(codec.AppendUint(buffer, h.FirstPosition), h.EndPosition), h.FirstSlot)
}

func (r *record) appendTo(buffer []byte) []byte {
	return codec.AppendList(r.recordHeader.appendTo(buffer), r.items, item.appendTo)
}

func (i item) appendTo(buffer []byte) []byte {
	return codec.AppendList(AppendEntry(i.Entry, buffer), i.lines, func(line Line, buffer []byte) []byte {
		buffer = append(codec.AppendBytes(buffer, line.Posting.Account), line.Posting.Currency[:]...)
		return codec.AppendUint(codec.AppendBool(codec.AppendUint(buffer, line.Posting.Amount), line.Posting.IsDebit), line.Balance)
	})
}

// estimateSizeBytes approximates the length of the item's encoding.
func (i item) estimateSizeBytes() int {
	const fixedSizeBytes = 96
	return fixedSizeBytes + len(i.Operation.Memo) + len(i.Operation.Payload)
}

// AppendEntry appends the encoding of entry with its position.
func AppendEntry(entry ledger.Entry, buffer []byte) []byte {
	return ledger.AppendEntry(codec.AppendUint(buffer, entry.Position), entry)
}

// ReadEntry decodes the result of AppendEntry.
func ReadEntry(reader *codec.Reader) ledger.Entry {
	return readEntryAt(reader, reader.ReadUint("position"))
}

// readEntryAt decodes the result of ledger.AppendEntry.
func readEntryAt(reader *codec.Reader, position uint64) ledger.Entry {
	entry := ledger.Entry{Position: position, Slot: protocol.ReadSlot(reader), Outcome: protocol.Outcome(reader.ReadBounded("outcome", math.MaxUint8))}
	entry.Operation = new(protocol.ReadOperation(reader))
	return entry
}

func readRecordHeader(reader *codec.Reader) recordHeader {
	return recordHeader{
		recordType: uint8(reader.ReadBounded("record type", backfillRecordType)), member: protocol.ReadMemberIndex(reader), ledgerSize: reader.ReadUint("ledger size"),
		Range: Range{reader.ReadUint("first position"), reader.ReadUint("end position"), protocol.ReadSlot(reader)},
	}
}

func readRecord(reader *codec.Reader) *record {
	header := readRecordHeader(reader)
	return &record{header, codec.ReadList(reader, "entry count", math.MaxInt, func(reader *codec.Reader) item {
		entry := ReadEntry(reader)
		return item{entry, codec.ReadList(reader, "posting count", math.MaxInt, func(reader *codec.Reader) Line {
			posting := ledger.Posting{Member: header.member, Account: reader.ReadBytes("account name", protocol.MaxAccountNameBytes)}
			reader.ReadInto(posting.Currency[:])
			posting.Amount, posting.IsDebit = reader.ReadUint("amount"), reader.ReadBool("debit flag")
			return Line{entry, posting, reader.ReadUint("balance")}
		})}
	})}
}
