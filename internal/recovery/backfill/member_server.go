package backfill

import (
	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore/memberhistory"
)

// memberReadEntryCount bounds the entries of one read for a member's page.
const memberReadEntryCount = 1024

// pageFill measures the entries of a member's page. A page that is not full must reach the end of its request,
// so that no source can prolong a recovery with small pages.
type pageFill struct{ entryCount, sizeBytes int }

func (f *pageFill) addEntry(entry ledger.Entry) {
	f.entryCount, f.sizeBytes = f.entryCount+1, f.sizeBytes+entry.Operation.GetMaxSizeBytes()
}

func (f pageFill) isFull() bool {
	return f.entryCount >= maxPageEntryCount || f.sizeBytes >= fullMemberPageSizeBytes
}

// buildMemberResponse returns the first page of the entries of member that request asks for, as far as the node has them.
func (s *Service) buildMemberResponse(request *Request, member protocol.MemberIndex) (_ *Response, err error) {
	response := &Response{ID: request.ID, NextPosition: request.EndPosition}
	if request.EndPosition > request.LedgerSize || request.LedgerSize > s.State.GetHead().Checkpoint.LedgerSize {
		return nil, statestore.ErrOutOfRange
	}
	var fill pageFill
	var heldCount uint64
	// A full page ends the search, unless the requester may have every entry already.
	for position := request.FirstPosition; position < request.EndPosition && (!fill.isFull() || heldCount <= request.KnownCount); {
		entries, coveredEnd, isComplete, err := s.readMemberEntries(member, position, request.EndPosition)
		if err != nil {
			return nil, err
		}
		position, response.IsPartial = coveredEnd, response.IsPartial || !isComplete
		for _, entry := range entries {
			if !memberhistory.IsParty(member, entry.Operation) {
				continue
			}
			if memberhistory.CheckEnvelope(member, entry) != nil {
				response.IsPartial = true
			} else if heldCount++; !fill.isFull() {
				fill.addEntry(entry)
				if response.Page.Entries = append(response.Page.Entries, entry); fill.isFull() {
					response.NextPosition = entry.Position + 1
				}
			}
		}
	}
	if heldCount == 0 || (heldCount <= request.KnownCount && !response.IsPartial) {
		return &Response{ID: request.ID, NextPosition: request.EndPosition, IsPartial: response.IsPartial}, nil
	}
	response.Page.Hashes, err = s.readHashes(statestore.ListProofNodes(response.Page.Entries, request.LedgerSize), request.LedgerSize)
	return response, err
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
		for _, held := range s.Archive.GetWholeRanges() {
			if held.First > first {
				end = min(end, held.First)
			}
		}
	}
	if entries, err = s.State.ReadMemberEntriesIn(first, end, memberReadEntryCount); len(entries) == memberReadEntryCount {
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
