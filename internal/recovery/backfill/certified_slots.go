package backfill

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore/memberhistory"
)

const certificateTimeout = 5 * time.Second

// checkCertifiedBounds checks the slot of the first of entries, and of each of the member in protocol version 1, against the
// two finalizations around it. It returns an upper bound of the first slot, zero if source does not supply the finalizations,
// and ErrInvalidPage if one is false or refutes a slot.
func (s *Service) checkCertifiedBounds(ctx context.Context, source protocol.MemberIndex, entries []ledger.Entry) (maxFirstSlot protocol.Slot, _ error) {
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
				return 0, nil
			}
			var err error
			if current, err = s.verifyRange(certificates[max(0, upperIndex-1) : upperIndex+1]); err != nil {
				return 0, fmt.Errorf("%w: a certificate around position %d: %w", statestore.ErrInvalidPage, entry.Position, err)
			}
			maxFirstSlot = cmp.Or(maxFirstSlot, current.EndSlot-1)
		}
		if entry.Slot < current.FirstSlot || entry.Slot >= current.EndSlot {
			return 0, fmt.Errorf("%w: position %d has slot %d, but the certificates give %d to %d", statestore.ErrInvalidPage, entry.Position, entry.Slot, current.FirstSlot, current.EndSlot-1)
		}
	}
	return maxFirstSlot, nil
}

func (s *Service) fetchCertificates(ctx context.Context, source protocol.MemberIndex, first, end uint64) []*protocol.Certificate {
	for response := range s.fetchResponses(ctx, []protocol.MemberIndex{source}, Request{FirstPosition: first, EndPosition: end, messageType: TypeCertificateRequest}, certificateTimeout) {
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
