package backfill

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore/memberhistory"
)

const (
	certificateTimeout = 5 * time.Second
	// maxUnmarkedSlotCount is the longest distance between two certificates within which an entry's time is not marked as
	// disputed. A holder that has caught up stores only one certificate per segment of about 512 blocks.
	maxUnmarkedSlotCount = 1024
)

// fetchCertifiedRanges returns, for the first of entries and each of the member in protocol version 1, the part of gap
// between the two finalizations around it. It returns nil if source does not supply them, and ErrInvalidPage if one is false or refutes a slot.
func (s *Service) fetchCertifiedRanges(ctx context.Context, source protocol.MemberIndex, gap statestore.Gap, entries []ledger.Entry) (ranges []statestore.Gap, _ error) {
	var certificates []*protocol.Certificate
	var current statestore.Gap
	untimedCount := s.State.GetLogFormat().UntimedEntryCount
	for index, entry := range entries {
		if index > 0 && (entry.Position >= untimedCount || !memberhistory.IsParty(s.State.GetSelf(), entry.Operation)) {
			continue
		}
		if entry.Position >= current.EndPosition {
			isLater := func(certificate *protocol.Certificate) bool {
				return certificate.Checkpoint.LedgerSize > entry.Position
			}
			if !slices.ContainsFunc(certificates, isLater) {
				certificates = s.fetchCertificates(ctx, source, entry.Position, entries[len(entries)-1].Position+1)
			}
			upperIndex := slices.IndexFunc(certificates, isLater)
			if upperIndex < 0 {
				return nil, nil
			}
			var err error
			if current, err = s.verifyRange(certificates[max(0, upperIndex-1) : upperIndex+1]); err != nil {
				return nil, fmt.Errorf("%w: a certificate around position %d: %w", statestore.ErrInvalidPage, entry.Position, err)
			}
			current.FirstPosition, current.FirstSlot = max(current.FirstPosition, gap.FirstPosition), max(current.FirstSlot, gap.FirstSlot)
			ranges = append(ranges, current)
		}
		if entry.Slot < current.FirstSlot || entry.Slot >= current.EndSlot {
			return nil, fmt.Errorf("%w: position %d has slot %d, but the certificates give %d to %d", statestore.ErrInvalidPage, entry.Position, entry.Slot, current.FirstSlot, current.EndSlot-1)
		}
	}
	return ranges, nil
}

func (s *Service) fetchCertificates(ctx context.Context, source protocol.MemberIndex, first, end uint64) []*protocol.Certificate {
	for response := range s.fetchResponses(ctx, []protocol.MemberIndex{source}, Request{FirstPosition: first, EndPosition: end, isForCertificates: true}, certificateTimeout) {
		return response.Certificates
	}
	return nil
}

// verifyRange returns the range that the last of one or two finalizations ends. A single one follows genesis.
func (s *Service) verifyRange(certificates []*protocol.Certificate) (statestore.Gap, error) {
	var lower, upper protocol.Checkpoint
	for _, certificate := range certificates {
		if certificate.Kind != protocol.VoteFinalize {
			return statestore.Gap{}, fmt.Errorf("its kind is %s, expected a finalization", certificate.Kind)
		}
		if err := s.Network.Verify(certificate); err != nil {
			return statestore.Gap{}, err
		}
		lower, upper = upper, certificate.Checkpoint
	}
	return statestore.Gap{FirstPosition: lower.LedgerSize, EndPosition: upper.LedgerSize, FirstSlot: lower.Slot + 1, EndSlot: upper.Slot + 1}, nil
}

// fillGapWithinRanges adds page, and marks each of its certified ranges that leaves too much room for a false time.
func (s *Service) fillGapWithinRanges(page statestore.ProvenPage, certificate *protocol.Certificate, ranges []statestore.Gap) error {
	maxFirstSlot := ranges[0].EndSlot - 1
	return s.State.FillGapWithBoundedSlots(page, certificate, maxFirstSlot, slices.DeleteFunc(ranges, func(certified statestore.Gap) bool {
		return certified.EndSlot-certified.FirstSlot <= maxUnmarkedSlotCount
	}))
}
