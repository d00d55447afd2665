package backfill

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/platform/storage/statestore"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

const (
	slotHashTimeout = 2 * time.Second
	pageTimeout     = 15 * time.Second
	// The interval between searches for holders doubles while they bring no progress.
	minSearchInterval = 250 * time.Millisecond
	maxSearchInterval = time.Minute
)

// Run fills the gaps, latest entries first. It returns nil once none is left or ctx ends, or an error of
// the node's own storage. A gap arises only at an installation, after which the node opens a new Service.
func (s *Service) Run(ctx context.Context) error {
	for interval := minSearchInterval; s.countMissingEntries() > 0; {
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(interval):
		}
		previousCount := s.countMissingEntries()
		if err := s.fillGaps(ctx); err != nil {
			return err
		}
		interval = min(2*interval, maxSearchInterval)
		if count := s.countMissingEntries(); count < previousCount {
			s.Logger.Info("backfilled the member's history", "entry_count", previousCount-count, "remaining_entry_count", count)
			interval = minSearchInterval
		}
	}
	return nil
}

func (s *Service) countMissingEntries() uint64 { return s.State.GetCoverage().CountGapEntries() }

// buildRequest asks for up to entryCount entries at the end of the last gap.
func (s *Service) buildRequest(entryCount, ledgerSize uint64) Request {
	gaps := s.State.GetCoverage().Gaps
	gap := gaps[len(gaps)-1]
	return Request{FirstPosition: gap.EndPosition - min(entryCount, gap.EndPosition-gap.FirstPosition), EndPosition: gap.EndPosition, LedgerSize: ledgerSize}
}

// fillGaps adds pages until no gap is left or every holder has failed once.
func (s *Service) fillGaps(ctx context.Context) error {
	// The node has executed up to this certificate itself, so no signature of a past epoch is trusted.
	certificate := s.State.GetHead().Certificate
	if certificate == nil {
		return nil
	}
	holders := s.findHolders(ctx)
	for sources := slices.Clone(holders); len(sources) > 0 && s.countMissingEntries() > 0 && ctx.Err() == nil; {
		// Each page has a random source, so one that is slow on purpose delays only its share.
		index := rand.IntN(len(sources))
		isAdded, err := s.addPage(ctx, sources[index], holders, certificate)
		if err != nil {
			return err
		}
		if !isAdded {
			sources = slices.Delete(sources, index, index+1)
		}
	}
	return nil
}

// findHolders returns the members, with or without a role, that claim the last missing entry.
func (s *Service) findHolders(ctx context.Context) (holders []protocol.MemberIndex) {
	members := slices.DeleteFunc(slices.Clone(s.Network.GetPeerEpoch().Peers), func(member protocol.MemberIndex) bool { return member == s.Self })
	for response := range s.fetchResponses(ctx, members, s.buildRequest(1, 0), slotHashTimeout) {
		if response.SlotHash != (protocol.Hash{}) {
			holders = append(holders, response.from)
		}
	}
	return holders
}

// fetchPage returns the end of the last gap, proven in the ledger of ledgerSize entries, or an empty page.
func (s *Service) fetchPage(ctx context.Context, source protocol.MemberIndex, ledgerSize uint64) (statestore.ProvenPage, error) {
	request := s.buildRequest(maxPageEntryCount, ledgerSize)
	page, hasResponse := s.requestPage(ctx, source, request)
	if !hasResponse || len(page.Entries) > 0 {
		return page, nil
	}
	// A source that lags, or has a gap of its own after the page, can prove it only up to the page's end.
	followingHashes, err := s.State.ReadFollowingHashes(request.EndPosition, ledgerSize)
	if statestore.IsPruned(err) {
		return page, nil
	} else if err != nil {
		return page, err
	}
	request.LedgerSize = request.EndPosition
	page, _ = s.requestPage(ctx, source, request)
	page.Hashes = append(page.Hashes, followingHashes...)
	return page, nil
}

func (s *Service) requestPage(ctx context.Context, source protocol.MemberIndex, request Request) (_ statestore.ProvenPage, hasResponse bool) {
	for response := range s.fetchResponses(ctx, []protocol.MemberIndex{source}, request, pageTimeout) {
		return response.Page, true
	}
	return statestore.ProvenPage{}, false
}

func (s *Service) addPage(ctx context.Context, source protocol.MemberIndex, holders []protocol.MemberIndex, certificate *protocol.Certificate) (isAdded bool, _ error) {
	page, err := s.fetchPage(ctx, source, certificate.Checkpoint.LedgerSize)
	entryCount := uint64(len(page.Entries))
	if entryCount == 0 || err != nil {
		return false, err
	}
	// From protocol version 2 on, the log root covers the slots. FillGap checks the positions.
	if page.Entries[0].Position < s.State.GetLogFormat().UntimedEntryCount {
		err = s.confirmSlots(ctx, holders, s.buildRequest(entryCount, 0), page.Entries)
	}
	if err == nil {
		err = s.State.FillGap(page, certificate)
	}
	switch {
	case errors.Is(err, errContradictedSlots):
		s.falseResponses.Inc()
		s.Logger.Warn("the holders of a page of the backfill disagree", "peer", s.Network.GetPeerEpoch().Members[source].Name, "error", err)
		return false, nil
	case errors.Is(err, statestore.ErrInvalidPage):
		s.falseResponses.Inc()
		s.Logger.Warn("a page of the backfill failed verification", "peer", s.Network.GetPeerEpoch().Members[source].Name, "error", err)
		return false, nil
	case errors.Is(err, errUnconfirmedSlots):
		return false, nil
	case err != nil:
		return false, err
	}
	s.verifiedEntries.Add(float64(entryCount))
	return true, nil
}

var (
	errContradictedSlots = errors.New("another member has other times for its entries")
	errUnconfirmedSlots  = errors.New("a member that may hold its entries did not confirm their times")
)

// confirmSlots checks the slots of entries of protocol version 1, which no certificate covers. They are right if
// more than a third of the signers agree. If fewer hold them, every holder must respond and none may disagree.
func (s *Service) confirmSlots(ctx context.Context, holders []protocol.MemberIndex, request Request, entries []ledger.Entry) error {
	epoch, slotHash := s.Network.GetCurrentEpoch(), statestore.HashSlots(entries)
	var responseCount, agreeingCount, agreeingSignerCount, disagreeingCount int
	for response := range s.fetchResponses(ctx, holders, request, slotHashTimeout) {
		responseCount++
		switch response.SlotHash {
		case protocol.Hash{}:
		case slotHash:
			agreeingCount++
			if epoch.IsSigner(response.from) {
				agreeingSignerCount++
			}
		default:
			disagreeingCount++
		}
		if agreeingSignerCount > len(epoch.Signers)/3 {
			return nil
		}
	}
	switch {
	case disagreeingCount > 0:
		return errContradictedSlots
	case responseCount < len(holders) || agreeingCount == 0:
		return errUnconfirmedSlots
	}
	return nil
}
