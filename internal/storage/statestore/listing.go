package statestore

import (
	"math"
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore/memberhistory"
)

// DefaultListingEntryCount is the size of a page whose PageQuery has no limit.
const DefaultListingEntryCount = 100

// PageQuery selects a page of the member's own entries. Its cost does not depend on the history's length.
type PageQuery struct {
	// Cursor is nil for the first page, and then the NextCursor of the previous one.
	Cursor       *uint64
	IsDescending bool
	Limit        int
}

// EntryPage is one page of the member's own entries.
type EntryPage struct {
	Entries []ledger.Entry
	// NextCursor is nil after the last page. Large payloads end a page before its limit.
	// A page ends where a gap starts; the next is then a PrunedError.
	NextCursor *uint64
	Head       Head // The page covers the ledger up to this head.
}

// ListEntries returns a page of the member's own entries that filter selects.
func (s *memberReader) ListEntries(filter memberhistory.Filter, query PageQuery) (EntryPage, error) {
	return s.readEntryPage(query, func(page memberhistory.Page) ([]ledger.Entry, error) { return s.history.ListEntries(filter, page) })
}

// ListOutcomes returns a page of memberhistory.History.ListOutcomes.
func (s *memberReader) ListOutcomes(filter memberhistory.Filter, query PageQuery) (EntryPage, error) {
	return s.readEntryPage(query, func(page memberhistory.Page) ([]ledger.Entry, error) { return s.history.ListOutcomes(filter, page) })
}

// FindByReference returns a page of the member's own entries for which Config.NewReferences gives any of references.
func (s *memberReader) FindByReference(query PageQuery, references ...string) (EntryPage, error) {
	return s.readEntryPage(query, func(page memberhistory.Page) ([]ledger.Entry, error) {
		return s.history.FindByReference(page, references...)
	})
}

// readEntryPage reads from the cursor, which is the first position to examine, up to the nearest gap.
func (s *memberReader) readEntryPage(query PageQuery, read func(memberhistory.Page) ([]ledger.Entry, error)) (result EntryPage, err error) {
	result.Head = s.GetHead()
	if query.Limit <= 0 {
		query.Limit = DefaultListingEntryCount
	}
	page := memberhistory.Page{End: result.Head.Checkpoint.LedgerSize, IsDescending: query.IsDescending, Limit: min(query.Limit, math.MaxInt-1) + 1}
	page.MaxPayloadBytes = maxPrefixPayloadBytes
	gaps := slices.Clone(s.GetCoverage().Gaps)
	switch {
	case query.Cursor != nil && !query.IsDescending:
		page.From = *query.Cursor
	case query.Cursor != nil && *query.Cursor < page.End:
		page.End = *query.Cursor + 1
	}
	gaps = slices.DeleteFunc(gaps, func(gap Gap) bool { return gap.EndPosition <= page.From || page.End <= gap.FirstPosition })
	if len(gaps) > 0 {
		nearest := gaps[0]
		if query.IsDescending {
			nearest = gaps[len(gaps)-1]
			page.From, result.NextCursor = nearest.EndPosition, new(nearest.EndPosition-1)
		} else {
			page.End, result.NextCursor = nearest.FirstPosition, &nearest.FirstPosition
		}
		if page.From >= page.End {
			return EntryPage{}, nearest.newError()
		}
	}
	if result.Entries, err = read(page); err != nil {
		return EntryPage{}, err
	}
	if lastIndex := len(result.Entries) - 1; lastIndex == query.Limit || IsPrefixCut(result.Entries) {
		result.Entries, result.NextCursor = result.Entries[:lastIndex], new(result.Entries[lastIndex].Position)
	}
	return result, nil
}
