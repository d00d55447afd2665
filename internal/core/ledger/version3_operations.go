package ledger

import "github.com/lindqvist-cooperative/ledger/internal/protocol"

// An operation that was admitted in protocol version 3 can execute for one maximum lifetime after the activation of version 4.
// It has no fingerprint, even if it is a file's row. See journal/decisions/payments/operations-across-the-activation.md.

// findActivationSlot returns the last slot of protocol version 3, or 0 unless the ledger has changed from that version to version 4.
func (s *Summary) findActivationSlot(network *protocol.Network) protocol.Slot {
	if !s.Configuration.IsVersion4() || network.Configuration.IsVersion4() {
		return 0
	} else if stored := s.Records.GetNumber(tableFingerprintTotals, activationSlotKey); stored > 0 {
		return protocol.Slot(stored)
	}
	return s.Records.getLastEntrySlot() // The entry that enacted the activation.
}

// GetMaxVersion3ExpiryMs returns the latest expiry of an operation that was admitted in protocol version 3.
// It is negative unless the ledger has changed from that version to version 4.
func (s *Summary) GetMaxVersion3ExpiryMs(network *protocol.Network) int64 {
	activationSlot := s.findActivationSlot(network)
	if activationSlot == 0 {
		return -1
	}
	return network.GetSlotTimeMs(activationSlot) + network.Timing.MaxLifetimeMs
}

// MayBeUncheckedRow reports whether operation can be a file's row without a fingerprint, if its batch cites a block of protocol version 3.
func MayBeUncheckedRow(operation *protocol.Operation, maxVersion3ExpiryMs int64) bool {
	return operation.ExpiresAtMs <= maxVersion3ExpiryMs && operation.Kind == protocol.KindTransfer && !operation.IsPlainTransfer() &&
		operation.Extensions.GetValue(protocol.ExtensionFingerprint) == nil && operation.Extensions.GetValue(protocol.ExtensionCredential) == nil
}

// citesVersion3 reports whether the executing batch cites a block of protocol version 3, after the activation of version 4.
func (e *execution) citesVersion3() bool {
	return e.referenceTimeMs+e.network.Timing.MaxLifetimeMs <= e.maxVersion3ExpiryMs
}
