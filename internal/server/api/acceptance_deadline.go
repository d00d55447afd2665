package api

import (
	"bytes"
	"errors"
	"net/http"
	"time"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/paymentfile"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/replica/outbox"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore/memberhistory"
)

const settleByField = "settle_by"

// findMessageDeadline returns the settle_by of reserved, which execution enforces too. Without one, it is paymentfile.FindDeadline
// for the plaintext memo, which only the creditor's node can enforce.
func (s *submissionService) findMessageDeadline(reserved ledger.Entry, memo string) (deadline time.Time, path string) {
	if settleByMs, isPresent := reserved.Operation.GetSettleByMs(); isPresent {
		return time.UnixMilli(settleByMs).UTC(), settleByField
	}
	records, sentAt := s.Store.GetHead().Records, s.Network.GetSlotTime(reserved.Slot)
	findDeadline := func(timeoutAt time.Time) (time.Time, string) {
		return paymentfile.FindDeadline(memo, sentAt, timeoutAt)
	}
	reservation, isOpen := records.FindReservation(reserved.Operation.GetKey())
	if !isOpen { // The ledger rejects the acceptance.
		return findDeadline(sentAt.Add(time.Duration(records.GetPolicy(reserved.Operation.Creditor, reserved.Operation.CreditAccount).TimeoutSeconds) * time.Second))
	}
	// The ledger stores only bounds of the original timeout, which differ by all stalls since genesis.
	deadline, path = findDeadline(s.Network.GetSlotTime(records.GetDeadlineSlot(reservation)))
	if earliest, _ := findDeadline(s.Network.GetSlotTime(reservation.GetMinDeadlineSlot())); earliest.Equal(deadline) {
		return deadline, path
	}
	if policy, isFound := s.findPolicyBefore(reserved); isFound {
		return findDeadline(sentAt.Add(time.Duration(policy.TimeoutSeconds) * time.Second))
	}
	return deadline, path // The upper bound refuses no acceptance early.
}

// findPolicyBefore returns the policy under which reserved was executed, if this node's history has it.
func (s *submissionService) findPolicyBefore(reserved ledger.Entry) (_ protocol.AccountPolicy, isFound bool) {
	filter := memberhistory.Filter{Kinds: []protocol.OperationKind{protocol.KindAccountPolicy}, Status: memberhistory.StatusApplied}
	for cursor := &reserved.Position; cursor != nil; {
		page, err := s.Store.ListEntries(filter, statestore.PageQuery{Cursor: cursor, IsDescending: true})
		if err != nil {
			break
		}
		for _, entry := range page.Entries {
			if bytes.Equal(entry.Operation.CreditAccount, reserved.Operation.CreditAccount) {
				policy, err := protocol.DecodeAccountPolicy(entry.Operation.Payload)
				return policy, err == nil
			}
		}
		cursor = page.NextCursor
	}
	return protocol.AccountPolicy{}, false
}

// applyMessageDeadline keeps acceptance from settling reserved after a deadline of the pacs.008 in its memo. The expiry
// of that transfer bounds only its reservation.
func (s *submissionService) applyMessageDeadline(acceptance *protocol.Operation, reserved ledger.Entry, memo string) error {
	deadline, path := s.findMessageDeadline(reserved, memo)
	if path == "" {
		return nil
	}
	// The head is read first, so that an acceptance which it has is found.
	hasPassed := deadline.Before(s.Network.GetSlotTime(s.Store.GetHead().Checkpoint.Slot))
	_, err := s.findState(acceptance.GetKey())
	switch {
	case err == nil:
		return nil // It is a repeat.
	case hasPassed && (errors.Is(err, outbox.ErrUndetermined) || errors.Is(err, outbox.ErrInterrupted)):
		return err
	case hasPassed:
		return newDeadlineProblem("original_id", reserved, deadline, path)
	}
	acceptance.ExpiresAtMs = min(acceptance.ExpiresAtMs, deadline.UnixMilli()) // limitDefaultExpiry applies it to the default, which is 0.
	return nil
}

// limitDefaultExpiry is outbox.SubmitOptions.LimitDefaultExpiry. An explicit expiry in its place would revive an expired attempt.
func (s *submissionService) limitDefaultExpiry(operation *protocol.Operation, defaultExpiryMs int64) (int64, error) {
	if settleByMs, isPresent := operation.GetSettleByMs(); isPresent {
		return min(defaultExpiryMs, settleByMs), nil
	}
	_, deadline, path, err := s.findAcceptanceDeadline(operation)
	if path == "" {
		return defaultExpiryMs, err
	}
	return min(defaultExpiryMs, deadline.UnixMilli()), nil
}

// findAcceptanceDeadline returns the open reservation of this node's member that operation accepts, and the result of
// paymentfile.FindDeadline for it. It returns no path for any other operation.
func (s *submissionService) findAcceptanceDeadline(operation *protocol.Operation) (reserved ledger.Entry, deadline time.Time, path string, _ error) {
	if operation.Kind != protocol.KindAcceptance || operation.Member != s.Self {
		return reserved, deadline, "", nil
	}
	link, _ := operation.DecodeLink() // The ledger rejects an invalid one.
	reservation, isOpen := s.Store.GetHead().Records.FindReservation(link.GetKey())
	if !isOpen || reservation.Creditor != s.Self {
		return reserved, deadline, "", nil // The ledger rejects it.
	}
	reserved, err := s.Store.ReadOwnEntry(reservation.Position)
	if statestore.IsPruned(err) {
		return reserved, deadline, "", nil // A node that lacks the entry must not make the reservation time out.
	} else if err != nil {
		return reserved, deadline, "", err
	}
	memo, _, err := s.openMemo(reserved.Operation)
	deadline, path = s.findMessageDeadline(reserved, memo)
	return reserved, deadline, path, err
}

// checkBatchDeadlines returns the reason to refuse the new attempts of batch, if it accepts a transfer to this node's
// member whose message deadline has passed. Only the creditor's node can read that deadline.
func (s *submissionService) checkBatchDeadlines(batch *protocol.Batch) error {
	finalTime := s.Network.GetSlotTime(s.Store.GetHead().Checkpoint.Slot)
	for index := range batch.Operations {
		reserved, deadline, path, err := s.findAcceptanceDeadline(&batch.Operations[index])
		switch {
		case err != nil:
			return err
		case path == "":
		case deadline.Before(finalTime):
			return newDeadlineProblem("batch", reserved, deadline, path)
		case deadline.Before(s.GetTime()) && batch.Operations[index].ExpiresAtMs > deadline.UnixMilli():
			// The checkpoint may be stalled, or the node's time wrong.
			return newRefusal(http.StatusServiceUnavailable, client.CodeUnavailable, "%s of %s, which is %s, has passed on this node's clock but not at its last checkpoint; repeat the request",
				path, reserved.Operation.ID, deadline.Format(time.RFC3339))
		}
	}
	return nil
}

func newDeadlineProblem(field string, reserved ledger.Entry, deadline time.Time, path string) *client.Problem {
	advice := "refuse the transfer"
	if path == settleByField {
		advice = "the ledger releases the transfer"
	}
	return withReason("TM01", newFieldProblem(http.StatusUnprocessableEntity, field, "%s of %s, which is %s, has passed; %s",
		path, reserved.Operation.ID, deadline.Format(time.RFC3339), advice))
}
