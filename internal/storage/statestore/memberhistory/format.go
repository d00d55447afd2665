package memberhistory

import (
	"math"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
	"github.com/lindqvist-cooperative/ledger/internal/storage/recordlog"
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
	Entry          ledger.Entry
	Posting        ledger.Posting
	RunningBalance // After the posting.
}

// RunningBalance is the balance of an account at one position.
type RunningBalance struct {
	Balance uint64
	// BasePosition is zero unless a gap hid the balance from the backfill. Balance is then relative: it is the difference,
	// modulo 2^64, from the balance before BasePosition, which is a later position.
	BasePosition uint64
}

// The flags of an encoded Line. Disk format 4 added relativeFlag.
const (
	debitFlag = 1 << iota
	relativeFlag
)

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
	items    []item
	location recordlog.Location // Set only by readRecordWith.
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
		buffer = codec.AppendBool(codec.AppendUint(buffer, line.Posting.Amount), line.Posting.IsDebit)
		if line.BasePosition != 0 {
			buffer[len(buffer)-1] |= relativeFlag
			buffer = codec.AppendUint(buffer, line.BasePosition)
		}
		return codec.AppendUint(buffer, line.Balance)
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
	return &record{recordHeader: header, items: codec.ReadList(reader, "entry count", math.MaxInt, func(reader *codec.Reader) item {
		entry := ReadEntry(reader)
		return item{entry, codec.ReadList(reader, "posting count", math.MaxInt, func(reader *codec.Reader) Line {
			posting := ledger.Posting{Member: header.member, Account: reader.ReadBytes("account name", protocol.MaxAccountNameBytes)}
			reader.ReadInto(posting.Currency[:])
			line := Line{Entry: entry, Posting: posting}
			line.Posting.Amount = reader.ReadUint("amount")
			flags := reader.ReadBounded("line flags", debitFlag|relativeFlag)
			if flags&relativeFlag != 0 {
				if line.BasePosition = reader.ReadUint("base position"); line.BasePosition <= entry.Position {
					reader.Fail("base position %d does not follow position %d", line.BasePosition, entry.Position)
				}
			}
			line.Posting.IsDebit, line.Balance = flags&debitFlag != 0, reader.ReadUint("balance")
			return line
		})}
	})}
}
