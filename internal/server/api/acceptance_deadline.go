package api

import (
	"cmp"
	"net/http"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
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
		return withReason("TM01", newFieldProblem(http.StatusUnprocessableEntity, "original_id", "%s of %s, which is %s, has passed; refuse the transfer",
			path, reserved.Operation.ID, deadline.Format(time.RFC3339)))
	}
	// The default expiry counts from the newest block, which can be later than the checkpoint.
	if deadline.UnixMilli() <= cmp.Or(acceptance.ExpiresAtMs, finalTimeMs+s.Network.Timing.MaxLifetimeMs) {
		acceptance.ExpiresAtMs = min(deadline.UnixMilli(), cmp.Or(acceptance.ExpiresAtMs, finalTimeMs+head.Configuration.Parameters.DefaultLifetimeMs))
	}
	return nil
}
