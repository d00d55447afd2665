package archive

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// fetchUntimedEntries returns the first entries of request, which protocol version 1 executed. root does not cover their slots,
// so it returns only those on which more than a third of the signers agree, and asks no more of them than that needs.
func (s *Service) fetchUntimedEntries(ctx context.Context, request pageRequest, root protocol.Hash) (agreed []ledger.Entry) {
	select {
	case s.remoteReads <- struct{}{}:
		defer func() { <-s.remoteReads }()
	case <-ctx.Done():
		return nil
	}
	signers := s.Network.GetCurrentEpoch().Signers
	requiredCount := len(signers)/3 + 1
	sources := slices.DeleteFunc(slices.Clone(signers), func(signer protocol.MemberIndex) bool { return signer == s.Self })
	rand.Shuffle(len(sources), func(a, b int) { sources[a], sources[b] = sources[b], sources[a] })
	var pages [][]ledger.Entry
	var mutex sync.Mutex
	for round := range slices.Chunk(sources, requiredCount) {
		var group sync.WaitGroup
		for _, source := range round {
			group.Go(func() {
				if received, isValid := s.fetchPage(ctx, source, request, root); isValid {
					mutex.Lock()
					defer mutex.Unlock()
					pages = append(pages, received.Entries)
				}
			})
		}
		group.Wait()
		agreed = selectAgreedPrefix(pages, requiredCount)
		// A liar's short page must not shorten the result.
		if len(agreed) > 0 && !slices.ContainsFunc(pages, func(entries []ledger.Entry) bool { return len(entries) > len(agreed) }) {
			break
		}
	}
	return agreed
}

// selectAgreedPrefix returns the longest prefix whose slots are equal in requiredCount of pages.
func selectAgreedPrefix(pages [][]ledger.Entry, requiredCount int) (agreed []ledger.Entry) {
	if len(pages) < requiredCount {
		return nil
	}
	for _, candidate := range pages {
		lengths := make([]int, len(pages))
		for index, other := range pages {
			for length := &lengths[index]; *length < min(len(candidate), len(other)) && candidate[*length].Slot == other[*length].Slot; {
				*length++
			}
		}
		slices.Sort(lengths)
		if length := lengths[len(lengths)-requiredCount]; length > len(agreed) {
			agreed = candidate[:length]
		}
	}
	return agreed
}
