package statestore

import (
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore/idindex"
)

// Screening searches the indexes for IDs before a serial stage asks for them, and in parallel. The indexes remember which
// IDs were absent. It affects no result, and leaves errors to the later look-up. See journal/old-ids.md.
const (
	// maxScreeningReaderCount is the number of reads that one call keeps in flight.
	maxScreeningReaderCount = 32
	// readerKeyCount IDs of a submission share a goroutine.
	readerKeyCount = 8
)

// ScreenBlock prepares FindConsumption for the operations of block.
func (s *Store) ScreenBlock(block *protocol.Block) {
	if !s.ids.NeedsScreening(idindex.ScopeWindow) {
		return
	}
	var keys []protocol.OperationKey
	for _, batch := range block.Batches {
		for index := range batch.Operations {
			keys = append(keys, batch.Operations[index].GetKey())
		}
	}
	runInParallel(keys, ledger.PrefetchWindowSize, func(group []protocol.OperationKey) { s.ids.Screen(group, idindex.ScopeWindow) })
}

// ScreenIDs prepares ResolveID for the IDs of operations, which are those of one member.
func (s *Store) ScreenIDs(operations []protocol.Operation) {
	if len(operations) == 0 {
		return
	}
	isInHistory, hasOldIDs := s.isDecidedByHistory(s.GetCoverage(), operations[0].Member), s.ids.NeedsScreening(idindex.ScopeHistory)
	groupSize := readerKeyCount
	if isInHistory && !s.history.HasUnfilteredKeys() {
		groupSize = len(operations)
	} else if !isInHistory && !hasOldIDs {
		return
	}
	runInParallel(operations, groupSize, func(group []protocol.Operation) {
		keys := make([]protocol.OperationKey, 0, 2*readerKeyCount)
		for index := range group {
			if key := group[index].GetKey(); !isInHistory {
				keys = append(keys, key, key.ToggleExpiryMarker())
			} else if mayExist, _ := s.history.MayHaveOwnID(key); mayExist && hasOldIDs {
				_, _ = s.ResolveID(key) // It brings the pages of a repeat into the page cache.
			}
		}
		if len(keys) > 0 {
			s.ids.Screen(keys, idindex.ScopeHistory)
		}
	})
}

// isDecidedByHistory reports whether the member history has every entry of member.
func (s *Store) isDecidedByHistory(coverage *Coverage, member protocol.MemberIndex) bool {
	return member == s.config.Self && len(coverage.Gaps) == 0
}

func runInParallel[T any](items []T, groupSize int, run func(group []T)) {
	if len(items) <= groupSize {
		run(items)
		return
	}
	var workers errgroup.Group
	workers.SetLimit(maxScreeningReaderCount)
	// A goroutine takes several groups if there are many.
	for share := range slices.Chunk(items, max(groupSize, len(items)/maxScreeningReaderCount)) {
		workers.Go(func() error {
			for group := range slices.Chunk(share, groupSize) {
				run(group)
			}
			return nil
		})
	}
	_ = workers.Wait() // No worker fails.
}
