package api

import (
	"cmp"
	"net/http"
	"time"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/platform/storage/statestore"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/server/paymentfile"
)

// applyMessageDeadline keeps acceptance from settling reserved after a deadline of the pacs.008 in its memo. The expiry
// of that transfer bounds only its reservation.
func (s *server) applyMessageDeadline(acceptance *protocol.Operation, reserved ledger.Entry, memo string) error {
	deadline, path := paymentfile.FindDeadline(memo, s.Network.GetSlotTime(reserved.Slot))
	if path == "" {
		return nil
	}
	head := s.Store.GetHead()
	known, err := s.findState(acceptance.GetKey())
	finalTimeMs, isKnown := s.Network.GetSlotTimeMs(head.Checkpoint.Slot), err == nil
	switch {
	case isKnown && (known.Status.HasPosition() || acceptance.ExpiresAtMs <= known.Operation.ExpiresAtMs):
		return nil // It is a repeat, which an explicit expiry could turn into a new attempt.
	case deadline.UnixMilli() < finalTimeMs:
		return newDeadlineProblem("original_id", reserved, deadline, path)
	}
	// The default expiry counts from the newest block, which can be later than the checkpoint.
	if deadline.UnixMilli() <= cmp.Or(acceptance.ExpiresAtMs, finalTimeMs+s.Network.Timing.MaxLifetimeMs) {
		acceptance.ExpiresAtMs = min(deadline.UnixMilli(), cmp.Or(acceptance.ExpiresAtMs, finalTimeMs+head.Configuration.Parameters.DefaultLifetimeMs))
	}
	return nil
}

// checkBatchDeadlines returns the reason to refuse the new attempts of batch, if it accepts a transfer to this node's
// member whose message deadline has passed. Only the creditor's node can read that deadline.
func (s *server) checkBatchDeadlines(batch *protocol.Batch) error {
	head := s.Store.GetHead()
	for index := range batch.Operations {
		operation := &batch.Operations[index]
		if operation.Kind != protocol.KindAcceptance || operation.Member != s.Self {
			continue
		}
		link, err := operation.DecodeLink()
		reservation, isOpen := head.Records.FindReservation(link.GetKey())
		if err != nil || !isOpen || reservation.Creditor != s.Self {
			continue // The ledger rejects it.
		}
		reserved, err := s.Store.ReadOwnEntry(reservation.Position)
		if statestore.IsPruned(err) {
			continue // A node that lacks the entry must not make the reservation time out.
		} else if err != nil {
			return err
		}
		memo, _ := s.openMemo(reserved.Operation)
		deadline, path := paymentfile.FindDeadline(memo, s.Network.GetSlotTime(reserved.Slot))
		if path != "" && deadline.Before(s.Network.GetSlotTime(head.Checkpoint.Slot)) {
			return newDeadlineProblem("batch", reserved, deadline, path)
		}
	}
	return nil
}

func newDeadlineProblem(field string, reserved ledger.Entry, deadline time.Time, path string) *client.Problem {
	return withReason("TM01", newFieldProblem(http.StatusUnprocessableEntity, field, "%s of %s, which is %s, has passed; refuse the transfer",
		path, reserved.Operation.ID, deadline.Format(time.RFC3339)))
}
