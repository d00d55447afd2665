// Package workload generates the benchmark's open-loop traffic and opening balances from a seed, or
// reads the traffic from a trace. A request takes 40 bytes and holds no pointer; IDs, names and
// memos are derived on demand, so that tens of millions of requests fit in memory.
package workload

import (
	"encoding/base64"
	"encoding/binary"
	"sync"
	"time"

	"github.com/google/uuid"
)

// Kind is the purpose of a request.
type Kind uint8

// The request kinds.
const (
	// KindOrdinary is a small transfer.
	KindOrdinary Kind = iota
	// KindOverdraft exceeds every balance.
	KindOverdraft
	// KindDoubleSpend is one of two simultaneous transfers that each take 60% of an opening balance.
	KindDoubleSpend
	// KindPayroll is part of a file: all payroll requests with one scheduled time.
	KindPayroll
	// KindGreedy is sent only if its member's node keeps up.
	KindGreedy
	// KindRetry repeats an earlier request exactly.
	KindRetry
	// KindConflict reuses an earlier request's ID with other content.
	KindConflict
)

// Content is what a transfer moves. The currency is that of DebitAccount.
type Content struct {
	Amount                      uint64
	DebitAccount, CreditAccount uint32
	Debtor, Creditor            uint16
}

// Request is one scheduled submission.
type Request struct {
	Content
	// ScheduledAt is relative to the start of the load.
	ScheduledAt time.Duration
	// Number determines the ID and the memo. It is the index of the first request with that ID.
	Number        uint32
	MemoSizeBytes uint16
	Kind          Kind
	// IsRepeated is set on the first request with an ID if a later one uses the ID too.
	IsRepeated bool
}

// Workload is the complete traffic of one run, in order of scheduled time.
type Workload struct {
	Accounts
	Requests []Request
}

// GetID returns the version 4 UUID of a request number. The IDs have no order that a node's index
// could exploit, yet FindNumber inverts them without a table.
func (w *Workload) GetID(number uint32) (id uuid.UUID) {
	bits := mixBits(w.Seed ^ mixBits(uint64(number)))
	binary.BigEndian.PutUint64(id[:], bits)
	binary.BigEndian.PutUint32(id[8:], uint32(mixBits(bits)))
	binary.BigEndian.PutUint32(id[12:], number^uint32(bits>>32))
	id[6], id[8] = id[6]&0x0f|0x40, id[8]&0x3f|0x80
	return id
}

// FindNumber returns the number of the request that introduces id, if there is one.
func (w *Workload) FindNumber(id uuid.UUID) (uint32, bool) {
	number := binary.BigEndian.Uint32(id[12:]) ^ binary.BigEndian.Uint32(id[:])
	return number, int(number) < len(w.Requests) && w.Requests[number].Number == number && w.GetID(number) == id
}

// GetMemo returns a request's memo: pseudorandom text, which its ID selects.
func (w *Workload) GetMemo(request *Request) string {
	offset := mixBits(^w.Seed^mixBits(uint64(request.Number))) % memoOffsetCount
	return getMemoText()[offset:][:request.MemoSizeBytes]
}

// memoOffsetCount is the number of different memos of one size.
const memoOffsetCount = 1 << 17

// getMemoText returns the random text of which every memo is a part. Generating each memo took a tenth of the driver's CPU.
var getMemoText = sync.OnceValue(func() string {
	var random []byte
	for len(random) < memoOffsetCount+MaxMemoSizeBytes {
		random = binary.LittleEndian.AppendUint64(random, mixBits(uint64(len(random))))
	}
	return base64.RawURLEncoding.EncodeToString(random)
})

// appendRepeat appends a request that reuses the ID and the memo of the request at index number.
func (w *Workload) appendRepeat(number uint32, scheduledAt time.Duration, content Content) {
	original := &w.Requests[number]
	original.IsRepeated = true
	repeat := Request{Content: content, ScheduledAt: scheduledAt, Number: number, MemoSizeBytes: original.MemoSizeBytes, Kind: KindRetry}
	if content != original.Content {
		repeat.Kind = KindConflict
	}
	w.Requests = append(w.Requests, repeat)
}

// appendNew appends a request with a new ID.
func (w *Workload) appendNew(request Request) {
	request.Number = uint32(len(w.Requests))
	w.Requests = append(w.Requests, request)
}
