package memberhistory

import (
	"iter"
	"math"
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
)

// IterateCandidates yields, latest first, a superset of the entries before position end that have any of references.
// The caller can usually dismiss an entry for less than the References.Extract that FindByReference spends on each. It can yield ErrReindexing.
func (h *History) IterateCandidates(references []string, end uint64) iter.Seq2[ledger.Entry, error] {
	return func(yield func(ledger.Entry, error) bool) {
		if err := h.CheckReferences(); err != nil {
			yield(ledger.Entry{}, err)
			return
		}
		// A page that ends before the history does would cost a second query of the index.
		for stored, err := range h.iterateRecords(h.hashReferences(references), Page{End: math.MaxUint64, IsDescending: true}) {
			if err != nil {
				yield(ledger.Entry{}, err)
				return
			}
			for _, candidate := range slices.Backward(stored.items) {
				if candidate.Position < end && !yield(candidate.Entry, nil) {
					return
				}
			}
		}
	}
}
