package outbox

import (
	"errors"
	"fmt"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// isDatedAfterGap reports whether execution would have refused the ID of entries throughout the history that the node lacks.
// See journal/decisions/payments/dated-ids.md.
func (c *idClassifier) isDatedAfterGap(entries *idEntries) bool {
	if entries.IsMissingBeforeVersion4 && !protocol.DeriveIDSuffix(c.config.Store.GetLastVersion3Block()).IsSuffixOf(entries.Key.ID) {
		return false
	}
	return c.final.Configuration.IsVersion4() && entries.FirstKnownPosition > 0 && ledger.IsDatedAhead(entries.Key.ID, c.getMinIDTimeMs(entries)-1)
}

func (c *idClassifier) getMinIDTimeMs(entries *idEntries) int64 {
	return c.config.Network.GetSlotTimeMs(entries.FirstKnownSlot) + c.config.Network.Timing.MaxLifetimeMs
}

// checkForeignID returns the reason to refuse a new operation of another member whose ID may be in history that the node lacks.
func (c *idClassifier) checkForeignID(operation *protocol.Operation, entries *idEntries) error {
	_, isDated := protocol.GetIDTimeMs(operation.ID)
	switch {
	case operation.Member == c.config.Self || entries.FirstKnownPosition == 0 || c.isDatedAfterGap(entries):
		return nil
	case !needsMarker(operation.Kind) || !c.canExecuteTwice(operation, entries):
		return nil
	case isDated && !c.final.Configuration.IsVersion4():
		return fmt.Errorf("%w: this node lacks the member's older IDs, and relies on an ID's time only from protocol version 4 on", ErrUndetermined)
	case entries.IsMissingBeforeVersion4:
		return &UnverifiableIDError{Missing: entries.Missing}
	}
	return &UnverifiableIDError{MinTime: time.UnixMilli(c.getMinIDTimeMs(entries)).UTC(), Missing: entries.Missing}
}

// ErrNeedsAttestation refuses another member's batch that the ledger executes only with the attestation of that member's node.
var ErrNeedsAttestation = errors.New("only a node of the signing member can submit an ID that may be older than the ledger's duplicate window, " +
	"or a return that states the earlier total")

// checkAttestation returns an error if batch needs an attestation that the node cannot add.
func (m *Machine) checkAttestation(batch *protocol.Batch, head *ledger.Summary, maxSignatureCount int) error {
	switch network := m.config.Network; {
	case !head.LacksAttestation(network, batch):
		return nil
	case batch.Member != m.config.Self:
		minTimeMs := ledger.GetRememberedTimeMs(network, batch.Reference, &batch.Operations[0]) + network.Timing.MaxLifetimeMs
		return fmt.Errorf("%w; this node admits only a UUID of version 7 with a time from %s on", ErrNeedsAttestation, formatTime(minTimeMs))
	case batch.CountSignatures() >= maxSignatureCount:
		return fmt.Errorf("%w: the batch has %d signatures, expected at most %d, because the node adds its attestation",
			ErrInvalidOperation, batch.CountSignatures(), maxSignatureCount-1)
	}
	return nil
}

// UnverifiableIDError refuses an ID that may have been used in history which the node lacks.
type UnverifiableIDError struct {
	MinTime time.Time // Of a dated ID that the node admits. It is zero if the ID also needs a protocol.IDSuffix.
	Missing error     // It wraps ledger.ErrPruned.
}

func (e *UnverifiableIDError) Error() string {
	if e.MinTime.IsZero() {
		return "this node lacks the member's IDs from before protocol version 4, whose times prove nothing, so it admits only a new UUID of version 7 " +
			"that ends with the id_suffix of /v1/network; send this ID to a node that keeps all history"
	}
	return fmt.Sprintf("this node lacks the member's older IDs, so it admits only a UUID of version 7 with a time from %s on; "+
		"send this ID to a node that keeps all history", e.MinTime.Format(time.RFC3339Nano))
}

func (e *UnverifiableIDError) Unwrap() error { return e.Missing }

func (v *ledgerView) hasPrematureID(operation *protocol.Operation, maxExpiryMs int64) bool {
	return v.final.Configuration.IsVersion4() && ledger.HasPrematureID(operation, maxExpiryMs, v.final.GetMaxVersion3ExpiryMs(v.config.Network))
}

// checkIDTime refuses an ID that is dated after maxExpiryMs, the latest expiry of its batch, unless that batch cites a block of
// protocol version 3. The error is not permanent while an attempt that another node admitted in that version can pay.
func (c *idClassifier) checkIDTime(head *ledger.Summary, id protocol.OperationID, maxExpiryMs int64) error {
	if !head.Configuration.IsVersion4() || !ledger.IsDatedAhead(id, maxExpiryMs) {
		return nil
	}
	if maxVersion3ExpiryMs := head.GetMaxVersion3ExpiryMs(c.config.Network); maxExpiryMs <= maxVersion3ExpiryMs {
		return nil
	} else if c.getFinalTimeMs() <= maxVersion3ExpiryMs {
		return fmt.Errorf("%w: id %s is a UUID of version 7 with a time after %s; only an attempt from before protocol version 4 can pay it, until %s",
			ErrUndetermined, id, formatTime(maxExpiryMs), formatTime(maxVersion3ExpiryMs))
	}
	timeMs, _ := protocol.GetIDTimeMs(id)
	return fmt.Errorf("%w: %s is a UUID of version 7 with the time %s, expected at most %s", ErrIDAhead, id, formatTime(timeMs), formatTime(maxExpiryMs))
}

// checkOwnIDTime is checkIDTime for an operation that the node signs. Like checkAttemptExpiry, it gives a permanent error
// only if no node with a later checkpoint can have accepted id.
func (c *idClassifier) checkOwnIDTime(id protocol.OperationID, times ledgerTimes) error {
	err := c.checkIDTime(c.final, id, times.maxExpiryMs)
	if err != nil && !ledger.IsDatedAhead(id, c.config.GetTime().UnixMilli()+c.config.Network.Timing.MaxLifetimeMs) {
		return fmt.Errorf("%w: the time of id %s is beyond the maximum lifetime of this node's last checkpoint", ErrUndetermined, id)
	}
	return err
}
