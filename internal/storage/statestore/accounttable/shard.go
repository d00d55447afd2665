package accounttable

import (
	"encoding/binary"
	"iter"
	"math/bits"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore/offheap"
)

// record is one account, in memory and in an image: balance (8 bytes), currency (2 bytes, 5 bits per
// letter), member (2 bytes), name size (1 byte) and name. The slice may extend beyond it.
type record []byte

const (
	currencyOffset = 8
	memberOffset   = 10
	nameSizeOffset = 12
	nameOffset     = 13
)

func (r record) getSize() int    { return nameOffset + int(r[nameSizeOffset]) }
func (r record) getName() []byte { return r[nameOffset:r.getSize()] }

func (r record) getMember() protocol.MemberIndex {
	return protocol.MemberIndex(binary.LittleEndian.Uint16(r[memberOffset:]))
}

func (r record) getLetters() uint16 { return binary.LittleEndian.Uint16(r[currencyOffset:]) }

func decodeCurrency(letters uint16) protocol.CurrencyCode {
	return protocol.CurrencyCode{'@' | byte(letters>>10), '@' | byte(letters>>5&31), '@' | byte(letters&31)}
}

func (r record) getAccount() ledger.Account {
	return ledger.Account{Currency: decodeCurrency(r.getLetters()), Balance: binary.LittleEndian.Uint64(r)}
}

func (r record) setAccount(account ledger.Account) {
	code := account.Currency
	binary.LittleEndian.PutUint64(r, account.Balance)
	binary.LittleEndian.PutUint16(r[currencyOffset:], uint16(code[0]&31)<<10|uint16(code[1]&31)<<5|uint16(code[2]&31))
}

// iterateRecords yields the records of data, which must be whole, with their offsets.
func iterateRecords(data []byte) iter.Seq2[int, record] {
	return func(yield func(int, record) bool) {
		for offset := 0; offset < len(data) && yield(offset, data[offset:]); {
			offset += record(data[offset:]).getSize()
		}
	}
}

// shard is an append-only array of records with a linear-probing index.
type shard struct {
	records []byte
	// A slot is zero if empty. Otherwise its bits in offsetMask are a record's offset plus one, and
	// the others are bits of its hash, which spare most comparisons with other records.
	slots      []uint32
	offsetMask uint32
	count      int
	checksums  blockChecksums
	capture    *shardCapture // Nil unless a capture has yet to read the shard.
}

func (s *shard) getOffset(stored record) int { return cap(s.records) - cap(stored) }

// updateRecord changes the account of a record of the shard.
func (s *shard) updateRecord(stored record, account ledger.Account) {
	s.saveBalance(stored)
	s.checksums.removeBytes(s.getOffset(stored), stored[:memberOffset])
	stored.setAccount(account)
	s.checksums.addBytes(s.getOffset(stored), stored[:memberOffset])
}

func (s *shard) getHomeIndex(hash uint64) int { return int(hash >> 32 * uint64(len(s.slots)) >> 32) }

// findCandidate returns the first record from the slot at index on that has the bits of hash, or nil
// at an empty slot, together with that slot's index. It does not read the record.
func (s *shard) findCandidate(hash uint64, index int) (record, int) {
	if len(s.slots) == 0 {
		return nil, 0
	}
	for ; ; index++ {
		if index == len(s.slots) {
			index = 0
		}
		slot := s.slots[index]
		if slot == 0 {
			return nil, index
		}
		if (slot^uint32(hash))&^s.offsetMask == 0 {
			return s.records[slot&s.offsetMask-1:], index
		}
	}
}

// findRecord returns the record of an account, or nil and the index of the slot that it would take.
func (s *shard) findRecord(hash uint64, member protocol.MemberIndex, name []byte) (record, int) {
	candidate, index := s.findCandidate(hash, s.getHomeIndex(hash))
	for candidate != nil && (candidate.getMember() != member || string(candidate.getName()) != string(name)) {
		candidate, index = s.findCandidate(hash, index+1)
	}
	return candidate, index
}

func (s *shard) setSlot(index int, hash uint64, offset int) {
	s.slots[index] = uint32(hash)&^s.offsetMask | uint32(offset+1)
}

// extendRecords adds sizeBytes to the records, and returns them.
func (s *shard) extendRecords(sizeBytes int) []byte {
	offset, end := len(s.records), len(s.records)+sizeBytes
	if end > cap(s.records) {
		// The unused half is not resident.
		grown := append(offheap.Allocate[byte](2 * end)[:0], s.records...)
		offheap.Free(s.records)
		s.records = grown
	}
	s.records = s.records[:end]
	return s.records[offset:]
}

// appendRecord adds a record without its checksum and its slot, and returns its offset.
func (s *shard) appendRecord(member protocol.MemberIndex, name []byte, account ledger.Account) int {
	offset := len(s.records)
	added := record(s.extendRecords(nameOffset + len(name)))
	added.setAccount(account)
	binary.LittleEndian.PutUint16(added[memberOffset:], uint16(member))
	added[nameSizeOffset] = byte(copy(added[nameOffset:], name))
	s.count++
	return offset
}

// needsNewIndex reports whether the last record is beyond the load limit of 85% or the offset bits.
func (s *shard) needsNewIndex() bool {
	return s.count*100 > len(s.slots)*85 || len(s.records) > int(s.offsetMask)
}

// rebuildIndex indexes all records at a load of two thirds. It returns a duplicate record, or nil.
func (s *shard) rebuildIndex(table *Table) record {
	offheap.Free(s.slots)
	s.slots = offheap.Allocate[uint32](s.count*3/2 + 1)
	s.offsetMask = 1<<bits.Len(uint(2*len(s.records))) - 1
	for offset, current := range iterateRecords(s.records) {
		hash := table.computeHash(current.getMember(), current.getName())
		duplicate, index := s.findRecord(hash, current.getMember(), current.getName())
		if duplicate != nil {
			return duplicate
		}
		s.setSlot(index, hash, offset)
	}
	return nil
}
