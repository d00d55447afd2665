package api

import (
	"context"
	"errors"
	"net/http"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/core/receiptbuilder"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/recovery/archive"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore"
)

// checkRangeIsAvailable returns a PrunedError if a read of [first, end) would fail after its start.
func (s *queryService) checkRangeIsAvailable(ctx context.Context, first, end uint64) error {
	if coverage := s.Store.GetCoverage(); s.Archive == nil || first >= coverage.FirstPosition {
		return coverage.CheckRangeIsHeld(first, end)
	}
	return s.Archive.CheckRangeIsAvailable(ctx, first, end)
}

// fetchArchivedEntries returns the first entries of [first, end), which the store lacks, with the envelopes of the member's own where it has those.
func (s *queryService) fetchArchivedEntries(ctx context.Context, first, end uint64) ([]ledger.Entry, error) {
	entries, err := s.Archive.FetchEntries(ctx, first, end)
	for index, entry := range entries {
		if entry.Operation.LacksEnvelope() && entry.Operation.IsParty(s.Self) {
			if own, err := s.Store.ReadOwnEntry(entry.Position); err == nil {
				entries[index] = own
			} else if !statestore.IsPruned(err) {
				return nil, err
			}
		}
	}
	return entries, err
}

// proveArchivedLastEntry serves the receipt that ends an export, if the ledger has had no entry within the retention period. No decision
// can follow that entry. The result is cause, the store's error, unless request names that entry and its position.
func (s *queryService) proveArchivedLastEntry(request *http.Request, cause error) (receiptbuilder.Evidence, error) {
	query := newQueryParser(request)
	position := query.parseUint("position", 0, ^uint64(0))
	key, err := s.parseOperationKey(request)
	if err != nil || s.Archive == nil || query.Get("position") == "" || position+1 != s.Store.GetHead().Checkpoint.LedgerSize {
		return receiptbuilder.Evidence{}, cause
	}
	proof, err := s.Archive.FetchLastEntry(request.Context())
	if errors.Is(err, archive.ErrKeepersUnavailable) {
		return receiptbuilder.Evidence{}, err
	} else if err != nil || proof.Entry.Position != position || proof.Entry.Operation.GetKey() != key {
		return receiptbuilder.Evidence{}, cause
	}
	return receiptbuilder.Evidence{Entry: proof.Entry, InclusionPath: proof.InclusionPath, Certificate: proof.Certificate}, nil
}

// proveConsistency is Store.ProveConsistency for pruned sizes too.
func (s *queryService) proveConsistency(ctx context.Context, oldSize, newSize uint64) ([]protocol.Hash, error) {
	if s.Archive == nil {
		return s.Store.ProveConsistency(oldSize, newSize)
	}
	return s.Archive.ProveConsistency(ctx, oldSize, newSize)
}

func (s *queryService) describeArchive() *client.ArchiveStatus {
	if s.Archive == nil {
		return nil
	}
	status := s.Archive.GetStatus()
	description := &client.ArchiveStatus{
		KeeperCount: status.KeeperCount, RequiredKeeperCount: status.Quorum, Ranges: []client.ArchiveRange{},
		UnconfirmedEntryCount: status.UnconfirmedEntryCount, UnavailableEntryCount: status.UnavailableEntryCount, MissingEntryCount: status.MissingEntryCount,
		HandoverEntryCount: status.HandoverEntryCount, IsPollPending: status.IsPollPending,
	}
	if status.IsPollPending { // A zero would pass for a complete archive.
		description.UnconfirmedEntryCount = s.Store.GetHead().Checkpoint.LedgerSize
	}
	for _, kept := range status.Ranges {
		description.Ranges = append(description.Ranges, client.ArchiveRange{FirstPosition: kept.First, EndPosition: kept.End, KeeperCount: kept.KeeperCount})
	}
	return description
}
