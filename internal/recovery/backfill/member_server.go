package backfill

import (
	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore/memberhistory"
)

// memberReadEntryCount bounds the entries of one read for a member's page.
const memberReadEntryCount = 1024

// isReadCut reports whether more of the member's entries may follow those of one read.
func isReadCut(entries []ledger.Entry) bool {
	return len(entries) == memberReadEntryCount || statestore.IsPrefixCut(entries)
}

// pageFill measures the entries of a member's page. A page that is not full must reach the end of its request,
// so that no source can prolong a recovery with small pages.
type pageFill struct{ entryCount, sizeBytes int }

func (f *pageFill) addEntry(entry ledger.Entry) {
	f.entryCount, f.sizeBytes = f.entryCount+1, f.sizeBytes+entry.Operation.GetMaxSizeBytes()
}

func (f pageFill) isFull() bool {
	return f.entryCount >= maxPageEntryCount || f.sizeBytes >= fullMemberPageSizeBytes
}

// memberPageBuilder collects the first page of a member's entries.
type memberPageBuilder struct {
	Response
	fill      pageFill
	heldCount uint64 // Includes the entries after the page.
}

func (b *memberPageBuilder) addEntries(member protocol.MemberIndex, entries []ledger.Entry) {
	for _, entry := range entries {
		if !memberhistory.IsParty(member, entry.Operation) {
			continue
		}
		if memberhistory.CheckEnvelope(member, entry) != nil {
			b.IsPartial = true
		} else if b.heldCount++; !b.fill.isFull() {
			b.fill.addEntry(entry)
			if b.Page.Entries = append(b.Page.Entries, entry); b.fill.isFull() {
				b.NextPosition = entry.Position + 1
			}
		}
	}
}

// buildMemberResponse returns the first page of the entries of member that request asks for, as far as the node has them.
func (s *Service) buildMemberResponse(request *Request, member protocol.MemberIndex) (*Response, error) {
	ranges, err := s.listSearchedRanges(request, member)
	if err != nil {
		return nil, err
	}
	builder := memberPageBuilder{Response: Response{ID: request.ID, NextPosition: request.EndPosition}}
	for _, searched := range ranges {
		// A full page ends the search, unless the requester may have every entry already.
		for position := searched.FirstPosition; position < searched.EndPosition && (!builder.fill.isFull() || builder.heldCount <= request.KnownCount); {
			entries, coveredEnd, isComplete, err := s.readMemberEntries(member, position, searched.EndPosition)
			if err != nil {
				return nil, err
			}
			position, builder.IsPartial = coveredEnd, builder.IsPartial || !isComplete
			builder.addEntries(member, entries)
		}
	}
	if builder.heldCount == 0 || (builder.heldCount <= request.KnownCount && !builder.IsPartial) {
		return &Response{ID: request.ID, NextPosition: request.EndPosition, IsPartial: builder.IsPartial}, nil
	}
	builder.Page.Hashes, err = s.readHashes(statestore.ListProofNodes(builder.Page.Entries, request.LedgerSize), request.LedgerSize)
	return &builder.Response, err
}

// listSearchedRanges returns the parts of request that can have an entry of member. Only a holder lacks an index of those entries.
func (s *Service) listSearchedRanges(request *Request, member protocol.MemberIndex) ([]memberhistory.Range, error) {
	switch {
	case request.EndPosition > request.LedgerSize || request.LedgerSize > s.State.GetHead().Checkpoint.LedgerSize:
		return nil, statestore.ErrOutOfRange
	case member == s.State.GetSelf() || s.Network.GetCurrentEpoch().IsSubscriber(s.Self):
		return []memberhistory.Range{{FirstPosition: request.FirstPosition, EndPosition: request.EndPosition}}, nil
	}
	return s.State.ListPartyRanges(member, request.FirstPosition, request.EndPosition)
}

// readMemberEntries returns entries in [first, coveredEnd). If isComplete, they include all of member's.
func (s *Service) readMemberEntries(member protocol.MemberIndex, first, end uint64) (entries []ledger.Entry, coveredEnd uint64, isComplete bool, err error) {
	ownEnd, ownErr := s.State.FindCoveredEnd(s.State.GetSelf(), first)
	if isComplete = member == s.State.GetSelf() && ownErr == nil; isComplete {
		end = min(end, ownEnd)
	} else {
		if entries, coveredEnd, err = s.Archive.ReadMemberEntries(member, first, end, memberReadEntryCount); !statestore.IsPruned(err) {
			return entries, coveredEnd, true, err
		}
		// Up to the next held range, the node has only the entries of which its own member is the other party.
		for _, held := range s.Archive.GetReadableRanges() {
			if held.First > first {
				end = min(end, held.First)
			}
		}
	}
	if entries, err = s.State.ReadMemberEntriesIn(first, end, memberReadEntryCount); isReadCut(entries) {
		end = entries[len(entries)-1].Position + 1
	}
	return entries, end, isComplete, err
}

// readHashes prefers the state, which also has the audit paths of the own member's pruned entries.
func (s *Service) readHashes(nodes []ledger.MerkleNode, ledgerSize uint64) ([]protocol.Hash, error) {
	hashes, err := s.State.ReadProofHashes(nodes, ledgerSize)
	if !statestore.IsPruned(err) {
		return hashes, err
	}
	for index, node := range nodes {
		hash, err := s.Archive.ReadMerkleHash(int(node.Level), node.Index)
		if statestore.IsPruned(err) {
			var own []protocol.Hash
			if own, err = s.State.ReadProofHashes(nodes[index:index+1], ledgerSize); err == nil {
				hash = own[0]
			}
		}
		if err != nil {
			return nil, err
		}
		hashes = append(hashes, hash)
	}
	return hashes, nil
}
