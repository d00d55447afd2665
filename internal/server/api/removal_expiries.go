package api

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/replica/outbox"
)

// The pending operations of a removed member can get no entry, so its node stores their expiries itself. That member gets no later
// entry either, so its stream ends with those expiries.

// computeExpiryTag returns a memberevent.Cursor.ExpiryTag. It depends on the ID and the sequence, so that a cursor of the
// member's other node skips none of this node's expiries. It stays below 2^53 for clients that parse it as a number.
func computeExpiryTag(expiry *outbox.Expiry) uint64 {
	digest := sha256.Sum256(binary.BigEndian.AppendUint64(expiry.Operation.ID[:], expiry.Sequence))
	return binary.BigEndian.Uint64(digest[:])>>12 + 1
}

// findRemovalSlot returns the slot of the chain block that removed the node's member.
func (s *queryService) findRemovalSlot() protocol.Slot {
	for number := s.Store.GetHead().Configuration.Number; number > 0; number-- {
		previous, err := s.Network.GetEpoch(number - 1)
		if err != nil || int(s.Self) >= len(previous.Members) || previous.Members[s.Self].State != protocol.MemberRemoved {
			return s.Store.GetEpochEndSlot(number - 1)
		}
	}
	return 0
}

// findExpirySequence returns the sequence of the expiry with tag, or 0.
func (s *queryService) findExpirySequence(tag uint64) (uint64, error) {
	for sequence := uint64(0); tag != 0; {
		expiries, err := s.Submissions.ReadExpiries(sequence, outbox.MaxStepOperationCount)
		if len(expiries) == 0 {
			return 0, err
		}
		for index := range expiries {
			if sequence = expiries[index].Sequence; computeExpiryTag(&expiries[index]) == tag {
				return sequence, nil
			}
		}
	}
	return 0, nil
}

// sendRemovalExpiries prepares one step of the expiries that follow the member's removal. The cursor must be at the head.
func (e *eventStream) sendRemovalExpiries(ctx context.Context) error {
	if e.member != e.Self || !e.isRemoved() {
		return nil
	}
	return e.historyWorkers.RunStep(ctx, func() (err error) {
		if e.expirySequence == 0 {
			e.expirySequence, err = e.findExpirySequence(e.cursor.ExpiryTag)
		}
		var expiries []outbox.Expiry
		if err == nil {
			expiries, err = e.Submissions.ReadExpiries(e.expirySequence, outbox.MaxStepOperationCount)
		}
		if err != nil {
			return fmt.Errorf("%w: %w", outbox.ErrInterrupted, err)
		}
		removalSlot := e.findRemovalSlot()
		for index := 0; index < len(expiries) && e.output.Len() < stepSizeBytes; index++ {
			if err := e.appendRemovalExpiry(&expiries[index], removalSlot); err != nil {
				return err
			}
		}
		return nil
	})
}

// appendRemovalExpiry advances the cursor past expiry, and has an event for it unless the ledger has one.
func (e *eventStream) appendRemovalExpiry(expiry *outbox.Expiry, removalSlot protocol.Slot) error {
	resolution, err := e.Store.ResolveID(expiry.Operation.GetKey())
	if err != nil {
		return err
	}
	previousTag := e.cursor.ExpiryTag
	e.cursor.ExpiryTag = computeExpiryTag(expiry)
	if expiry.Slot >= removalSlot && outbox.DecideState(&resolution).Operation == nil {
		if err := e.appendEvent(client.EventExpiry, expiry.State); err != nil {
			e.cursor.ExpiryTag = previousTag
			return err
		}
	}
	e.expirySequence = expiry.Sequence
	return nil
}
