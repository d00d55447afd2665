package statestore

import (
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore/idindex"
)

// Screening searches the indexes for IDs before a serial stage asks for them, and in parallel. The indexes remember which
// IDs were absent. It affects no result, and leaves errors to the later look-up. See journal/decisions/storage/old-ids.md.
const (
	// maxScreeningReaderCount is the number of reads that one call keeps in flight.
	maxScreeningReaderCount = 32
	// readerKeyCount IDs of a submission share a goroutine.
	readerKeyCount = 8
)

// ScreenBlock prepares FindConsumption for the operations of block.
func (s *idResolver) ScreenBlock(block *protocol.Block) {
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
func (s *idResolver) ScreenIDs(operations []protocol.Operation) {
	if len(operations) == 0 {
		return
	}
	coverage, hasOldIDs, isHistoryLarge := s.GetCoverage(), s.ids.NeedsScreening(idindex.ScopeHistory), s.history.HasUnfilteredKeys()
	if s.isDecidedByHistory(coverage, operations[0].Member) {
		groupSize := len(operations)
		if isHistoryLarge {
			groupSize = readerKeyCount
		}
		runInParallel(operations, groupSize, func(group []protocol.Operation) { s.screenOwnIDs(group, hasOldIDs || isHistoryLarge) })
		return
	}
	firstKnownPosition, _ := coverage.GetFirstKnownID()
	if readsHistory := isHistoryLarge && firstKnownPosition > 0; hasOldIDs || readsHistory {
		runInParallel(operations, readerKeyCount, func(group []protocol.Operation) { s.screenIndexedIDs(group, readsHistory) })
	}
}

// screenOwnIDs with readsRepeats also brings the pages for the IDs that exist into the page cache.
func (s *idResolver) screenOwnIDs(operations []protocol.Operation, readsRepeats bool) {
	for index := range operations {
		if mayExist, _ := s.history.MayHaveOwnID(operations[index].GetKey()); mayExist && readsRepeats {
			_, _ = s.ResolveID(operations[index].GetKey())
		}
	}
}

// screenIndexedIDs with readsHistory also brings the pages of the member history's index into the page cache.
func (s *idResolver) screenIndexedIDs(operations []protocol.Operation, readsHistory bool) {
	keys := make([]protocol.OperationKey, 0, 2*readerKeyCount)
	for index := range operations {
		keys = append(keys, operations[index].GetKey(), operations[index].GetKey().ToggleExpiryMarker())
	}
	s.ids.Screen(keys, idindex.ScopeHistory)
	for index := 0; readsHistory && index < len(operations); index++ {
		_, _ = s.ResolveID(operations[index].GetKey())
	}
}

// isDecidedByHistory reports whether the member history has every entry of member.
func (s *idResolver) isDecidedByHistory(coverage *Coverage, member protocol.MemberIndex) bool {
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
