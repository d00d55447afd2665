package backfill

import (
	"context"
	"math"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore"
)

// stageUncountedEntries asks each peer once for the member's entries in the gaps from before protocol version 4, which no node
// supplies whole. Nothing shows that they are all, so the gaps stay. A payment among them still gets its outcome and its receipt.
func (s *Service) stageUncountedEntries(ctx context.Context, certificate *protocol.Certificate) error {
	// The log root does not cover the times of protocol version 1.
	first, end := s.State.GetLogFormat().UntimedEntryCount, s.State.GetCountStart().LedgerSize
	pass := &memberPass{Service: s, certificate: certificate, certifiedAt: time.Now(), group: statestore.CountedGaps{MissingCount: math.MaxInt64}}
	defer s.missingOwnCount.Store(s.missingOwnCount.Load()) // These entries are not counted.
	for _, selected := range s.listSources() {
		if s.isAskedForUncounted[selected.node] {
			continue
		} else if s.Peers != nil {
			if _, isConnected := s.Peers.GetRoundTripTime(selected.node); !isConnected {
				continue
			}
		}
		for _, gap := range s.State.GetCoverage().Gaps {
			for position := max(first, gap.FirstPosition); position < min(end, gap.EndPosition) && ctx.Err() == nil; position += maxMemberRangeSize {
				positions := statestore.Gap{FirstPosition: position, EndPosition: min(position+maxMemberRangeSize, end, gap.EndPosition)}
				_, err := pass.fetchFromSource(ctx, selected, positions)
				if err == nil && selected.hasRefused {
					err = s.fetchStoredProofs(ctx, selected, positions)
				}
				if err != nil {
					return err
				}
			}
		}
		s.isAskedForUncounted[selected.node] = !selected.hasFailed && !selected.hasRefused
	}
	return nil
}
