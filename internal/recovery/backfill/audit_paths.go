package backfill

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore"
)

const (
	auditPathTimeout = 2 * time.Second
	// auditPathRetryDelay lets the peers that lag reach the requested ledger size.
	auditPathRetryDelay = 500 * time.Millisecond
)

// FetchAuditPath asks for the Merkle nodes that prove an own entry in the latest log, which a later gap or the pruning of
// release 0.1.0 has left the store without. The entry's other party keeps them, and so does a member with all history.
// It returns nil also if no peer has them, and otherwise an error of ctx or of the node's own storage.
func (s *Service) FetchAuditPath(ctx context.Context, entry ledger.Entry) error {
	certificate := s.State.GetHead().Certificate
	if certificate == nil {
		return nil
	}
	return s.fetchAuditPathIn(ctx, entry, certificate)
}

// completeEarlierPaths fetches the audit path of the member's last entry before each of gaps, which has the Merkle nodes of that
// gap for every earlier entry too. Without them, the node could prove none of those entries to a peer that backfills.
func (s *Service) completeEarlierPaths(ctx context.Context, gaps []statestore.Gap, certificate *protocol.Certificate) error {
	for _, gap := range gaps {
		entry, isFound, err := s.State.FindLastMemberEntry(gap.FirstPosition)
		if isFound {
			if _, err = s.State.ProveInHead(entry); statestore.IsPruned(err) {
				err = s.fetchAuditPathIn(ctx, entry, certificate)
			}
		}
		if err != nil && ctx.Err() == nil {
			return err
		}
	}
	return nil
}

// fetchAuditPathIn is FetchAuditPath for the ledger of certificate.
func (s *Service) fetchAuditPathIn(ctx context.Context, entry ledger.Entry, certificate *protocol.Certificate) error {
	peers := s.listPeers()
	parties := slices.DeleteFunc(slices.Clone(peers), func(peer protocol.MemberIndex) bool {
		return peer != entry.Operation.Member && peer != entry.Operation.GetCounterparty()
	})
	if isAdded, err := s.requestAuditPath(ctx, parties, entry, certificate); isAdded || err != nil {
		return err
	}
	time.Sleep(auditPathRetryDelay)
	_, err := s.requestAuditPath(ctx, peers, entry, certificate)
	return err
}

// requestAuditPath stores the first valid audit path that one of peers sends.
func (s *Service) requestAuditPath(ctx context.Context, peers []protocol.MemberIndex, entry ledger.Entry, certificate *protocol.Certificate) (isAdded bool, _ error) {
	select {
	case s.auditPathSemaphore <- struct{}{}:
		defer func() { <-s.auditPathSemaphore }()
	case <-ctx.Done():
		return false, ctx.Err()
	}
	request := Request{FirstPosition: entry.Position, EndPosition: entry.Position + 1, LedgerSize: certificate.Checkpoint.LedgerSize}
	for response := range s.fetchResponses(ctx, peers, request, auditPathTimeout) {
		if len(response.Page.Entries) == 0 {
			continue
		}
		if err := s.State.AddAuditPath(entry, response.Page.Hashes, certificate); !errors.Is(err, statestore.ErrInvalidPage) {
			return err == nil, err
		}
		s.falseResponses.Inc()
	}
	return false, ctx.Err()
}
