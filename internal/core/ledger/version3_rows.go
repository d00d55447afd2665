package ledger

import (
	"encoding/binary"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// A file's row that was signed before protocol version 4 has no fingerprint, and can execute for one maximum lifetime
// after the activation. Execution compares such a transfer by its public fields (journal/bugs/row-pending-at-activation.md).

// The first byte of a digest of public fields. Both differ from those of protocol.GetReturnDigest and outdatedKeyDigest.
const (
	checkedRowPrefix       = 0xff // A transfer with a fingerprint.
	version3TransferPrefix = 0xfd // A transfer without one, for which MayBeUncheckedRow holds.
)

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

// applyUncheckedTransfer is applyPostings for a transfer without a fingerprint, unless the transfer may be a row of
// version 3, and a row that may equal it has been paid since the activation.
func (e *execution) applyUncheckedTransfer(transfer *protocol.Operation) protocol.Outcome {
	if !MayBeUncheckedRow(transfer, e.maxVersion3ExpiryMs) {
		return e.applyPostings(transfer)
	}
	// Only the limit on the count can evict a fingerprint while such a transfer is unexpired.
	records, rowKey := e.layer.Records, encodePublicFieldsKey(checkedRowPrefix, transfer)
	if e.citesVersion3() &&
		(records.getFingerprintWrites(rowKey).lastSlot > 0 || records.getEvictedSlot(transfer.Member) > 0) {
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
	return e.network.GetSlotTimeMs(checkedSlot) <= e.maxVersion3ExpiryMs &&
		e.layer.Records.getFingerprintWrites(encodePublicFieldsKey(version3TransferPrefix, row)).lastSlot > checkedSlot
}
