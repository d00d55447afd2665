package memberhistory

import "github.com/lindqvist-cooperative/ledger/internal/core/ledger"

// ReadEntryPrefix is ReadEntries, except that it reads no further record once the entries' payloads have maxPayloadBytes.
func (h *History) ReadEntryPrefix(from, end uint64, limit, maxPayloadBytes int) ([]ledger.Entry, error) {
	if entries, isCovered := h.tail.readEntries(from, end, limit); isCovered {
		return entries, nil
	}
	h.missCount.Add(1)
	page, payloadBytes := Page{From: from, End: end, Limit: limit}, 0
	records := func(yield func(*record, error) bool) {
		for stored, err := range h.iterateRange(page) {
			if !yield(stored, err) || payloadBytes >= maxPayloadBytes {
				return
			}
		}
	}
	return selectEntries(records, page, func(selected item) bool {
		payloadBytes += len(selected.Operation.Payload)
		return true
	})
}
