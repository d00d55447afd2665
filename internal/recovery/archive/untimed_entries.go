package archive

import (
	"cmp"
	"context"
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// fetchUntimedEntries returns the first entries of request, which protocol version 1 executed. root does not cover their slots,
// so it returns only those on which more than a third of the signers agree. The error is ErrKeepersUnavailable if silent
// signers could complete that agreement.
func (s *Service) fetchUntimedEntries(ctx context.Context, request pageRequest, root protocol.Hash) ([]ledger.Entry, error) {
	select {
	case s.remoteReads <- struct{}{}:
		defer func() { <-s.remoteReads }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	type response struct {
		entries  []ledger.Entry
		isSilent bool
	}
	signers := s.Network.GetCurrentEpoch().Signers
	requiredCount := len(signers)/3 + 1
	sources := slices.DeleteFunc(slices.Clone(signers), func(signer protocol.MemberIndex) bool { return signer == s.Self })
	requestContext, cancel := context.WithCancel(ctx)
	defer cancel()
	responses := make(chan response, len(sources))
	for _, source := range sources {
		go func() {
			received, isReceived := fetchResponse[page](requestContext, s, source, typePageRequest, request)
			if !s.isValidPage(received, source, request, root) {
				received = page{}
			}
			responses <- response{received.Entries, !isReceived}
		}()
	}
	var pages [][]ledger.Entry
	silentCount := 0
	for range sources {
		if received := <-responses; received.isSilent {
			silentCount++
		} else if len(received.entries) > 0 {
			pages = append(pages, received.entries)
			// One of these pages is honest, so a liar's short one does not shorten the result.
			equalPages := slices.DeleteFunc(slices.Clone(pages), func(other []ledger.Entry) bool {
				return !slices.EqualFunc(other, received.entries, func(a, b ledger.Entry) bool { return a.Slot == b.Slot })
			})
			if len(equalPages) == requiredCount {
				return received.entries, nil
			}
		}
	}
	agreed := selectAgreedPrefix(pages, requiredCount)
	if len(agreed) == 0 && silentCount > 0 && len(pages)+silentCount >= requiredCount {
		return nil, cmp.Or(ctx.Err(), ErrKeepersUnavailable)
	}
	return agreed, ctx.Err()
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
