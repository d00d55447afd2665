package outbox

import (
	"bytes"
	"cmp"
	"fmt"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// compareContent returns an ErrConflict unless two operations with one key have the same content:
// the client's fields other than the expiry, with the memo as plaintext.
func (c *idClassifier) compareContent(submitted, stored *protocol.Operation) error {
	if submitted.Hash == stored.Hash || !hasContent(submitted) || !hasContent(stored) {
		return nil
	}
	field := findDifferentField(submitted, stored)
	if field == "" && !submitted.HasEqualEnvelope(stored) {
		submittedMemo, submittedErr := c.config.Keyring.Open(submitted)
		storedMemo, storedErr := c.config.Keyring.Open(stored)
		if (submittedErr != nil || storedErr != nil) && len(submitted.Memo) > 0 && len(stored.Memo) > 0 {
			return fmt.Errorf("id %s: %w", submitted.ID, ErrUnreadableMemo)
		}
		if submittedErr != nil || storedErr != nil || !bytes.Equal(submittedMemo, storedMemo) {
			field = "memo"
		}
	}
	if field != "" {
		return fmt.Errorf("id %s: %w: %s differs", submitted.ID, ErrConflict, field)
	}
	return nil
}

// hasContent is false for an operation that ends its ID whatever content that has.
func hasContent(operation *protocol.Operation) bool {
	return operation.Kind != protocol.KindCancellation && operation.Kind != protocol.KindExpiryMarker
}

// findDifferentField names a field other than the expiry and memo that differs, or returns "".
func findDifferentField(a, b *protocol.Operation) string {
	switch {
	case a.Kind != b.Kind:
		return "type"
	case !bytes.Equal(a.DebitAccount, b.DebitAccount):
		return "debit_account"
	case a.Creditor != b.Creditor:
		return "creditor"
	case !bytes.Equal(a.CreditAccount, b.CreditAccount):
		return "credit_account"
	case a.Currency != b.Currency:
		return "currency"
	case a.Amount != b.Amount:
		return "amount"
	case !bytes.Equal(GetPayloadContent(a), GetPayloadContent(b)):
		return "payload"
	case !bytes.Equal(a.Extensions.GetValue(protocol.ExtensionLabel), b.Extensions.GetValue(protocol.ExtensionLabel)):
		return "label"
	}
	return ""
}

// GetPayloadContent omits the signature of a counter leg, because it varies with the expiry.
func GetPayloadContent(operation *protocol.Operation) []byte {
	if operation.Kind == protocol.KindExchange {
		if leg, err := protocol.DecodeCounterLeg(operation.Payload); err == nil {
			leg.Key, leg.Signature = protocol.PublicKey{}, protocol.Signature{}
			return leg.AppendTo(nil)
		}
	}
	return operation.Payload
}

// compareDeadline returns an ErrConflict if stored can still settle after the settle_by of submitted. A later one is a repeat.
func (c *idClassifier) compareDeadline(submitted *protocol.Operation, stored State) error {
	submittedMs, isStated := submitted.GetSettleByMs()
	if !isStated || !hasContent(stored.Operation) {
		return nil
	}
	isOpen := !stored.Status.IsTerminal()
	if stored.Status == StatusReserved {
		isOpen = c.config.Store.GetHead().Records.IsReserved(submitted.GetKey())
	}
	if storedMs, isStored := stored.Operation.GetSettleByMs(); !isOpen || (isStored && storedMs <= submittedMs) {
		return nil
	}
	return fmt.Errorf("id %s: %w: settle_by differs, and the transfer with that id can still settle after %s; do not pay it again under another id",
		submitted.ID, ErrConflict, formatTime(submittedMs))
}

// matchState returns stored as the response to submitted, or a conflict.
func (c *idClassifier) matchState(submitted *protocol.Operation, stored Result) Result {
	if err := cmp.Or(c.compareContent(submitted, stored.Operation), c.compareDeadline(submitted, stored.State)); err != nil {
		return Result{Err: err}
	}
	if !stored.Status.IsTerminal() {
		stored.submitted = submitted
	}
	return stored
}
