package memberhistory

import (
	"bytes"
	"iter"
	"math"
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore/memberhistory/keyindex"
)

// A scan asks the index for a number of records that doubles from minScanRecordCount to maxScanRecordCount.
const (
	minScanRecordCount = 16
	maxScanRecordCount = 1024
	// typicalRecordEntryCount is a low estimate, so that most pages need one query, which scans the index's memtable.
	typicalRecordEntryCount = 8
)

// Page selects the first Limit entries with a position in [From, End), or the last if IsDescending.
type Page struct {
	From, End    uint64
	IsDescending bool
	Limit        int
	// MaxPayloadBytes, unless zero, ends the page with the entry at which the payloads reach it.
	MaxPayloadBytes int
}

// Status selects entries by their outcome. The zero value selects all.
type Status uint8

// The statuses of an entry.
const (
	StatusApplied Status = iota + 1
	StatusRejected
	// StatusReserved is a transfer that needed acceptance. Its decision is another entry.
	StatusReserved
	// StatusExpired in a Filter also selects the expiry markers of protocol versions 1 to 3, unless Counterparty is set.
	StatusExpired
)

// Direction selects entries by who signed them. The zero value selects all.
type Direction uint8

// The directions of an entry. A transfer between the member's own accounts is outgoing.
const (
	DirectionOutgoing Direction = iota + 1
	DirectionIncoming
)

// Filter selects the entries that match all of its fields.
type Filter struct {
	Kinds        []protocol.OperationKind // Empty selects transfers.
	Status       Status
	Direction    Direction
	Counterparty *protocol.MemberIndex // Nil selects all.
}

func (f Filter) listCategories() (categories []category) {
	if len(f.Kinds) == 0 {
		f.Kinds = []protocol.OperationKind{protocol.KindTransfer}
	}
	for _, kind := range f.Kinds {
		for _, status := range selectValues(f.Status, StatusApplied, StatusRejected, StatusReserved, StatusExpired) {
			for _, direction := range selectValues(f.Direction, DirectionOutgoing, DirectionIncoming) {
				categories = append(categories, category{kind, status, direction})
			}
		}
	}
	if f.Status == StatusExpired && f.Counterparty == nil {
		categories = append(categories, category{protocol.KindExpiryMarker, StatusApplied, DirectionOutgoing})
	}
	return categories
}

// selectValues returns selected, or all if it is zero.
func selectValues[T ~uint8](selected T, all ...T) []T {
	if selected == 0 {
		return all
	}
	return []T{selected}
}

// iterateRecords yields the records that may have one of keys within page, or ends with an error.
func (h *History) iterateRecords(keys []uint64, page Page) iter.Seq2[*record, error] {
	return func(yield func(*record, error) bool) {
		reader := h.log.NewReader()
		defer reader.Close()
		query, err := h.buildQuery(keys, page)
		for hasMore := page.From < page.End; hasMore && err == nil; query.Limit = min(2*query.Limit, maxScanRecordCount) {
			var elements []keyindex.Element
			elements, err = h.index.Find(query)
			hasMore = len(elements) == query.Limit
			for _, element := range elements {
				stored, err := h.readRecordWith(reader.Read, element.Location)
				if !yield(stored, err) || err != nil {
					return
				}
				switch {
				case page.IsDescending && stored.FirstPosition > page.From:
					query.HighPosition = stored.FirstPosition - 1
				case !page.IsDescending && stored.EndPosition < page.End:
					query.LowPosition = stored.EndPosition
				default:
					return
				}
			}
		}
		if err != nil {
			yield(nil, err)
		}
	}
}

func (h *History) buildQuery(keys []uint64, page Page) (keyindex.Query, error) {
	query := keyindex.Query{Keys: keys, LowPosition: page.From, HighPosition: math.MaxUint64, IsDescending: page.IsDescending}
	query.Limit = min(max(minScanRecordCount, page.Limit/typicalRecordEntryCount), maxScanRecordCount)
	if !page.IsDescending || page.End >= h.GetLedgerSize() {
		return query, nil
	}
	// The index orders records by their last position, so the first record to read may end after the page.
	following, err := h.index.Find(keyindex.Query{Keys: keys, LowPosition: page.End, HighPosition: math.MaxUint64, Limit: 1})
	if len(following) > 0 {
		query.HighPosition = following[0].Position
	}
	return query, err
}

// readMatchingEntries returns a page of the entries for which isMatch holds. Each of those must have one of keys.
func (h *History) readMatchingEntries(page Page, isMatch func(item) bool, keys ...uint64) ([]ledger.Entry, error) {
	return selectEntries(h.iterateRecords(keys, page), page, isMatch)
}

func selectEntries(records iter.Seq2[*record, error], page Page, isMatch func(item) bool) (entries []ledger.Entry, _ error) {
	if page.Limit <= 0 {
		return nil, nil
	}
	payloadBytes := 0
	for stored, err := range records {
		if err != nil {
			return nil, err
		}
		if page.IsDescending {
			slices.Reverse(stored.items)
		}
		for _, candidate := range stored.items {
			if page.From <= candidate.Position && candidate.Position < page.End && isMatch(candidate) {
				entries, payloadBytes = append(entries, candidate.Entry), payloadBytes+len(candidate.Operation.Payload)
			}
			if len(entries) == page.Limit || (page.MaxPayloadBytes > 0 && payloadBytes >= page.MaxPayloadBytes) {
				return entries, nil
			}
		}
	}
	return entries, nil
}

// ReadEntries returns up to limit of the member's entries with a position in [from, end). Their operations
// are shared, and must not be modified.
func (h *History) ReadEntries(from, end uint64, limit int) ([]ledger.Entry, error) {
	return h.ReadEntryPrefix(from, end, limit, 0)
}

// ReadPage returns a page of all the member's entries.
func (h *History) ReadPage(page Page) ([]ledger.Entry, error) {
	return h.readMatchingEntries(page, func(item) bool { return true }, h.hashPrefix(entryKeyPrefix))
}

// ListEntries returns a page of the entries that filter selects.
func (h *History) ListEntries(filter Filter, page Page) ([]ledger.Entry, error) {
	categories := filter.listCategories()
	keys := make([]uint64, len(categories))
	for index, selected := range categories {
		keys[index] = h.hashCategory(selected, filter.Counterparty)
	}
	return h.readMatchingEntries(page, func(candidate item) bool {
		actual, counterparty := classifyEntry(h.config.Member, candidate.Entry)
		return slices.Contains(categories, actual) && (filter.Counterparty == nil || *filter.Counterparty == counterparty)
	}, keys...)
}

// FindByReference returns a page of the entries for which References.Extract gives any of references, or ErrReindexing.
func (h *History) FindByReference(page Page, references ...string) ([]ledger.Entry, error) {
	if err := h.CheckReferences(); err != nil {
		return nil, err
	}
	return h.readMatchingEntries(page, func(candidate item) bool {
		return slices.ContainsFunc(h.config.References.listKeys(candidate.Entry), func(key string) bool { return slices.Contains(references, key) })
	}, h.hashReferences(references)...)
}

func (h *History) hashReferences(references []string) []uint64 {
	keys := make([]uint64, len(references))
	for index, reference := range references {
		keys[index] = h.hashReference(reference)
	}
	return keys
}

// FindEntry returns the latest entry with key before position end.
func (h *History) FindEntry(key protocol.OperationKey, end uint64) (ledger.Entry, bool, error) {
	entries, err := h.readMatchingEntries(Page{End: end, IsDescending: true, Limit: 1}, func(candidate item) bool { return candidate.Operation.GetKey() == key }, h.hashOperationKey(key))
	if len(entries) == 0 {
		return ledger.Entry{}, false, err
	}
	return entries[0], true, nil
}

// ReadLines returns the postings to account of up to limit entries with a position in [from, end),
// and the posting that follows them at any position, or nil.
func (h *History) ReadLines(account []byte, from, end uint64, limit int) (lines []Line, next *Line, _ error) {
	entryCount := 0
	for stored, err := range h.iterateRecords([]uint64{hashName(h, accountKeyPrefix, account)}, Page{From: from, End: math.MaxUint64}) {
		if err != nil {
			return nil, nil, err
		}
		for _, candidate := range stored.items {
			matches := slices.DeleteFunc(candidate.lines, func(line Line) bool { return !bytes.Equal(line.Posting.Account, account) })
			if len(matches) == 0 || candidate.Position < from {
				continue
			}
			if entryCount == limit || candidate.Position >= end {
				return lines, &matches[0], nil
			}
			lines = append(lines, matches...)
			entryCount++
		}
	}
	return lines, nil, nil
}

// FindLastLine returns the last posting to account before position end, or nil.
func (h *History) FindLastLine(account []byte, end uint64) (*Line, error) {
	for stored, err := range h.iterateRecords([]uint64{hashName(h, accountKeyPrefix, account)}, Page{End: end, IsDescending: true}) {
		if err != nil {
			return nil, err
		}
		for _, candidate := range slices.Backward(stored.items) {
			for _, line := range slices.Backward(candidate.lines) {
				if candidate.Position < end && bytes.Equal(line.Posting.Account, account) {
					return &line, nil
				}
			}
		}
	}
	return nil, nil
}

// FindLowestBackfill returns the lowest range within [first, end) that Backfill has added, or nil.
func (h *History) FindLowestBackfill(first, end uint64) (*Range, error) {
	elements, err := h.index.Find(keyindex.Query{Keys: []uint64{h.hashPrefix(backfillKeyPrefix)}, LowPosition: first, HighPosition: end - 1, Limit: 1})
	if len(elements) == 0 {
		return nil, err
	}
	stored, err := h.readRecordAt(elements[0].Location)
	if err != nil {
		return nil, err
	}
	return &stored.Range, nil
}
