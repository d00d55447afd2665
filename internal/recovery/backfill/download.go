package backfill

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/memo"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore"
)

const (
	slotHashTimeout = 2 * time.Second
	pageTimeout     = 15 * time.Second
	// The interval between searches for holders doubles while they bring no progress.
	minSearchInterval = 250 * time.Millisecond
	maxSearchInterval = time.Minute
	// After fallbackRoundCount rounds without a staged entry, each round also fetches whole pages of the counted gaps, for up to maxFallbackDuration each.
	// Unlike staged entries, those shorten a gap whose start no peer holds.
	fallbackRoundCount  = 5
	maxFallbackDuration = 2 * pageTimeout
	// stalledRoundCount rounds without progress take 16 s.
	stalledRoundCount = 6
	// After uncountedRoundCount rounds without progress, the node asks the counterparties for its entries from before protocol version 4.
	uncountedRoundCount = 3
)

// Status is the progress of the backfill.
type Status struct {
	// MissingOwnCount is the number of the member's entries that remain to be fetched, as far as the state counts them.
	MissingOwnCount uint64
	// IsStalled is set if no peer has supplied anything that a gap lacks for stalledRoundCount rounds.
	IsStalled bool
}

// GetStatus returns the zero Status if there is no gap. Any goroutine may call it.
func (s *Service) GetStatus() Status {
	if s.State.CountGaps() == 0 {
		return Status{}
	}
	return Status{uint64(max(0, s.missingOwnCount.Load())), s.failedRoundCount.Load() >= stalledRoundCount}
}

// Run fills the gaps, latest entries first, and recovers disputed slots and the texts of proposals. It returns nil once none is left
// or ctx ends, or an error of the node's own storage. A gap arises only at an installation, after which the node opens a new Service.
func (s *Service) Run(ctx context.Context) error {
	for interval := minSearchInterval; s.State.CountGaps() > 0 || len(s.State.GetDisputedRanges()) > 0 || len(s.State.ListMissingProposals()) > 0; {
		// The node has executed up to this certificate itself, so no signature of a past epoch is trusted. The peers reach it during the interval.
		certificate := s.State.GetHead().Certificate
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(interval):
		}
		if certificate == nil {
			continue
		}
		previousCount := s.countMissingEntries()
		s.roundCount++
		if err := s.runRound(ctx, certificate); err != nil {
			return err
		}
		if count := s.countMissingEntries(); count < previousCount || s.lastStagingRound == s.roundCount {
			s.Logger.Info("backfilled the member's history", "entry_count", previousCount-count, "remaining_entry_count", count, "missing_own_entry_count", s.GetStatus().MissingOwnCount)
			interval = minSearchInterval
			s.failedRoundCount.Store(0)
		} else {
			interval = min(2*interval, maxSearchInterval)
			s.failedRoundCount.Add(1)
		}
	}
	return nil
}

func (s *Service) runRound(ctx context.Context, certificate *protocol.Certificate) error {
	gaps := s.State.GetCoverage().Gaps
	if err := s.recoverOwnEntries(ctx, certificate); err != nil {
		return err
	}
	if err := s.fillGaps(ctx, certificate); err != nil {
		return err
	}
	if s.failedRoundCount.Load() >= uncountedRoundCount && s.State.GetHead().Configuration.IsVersion4() {
		if err := s.stageUncountedEntries(ctx, certificate); err != nil {
			return err
		}
	}
	if s.State.CountGaps() < len(gaps) {
		if err := s.completeEarlierPaths(ctx, gaps, certificate); err != nil {
			return err
		}
	}
	if len(gaps) > 0 && s.State.CountGaps() == 0 { // Whole pages may have made staged entries redundant.
		if err := s.State.DiscardStagedEntries(0, math.MaxUint64); err != nil {
			return err
		}
	}
	for _, disputed := range s.State.GetDisputedRanges() {
		if err := s.confirmRange(ctx, disputed); err != nil {
			return err
		}
	}
	return s.recoverProposals(ctx)
}

func (s *Service) reportFalsePage(source protocol.MemberIndex, err error) {
	s.falseResponses.Inc()
	s.Logger.Warn("a page of the backfill failed verification", "peer", s.Network.GetPeerEpoch().Members[source].Name, "error", err)
}

func (s *Service) countMissingEntries() uint64 { return s.State.GetCoverage().CountGapEntries() }

// findGap returns the current extent of the gap that starts at firstPosition.
func (s *Service) findGap(firstPosition uint64) (_ statestore.Gap, isFound bool) {
	for _, gap := range s.State.GetCoverage().Gaps {
		if gap.FirstPosition == firstPosition {
			return gap, true
		}
	}
	return statestore.Gap{}, false
}

// buildRequest asks for up to entryCount entries at the end of gap.
func buildRequest(gap statestore.Gap, entryCount, ledgerSize uint64) Request {
	return Request{FirstPosition: gap.EndPosition - min(entryCount, gap.EndPosition-gap.FirstPosition), EndPosition: gap.EndPosition, LedgerSize: ledgerSize}
}

// fillGaps fetches whole pages. It tries each gap, so that one which no member holds does not block an earlier one.
func (s *Service) fillGaps(ctx context.Context, certificate *protocol.Certificate) error {
	previousCount := s.countMissingEntries()
	s.isRoundDisputed = false
	for _, gap := range slices.Backward(s.State.GetCoverage().Gaps) {
		var err error
		if gap.EndPosition <= s.State.GetCountStart().LedgerSize {
			err = s.fillGap(ctx, gap, certificate)
		} else if s.roundCount-s.lastStagingRound >= fallbackRoundCount {
			limited, cancel := context.WithTimeout(ctx, maxFallbackDuration)
			err = s.fillGap(limited, gap, certificate)
			cancel()
		}
		if err != nil && !errors.Is(err, statestore.ErrUnknownBalance) {
			return err
		}
	}
	if s.disputedRoundCount++; !s.isRoundDisputed || s.countMissingEntries() < previousCount {
		s.disputedRoundCount = 0
	}
	return nil
}

// fillGap adds pages until gap is closed or every holder has failed once.
func (s *Service) fillGap(ctx context.Context, gap statestore.Gap, certificate *protocol.Certificate) error {
	holders := s.findHolders(ctx, gap)
	for sources, isOpen := slices.Clone(holders), true; len(sources) > 0 && isOpen && ctx.Err() == nil; gap, isOpen = s.findGap(gap.FirstPosition) {
		index := slices.Index(sources, s.selectSource(sources))
		isAdded, err := s.addPage(ctx, gap, sources[index], holders, certificate)
		if err != nil {
			return err
		}
		if !isAdded {
			sources = slices.Delete(sources, index, index+1)
		}
	}
	return nil
}

// findHolders returns the members, with or without a role, that claim the last entry of gap.
func (s *Service) findHolders(ctx context.Context, gap statestore.Gap) (holders []protocol.MemberIndex) {
	for response := range s.fetchResponses(ctx, s.listPeers(), buildRequest(gap, 1, 0), slotHashTimeout) {
		if response.SlotHash != (protocol.Hash{}) {
			holders = append(holders, response.from)
		}
	}
	return holders
}

// fetchPage returns the end of gap, proven in the ledger of ledgerSize entries, or an empty page.
func (s *Service) fetchPage(ctx context.Context, gap statestore.Gap, source protocol.MemberIndex, ledgerSize uint64) (statestore.ProvenPage, error) {
	request := buildRequest(gap, maxPageEntryCount, ledgerSize)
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
	if response := s.fetchResponse(ctx, source, request); response != nil {
		return response.Page, true
	}
	return statestore.ProvenPage{}, false
}

func (s *Service) addPage(ctx context.Context, gap statestore.Gap, source protocol.MemberIndex, holders []protocol.MemberIndex, certificate *protocol.Certificate) (isAdded bool, _ error) {
	page, err := s.fetchPage(ctx, gap, source, certificate.Checkpoint.LedgerSize)
	entryCount := uint64(len(page.Entries))
	// The slots of a page that ends another gap would be compared with the wrong ones.
	if err != nil || entryCount == 0 || page.Entries[entryCount-1].Position != gap.EndPosition-1 {
		return false, err
	}
	// From protocol version 2 on, the log root covers the slots. FillGap checks the positions.
	verdict, peerName := slotsConfirmed, s.Network.GetPeerEpoch().Members[source].Name
	if page.Entries[0].Position < s.State.GetLogFormat().UntimedEntryCount {
		verdict = s.confirmSlots(ctx, holders, buildRequest(gap, entryCount, 0), page.Entries)
	}
	maxFirstSlot := gap.EndSlot - 1
	if verdict == slotsUnopposed {
		var certifiedSlot protocol.Slot
		if certifiedSlot, err = s.checkCertifiedBounds(ctx, source, page.Entries); certifiedSlot != 0 {
			maxFirstSlot = certifiedSlot
		} else {
			verdict = slotsDisputed
		}
	}
	switch {
	case err != nil:
	case verdict == slotsConfirmed:
		s.resolveEnvelopes(ctx, page.Entries)
		err = s.State.FillGapWithLostEnvelopes(page, certificate, s.isEnvelopeLost)
	case verdict >= s.getMinVerdict() && ctx.Err() == nil: // The end of ctx makes holders look silent.
		err = s.State.FillGapWithDisputedSlots(page, certificate, maxFirstSlot)
	case verdict == slotsRefuted:
		err = fmt.Errorf("%w: more than a third of the signers have other times for its entries", statestore.ErrInvalidPage)
	default:
		s.isRoundDisputed = true
		s.falseResponses.Inc()
		s.Logger.Warn("the holders of a page of the backfill disagree on its times, one is silent, or the only one sends no certificates", "peer", peerName)
		return false, nil
	}
	if errors.Is(err, memo.ErrDetached) { // An honest source may lack the envelope.
		s.hasLackedEnvelope = true
		s.incompletePages.Inc()
		return false, nil
	}
	if errors.Is(err, statestore.ErrInvalidPage) {
		s.reportFalsePage(source, err)
		clear(s.resolvedOperations)
		return false, nil
	} else if err != nil {
		return false, err
	}
	s.verifiedEntries.Add(float64(entryCount))
	clear(s.resolvedOperations)
	return true, nil
}
