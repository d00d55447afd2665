package ledger

import (
	"encoding/binary"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// A file's row that was signed before protocol version 4 has no fingerprint, and can execute for one maximum lifetime
// after the activation. Execution compares such a transfer by its public fields (journal/bug-row-pending-at-activation.md).

// The first byte of a digest of public fields. Both differ from those of protocol.GetReturnDigest and outdatedKeyDigest.
const (
	checkedRowPrefix       = 0xff // A transfer with a fingerprint.
	version3TransferPrefix = 0xfd // A transfer without one, whose expiry a batch of version 3 can have.
)

// findActivationSlot returns the last slot of protocol version 3, or 0 unless the ledger has changed from that version to version 4.
func (e *execution) findActivationSlot() protocol.Slot {
	if !e.layer.Configuration.IsVersion4() || e.network.Configuration.IsVersion4() {
		return 0
	} else if stored := e.layer.Records.GetNumber(tableFingerprintTotals, activationSlotKey); stored > 0 {
		return protocol.Slot(stored)
	}
	return e.layer.Records.getLastEntrySlot() // The entry that enacted the activation.
}

func (e *execution) mayExecuteVersion3Batch() bool {
	return e.activationSlot > 0 && e.timeMs <= e.network.GetSlotTimeMs(e.activationSlot)+e.network.Timing.MaxLifetimeMs
}

// encodePublicFieldsKey returns the key in tableFingerprints for the creditor, amount and currency of transfer.
func encodePublicFieldsKey(prefix byte, transfer *protocol.Operation) string {
	digest := protocol.FingerprintDigest{prefix}
	binary.BigEndian.PutUint16(digest[1:], uint16(transfer.Creditor))
	binary.BigEndian.PutUint64(digest[3:], transfer.Amount)
	copy(digest[11:], transfer.Currency[:])
	return encodeMemberKey(transfer.Member, digest[:])
}

// recordPublicFields notes that transfer is paid or reserved.
func (e *execution) recordPublicFields(prefix byte, transfer *protocol.Operation) {
	key := encodePublicFieldsKey(prefix, transfer)
	writes := e.layer.Records.getFingerprintWrites(key)
	e.replaceFingerprintWrites(key, writes, fingerprintWrites{lastSlot: e.layer.Checkpoint.Slot})
}

// applyUncheckedTransfer is applyPostings for a transfer without a fingerprint, unless the transfer was signed before the
// activation and a row that may equal it has been paid since.
func (e *execution) applyUncheckedTransfer(transfer *protocol.Operation) protocol.Outcome {
	activationMs := e.network.GetSlotTimeMs(e.activationSlot)
	if e.activationSlot == 0 || transfer.ExpiresAtMs > activationMs+e.network.Timing.MaxLifetimeMs {
		return e.applyPostings(transfer)
	}
	// Only the limit on the count can evict a fingerprint while such a transfer is unexpired.
	records, rowKey := e.layer.Records, encodePublicFieldsKey(checkedRowPrefix, transfer)
	if e.referenceTimeMs <= activationMs &&
		(records.getFingerprintWrites(rowKey).lastSlot > 0 || records.GetNumber(tableFingerprintTotals, evictedSlotKey) > 0) {
		return protocol.OutcomeOutdatedFingerprint
	}
	outcome := e.applyPostings(transfer)
	if !outcome.IsRejection() { // The state must not depend on referenceTimeMs, which the log and hence the audit lack.
		e.recordPublicFields(version3TransferPrefix, transfer)
	}
	return outcome
}

// hasVersion3PaymentAfter reports whether a transfer of version 3 that may equal row was paid after checkedSlot.
func (e *execution) hasVersion3PaymentAfter(row *protocol.Operation, checkedSlot protocol.Slot) bool {
	return e.activationSlot > 0 && checkedSlot <= e.activationSlot+e.network.Timing.CountSlots(e.network.Timing.MaxLifetimeMs) &&
		e.layer.Records.getFingerprintWrites(encodePublicFieldsKey(version3TransferPrefix, row)).lastSlot > checkedSlot
}
