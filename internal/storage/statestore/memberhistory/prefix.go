package memberhistory

import "github.com/lindqvist-cooperative/ledger/internal/core/ledger"

// ReadEntryPrefix is ReadEntries, except that it may end once the entries' payloads have maxPayloadBytes, unless that is zero.
func (h *History) ReadEntryPrefix(from, end uint64, limit, maxPayloadBytes int) ([]ledger.Entry, error) {
	if entries, isCovered := h.tail.readEntries(from, end, limit); isCovered {
		return entries, nil
	}
	h.missCount.Add(1)
	page := Page{From: from, End: end, Limit: limit, MaxPayloadBytes: maxPayloadBytes}
	return selectEntries(h.iterateRange(page), page, func(item) bool { return true })
}
